# A restored optimizer took another's settings

**Found by.** Independent testing of the clients.

**How it showed.** After `set_state_dict`, the table's optimizer had the dense one's `lr` and `eps`.

**Cause.** The dense optimizer keeps a blank in the switch's place, which had the switch's name. PyTorch gives a saved group's settings to every group with which it shares a name.

**Fix.** Of the saved groups that share a name with an optimizer's group, it is given only the one with its names and keys. A flattened state has one set of settings for each name, so there the blanks are taken out.
The first fix took them out of every state. Independent testing found that a group with nothing else then went too, which shifted the groups of older checkpoints.

**Test.** `test_two_optimizers_of_one_model_keep_their_own_settings`.

**Cost.** Three more of PyTorch's functions are wrapped.
