/*
 * One block of two rows in a server's store, memory access by memory access. Readers take no lock.
 * Meanwhile the machine writes either row twice, which makes the block's extent, and then deletes the
 * region and gives the frame to another. coherence.pml goes on from here, with the messages.
 *
 * Checked, of each read of row 0 that is sent:
 * - It is whole, has the right sum, and is of its own region, also if the kernel takes the page later.
 * - It is no older than what was settled when it began, and no write that may yet be undone.
 * - No later write of the row is settled unless the reader's session has been invalidated since it asked.
 * - It touches no extent that has been freed.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A lock covers only a server's choice of what to send next, so that no read waits for a thread
 * that has lost its core. Pieces are then copied with no lock.
 *
 * 1. A reader notes the sharer, takes the block's count of changes, copies, and checks that the
 *    count and the map are still the same. Otherwise it reads again.
 * 2. A write marks each 128 bytes that it changes as *unsettled*, and only then takes the block's
 *    sharers. So a reader either sees the mark or is invalidated.
 * 3. For a piece with an unsettled byte, demand waits until the write has committed, and a prefetch
 *    is dropped. Any other piece is served at once.
 * 4. The readers of an extent that was never written become its sharers when it is made.
 * 5. The server frees memory only after every reader that could have found it has finished.
 */
#define WRITES 2
#define READERS 2
#define FOREIGN 9

/* Shared with readers. Writes are numbered, and the number is the value, and its sum. */
bool is_deleted;                        /* By the published map. */
bool is_linked, is_freed;               /* The extent. */
bool sharer_of_missing[READERS], sharer[READERS];
byte changes;                           /* These four are one word. */
bool is_changing, is_unsettled, has_sums;
byte low, high, sum;                    /* Row 0. */
bool is_claimed;
byte visitors;

/* Only for the checks. */
byte settled;
bool is_invalidated[READERS], is_cached[READERS];
byte cached[READERS];

#define IS_CURRENT(r) (!is_cached[r] || is_invalidated[r] || cached[r] >= settled)

inline take_sharers() {
  atomic {
    for (r : 0 .. READERS - 1) { is_invalidated[r] = is_invalidated[r] || sharer[r]; sharer[r] = false }
    r = 0
  }
}

inline make_extent() {
  is_linked = true;
#ifndef WITHOUT_INHERITING_SHARERS
  atomic { for (r : 0 .. READERS - 1) { sharer[r] = sharer[r] || sharer_of_missing[r] }; r = 0 }
#endif
}

active [READERS] proctype reader() {
  byte oldest_allowed, seen, first, second, given;
  bool found, had_sums;
  atomic { visitors++; oldest_allowed = settled; is_invalidated[_pid] = false }
  if :: is_deleted -> goto leave :: else fi;
  found = is_linked;
  if
  :: !found ->
       sharer_of_missing[_pid] = true;
#ifndef WITHOUT_LOOKING_AGAIN
       found = is_linked
#endif
  :: else
  fi;
  if :: !found -> goto check_view :: else fi;

#ifndef WITHOUT_SHARER_BEFORE_STATE
  atomic { assert(!is_freed); sharer[_pid] = true }
#endif
  atomic {
    if :: is_changing || is_unsettled -> goto leave :: else -> seen = changes; had_sums = has_sums fi
  }
  first = low;
  second = high;
  if
  :: had_sums -> given = sum
  :: else ->  /* It has checked a copy of the whole block, and offers that copy's sums. */
       given = first;
       if :: changes != seen -> goto leave :: else fi;
#ifndef WITHOUT_CLAIMING_SUMS
       atomic { if :: is_claimed -> goto check_state :: else -> is_claimed = true fi }
#endif
       if
       :: changes == seen && !has_sums ->
            sum = first;
            atomic { has_sums = has_sums || changes == seen }
       :: else
       fi;
       is_claimed = false
  fi;
check_state:
  skip;
#ifndef WITHOUT_CHECKING_STATE_AFTER_COPY
  if :: changes != seen -> goto leave :: else fi;
#endif
#ifdef WITHOUT_SHARER_BEFORE_STATE
  sharer[_pid] = true;
#endif

check_view:
  skip;
#ifndef WITHOUT_CHECKING_MAP_AFTER_COPY
  if :: is_deleted -> goto leave :: else fi;
#endif
  atomic {
    assert(first == second && given == first && oldest_allowed <= first && first <= settled);
    is_cached[_pid] = true; cached[_pid] = first;
    assert(IS_CURRENT(_pid))
  }
  assert(!found || low != FOREIGN);  /* The kernel takes a sealed block's page only now. */
leave:
  atomic {
    assert(is_freed || is_changing || !has_sums || sum == low);  /* For the next reader. */
    visitors--; oldest_allowed = 0; seen = 0; first = 0; second = 0; given = 0;
    found = false; had_sums = false
  }
}

active proctype machine() {
  byte write, r;
  bool touches, keeps_sums;
  for (write : 1 .. WRITES) {
    if :: !is_linked -> make_extent() :: else fi;
    if :: touches = true :: touches = false fi;
#ifdef WITHOUT_STATE_BEFORE_SHARERS
    take_sharers();
#endif
    keeps_sums = has_sums;
    atomic { changes++; is_changing = true; has_sums = keeps_sums }
    if
    :: touches -> low = write; high = write; if :: keeps_sums -> sum = write :: else fi
    :: else
    fi;
    atomic {
      is_changing = false; has_sums = keeps_sums;
#ifndef WITHOUT_UNSETTLED_SECTORS
      is_unsettled = is_unsettled || touches
#endif
    }
#ifndef WITHOUT_STATE_BEFORE_SHARERS
    take_sharers();
#endif
    if
    :: atomic { settled = low; is_unsettled = false; assert(IS_CURRENT(0) && IS_CURRENT(1)) }
    :: skip
    fi
  }
  is_deleted = true;
  is_linked = false;
#ifndef WITHOUT_GRACE
  visitors == 0;
#endif
  atomic { is_freed = true; low = FOREIGN; high = FOREIGN }
}
