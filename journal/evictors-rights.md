# The evictor gives up its capabilities

**Problem.** Capabilities belong to a thread. A program that started as root and dropped its own left the evictor's thread, in the same memory, with all of them.

| option | verdict |
|---|---|
| Drop them all when the thread starts | The C library repeats `setuid` in every thread, and aborts if one fails. The preloaded library would have to end the evictor first, so every server that drops root would lose its far memory. |
| Replace `capset` | It misses direct calls. |
| **Keep only `CAP_SETUID` and `CAP_SETGID`, and drop those when the program's first thread has** | Chosen. The thread looks before each batch, and four times a second, by one `capget` once it has none. It also sets `no_new_privs` for itself, so an exec gives nothing back. |

Only the last was built. A mapping's threads are left as they are: its program knows of them.

**Tests.** `dropped_capabilities` failed before the change. `changed_user` checks that paging goes on after `setuid`.
