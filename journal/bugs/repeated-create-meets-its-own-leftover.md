# A repeated create meets its own leftover (open)

**Found by.** Independent testing of the catalog and jobs. It is in c4b46dc too.

**How it showed.** The agent was killed after the catalog had taken a create of a hidden region. The library repeated the call, and got `FF_FULL`, since the first copy still had the room.

**Cause.** By reading: the repeat has a new request id, and a new agent spares all of a returning job's regions for `reap_after_ms`.

**Fix.** None was tried. Let the library choose the request id, and keep it across repeats.

**Test.** None yet. It needs the kill to fall between the commit and the reply.
