/*
 * A sealed version is replaced, and its name then deleted, while a node opens and closes it, moves
 * its leases between two controllers, and hears news and maps late or never. Controllers restart.
 *
 * Checked: no opening gets the old version once the replacement has returned, or a controller has
 * shown it to anybody. That version is not freed while the node has it open, and is not read once
 * the deletion has returned.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * permits.pml shows that a map comes into force. Here that is one step.
 *
 * Opening a region commits nothing, and the map lists no regions. Instead a controller remembers
 * what each node has opened, and tells the node when that is renamed, given another time, replaced,
 * grown or deleted.
 * 1. One controller at most, the node's *lessor*, has its random token in the node's record. When
 *    the node turns to a controller, that one commits its token, waits for the node's earlier
 *    openings, and *collects* the list of all that it has open. Any other controller takes the node
 *    to have every region open, and erases the token before it opens anything for the node, unless
 *    it listens where the lessor did, in the same boot and network namespace, which shows that the
 *    lessor has ended.
 * 2. News covers a range of commits, and a node confirms how far it has heard with no gap. After a
 *    gap it is collected again, and so learns what it has missed. News that overtakes an opening is
 *    applied when that ends.
 * 3. A node opens a name from memory only if it has heard all up to a controller's read of etcd
 *    less than 2 s ago. A change of a name returns once each node that may know an earlier meaning
 *    has confirmed, or after those 2 s. An opening, a listing or a refusal that shows a change of
 *    the last 2 s waits in the same way, for all changes to that tenant's names. So nobody sees an
 *    old meaning after anybody has seen a new one. The agent shows that time and each change in
 *    shared memory before it confirms, so `ff_open_cached` follows the same rule with no call.
 * 4. A deletion or a growth must also reach open handles. If a node has not confirmed it after half
 *    a lease, a map lists it as a *recall*, and is enforced as a revocation is. A map has 512
 *    recalls at most. In place of the rest it names a commit, and a node that has not heard that
 *    far renews no permit.
 *
 * doubts.pml has the rules for freeing a replaced version.
 */
#define NOBODY 2
#define REPLACED 1
#define DELETED 2

/* The catalog: its last change, and whose token the node's record has. */
byte sequence, lessor = NOBODY, returned;
bool is_shown, is_freed, is_recalled, recall_is_in_force;

/* Each controller's book. */
bool has_token[2], is_collected[2], has_lease[2];
byte confirmed[2], settled[2];

/* The node. */
mtype = { idle, answered, open };
mtype handle = idle;
byte heard, collecting = NOBODY, collected_at;
bool knows_name, name_is_leased, is_cut_off, is_unsettled, hold_is_stored, has_recall;
/* What it knows of the opening that is under way. */
bool met_change, met_deletion, is_older;

#ifdef WITHOUT_TAKING_OTHERS_TO_HAVE_ALL
#define CONCERNS(c) has_lease[c]
#else
#define CONCERNS(c) (!is_collected[c] || lessor != c || has_lease[c])
#endif
#ifdef WITHOUT_WAITING_FOR_NAMES
#define NAME_HAS_ENDED true
#else
#define NAME_HAS_ENDED !name_is_leased
#endif
#define NAME_IS_NEW(c) (!CONCERNS(c) || confirmed[c] >= REPLACED || NAME_HAS_ENDED)
#ifdef WITHOUT_WAITING_TO_SHOW
#define MAY_SHOW(c) true
#else
#define MAY_SHOW(c) NAME_IS_NEW(c)
#endif
#ifdef WITHOUT_WAITING_FOR_HOLDS
#define IS_SETTLED(c) (confirmed[c] >= REPLACED)
#else
#define IS_SETTLED(c) (settled[c] >= REPLACED)
#endif
#ifdef WITHOUT_WAITING_FOR_OLDER_OPENINGS
#define MAY_LIST true
#else
#define MAY_LIST !(handle == answered && is_older)
#endif
#ifdef WITHOUT_SETTLING_AFTER_OPENINGS
#define MAY_SETTLE true
#else
#define MAY_SETTLE (handle != answered)
#endif

