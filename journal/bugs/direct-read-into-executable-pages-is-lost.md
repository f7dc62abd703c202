# A direct read into executable pages was lost

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** `O_DIRECT` reads into a writable and executable mapping succeeded, but many pages lacked the file's bytes.

**Cause.** `UFFDIO_MOVE` refuses such pages, so they went through the annex, which doesn't see a device's short hold.

**Fix.** The evictor finds out at its start whether Linux has moves. If so, a page that it refuses and that can be written stays local.

**Test.** The case `executable_pages` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. It checks that the pages stay,
since the loss needs a race and a disk. The original case then made 36,388 reads with no loss.

**Cost.** Writable pages that are executable, or have a protection key, stay local past the cap.
