# A node opened an old version after it had seen the new one

**Found by.** Independent testing of the catalog, with a recorded load of openings and replacements.

**How it showed.** One snapshot restored `users` and `items`, just after a controller's restart. Another node listed the new `users`, opened the new `items`, and then opened the old `users`, in 1 turn of 8.

**Cause.** A controller answers from a commit at once, while a node that has not heard of it answers from memory for up to 2 s. Only the call that made the change waited for those nodes.

**Fix.** An opening or a listing at a controller waits as a change does, for all changes to the names of that tenant.

| option | why not |
|---|---|
| The answer carries its commit, and the node distrusts its memory until it has heard so far | It mends only that node. A program could still tell one elsewhere of what it had seen. |
| Waiting only for the name that was asked for | The other tables of a snapshot could still be old. |
| Waiting for every tenant's changes | Beside a silent node, one tenant's renamings would delay all openings. |

**Test.** `test_nobody_sees_a_new_version_while_a_silent_node_may_still_open_the_old`, `Leases.NoNodeOpensAVersionThatAListingHasShownToBeOutdated`, and `WITHOUT_WAITING_TO_SHOW` in spec/leases.pml.

**Cost.** While a node that may know a changed name is silent, its tenant's openings and listings wait up to 2 s. So do everybody's in the first 2 s of a controller, until it has heard every node.
