# Ctrl-C during a close was lost

**Found by.** Independent testing of the Python package.

**How it showed.** A loop that opened and closed sealed regions ran on after 26 of 63 interruptions, printing "Exception ignored".

**Cause.** The slow `ff_close` ran inside `__del__`, where Python drops what a signal's handler raises.

**Fix.** [`Owner`](finalizer-writes-to-another-region.md) closes in C, so the handler runs in the program's own next statement. That is not enough
when several objects go at once: the next Python code is then a weak set's callback, or `File.__del__`, which drop the exception too. So the package
has its own weak set, whose callback is `set.discard`, and `File.__del__` is a C function. `Job.close` now also closes the job's unpickled regions, as
the manual says.

**Test.** `test_ctrl_c_during_a_close_is_raised`, in tests/python/test_lifetimes.py, for four ways of closing, with the agent stopped so that the
signal always comes inside. All four fail with the package of c4b46dc.

**Cost.** None.

The test first waited in one `time.sleep(60)`, and took three minutes: after a `del`, Python enters the sleep before it looks for signals.
