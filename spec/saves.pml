/*
 * Whether the save of a shard's base is trusted, once that server has joined again without it.
 * Servers 0 and 1 share a host. The shard is on 0 and 2, server 2 stops cleanly, and the others
 * stop, crash and start again at any time.
 *
 * Checked: a save that is trusted has every acknowledged write. One is trusted if no other server
 * was ever named in its place, and its base is kept if the other host died while the shard was sound.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * src/controller/eras.h says what is done with a save that is trusted. The rules:
 * 1. The bases and the backup together have every acknowledged write. So the first base has them
 *    all if the map names no other among those, whatever has become of the primary.
 * 2. It also has if each of the others has reported that it has no block of the shard, under a map
 *    in which the shard takes no writes, or once it has saved and so takes none itself.
 * 3. A server's report counts the blocks that its save has left out and that it has yet to load. It
 *    keeps their room too.
 * 4. A server of the primary's rack or host is named as its backup only once it has reported a map
 *    in which the shard was at risk.
 */
#define PRIMARY 0
#define STAND_IN 1
#define BASE 2
#define NONE 3

bit runs[3] = 1, has_crashed[3];
/* Of the one write that is made after the base has left. */
bit is_acknowledged, stand_in_has_it, is_omitted;
/* The map. */
byte backup = BASE;
bit is_at_risk, is_merging, has_base, has_had_a_stand_in;
/* What the controller has heard from the stand-in. */
bit reports_nothing = 1, reported_merge, reported_risk, saved_nothing;
bit died_while_sound, has_ended;

#ifdef WITHOUT_TRUSTING_A_LONE_BASE
#define IS_ALONE (backup == NONE)
#else
#define IS_ALONE (backup == NONE || backup == BASE)
#endif
#ifdef WITHOUT_A_REPORT_UNDER_THE_MERGE
#define IS_FINAL true
#else
#define IS_FINAL reported_merge
#endif
#ifdef WITHOUT_COUNTING_OMITTED_BLOCKS
#define HOLDS (stand_in_has_it && !is_omitted)
#else
#define HOLDS stand_in_has_it
#endif
#ifdef WITHOUT_A_SIGN_OF_LIFE
#define IS_ALIVE true
#else
#define IS_ALIVE reported_risk
#endif

inline crash(s) { runs[s] = 0; has_crashed[s] = 1 }

active proctype cluster() {
end:
  do
  :: d_step { !has_ended && runs[BASE] -> runs[BASE] = 0 }
  :: d_step { !has_ended && !has_crashed[PRIMARY] -> crash(PRIMARY) }
  :: d_step { !has_ended && !has_crashed[PRIMARY] && !has_crashed[STAND_IN] ->
       crash(PRIMARY); crash(STAND_IN); died_while_sound = !is_at_risk }
  /* A clean restart of the stand-in, which may leave the block out of its save. */
  :: d_step { !has_ended && runs[STAND_IN] && stand_in_has_it -> is_omitted = 1 }
  :: d_step { !has_ended && runs[STAND_IN] && is_omitted -> is_omitted = 0 }
  :: d_step { !has_ended && runs[PRIMARY] && runs[STAND_IN] && backup == STAND_IN && !is_merging ->
       is_acknowledged = 1; stand_in_has_it = 1 }
  /* It stops cleanly, and says what it has saved. Its next process has another incarnation. */
  :: d_step { !has_ended && runs[STAND_IN] -> runs[STAND_IN] = 0; saved_nothing = !HOLDS }
  :: d_step { !has_ended && !runs[STAND_IN] && !has_crashed[STAND_IN] ->
       runs[STAND_IN] = 1; reported_merge = 0;
#ifndef WITHOUT_NAMING_THE_SAVES_INCARNATION
       saved_nothing = 0
#endif
     }
  :: d_step { !has_ended && runs[STAND_IN] ->
       reports_nothing = !HOLDS; reported_merge = is_merging; reported_risk = is_at_risk }

  :: d_step { !has_ended && !runs[BASE] && !is_at_risk -> is_at_risk = 1; has_base = 1; backup = NONE }
  :: d_step { !has_ended && backup == NONE && IS_ALIVE -> backup = STAND_IN; has_had_a_stand_in = 1 }
  /* The primary has joined again, empty. Only a backup can merge, so one is named. */
  :: d_step { !has_ended && has_crashed[PRIMARY] && has_base && !is_merging ->
       is_merging = 1;
       if :: backup == NONE -> backup = BASE :: else fi }
  /* So has the stand-in, and the base no longer covers every write. */
  :: d_step { !has_ended && has_crashed[STAND_IN] && backup == STAND_IN ->
       assert(!died_while_sound); has_ended = 1 }
  /* So has the base. */
  :: d_step { !has_ended && has_base ->
       if
       :: IS_ALONE || saved_nothing || (backup == STAND_IN && is_merging && IS_FINAL && reports_nothing) ->
          assert(!is_acknowledged)
       :: else -> assert(has_had_a_stand_in)
       fi;
       has_ended = 1 }
  od
}
