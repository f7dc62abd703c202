# A mapping erased a write to other bytes of its page

**Found by.** A random trial of processes that change one file on the mount.

**How it showed.** One process kept setting a page's first byte through a mapping, while another wrote the other bytes one by one. 51 of 4,094 were zeros afterwards.

**Cause.** The kernel drops the pages that a direct write overlaps, but doesn't hold faults back meanwhile. A page that is fetched just then lacks the write, and is later written back whole.

**Fix.** Before a `write` to a page that the kernel may have, the mount copies the page. Only the bytes that differ from that copy are taken from the write-back.

**Test.** `test_a_mapping_erases_no_write_to_other_bytes_of_its_page`, in tests/python/test_mount_writers.py.

**Cost.** A byte for each page up to the last that was mapped, and room in `$TMPDIR` for each page that is both mapped and written.

**Since then.** [Writable mappings are refused](../mappings-on-the-mount.md), so the code and the tests for them have gone.
