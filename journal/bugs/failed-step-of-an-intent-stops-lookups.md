# A step of an intent that failed stopped the whole catalog

**Found by** a reading of the ledger.

**How it showed.** If etcd took an intent and none of its steps, as when it fills just then, no region could be opened or listed.

**Cause.** A controller finished an intent before it answered anything. Each step also checked its name again, so a rule that the whole had passed and a part did not would have stopped the catalog for good.

**Fix.** Steps check nothing. If etcd refuses one, the controller takes all that are left in memory, answers the waiting lookups, and undoes them again. Changes still fail, and so does the repeat of the call itself, since no node has been told. Leases on names aren't renewed meanwhile, so no node goes on opening old versions from memory.

**Test.** `PublishAllTest.LookupsShowAnIntentWholeWhileEtcdTakesNoneOfItsSteps`, `TheNextControllerFinishesAKilledOnesIntent`, `CatalogTest.NoStepOfARecordedIntentIsRefused` and `spec/intents.pml`.

**Cost.** Each batch of lookups works through the intent until etcd has room.
