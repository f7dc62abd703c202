# An upgrade from 0.2.0 hung a script that was under `run`

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** A script ran under 0.2.0's `run`, and a later release was installed over it. The next program that it started waited for ever, with no message.

**Cause.** `LD_PRELOAD` names the library by its path, so that program loads the new one, and talks to the old pager. Their notes carried no version, and 0.2.1 put a new kind in the middle of `Note::Kind`. The old pager ignores the first note.

**Fix.** The name of the pager's socket ends with `kPagerVersion`, and the build fails if the notes' or the shared memory's size, or the number of their kinds, changes beside it. A library of another version says so, and keeps its program local.
A name without one is of 0.2.1 or earlier. The library then sends two packets on a link of their own: 0.2.1 hangs up after the first, and older pagers after the second. Linux tells whether one was left unread.

| option | why not |
|---|---|
| Stay local unless `run` names this release | Jobs under 0.2.1, which work, would lose their cap, and could run the host out of memory. |
| Stay local if the pager is silent for a while | So is one that is stopped, or waits out an outage. |
| Name the library by `run`'s descriptor in /proc | It can't help a `run` that has started, and a descendant of another user couldn't open it. |
| A version in the first note | It changes the note that 0.2.1 reads. |

**Test.** `test_a_program_does_not_wait_for_a_pager_of_another_release`, in tests/python/test_run.py. As an expected failure it showed nothing: its pager's address lacked the padding, so no program reached it. It is now reached, and reads and hangs up as 0.2.0's does.
By hand, with the released builds: a script under 0.2.0 finishes with the message, and one under 0.2.1 goes on paging without it.

**Cost.** Under an older `run`, each program's start makes one more connection. Under 0.2.0's, programs that start after the upgrade have no cap.
