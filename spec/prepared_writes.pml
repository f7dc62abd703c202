/*
 * One row in a server's store, memory access by memory access. Threads work steps out from it with
 * no lock, and take the lock only to put the outcome in. Meanwhile the machine drops the row's shard,
 * frees its record, and takes the row in again from another copy, into whichever record is free.
 *
 * Checked: each step builds on the whole row as the step before left it.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * Most of a write's work is *prepared* with no lock, at both copies and by several threads: finding
 * and checking its blocks, and working out their new bytes, checksums and sums.
 *
 * 1. Preparing changes nothing. It notes each block's record and count of changes, as a reader
 *    does, and passes over a block that is being changed.
 * 2. The rules of writes in reconfiguration.pml are applied afterwards, under the lock. What was
 *    prepared for a block is used only if its record and its count are still the same, and is
 *    otherwise worked out again there.
 * 3. No record is freed while a prepared write names it.
 * 4. A backup applies each link's patches in the order of their lane, whichever is prepared first.
 */
#define STEPPERS 3
#define FILLED 100

/* Two records of blocks. A step adds one to both halves of the row. */
byte low[2], high[2], changes[2];
bool is_changing[2];
byte linked;                            /* The record that the index names. */
byte visitors;
bool is_locked;

/* Only for the check. */
byte expected;

inline lock() { atomic { !is_locked -> is_locked = true } }

inline put(new_low, new_high) {
  atomic { is_changing[linked] = true; changes[linked]++ }
  low[linked] = new_low;
  high[linked] = new_high;
  is_changing[linked] = false
}

active [STEPPERS] proctype stepper() {
  byte record, seen, first, second;
  bool is_revised;
  visitors++;
  record = linked;
  atomic {
    seen = changes[record];
#ifdef WITHOUT_SKIPPING_A_CHANGING_BLOCK
    is_revised = true
#else
    is_revised = !is_changing[record]
#endif
  }
  first = low[record];
  second = high[record];
#ifdef WITHOUT_KEEPING_THE_VISIT
  visitors--;
#endif

  lock();
#ifndef WITHOUT_THE_SAME_RECORD
  is_revised = is_revised && record == linked;
#endif
#ifndef WITHOUT_THE_SAME_COUNT
  is_revised = is_revised && seen == changes[linked];
#endif
  if :: !is_revised -> atomic { first = low[linked]; second = high[linked] } :: else fi;
  atomic { assert(first == expected && second == expected); expected++ }
  put(first + 1, second + 1);
#ifndef WITHOUT_KEEPING_THE_VISIT
  visitors--;
#endif
  is_locked = false
}

/* A record is used again only once nobody who could have found it is left. */
active proctype machine() {
  lock();
  atomic {
    if :: visitors == 0 :: linked = 1 fi;
    changes[linked] = 0;
    expected = FILLED
  }
  put(FILLED, FILLED);
  is_locked = false
}
