# A silent name server stopped a daemon's links, and only a name's first address was used

**Found by.** An independent reading of what fairfetch assumes of its libraries and of Linux. Nothing was run then.

**How it showed.** By reading: a look-up can take 5 s a try, on the thread that must finish incoming handshakes within 4 s.

**Cause.** `dial` resolved the name at each call, and took the first result.

**Fix.** `Resolver` looks each name up on a thread of its own. A name that has been found is dialled at once and looked up again meanwhile, so links
can be remade while the name server is away. After a failure the next address is used. A listener takes the first address that its host has. Admin
calls, and a server's check for its predecessor, try all addresses.

**Test.** tests/net/resolver_test.cpp, with a look-up that blocks, fails or moves. The class is new, so it can't run on the old code, and no test uses
a real name server.

**Cost.** A name that has moved is dialled once more at its old address.

**Admin calls and calls to etcd** at first still looked names up on the calling thread, beyond their timeouts. They now share one resolver in each process, and
wait for a first look-up only until their deadline. etcd's HTTP library is given the addresses. tests/control/name_server_test.cpp stands in for `getaddrinfo`.
