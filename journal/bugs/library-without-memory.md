# A program that was short of memory was told wrong outcomes, and lost private regions

**Found by** tests that restarted the agent of a program under `ulimit -d` or `ulimit -v`.

**How it showed.**
- A write was refused, and landed after a later one.
- A write in doubt gave `FF_INTERNAL`, and had taken effect.
- A private region was deleted while its process lived, in 7 runs of 8 with 200 restarts each.
- A job with a cache of 512 MiB and 400 MiB of spare addresses never came back.

**Causes.** An exception could leave `Cursor::poll` with its ticket still taken, and the next move to a new agent then submitted the write again. A status travelled in an exception whose message needed memory.
A return could fail while it read its last reply, after the agent had counted it as done, and the agent took the dropped socket for the end of the process. The old cache stayed mapped until the new one was.

**The rules now.**

| what | rule |
|---|---|
| A write | Nothing throws between its submission and its ticket's return. `poll` has one handler for all that throws later. If no agent can have the write, the ticket is released and the cause passed on. Otherwise it is given up by the function that its deadline uses. |
| A change to the catalog | Once it is sent and until the agent answers, any exception ends in `AgentLink::exchange` as `FF_UNAVAILABLE`, after the change can no longer be taken up. Replies go to a buffer that the socket owns, so waiting needs no memory. |
| A status | It is thrown without its message if need be, and `ff_last_error` has fixed texts. A plain want of memory is `FF_LIMIT`. |
| The end of a process | Only the roll shows it. At a connection's end the agent closes its own copy of the process's lock and asks. It waits up to 50 ms for the lock of one that is exiting, and otherwise leaves the regions to its sweep. |
| A new cache | It is mapped over the old one. Readers of the old one already check afterwards whether it was dropped. |

| option | verdict |
|---|---|
| Map each thread's waiting channel in advance | Not built. It takes 7 MB of addresses for each of up to 5,120 threads. It is shared memory now, like the real one, so `ulimit -d` doesn't count it. |
| Withdraw any write from its ring when something throws | Only if the agent has gone. A live one would take no later request. |
| Send the last step of a return only once the library has adopted the new agent | Not built. It mends this one drop, and the agent would go on guessing. |
| Keep addresses for a second set of rings | Not built. Every job would need 120 MiB more from its start. A program that lacks them gets an error until it has them. |

**Tests.** tests/shortage fails each of a call's requests for memory, a mapping or a socket in turn, once or for good. All 17 of its tests of the library failed before the change. Four of them stopped at the old status,
`FF_INTERNAL`, before they came to a wrong outcome. `AProgramThatFailsToReturnKeepsItsPrivateRegion` needs no race, and lost the region in both its forms. The tests showed three more faults: `std::terminate` from the
function that keeps the last error's message, eight descriptors that leaked from a failed attach, and a ticket that a failed scatter kept. Reading showed that `unpack` took a want of memory for a malformed message.

With eight threads that gathered rows across 60 restarts of the agent, none of 22,763 batches was wrong or failed, though each new cache was mapped under them.

**Left.** If the library is loaded by `dlopen`, the C library ends a process that has no memory for a new thread's `thread_local`s.

## What testing found

Python programs ran at 23 margins of data, addresses and descriptors, in four ways: adding to a table across a restart of the agent, making mappings, paging, and paging across a restart. A C program ran under `run` at 44 limits, set before its start or later.
None got a wrong byte or a wrong outcome. Some were ended where they need not have been:

| fault | cure | test, which failed before |
|---|---|---|
| Python loads the C++ library by `dlopen`, so a thread's first exception allocates its `thread_local`s. With the heap used up, a failed call ended the process with status 127. | A thread uses them when the library first makes its state. | `test_a_threads_first_failure_may_come_when_the_heap_is_used_up` |
| A mapping's worker made its state at its first task, and the evictor took memory for each wait. With only the first mended, one run in three still failed. | Workers make it when they start, and a wait needs no heap. A mapping then pages on at a limit far below what the program has. | `test_a_mapping_pages_on_with_the_memory_that_it_has` |

One remains. A mapping that lacks the addresses or descriptors to follow a restarted agent ends its program with `SIGBUS`, and says why.
