# Deleting a table didn't wait for the holders of its state

**Found by.** Reading the code.

**How it showed.** A node that was cut off from the controllers could still use an optimizer's state after the deletion of its table had returned.

**Cause.** A deletion waits for the changes to one name, and recalls those. The state has a name of its own.

**Fix.** A state that is deleted in its table's commit counts as a change to the table's name.

**Test.** `CatalogTest.TheDeletionOfAStateIsAChangeToItsTablesName`. `test_the_state_goes_with_its_table` again demands that the state is gone when the call returns.

**Cost.** None.
