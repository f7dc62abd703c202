# A clean stop of the agent cut off creates and deletes

**Found by.** Independent testing of the client library.

**How it showed.** At each clean restart, the `ff_create` or `ff_delete` under way gave `FF_UNAVAILABLE`, "may have taken effect".

**Cause.** Sockets were shut before the reply was sent. Nor could a program tell whether a call that it had just sent had been taken up.

**Fix.** The agent ends a connection only between two calls, with a farewell. A program that reads that knows that its call was not taken up, and
sends it to the next agent. Shutting only the reading side was the first idea, but the program would see a failed send with no hang-up.

**Test.** `ACleanStopAnswersACallOrLeavesItToTheNextAgent`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** A stop waits up to 20 s for a call that waits for the controllers.
