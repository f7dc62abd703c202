# A paused controller brought a replaced credential back

**Found by.** Independent testing with a recorded load under faults.

**How it showed.** A controller paused during `tenant set --new-credential`, which another took. The operator changed the credential again. The
controller woke and applied its old copy.

**Cause.** As in [hung-controller-undoes-a-revocation.md](hung-controller-undoes-a-revocation.md).

**Fix.** The same expiry, which covers every call that changes anything: `tenant add`, `set` and `remove`, and `drain`, too.

**Test.** `AControllerChangesNothingForACallThatHasExpired`, in tests/control/late_calls_test.cpp. It fails in a build with the fix's lines taken out.

**Cost.** Nothing more.
