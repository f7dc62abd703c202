# Two more ways for a move on the mount to drop an optimizer's state

**Found by.** Independent testing of the clients.

| how it showed | cause | fix |
|---|---|---|
| `shutil.move` of a checkpoint, while the controller was down for 15 s, left a plain copy with no state. | A file's renaming gave `EIO` in an outage, and `shutil.move` copies after any error. | It waits. Before a repeat it asks a controller which name its version has. |
| After every entry of the mount had been moved into a folder, optimizers started from zero. | `.state` was listed and renamed like any folder. | It is not listed while it holds only states, and its renaming gives `EINVAL`. |

**Tests.** `test_a_renaming_waits_for_a_controller`, `test_it_outlasts_an_agent_that_is_killed_during_the_call`, whose kills can miss the call, and `test_a_table_that_is_moved_with_all_else_is_not_parted_from_its_state`.

**Cost.** A listing of the root also lists `.state`. A renaming still gives `EIO` if its version has left both names during the outage, since nobody can then tell what the first try did.

**Not enough.** Refusing to rename `.state`. `shutil.move` would copy it and delete the states.
