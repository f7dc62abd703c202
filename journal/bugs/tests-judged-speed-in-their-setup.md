# Three tests judged speed beside their subject

**Found by.** Running the tests under the thread sanitizer on crowded cores, and while their processes were stopped at random moments.

| test | what was wrong | now |
|---|---|---|
| `AWriteThatAPausedAgentMayYetTakeIsUnknown` | Its job of 100 ms also created the region, for which it had a second. With etcd held up, 4 runs of 24 failed. | A patient job creates it. The job of 100 ms opens it, and makes the same writes. |
| `AWrongSecretOrASecondCopyOfARequestRunsNothing` | Over a hundred requests had to fit in one challenge's 10 s. | Each altered byte has its own challenge, and is followed by the true request and its copy. It fails if a copy is accepted. |
| `IsNotNeededToLoadANewRegionBesideTwoDeadServers` | It has 2 s to write 4 MiB. | Unchanged. A limit of 30 s still caught its bug, an endless wait, but would pass a delay of many seconds, so the review put the 2 s back. |

**Cost.** None.
