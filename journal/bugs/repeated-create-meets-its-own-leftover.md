# A repeated create met its own leftover

**Found by.** Independent testing of the catalog and jobs. It is in c4b46dc too.

**How it showed.** The agent was killed after the catalog had taken a create of a hidden region. The library repeated the call, and got `FF_FULL`, since the first copy still had the room.

**Cause.** By reading: the repeat has a new request id, and a new agent spares all of a returning job's regions for `reap_after_ms`.

**Fix.** A region's record names the membership of the process that made it. When a create finds no room, the agent deletes the hidden regions of that membership
which the process does not have open, and tries again. That also serves a program that repeats a failed create itself.

**Passed over.** Keeping the request's id would hand the repeat the first region, which a sweep or a reaper may already have judged to be abandoned.

**Test.** `ClaimsTest.ARepeatedCreateGetsTheRoomOfItsOwnFirstTryAndOfNothingElse`, which makes the leftover itself.

**Cost.** One more call to a controller for a create that is refused for room.
