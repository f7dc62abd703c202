# A file ended before bytes that others had written

**Found by.** Independent testing of the fix for [copies that missed an append](copies-miss-a-growth-in-use.md).

**How it showed.** While a growth waited for one node, another appended into the new room. On the late node, `File` and the mount ended at the old size, so a table was shorter than its header said.

**Cause.** Both took the size from `ff_refresh`, which covers only growths whose calls have returned. Other callers reached a controller by side effects, such as a hint past any end.

**Fix.** `ff_refresh_to` names the size that is needed, and only a controller may say that a shared region is smaller. `File`, the mount, `get`, private copies and `Region.holds` call it.
A snapshot sends the same request for many regions at once, and the agent answers both by one rule.

| other option | why not |
|---|---|
| Going by the known size when no controller answers | A node that can't reach a controller is just the one that misses the news. |
| Making writers wait until all nodes know of a growth | It needs a second round of news, and the catalog must tell each opener which growths are settled. That change of protocol has not been tried. |
| Having the servers keep each region's size | The same. |

**Test.** `test_a_file_reaches_it` and `test_a_file_open_on_the_mount_reaches_growth_that_its_node_missed`.

**Cost.** For an unsealed shared region, a read that crosses the end, or a look at an open file's size, takes a call to a controller. While none answers, `File` raises `UNAVAILABLE` and the mount waits.
Both worked in 0.3.0, so `test_an_open_file_is_read_to_its_end_with_no_controller` is expected to fail. Either of the last two options would mend that. Sealed files and tables' rows are unaffected.
