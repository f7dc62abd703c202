# The power drill failed on a slow machine before it had struck

**Found by.** A run of the tests under the thread sanitizer, on an overloaded machine.

**How it showed.** `FaultDrill.WhatWasSyncedOutlastsPowerCuts` said "no region is synced". It did so again under that sanitizer, with a load of about 100 on 32 cores.

**Cause.** Before each fault the drill wants six regions synced within 60 s, and gave every call 1 s. A log of its errors showed that most were writes of up to 2 MiB that took longer than that, and the rest other calls that timed out. Each failure threw the region away. In a run that failed the map had also reached epoch 481 with shards still moving: the cluster had the timing of an optimised build, so it never came to rest. So the drill judged speed while it prepared.

**Fix.** A writer whose call fails while no fault is under way doubles its timeout, up to 16 s, and goes back to 1 s at the next loss of power. Under that sanitizer the test stretches the cluster's timeouts four times. The faults, the sizes, the seeds and all checks are as they were, as is everything in the other builds on a machine that is fast enough.

**Test.** That test passed 6 times of 6 under the sanitizer and such a load, where it had failed 2 of 7. Those runs gave each of the six regions its own 60 s. That was less strict in every build, so the six share them again, stretched as the cluster's timeouts are.

**Cost.** None.
