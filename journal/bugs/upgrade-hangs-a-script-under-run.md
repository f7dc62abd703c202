# An upgrade from 0.2.0 hangs a script that is under `run` (open)

**Found by.** Independent testing of `fairfetch run`.

**How it shows.** A script runs under 0.2.0's `run`, and a later release is installed over it. The next program that it starts waits for ever, with no message.

**Cause.** `LD_PRELOAD` names the library by its path, so that program loads the new one, and talks to the old pager. Their notes carry no version, and 0.2.1 put a new kind in the middle of `Note::Kind`. The old pager ignores the first note.
A job under 0.2.1 goes on, since the notes have not changed since. Whoever changes them must give `run`'s variable another name.

**Why it is open.** The pagers of 0.2.0 and 0.2.1 are released, and neither tells its version. The changelog has the step that avoids it. None of these was built:

| option | why not |
|---|---|
| Stay local unless `run` names this release | Jobs under 0.2.1, which work, would lose their cap, and could run the host out of memory. |
| Stay local if the pager is silent for a while | So is one that is stopped, or waits out an outage. |
| Name the library by `run`'s descriptor in /proc | It can't help a `run` that has started, and a descendant of another user couldn't open it. |

**Test.** `test_a_program_does_not_wait_for_a_pager_of_another_release`, in tests/python/test_run.py, is an expected failure.
