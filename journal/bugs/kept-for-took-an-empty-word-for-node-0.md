# `region delete --kept-for ""` deleted node 0's versions

**Found by.** Independent testing of the operator's tools.

**Cause.** [The rule for numbers](padded-id-deletes-another-region.md) finds options by their type's name, and this one had been given another for its help. So had `ok-to-stop --wait`.

**Fix.** Both are labelled in a way that leaves the type's name.

**Test.** `test_an_empty_word_is_no_number`.

**Cost.** None.
