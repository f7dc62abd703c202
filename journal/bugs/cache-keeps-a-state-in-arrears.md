# A cache kept a state whose payment had failed

**Found by.** Reading the code.

**How it showed.** A step changed a row, and the server then had no room for the state's block. New reads of that block were refused, but a node that had it cached went on reading the state without the step.

**Cause.** Only a change of a block invalidated its sharers. A new epoch empties the caches, but a payment can fail without one.

**Fix.** A primary recalls a block from its sharers when it begins to withhold it. They stay listed, so the payment still waits for them to confirm.

**Test.** `Steps.NoCacheKeepsAStateWhosePaymentHasFailed`.

**Cost.** One message for each such block and sharer.
