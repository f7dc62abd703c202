/*
 * A cluster and a copy of it at other addresses, with the same secret and files, on one etcd. Each
 * has a controller that reads the head and later commits, and a commit can be held up for any time.
 * An operator gives the records to either.
 *
 * Checked: a commit takes effect only if its cluster has owned the records ever since it read them.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A copy of a cluster can have everything that the original has, except its addresses. So the
 * records list their controllers' addresses, and a controller that is not listed refuses them. Only
 * `fairfetch adopt` takes one off the list, and no commit that was decided before that can land.
 */
#define COMMITS 3
#define ADOPTIONS 3

/* The head. */
byte owner, sequence, adoptions;
/* What each controller has read, and on which it has decided. */
byte seen_owner[2], seen_sequence[2], seen_adoptions[2];
bool has_decided[2], has_read[2], was_displaced[2];

#if defined(WITHOUT_THE_LIST)
#define MAY_USE(c) true
#elif defined(WITHOUT_CHECKING_EVERY_HEAD)
#define MAY_USE(c) (owner == c || has_read[c])
#else
#define MAY_USE(c) (owner == c)
#endif
#ifdef WITHOUT_COUNTING_ADOPTIONS
#define IS_UNCHANGED(c) (seen_owner[c] == owner && seen_sequence[c] == sequence)
#else
#define IS_UNCHANGED(c) \
  (seen_owner[c] == owner && seen_sequence[c] == sequence && seen_adoptions[c] == adoptions)
#endif

#define CONTROLLER_STEPS(c) \
  :: d_step { MAY_USE(c) -> \
       seen_owner[c] = owner; seen_sequence[c] = sequence; seen_adoptions[c] = adoptions; \
       has_decided[c] = true; has_read[c] = true; was_displaced[c] = false } \
  :: d_step { has_decided[c] && IS_UNCHANGED(c) && sequence < COMMITS -> \
       assert(owner == c && !was_displaced[c]); sequence++; has_decided[c] = false } \
  :: d_step { has_read[c] = false }

active proctype clusters() {
end:
  do
  CONTROLLER_STEPS(0) CONTROLLER_STEPS(1)
  :: d_step { adoptions < ADOPTIONS -> was_displaced[owner] = true; owner = 1 - owner; adoptions++ }
  od
}
