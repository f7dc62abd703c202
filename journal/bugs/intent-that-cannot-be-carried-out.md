# A snapshot beside a seal of the same name stopped the catalog for good

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** A snapshot and a seal raced for one name. From then on every tenant's calls failed with "region 'best-119' exists", also after the controller had restarted.

**Cause.** The seal was decided after the snapshot's intent, in the same batch, and found the name free. The intent's step was then refused for ever, and nothing is decided until it is taken.

**Fix.** A new intent's steps follow it at once, in its own batch as far as they fit, and no call is decided in between. So they meet just the state that it was checked in.

**Test.** `PublishAllTest.NothingTakesANameBetweenAnIntentAndItsSteps`.

**Cost.** None. A first fix ended the batch with the intent, and 150 snapshots at once then took 3 s, against 1 s, on a busy machine.
