# fsspec's `mv`, `copy` and `get` dropped a top-level name, and so overwrote files

**Found by.** Independent testing of the clients.

**How it showed.** Moving `2025` and then `2026` into `archive/` left one `archive/sales.csv`. A copy of the file `x` to `new/` made a file `new`.

**Cause.** fsspec finds a source's parent by cutting at its last slash, so a name without one was its own parent.

**Fix.** Such a source is handed on with a leading slash, which means the same region. So fsspec's own rules place it as they do any other.

**Test.** `test_a_name_at_the_top_is_placed_as_any_other_is` failed in 27 of its 60 cases, and `test_two_folders_that_are_moved_into_one_keep_their_files` failed.

**Cost.** A program that counted on the lost name must end its source with a slash.
