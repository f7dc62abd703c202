# A binary file's lines were read one at a time

**Found by.** Independent testing of fsspec.

**How it showed.** 50,000 lines of 40 bytes took 0.34 s of CPU, against 0.005 in text mode.

**Cause.** `File` is a raw file, whose `readline` makes a `peek` and a `read` for each line.

**Fix.** For a sealed region it keeps the bytes that it has read, and reads twice as many each time, up to 256 KiB, while the lines are taken in order. A seek starts again from 1 KiB. The same lines take 0.018 s.
A writable region's lines are still read one at a time, since each must have the latest writes.

**Test.** `test_lines_are_read_many_at_a_time` counts the reads.
