/*
 * A program asks for a change of a name, and may end at any moment. Its agent sends the change to a
 * controller again and again, and each copy can be held up for any time. Once the program has ended,
 * its successor changes the name, through the same controller or another.
 *
 * Checked: the program's change is never committed after its successor's.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The rules:
 * 1. The agent sends a copy only if the program lives once it has the copy's challenge.
 * 2. A controller refuses a change if it has decided one with a later challenge for that name.
 * 3. Another controller's commit counts as having the challenge of the moment at which it is seen.
 *    A controller has seen all earlier commits when its own takes effect.
 */
#define TICKS 5

byte now = 1;
bool lives = true, has_successor_changed, is_unseen;
/* The times of challenges, or 0: the agent's, those of its last two copies, and the successor's. */
byte challenge, copies[2], successors;
byte latest; /* What the controller has noted for the name. */

#ifdef WITHOUT_ASKING_WHETHER_IT_LIVES
#define MAY_SEND true
#else
#define MAY_SEND lives
#endif
#ifdef WITHOUT_REFUSING_THE_OVERTAKEN
#define IS_IN_ORDER(copy) true
#else
#define IS_IN_ORDER(copy) (latest <= copy)
#endif

inline decide(copy) {
  if
  :: IS_IN_ORDER(copy) -> assert(!has_successor_changed); latest = copy
  :: else
  fi;
  copy = 0
}

active proctype cluster() {
end:
  do
  :: lives = false
  :: d_step { now < TICKS -> now++; challenge = now }
  :: d_step { challenge != 0 && MAY_SEND ->
       copies[1] = copies[0]; copies[0] = challenge; challenge = 0 }
  :: d_step { copies[0] != 0 && !is_unseen -> decide(copies[0]) }
  :: d_step { copies[1] != 0 && !is_unseen -> decide(copies[1]) }
  :: d_step { !lives && now < TICKS -> now++; successors = now }
  :: d_step { successors != 0 && !is_unseen && latest <= successors ->
       latest = successors; has_successor_changed = true }
  :: d_step { !lives -> has_successor_changed = true; is_unseen = true }
  :: d_step { is_unseen && now < TICKS -> now++; is_unseen = false;
#ifndef WITHOUT_NOTING_OTHERS_COMMITS
       latest = now
#endif
     }
  od
}
