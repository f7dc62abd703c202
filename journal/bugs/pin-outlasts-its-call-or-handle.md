# A pin outlasted a failed call, and a closed handle

**Found by.** Independent testing of reads and pins.

**How it showed.** After `ff_pin` had failed in its read, or a pinned handle from `ff_open_cached` had been closed, the next pin gave `FF_FULL`.

**Cause.** Nothing took the first back. The second's handle stays open at the agent.

**Fix.** Each opening knows whether it has pinned. The last one to fail, unpin or close ends the pin.

**Test.** `PinsTest.APinThatFailsChangesNothing` and `ACachedOpeningsPinEndsWithTheLastThatMadeIt`.

**Cost.** Closing a pinned, cached opening calls the agent.
