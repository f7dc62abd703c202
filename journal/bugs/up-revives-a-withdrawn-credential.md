# `up` brought back a removed tenant, with a withdrawn credential

**Found by.** Independent testing of the operators' tools.

**How it showed.** `default` got a new credential, and was removed. The next `up` added it again with the old one.

**Cause.** A cluster with no tenant was taken for a new one.

**Fix.** A file, `founding`, marks a new cluster until it has its first tenant. The credential is written only then.

**Test.** `Folders.UpDoesNotBringBackARemovedTenant`. It fails with the fix's lines reverted.

**Cost.** None.
