# Ports for clusters that share a machine

**Problem.** Once, in a sanitized run on a fresh machine, a local controller ended with "Address already in use".

The first guess was that two reservations could get one port, between `bind` and `SO_REUSEADDR`. Six processes that fought over three ports in that way made 564,000
listens with no failure (Linux 7.3), so that is not it, and the one failure was never reproduced. Reading found three ways to get that error:

1. The reservations end with `cluster up`. A daemon that is stopped later has no hold on its ports, and another cluster may draw them.
2. A reservation must allow `SO_REUSEADDR` for its daemon, and so allows it to any program that names the port.
3. A dying process drops its lock before its sockets close, so its successor can start too soon.

| option | trouble |
|---|---|
| Hand each daemon its bound socket | The HTTP library can't adopt one, and a stopped daemon still holds nothing. |
| An address of its own in 127/8 for each cluster | Callers come from 127.0.0.1, so every link would count as remote, and `no_proxy` lists don't cover it. |
| Lock files in `/tmp` | Not shared between users or containers as ports are. |
| **Blocks of 32 ports, each with a guard port that all the cluster's processes bind and none listens on** | Kept, for 1. The kernel frees it with the last process, and it has just the scope of the ports. |

For 2, `up` plans again, twice at most. For 3, the launcher reaps a process before it starts the next of that name. etcd has no ports: it uses sockets in the cluster's
folder. Twelve clusters at once, each three times through `up`, stopping two daemons, `up` and `down`, had no failure.

**Causes.** `up` gave a log's last line, which for etcd is the end of a stack trace, and could be from an earlier run. It now reads from where this run began, takes etcd's
fatal entry, and adds the signal and whether the disk is full. etcd's gateway dials its own Unix socket through `https_proxy`, so etcd gets no proxy variables,
and no `ETCD_` settings but its quota and architecture.
