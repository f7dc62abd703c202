# What a hook added to a table's gradient was dropped

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** A hook that added noise or decay, or took the mean away, left the rows' gradient as it was, with no error. After the pass the same raised.

**Cause.** Autograd adds a penalty's gradient for the switch's own value, which must be dropped. So all plain addends were dropped while a pass ran.

**Fix.** Only the program's operations pass through `__torch_function__`, and those now raise.

**Test.** `test_a_hook_cannot_add_to_every_row`.

**Cost.** One more Python call for each operation on that gradient.
