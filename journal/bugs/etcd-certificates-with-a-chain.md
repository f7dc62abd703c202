# etcd's certificates could not come from an intermediate authority

**Found by.** Independent testing of the operators' tools.

**How it showed.** No controller could use an etcd that `etcdctl` reached with the same three files.

**Cause.** The HTTP library loads only the first certificate of the client's file, trusts only a root as the authority, and compares a host's name with its case.

**Fix.** The whole chain is sent, any certificate of the authority's file is trusted, as in etcd itself, and the name is put in lower case.

**Test.** `test_certificates_may_come_from_an_intermediate_authority`. The name's case has no test.

**Cost.** None.
