# A controller that had hung made a private region for a job that had ended

**Found by.** Independent testing of the controllers.

**How it showed.** A create succeeded at the second controller, and the job ended. The first resumed and made the region again, and it kept its room
for ever.

**Cause.** A request's id is forgotten with its region, so the late copy looked new. See
[hung-controller-undoes-a-revocation.md](hung-controller-undoes-a-revocation.md).

**Fix.** The late copy has expired.

**Test.** `AControllerChangesNothingForACallThatHasExpired`, in tests/control/late_calls_test.cpp, covers the one check that all calls pass, though
not with a create. It fails in a build with the fix's lines taken out.

**Cost.** Nothing more.
