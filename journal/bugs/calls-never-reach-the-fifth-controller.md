# Calls never reached the fifth controller

**Found by.** Independent testing of the controllers.

**How it showed.** With four of five controllers hung, every attach failed.

**Cause.** A call ended after four timeouts, and the next began at the same controller.

**Fix.** A call asks every controller at least once, unless the program's deadline comes first. The next call begins after the last controller that
failed.

**Test.** `ACallReachesTheLastControllerHoweverLongTheOthersTake`, in tests/control/late_calls_test.cpp. It fails in a build with the fix's lines
taken out.

**Cost.** With seven controllers that all hang, a call fails after 10.5 s and not 6.
