/*
 * Two steps on rows of two blocks, whose states lie in one block, and a node that may cache that
 * block. Failures are left to steps.pml.
 *
 * Checked: once a row can be read, neither the server nor the cache gives its state without the step.
 * Each WITHOUT_ macro takes out one rule of steps.pml, and the check must then fail.
 */
byte rows, state;                   /* Sets of steps: those that can be read, and those that are paid. */
byte unpaid_steps;
bool is_sharer, is_cached;
byte cached;
byte invalidations, confirmed;

#define HAS_ALL(steps) (((steps) & rows) == rows)

active [2] proctype step() {
  byte awaited;
#ifndef WITHOUT_WITHHOLDING_BEFORE_LOOKING
#ifndef WITHOUT_WITHHOLDING
  unpaid_steps++;
#endif
#endif
#ifndef WITHOUT_RECALLING_COPIES
  d_step {
    if :: is_sharer -> invalidations++; awaited = invalidations :: else fi;
#ifdef WITHOUT_KEEPING_SHARERS
    is_sharer = false
#endif
  };
#endif
#ifdef WITHOUT_WITHHOLDING_BEFORE_LOOKING
  unpaid_steps++;
#endif
#ifndef WITHOUT_WAITING_FOR_SHARERS
  confirmed >= awaited;
#endif
  rows = rows | 1 << _pid;
  d_step {                          /* The payment is a write like any other. */
    state = state | 1 << _pid;
    if :: is_sharer -> invalidations++; awaited = invalidations; is_sharer = false :: else fi
  };
  confirmed >= awaited;
#if defined(WITHOUT_COUNTING_STEPS) || defined(WITHOUT_WITHHOLDING)
  unpaid_steps = 0
#else
  unpaid_steps--
#endif
}

/* An invalidation that is confirmed while the answer is on its way keeps that out of the cache. */
active proctype reader() {
  byte copy, known;
end:
  do
  :: d_step { known = confirmed; is_sharer = true };
     d_step {
       if
       :: unpaid_steps == 0 -> copy = state; assert(HAS_ALL(copy))
       :: else -> known = 255
       fi
     };
     d_step {
       if :: known == confirmed -> is_cached = true; cached = copy :: else fi;
       copy = 0; known = 0
     }
  od
}

active proctype cache() {
end:
  do
  :: d_step { confirmed < invalidations -> confirmed++; is_cached = false; cached = 0 }
  :: d_step { is_cached -> assert(HAS_ALL(cached)) }
  od
}
