/*
 * Two threads of a job read one block. On a miss a thread fetches it, and offers it to the cache in
 * the one cell of the job's intake. The agent takes offers in by exchanging pages, evicts, and
 * confirms the invalidations of another node's writes. A thread can stop anywhere for any time, and
 * a block has two words, so that a copy can be torn. Leases are in coherence.pml and stamps.pml.
 *
 * Checked: a read gives both words of a version that was the newest at some time during the read.
 * Each WITHOUT_ macro takes out one rule of src/cache/intake.h, and the check must then fail.
 */
#define WRITES 2
#define FREE 0
#define FILLING 1
#define OFFERED 2
#define NO_PAGE 2

byte version = 1, stamp;
bool is_doubtful;
byte words[4]; /* Of two pages. */
byte cell_state, cell_turn, cell_page, cell_asked;
byte frame_page = 1, entry_page = NO_PAGE, generation;

#ifdef WITHOUT_STAMP_CHECK_BY_THE_AGENT
#define MAY_TAKE_IN true
#else
#define MAY_TAKE_IN (stamp <= cell_asked)
#endif
#ifdef WITHOUT_STAMP_CHECK_BY_READERS
#define IS_FRESH true
#else
#define IS_FRESH (stamp <= asked)
#endif
#ifdef WITHOUT_COUNTING_TURNS
#define IS_SAME_OFFER (cell_state == OFFERED)
#else
#define IS_SAME_OFFER (cell_state == OFFERED && cell_turn == seen)
#endif

active [2] proctype thread() {
  byte oldest, seen, page, asked, low, high;
end:
  atomic { oldest = version; seen = generation; page = entry_page; asked = 0; low = 0; high = 0 }
  if
  :: page != NO_PAGE ->
     low = words[2 * page]; high = words[2 * page + 1];
     if :: generation == seen -> goto done :: else fi
  :: else
  fi;
  if
  :: d_step { cell_state == OFFERED -> seen = cell_turn; page = cell_page }
     low = words[2 * page]; high = words[2 * page + 1]; asked = cell_asked;
     if :: IS_SAME_OFFER && IS_FRESH -> goto done :: else fi
  :: cell_state != OFFERED
  fi;
  asked = stamp;
  d_step { !is_doubtful -> low = version; high = version; seen = 0; page = 0 }
#ifdef WITHOUT_NOTING_THE_STAMP_FIRST
  asked = stamp;
#endif
  if
  :: d_step { cell_state == FREE -> cell_state = FILLING; cell_asked = asked }
     words[2 * cell_page] = low; words[2 * cell_page + 1] = high;
     cell_state = OFFERED
  :: cell_state != FREE
  fi;
done:
  assert(low == high && low >= oldest);
  goto end
}

inline drop() {
  if :: entry_page != NO_PAGE -> entry_page = NO_PAGE; generation++ :: else fi
}

active proctype agent() {
end:
  do
  :: d_step { !is_doubtful && version <= WRITES -> is_doubtful = true; stamp++; drop() }
  :: d_step { is_doubtful -> version++; is_doubtful = false }
  :: d_step { entry_page != NO_PAGE -> drop() }
  :: cell_state == OFFERED && cell_turn < 3 ->
     if
     :: d_step { MAY_TAKE_IN && entry_page == NO_PAGE -> frame_page = cell_page; entry_page = cell_page }
     :: !(MAY_TAKE_IN && entry_page == NO_PAGE)
     fi;
#ifndef WITHOUT_CLOSING_THE_CELL_FIRST
     cell_state = FILLING;
#endif
     cell_page = 1 - frame_page;
     d_step { cell_turn++; cell_state = FREE }
  od
}
