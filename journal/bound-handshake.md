# Binding the handshake to its ends

**Problem.** Found by reading. A proof covered two nonces and the lane. Whoever bound a stopped daemon's port could dial a live daemon, hand its
greeting to a caller and the caller's proof back, and hold a trusted link with both, without the secret and without touching anyone's packets.

| bind the proof to | trouble |
|---|---|
| Both sockets' IP addresses and ports | Breaks `listen` behind a port forward or NAT, and the drills' relays. |
| The callee's role and id | A daemon that has moved keeps its id, so its old port would still lead to it. The transport also knows only addresses. |
| A key for the session, and a MAC on each frame | Stops even an attacker on the path, but costs a pass over each block, and rules out splicing. |
| **The address as the caller spells it, and the caller's name** | Kept. Names, wildcard listeners and forwards all work, since nothing is resolved. A server's address reaches callers in the map, from its own file. A controller's must be spelled alike in all files. |

Only the last was built. The hello carries a hash of the address, rather than only signing it, so that the acceptor can log "dialled another address" and not
"wrong secret". The caller's name also gives the logs a name for each accepted link.

**The address alone was not enough**, though it first seemed so. The squatter can accept a call, free the port, and pass the held call on to the same daemon once it has
restarted there, within the handshake's 4 s. So the greeting, which is signed, says how long its sender has listened, and a caller whose dial is older than that
dials again. Two durations are compared, so the clocks need not agree. The check is the caller's because an honest call just after a start fails it too, by the
greeting's trip: the caller can retry at once, where a refusal by the acceptor would have looked like a dead peer. The greeting stays 24 bytes, so that
an older daemon is still told apart by its version.

Still open: whoever takes the place of a port forward is on the path, which the private network has to rule out.

## Admin calls

**Problem.** Also found by reading. A call was signed over the callee's challenge, its path and its body, and sent in the clear. Whoever bound a stopped
daemon's admin port could hand out a live daemon's challenge and pass the call on. Passed on or not, it could be read, and an agent's calls carry
tenants' credentials.

| option | trouble |
|---|---|
| Sign the callee's address too | Stops the passing on, and not the reading. |
| The callee proves itself first, as on a link | A proof speaks for one TCP connection, and cpp-httplib silently dials again when that has closed. The port can change hands between the proof and the POST. |
| TLS with a pre-shared key | `/metrics` and `/ready` share the port and must stay plain HTTP, and the library serves one or the other. |
| **A proof, and the call encrypted for that address and challenge** | Kept, and the only one built. It assumes nothing about connections. |

All three messages use one function, AES-256-GCM under a key that is an HMAC of what the message is for, so the signatures went. The vector is random, since
anyone can make a daemon encrypt twice in one context. The handshake's "how long I have listened" is not needed: a held call that reaches the restarted daemon gives
its holder nothing to read, and is the very call that the daemon was meant to get.

Reading the caller showed a second fault. A listener that answered 401 made the caller give up with `FF_DENIED`, and stick to that controller, so one port
could stop every attach. What a listener says before its proof now counts only if all the controllers say it.
