# A step built on a damaged state

**Found by.** Seeds 2000010481 and 2050010469 of the simulator.

**How it showed.** No serial order of steps gave a row's weight, after a bit had been flipped in an optimizer's state.

**Cause.** To spare a step a second check, the store remembered the last sectors that had matched their sums, and trusted that at the block's next patch. If the row's block had no sums, the last check was the state's.
Its payment came a round trip later, and gave sound sums to whatever had been damaged meanwhile. The simulator had hidden this: it lends every block before it flips a bit, and a lent block lost its sums at its next write.
Since [frames are shared](../shared-frames.md), it keeps them.

**Fix.** The store remembers nothing. The step tells `patch` that it has just checked the row's sectors.

**Test.** `Steps.NoneIsBuiltOnAStateThatWasDamagedWhileItsPaymentWaited`, which lends no block, fails without the fix.
