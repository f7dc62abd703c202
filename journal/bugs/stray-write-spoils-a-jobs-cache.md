# A stray write in one process spoils its job's cache

**Found by.** Comparing the design with that of release 0.2.2, where programs could only read the cache.

**How it showed.** A forked worker changed one byte of a pinned page, and its parent then read that byte from a sealed table.

**Cause.** Each process fetches its own misses and stores them in pages that the job shares, so those are writable in all of them.

**Options.** These were weighed, and none was tried. A checksum at each hit would find the damage, but must cover a whole block for a pinned row of 8 bytes. `mprotect` around each store takes two system calls and stops the process's other threads, and leaves the page open meanwhile. Protection keys cost little, but only some processors have them. Storing through the file's descriptor, with a read-only mapping, would take a system call for each batch of rows, and the index would still be writable.

**Fix.** None yet. Other jobs are not harmed, since the agent sends nothing from those pages.

**Test.** `PinsTest.AStrayWriteInOneProcessSpoilsNothingForAnother` is expected to fail.
