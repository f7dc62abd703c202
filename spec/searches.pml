/*
 * A server searches two others for the one sound copy of a segment. Their disks become unreadable,
 * they go down and are drained, the file moves between them, and heartbeats are held up. While
 * the shard is merging, the copy may be in parts, in memory, so that neither has one to offer.
 *
 * Checked: a copy is sound, absent or unknown, and the segment is never called lost while one is
 * unknown. Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A sealed block reads as lost only once every server has said that it has no sound copy. While one
 * can't read its disk, or is down and was neither drained to the end nor forgotten, the read waits,
 * and `status` names that server. It also waits for a server that was forgotten only to let a new
 * process take its id. Rule 8 of disks.pml makes servers search again.
 */
#define EPOCHS 9

/* The map. Only server 0 is drained. */
byte epoch = 1;
bool is_up[2] = true, is_draining, is_emptied, is_merging;
bool is_forgotten; /* Server 1, so that a successor that has its disk can join. */
byte holder;
bool is_readable[2] = true;
byte empty_under; /* The map of server 0's heartbeat that says so, which is on its way. */

inline ask(s) {
  if
  :: !is_up[s] || is_merging
  :: is_up[s] && is_readable[s] -> may_exist = may_exist || holder == s
  :: is_up[s] && !is_readable[s] ->
#ifndef WITHOUT_DOUBT_OF_AN_UNREADABLE_DISK
     may_exist = true
#else
     skip
#endif
  fi
}

#ifdef WITHOUT_WAITING_FOR_A_SERVER_THAT_IS_DOWN
#define IS_STRANDED false
#elif defined(WITHOUT_WAITING_FOR_A_SUCCESSOR)
#define IS_STRANDED (!is_up[0] && !is_emptied || !is_up[1] && !is_forgotten)
#else
#define IS_STRANDED (!is_up[0] && !is_emptied || !is_up[1])
#endif
#ifdef WITHOUT_WAITING_FOR_A_MERGE
#define IS_IN_PARTS false
#else
#define IS_IN_PARTS is_merging
#endif
#ifdef WITHOUT_A_SEARCH_UNDER_ONE_MAP
#define IS_OUTDATED false
#else
#define IS_OUTDATED (began_under != epoch)
#endif
#ifdef WITHOUT_A_HEARTBEAT_UNDER_THE_CURRENT_MAP
#define HAS_SAID_EMPTY (empty_under != 0)
#else
#define HAS_SAID_EMPTY (empty_under == epoch)
#endif

active proctype searcher() {
  byte began_under;
  bool may_exist;
  began_under = epoch;
  atomic { ask(0) };
  atomic { ask(1) };
  assert(may_exist || IS_OUTDATED || IS_STRANDED || IS_IN_PARTS)
}

active proctype world() {
end:
  do
  :: is_readable[0] = !is_readable[0]
  :: is_readable[1] = !is_readable[1]
  :: d_step { is_up[0] && is_readable[0] && is_draining && holder != 0 -> empty_under = epoch }
  :: atomic { epoch < EPOCHS ->
       if
       :: is_up[0] = !is_up[0]
       :: is_up[1] = !is_up[1]; is_forgotten = false
       :: !is_up[1] -> is_forgotten = true
       :: is_merging = !is_merging
       :: is_up[0] && is_up[1] && (holder == 0 || !is_draining) -> holder = 1 - holder
       :: is_draining && HAS_SAID_EMPTY -> is_emptied = true
       :: is_draining = !is_draining;
#ifndef WITHOUT_ENDING_EMPTINESS_WITH_THE_DRAIN
          is_emptied = false
#endif
       fi;
       epoch++ }
  od
}
