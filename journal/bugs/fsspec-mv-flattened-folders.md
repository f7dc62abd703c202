# fsspec's `mv` flattened a folder that was given as a `Path` or in a list

**Found by.** Independent testing of fsspec. The list was found by looking for the same mistake.

**How it showed.** `mv(Path("2025"), "archive/", recursive=True)` and the same for `2026` left one `archive/sales.csv`, so the first year's file was lost.

**Cause.** `mv` placed files as fsspec's `copy` does, which puts all the files of any source but a string into one folder.

**Fix.** A path is made a string first, and each member of a list is moved into the target as it would be alone. `copy` and `get` keep their sources, and stay as fsspec's own.
The first version moved a file twice, and so raised, if the list also had its top-level folder, whose files are spelled with a leading slash. Now the folder's entry wins in any spelling.

**Test.** `test_a_path_object_is_moved_as_its_string_is` and `test_a_list_of_folders_is_moved_as_strings_or_as_path_objects`, which failed before the fix. `test_a_file_that_is_listed_beside_its_folder_goes_with_that` failed with the first version.

**Cost.** None.
