# Following the manual on a fresh system

The packaging test unpacks the `.deb` and never installs it, so the units had never run. This pass installed it with apt
in a minimal Debian 12 container (`mmdebstrap`, booted with `systemd-nspawn --private-network`), and followed
docs/operations.md there, with its four addresses on loopback and one etcd member under TLS.

| step | outcome |
|---|---|
| Seven units, enabled and started | The cluster was founded at once. |
| `systemctl kill -s KILL` on a server | It restarted, and no shard was degraded 3 s later. |
| Stopping all units together, and starting them | The servers saved, and a region came back the same. |
| `put`, `get`, tables and a mapping, as an ordinary user | They work. `run` names the privilege that it lacks, and works as root. |
| The wheel, and `pip install git+file://…`, outside the checkout | They work. The second was built without isolation, since no package index was at hand. |
| Debian's Prometheus, on all seven ports | Every query in the manual returns series. `promtool` notes that the metrics have no help text. |
| The reports of `bench`, `sim` and `drill` in Chromium | They draw with no network, and a job named like an `<img>` tag stays text. A name of over 20 characters loses its start in the bar charts. |
| `top` on an 80-column terminal | **Its lines wrapped, and pushed the first table off the screen.** They are now clipped. |
| About 45 wrong commands and calls | Each got one line. **Three misled**: `status` on a deployed host offered only `cluster up`, a file that was not executable was "no such program", and a float for a size named no argument. |
