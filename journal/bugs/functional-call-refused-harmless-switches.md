# `functional_call` refused switches that stood for the same table (partly open)

**Found by.** Independent testing of the [refusal of other models' parameters](functional-call-ignored-another-models-table.md).

**How it showed.** It raised for the parameters of another head over the same table, and for a `clone()` of a frozen module's own.

**Cause.** The check compared switches and not their tables, and it knows a copy only by autograd's record.

**Fix.** The switch of any module with the same tables is taken.

**Test.** `test_a_functional_call_takes_another_modules_parameters_for_its_table` failed before the fix.

**Left.** A copy with no record can't be told from a copy of another model's switch, or from a scaled one. To take it would bring back the wrong rows, so it is refused. `test_a_functional_call_takes_a_clone_of_a_frozen_switch` is expected to fail.

**Cost.** A lookup with a stand-in goes through the process's modules.
