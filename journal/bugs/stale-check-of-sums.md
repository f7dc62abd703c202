# A step built on a damaged state

**Found by.** The simulator, with bits flipped in an optimizer's state.

**How it showed.** No serial order of steps gave a row's weight.

**Cause.** To spare a step a second check, the store remembered the last sectors that had matched their sums, and trusted that at the block's next patch. A state's payment comes a round trip after its check, and so gave sound sums to whatever had been damaged meanwhile.

**Fix.** The store remembers nothing, and each patch checks the sectors whose sums it keeps.

**Test.** `Steps.NoneIsBuiltOnAStateThatWasDamagedWhileItsPaymentWaited`.

**Cost.** A step's primary sums each row's bytes once more.
