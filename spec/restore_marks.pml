/*
 * Two restores of one table, from different snapshots, beside a snapshot of it. Each restore may be
 * paused or killed at any point. The table has two rows, and each holds the number of its moment.
 *
 * Checked: no snapshot succeeds with rows of two moments, and a restore that succeeds has left its
 * own rows. Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The rules, as in src/table/restore_marks.h:
 * 1. A restore first makes a write that changes nothing. That opens a call, which lasts until the
 *    restore ends or is killed, and which no cut can pass.
 * 2. It then sets the table's mark to a value of its own, but only if that is still what it has
 *    seen, and writes its rows. It clears the mark last.
 * 3. If it has seen another's mark, it first waits for a cut, so that the other writes no more.
 * 4. A snapshot reads the mark before and after its cut. It succeeds only if both say the same, and
 *    that is that no restore has stopped.
 */
#define IS_UNFINISHED(value) (value > 0 && value < 10)
#define IS_QUIET (!is_open[0] && !is_open[1])

byte row[2];
byte mark;                          /* 0 at first, a restore's number, or 10 more once it has ended. */
bool is_open[2], is_killed[2];

active [2] proctype restore() {
  byte seen, own = _pid + 1;
  {
    skip;
again:
    seen = mark;
#ifndef WITHOUT_WAITING_FOR_THE_OTHER
    !IS_UNFINISHED(seen) || IS_QUIET;
#endif
#ifndef WITHOUT_OPENING_THE_CALL_FIRST
    is_open[_pid] = true;
#endif
    atomic {
      if
#ifndef WITHOUT_COMPARING_THE_MARK
      :: mark != seen -> is_open[_pid] = false; goto again
#endif
      :: else ->
#ifndef WITHOUT_A_MARK
        mark = own
#endif
      fi
    }
    d_step { is_open[_pid] = true; row[0] = own }
    row[1] = own;
    d_step { assert(row[0] == own && row[1] == own); mark = own + 10 }
    is_open[_pid] = false
  } unless { is_killed[_pid] -> is_open[_pid] = false }
}

active proctype killer() {
  do
  :: !is_killed[0] -> is_killed[0] = true
  :: !is_killed[1] -> is_killed[1] = true
  od
}

active proctype snapshot() {
  byte before, after, copy[2];
  before = mark;
  d_step { IS_QUIET -> copy[0] = row[0]; copy[1] = row[1] }
  after = mark;
#ifdef WITHOUT_READING_THE_MARK_BEFORE
  before = after;
#endif
#ifdef WITHOUT_READING_THE_MARK_AFTER
  after = before;
#endif
  assert(before != after || IS_UNFINISHED(after) || copy[0] == copy[1])
}
