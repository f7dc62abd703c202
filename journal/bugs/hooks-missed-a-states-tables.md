# Hooks of `load_state_dict` didn't reach tables

**Found by.** Independent testing of the clients.

**How it showed.** A pre-hook that renamed a key to `weight` left the table as it was.

**Cause.** The tables were taken out of the state before the hooks ran, in modules and optimizers alike. An optimizer's saving hooks ran before they were put in.

**Fix.** Hooks get the whole state, and an optimizer's later ones run once it is loaded. That takes hooks of our own, which at first made two threads' calls collide, and so have a lock.

**Test.** `test_hooks_reach_the_tables_in_a_state`.

**Cost.** None.
