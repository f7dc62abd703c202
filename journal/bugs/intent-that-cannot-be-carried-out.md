# A snapshot beside a seal of the same name stopped the catalog for good

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** A snapshot and a seal raced for one name. From then on every tenant's calls failed with "region 'best-119' exists", also after the controller had restarted.

**Cause.** The seal was decided after the snapshot's intent, in the same batch, and found the name free. The intent's step was then refused for ever, and nothing is decided until it is taken.

**Fix.** A call that records an intent is the last of its batch, so its steps meet just the state that it was checked in.

**Test.** `PublishAllTest.NothingTakesANameBetweenAnIntentAndItsSteps`.

**Cost.** Snapshots share no commits as they take their names.
