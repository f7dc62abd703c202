# What the state machines need before they let data go

**Problem.** Several losses in the daemons came from taking a failure for a fact. This is the same question, asked of every place in the
server and the controller that deletes data or gives up on it.

| place | its evidence | verdict |
|---|---|---|
| A server drops a shard | A newer map of its own cluster names this incarnation, and gives it no role. | Sound. |
| A server wipes a reset shard | `reset_epoch` has risen. It used to be enough that it differed. | Sound, and asserted. |
| A server frees a region | The map's horizon is past it, and it is not listed. | Sound, if the catalog is. |
| A server counts as gone | Another incarnation says that it lacks the data, after seeing the present map. | **Weak.** A stray process with the same id replaced a live server. One at another address is now ignored while the named one is heard. |
| The bases are emptied | A base or the filling backup is gone. | **Weak.** The backup might never have been alive in its role: [confirming-a-return.md](confirming-a-return.md). |
| The bases are released | The backup reports the fill of this epoch, and has not restarted since. | **Weak.** It checked no checksum, so a block damaged on the way replaced a sound one, for good after a merge. It is now pulled again. |
| The same, with a block damaged in the primary | | **Weak.** A drain deleted the only sound copy. The backup now asks the bases for that version first. |
| A replicated block fails its checksum | Refused, and sent again. | Nothing is lost. |
| A saved block fails its own checksum | The file's checksums hold, so it was damaged in memory. | **Weak.** It cost the server its whole file. It now loads as it is. |
| A suspected or full backup is removed | None is needed: it becomes a base and keeps its data. A filling one with no bases is dropped, as the primary has all that it has. | Sound. |
| A shard is reset | The primary is gone, and there is neither a full backup nor a set of bases. Silence never resets. | Sound, and asserted. |

"Damaged at its source" needs evidence too. Having the source check would touch every block that it now sends without a copy. The same
wrong bytes twice is as good, and costs only on failure. A base gives only the *same* version: it may hold a higher, unfinished one,
which must not reach a backup behind the primary's back.

Three things are given up that could be kept, all after a second loss. Emptied bases still have every region that was sealed before they
left. A backup that was named during a merge holds nothing of its own, so its loss needn't empty the bases. And a reset wipes what a filling backup had got.
Each would need more state in the map.

## Assertions

`FF_ASSERT` is switched at run time. A compile-time switch would have meant building the state machines twice for the simulator, and
checking other objects than the daemons run. Unchecked, it is one load and an untaken branch. `controller/invariants.cpp` states what any
step from one map to the next must keep, in other terms than the code that makes the step: no copy is called full that wasn't, and nothing is
dropped that a merge could need. It found no fault in the rules.
