# A restore put old bytes into a running program's memory

**Found by.** Independent testing of restores.

**How it showed.** A program under `run` outlived a backup, overwrote its heap, and outlived the restore too. All its far pages then had the backup's bytes, with no error.

**Cause.** The backup has the private region with its id, key and creator, so the program was given it again. Agents notice a restore by the map's [terms](missed-agent-follows-a-restored-cluster.md), but a program showed nothing of the kind.

**Fix.** An agent's registration gives it the term of the controller that took it, which begins one if it has none. Each handle keeps the term of the last agent that opened it. A backup stops every daemon, so whatever is written later goes through an agent
whose term the backup lacks. The next agent refuses such a handle with `FF_NOT_FOUND` if its region is private or not yet published. A refused handle keeps its term, so it stays refused. Named regions go back, as the operator asked.

**Test.** `OldState.AProgramThatOutlivesARestoreGetsNoOldBytesOfItsOwn`. It fails if the handle keeps no term.

**Cost.** One map for each start of a controller that registers an agent. The job protocol has two more members, which an older peer ignores.

**Not chosen.** The term of the agent's own map at the opening. An agent can be up before the servers have joined again, and then has the backup's.

A handle's term says nothing of [what other processes have written](restore-rolls-back-a-workers-writes.md).
