# A mend made an optimizer's state miss a step

**Found by** the fault simulator, at 2 of 20,000 seeds with mendable damage: 2,000,015,309 and 2,000,018,429.

**How it showed.** A row had a weight that no serial order of steps gives. Two steps had built on the same state.

**Cause.** A new primary had begun to pay a block's arrears, and the payment waited for the state's block. The row's block was mended meanwhile. That replaces its debts, which are not due again until it is committed.
The payment then found nothing due, took that for another payment's work, and dropped the debts as paid.

**Fix.** A payment fails if its block has a debt that it covers and that is not due. The arrears are paid again after the commit.

**Test.** `Steps.APaymentFailsIfAMendHasReplacedItsDebtsMeanwhile` and `Trials.SeedsThatOnceLostAStepsStateHold`.

**Cost.** Two more lookups for each block of a payment.

**A wrong guess.** That the mend had taken the row back after its state was paid. A trace showed the opposite: the state was behind.
