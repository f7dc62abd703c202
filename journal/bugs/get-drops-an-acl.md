# `get` dropped a file's ACL, and opened the file to its group

**Found by.** Independent testing of the operators' tools, as an untried lead.

**How it showed.** The named users lost the file. Its group's bits had been the ACL's mask, and now held for the group itself. A new file did not get its folder's default ACL whole.

**Cause.** The new file was given only the old one's owner and mode, or a mode from the umask.

**Fix.** It gets the old one's ACL, or none if that had none. If the ACL or the group can't be kept, the group gets no more than others. A file that is new is made as any other.
The first fix dropped the whole ACL where the group couldn't be kept, so a user whom it had shut out could read the file. Independent testing of the fix found that. Now only the group's own entry is narrowed.

**Test.** `test_get_leaves_a_file_its_acl_and_gives_a_new_one_its_folders`, and `test_a_group_that_get_cannot_keep_loses_only_its_own_entry`.

**Cost.** None. As with any replacement by renaming, only root can keep another user as the owner, and other extended attributes go.
