# Unmounting silently dropped what was written to open files

**Found by.** Independent testing of the clients.

**How it showed.** A program printed to `>> results` and ran on. After SIGTERM to the mount, both ended with 0, and the line was gone.

**Cause.** The mount finished only files that had been closed, and the program ignored the error of its own close.

**Fix.** Once no more requests come, the mount publishes each draft that has only appends, since those take nothing from a file. It names every other changed file, and each whose publication fails, and exits with 1.
Publishing those too would put half a checkpoint in the place of a whole one. A release that is given up in an outage now gives that status too.
The first try missed changed pages that only the kernel had. So drafts' mapped pages are dropped before the end, which makes it hand them over.

**Test.** `test_unmounting_keeps_what_was_written_or_fails` and `test_unmounting_fails_if_a_mapping_has_changes`, in tests/python/test_mount_open_files.py. `test_it_unmounts_while_a_program_waits` loses a file, so it now expects 1.

**Cost.** Unmounting takes as long as those publications.

**What it broke.** Independent testing found that, in an outage, each open file held the unmounting up for a whole timeout. After the first, the rest are now only named. That was checked on a real mount, and has no test. An append that was cut in the middle was published too. [Now nothing unfinished is](bystanders-publish-a-part-of-a-file.md), and an outage holds nothing up.
