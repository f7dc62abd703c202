# A restored optimizer took another's settings

**Found by.** Independent testing of the clients.

**How it showed.** After `set_state_dict`, the table's optimizer had the dense one's `lr` and `eps`.

**Cause.** The dense optimizer keeps a blank in the switch's place, which had the switch's name. PyTorch gives a saved group's settings to every group with which it shares a name.

**Fix.** Blanks are taken out while PyTorch saves or loads by names. States that go by places keep them.

**Test.** `test_two_optimizers_of_one_model_keep_their_own_settings`. An older test had expected the switch's name in the dense group.

**Cost.** Two more of PyTorch's functions are wrapped.
