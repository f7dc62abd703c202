# Anyone could fill a daemon's memory through its admin port

**Found by.** Independent testing of the control plane.

**How it showed.** One request with 512 MiB of header lines grew a memory server by about 1 GiB.

**Cause.** cpp-httplib reads any number of headers, in requests and in replies.

**Fix.** The admin ports and their client use Asio, with Beast's parser. A head takes 16 KiB at most, and a body 4 KiB unless its nonce holds one of
the daemon's challenges, which are sent encrypted. A reply has limits too, and one time for all of it. cpp-httplib has no hook before the headers, and
gives each connection a thread. libmicrohttpd was considered and not tried: it has no client, and is one more library at run time, where Boost's
headers were already needed for msgpack. The head is read up to its empty line before Beast sees it, so that the limit does not depend on how a
version of Beast counts. Controllers went on calling etcd with cpp-httplib for a while. That has moved to Beast too, which also ended two workarounds: for the trailer on etcd's errors, and for look-ups of names with no limit on their time.

**Test.** tests/control/admin_limits_test.cpp. With the old server and client, all nine failed, or had not ended after 25 s.

**Cost.** Two more threads in each daemon, and two slow sources to compile. The original case now grows the server by less than 1 MiB.
