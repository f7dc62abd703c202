# One mount's appends changed their order

**Found by.** Independent testing of [the fix](appenders-beside-a-replacement-or-rotation.md) that brought it.

**How it showed.** One handle appended `1`, another node appended, and a second handle appended `2` and closed. The file had `2` before `1`.

**Cause.** A handle that can read keeps its version, so the second got a draft of its own, and the drafts were published in the order of their closes.

**Fix.** An append first publishes the appends in the file's other drafts. So an append that has returned is never behind a later one.

**Test.** `test_one_mounts_appends_keep_their_order` and `test_appends_to_two_versions_in_turn_keep_their_order`.

**Cost.** Each turn from one such draft to the other is a publication.

**Not chosen.** Letting every appender join the first draft. One that also reads must get the latest version, so there would still be two.