inline note(change) {
  knows_name = false;
#ifndef WITHOUT_KEEPING_NEWS_FOR_OPENINGS
  met_change = true;
  met_deletion = met_deletion || change == DELETED;
#endif
  is_cut_off = is_cut_off || (change == DELETED && handle == open);
  is_unsettled = is_unsettled || handle != idle
}

inline lease(c) {
  if
  :: lessor == c && has_token[c] -> has_lease[c] = true
  :: else ->
#ifndef WITHOUT_ERASING_THE_TOKEN
     lessor = NOBODY;
#endif
     skip
  fi
}

inline begin_collection(c) {
  lessor = c; has_token[c] = true; is_collected[c] = false; has_lease[c] = false;
  collecting = c; collected_at = sequence; is_older = true;
#ifndef WITHOUT_DROPPING_NAMES_AT_A_COLLECTION
  knows_name = false
#endif
}

/* The controller keeps what the node has yet to confirm. */
inline end_collection(c) {
  if
  :: lessor == c && has_token[c] ->
     is_collected[c] = true;
     has_lease[c] = has_lease[c] || handle == open || confirmed[c] < sequence
  :: else
  fi;
  if
#ifndef WITHOUT_CATCHING_UP
  :: handle == open && sequence != 0 -> note(sequence)
#endif
  :: else
  fi;
  heard = (heard < collected_at -> collected_at : heard);
  collecting = NOBODY; collected_at = 0
}

#define CONTROLLER_STEPS(c) \
  :: d_step { handle == idle && sequence == 0 -> \
       lease(c); handle = answered; met_change = false; met_deletion = false; is_older = false } \
  :: d_step { collecting == NOBODY -> begin_collection(c) } \
  :: d_step { collecting == c && MAY_LIST -> end_collection(c) } \
  :: d_step { if :: heard < sequence && CONCERNS(c) -> note(sequence) :: else fi; \
       heard = sequence; name_is_leased = true } \
  :: d_step { confirmed[c] = heard; settled[c] = (is_unsettled -> settled[c] : heard) } \
  :: d_step { has_token[c] = false; is_collected[c] = false; has_lease[c] = false; \
       confirmed[c] = 0; settled[c] = 0 } \
  :: d_step { sequence == REPLACED && NAME_IS_NEW(c) -> returned = REPLACED } \
  :: d_step { sequence >= REPLACED && MAY_SHOW(c) -> is_shown = true } \
  :: d_step { sequence == REPLACED && !hold_is_stored && (!CONCERNS(c) || IS_SETTLED(c)) -> \
       is_freed = true } \
  :: d_step { sequence == DELETED && \
              (!CONCERNS(c) || confirmed[c] == DELETED || recall_is_in_force) -> returned = DELETED }

active proctype cluster() {
end:
  do
  CONTROLLER_STEPS(0) CONTROLLER_STEPS(1)
  :: d_step { sequence < DELETED -> sequence++ }
  :: d_step { handle == idle && knows_name && name_is_leased &&
              (has_recall || !recall_is_in_force) ->
       assert(returned == 0 && !is_shown);
       handle = answered; met_change = false; met_deletion = false; is_older = false }
  :: d_step { handle == answered ->
       handle = open; is_cut_off = met_deletion;
       knows_name = knows_name || (!met_change && !is_older) }
  :: d_step { handle == open -> handle = idle; is_cut_off = false; hold_is_stored = false }
  :: d_step { is_unsettled && MAY_SETTLE -> hold_is_stored = handle == open; is_unsettled = false }
  :: d_step { name_is_leased = false }
  :: d_step { sequence == DELETED -> is_recalled = true }
  :: d_step { is_recalled -> recall_is_in_force = true }
  :: d_step { is_recalled && !has_recall ->
#ifndef WITHOUT_ACTING_ON_RECALLS
       note(DELETED);
#endif
       has_recall = true }
  :: d_step { handle == open && !is_cut_off && (has_recall || !recall_is_in_force) ->
       assert(!is_freed && returned != DELETED) }
  od
}
