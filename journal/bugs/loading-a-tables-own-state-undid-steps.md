# Loading a table's own state undid other trainers' steps

**Found by.** Independent testing with public programs' recipes.

**How it showed.** `served.load_state_dict(trained.state_dict())` lost concurrent adds if the two models used different jobs. With a keyed table, the usual `state = model.state_dict(); state.update(...); model.load_state_dict(state)` undid every step in between.

**Cause.** A view was known by its job, so another job's was copied like any tensor. A keyed table's state is a copy, and was written back.

**Fix.** A view is known by its region's id and its agent's folder, and a tenant's jobs share one view, so `copy_` between them changes nothing either. A keyed copy remembers its table. Loading it there writes nothing, and raises if the table has changed. Optimizers' states follow both rules.

| for a keyed table's own copy | why not |
|---|---|
| Ignore it, as PyTorch would its view | The guide of 0.8.0 calls it a copy, so a program may keep it to go back to, and would silently stay where it was. |
| Make it a view | The same, and its list of ids could not follow the table. |
| Go by whether the module is frozen | That guesses what the program means. |

**Test.** `test_a_view_through_another_job_is_not_written_back` and `test_a_keyed_tables_own_state_undoes_no_later_step`.

**Cost.** A program that goes back to a keyed state needs a `copy.deepcopy`, as it does for any other. The shared view reads through the job that last asked for it, and so raises while that job's agent is down. Two agents of one cluster that have different folders on one host count as two clusters.

**Caused by the fix.** At first the id alone counted. Independent testing found that a load from a backup's cluster, which has the same ids, then changed nothing: `test_a_table_of_a_cluster_with_the_same_ids_is_another`.
