# Models that releases up to 0.5 had saved whole did not load

**Found by.** Independent testing of upgrades.

**How it showed.** `torch.load` raised "No module named 'fairfetch._tensors'".

**Cause.** The list of modules that have moved lacked that one, and its test had no real file.

**Fix.** It is on the list. Eleven kinds of model, with their optimizers, were then saved by 0.4.0 and by 0.8.0 in both formats, and each took the right step after loading.

**Test.** `test_the_rows_of_a_model_that_release_0_4_saved_can_be_unpacked`.

**Cost.** None.
