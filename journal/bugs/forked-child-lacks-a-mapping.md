# A forked child gets SIGSEGV on a mapping

**Found by.** The developers. It is **not fixed**.

**Cause.** A mapping's pager is a thread of the program, and a child has none. Linux would give the child zeros for every evicted page, so the mapping is withheld from it.

**Options.** None was built.

| option | why not |
|---|---|
| A fork handler starts a pager in the child | Every fork, also one that only runs another program, would attach a job and start five threads. The child of a program with threads may not safely do either. |
| The parent's pager serves the child | Linux reports a fork only with `CAP_SYS_PTRACE`, and the child would read zeros once its parent had ended. |
| A pager in a process of its own | That is what `fairfetch run` does, and its children do inherit far memory. For a library it means starting a process behind the program's back. |

**Test.** `MappingTest.AForkedChildInheritsIt` is expected to fail.
