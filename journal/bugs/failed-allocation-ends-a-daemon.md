# A daemon ended if a thread that moves data could not allocate memory

**Found by** review of the code.

**How it showed.** Under a limit on its data or address space, a server died of an uncaught `bad_alloc`, with all its blocks. The same load can do that to both copies.

**Cause.** The state machines allocate all along, and can't be left half way through a step.

**Fix.** Each such thread keeps 8 MiB back, which a failing `new` frees, so that the step ends. Until it has them again the host loses each link as soon as it is used.
To its peers that is a server that is cut off, which the protocol already bears. It frees what waits on the links, and the blocks stay. A link's buffer
may need more than the reserve, so there the allocation fails, and only that link closes.

| option | verdict |
|---|---|
| Catch the exception and refuse the request | Not built. A half-made commit could answer wrongly. |
| Count the server as full | Not built. Reads, write logs and buffers allocate too. |
| One mapped reserve for the process | Not built. The heaps keep what is freed, so it might never be mapped again. |

**Test.** `ServerOutOfMemory.RefusesCallsAndKeepsItsBlocks` limits a real server, and fills its heap with reads. It fails on the code before.

**Cost.** 8 MiB of address space for each thread, and one comparison in its loop.

**Left.** A step that needs more than the reserve still ends the daemon, as does the kernel when the host itself runs out.
