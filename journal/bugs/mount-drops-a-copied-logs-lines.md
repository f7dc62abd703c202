# Rotating a log by copying it lost its lines on the mount

**Found by.** Independent testing of the clients.

**How it showed.** While a program had a log open, `cp log log.1 && : > log` or `gzip log` lost every line since the opening, with no error.

**Cause.** The copy was of the last published version, and the emptying or unlinking took the unpublished lines too.

**Fix.** If the file's last reader on this mount has missed additions, another program's emptying, unlinking or replacement publishes them and gives `EBUSY`. Publishing for each reader was rejected: it would show other nodes half of a record, and copy the file for each `tail`.

**Test.** `test_a_log_is_not_dropped_for_a_copy_that_lacks_its_lines`, in tests/python/test_mount_open_files.py.

**Missed at first.** `truncate -s 0`, which opens the file and cuts it through that descriptor. Independent testing of the fix found it, and `gzip` of a log that is being rewritten from its start.

**Cost.** `rm` of a log that is open and has been read can fail once.

**Left.** The mount knows nothing of other nodes' readers. And while a program is rewriting a file from its start, a copy has the version before, and emptying the file drops the new bytes.
