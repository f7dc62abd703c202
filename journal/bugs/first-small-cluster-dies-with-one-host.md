# The manual's first cluster lost everything with one host

**Found by.** Independent testing of the operators' tools.

**How it showed.** With the first host's disk gone, every region was unreachable for good, though the second server held each block.

**Cause.** The recipe had one member of etcd, on that host.

**Fix.** The two recipes are now one, with a member and a controller on each of the three hosts. Reading etcd's and systemd's documents had also shown
that Debian's unit stays down if its address comes late, that `etcdctl` needs endpoints and certificates, and that another folder needs
`RequiresMountsFor=`. The manual now says so, the package recommends `etcd-client`, and the units retry without limit. The settings for systemd were
not run.

**Test.** tests/python/test_recipe.py takes the keys, etcd's settings, the cluster file, the units and the `etcdctl` commands from the manual's text.
It runs them on three loopback addresses, and destroys either server's host. It can't pass with the old text, which has no three members to start.

**Cost.** The first cluster needs a certificate. One that was made by the old recipe keeps its risk until it gets two more members.
