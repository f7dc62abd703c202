# A refusal showed a name's new meaning too early

**Found by** independent testing of the core.

**How it showed.** A renaming waited for a node that was cut off from the controller. Another program's deletion got `FF_NOT_FOUND` at once, or its creation `FF_EXISTS`, and the silent node then still opened the old name, 6 times of 6.

**Cause.** Only openings and listings [waited for such a node](old-name-after-a-new-one.md).

**Fix.** So does the lookup that begins a deletion or a renaming, and every creation, publication or renaming that is refused for its name. The caller waits out the rest of the silence, and then gives the refusal.
A creation that succeeds shows that its name is free, so it waits too. Further testing found that gap.

**Test.** Four more cases of `test_nobody_sees_a_new_version_while_a_silent_node_may_still_open_the_old`.

**Cost.** Those calls wait up to 2 s beside a silent node, if their name has just changed. For a refusal, any name in the same top folder counts.
