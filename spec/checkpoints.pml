/*
 * `fairfetch checkpoint --keep 1` of two tables, taken three times. The command may be killed at any
 * point and started again, and the power may be cut, which loses all that is not on disks. The
 * quota has room for two checkpoints.
 *
 * Checked: once one has been reported, the latest that counts is at least as new, and is whole
 * on disks. No command ever fails for the quota. Each WITHOUT_ macro takes out one of the rules
 * below, and the check must then fail.
 *
 * The rules, as in src/table/checkpoint_folder.cpp:
 * 1. The list gets its name only once it and all the copies are on disks.
 * 2. A checkpoint counts only while it has its list and every copy.
 * 3. Older ones go only after that.
 * 4. Without room, the command deletes those that don't count, and those beyond --keep.
 */
#define MOST 3
#define ROOM 2
#define ABSENT 0
#define IN_MEMORY 1
#define ON_DISKS 2
#define LOST 3
#define HAS_ALL(n) (first[n] != ABSENT && second[n] != ABSENT)
#ifdef WITHOUT_COUNTING_THE_COPIES
#define COUNTS(n) (is_named[n])
#else
#define COUNTS(n) (is_named[n] && HAS_ALL(n))
#endif
#define TAKES_ROOM(n) (first[n] != ABSENT || second[n] != ABSENT)
#define USED (TAKES_ROOM(1) + TAKES_ROOM(2) + TAKES_ROOM(3))
#define LATEST (COUNTS(3) -> 3 : (COUNTS(2) -> 2 : (COUNTS(1) -> 1 : 0)))
#define IS_SOUND(n) (first[n] == ON_DISKS && second[n] == ON_DISKS && list[n] == ON_DISKS)

byte first[MOST + 1], second[MOST + 1], list[MOST + 1];
bool is_named[MOST + 1];            /* The list. The catalog outlasts a power cut. */
byte number, reported;
bool is_killed;

inline remove(n) {
  first[n] = ABSENT;
  second[n] = ABSENT;
  atomic { is_named[n] = false; list[n] = ABSENT }
}

inline remove_all_but(kept) {
  for (other : 1 .. MOST) {
    if :: other != kept -> remove(other) :: else fi
  }
}

inline lose(part) {
  if :: part == IN_MEMORY -> part = LOST :: else fi
}

inline save(part) {
  if :: part == IN_MEMORY -> part = ON_DISKS :: else fi
}

active proctype command() {
  byte other, latest;
  do
  :: number < MOST ->
    {
#ifndef WITHOUT_FREEING_ROOM
      if
      :: USED == ROOM ->
        latest = LATEST;
#ifdef WITHOUT_FREEING_WHOLE_ONES
        for (other : 1 .. MOST) {
          if :: !COUNTS(other) -> remove(other) :: else fi
        }
#else
        remove_all_but(latest)
#endif
      :: else
      fi;
#endif
#ifdef WITHOUT_DELETING_LAST
      remove_all_but(0);
#endif
      atomic {
        assert(USED < ROOM);
        number++;
        first[number] = IN_MEMORY; second[number] = IN_MEMORY; list[number] = IN_MEMORY
      }
#ifndef WITHOUT_SAVING_THE_COPIES
      atomic { save(first[number]) }
      atomic { save(second[number]) }
#endif
#ifndef WITHOUT_SAVING_THE_LIST
      atomic { save(list[number]) }
#endif
      is_named[number] = true;
      reported = number;
      remove_all_but(number)
    } unless { is_killed -> is_killed = false }
  od
}

active proctype faults() {
  byte each;
  do
  :: is_killed = true
  :: atomic {
      for (each : 1 .. MOST) { lose(first[each]); lose(second[each]); lose(list[each]) }
      each = 0; is_killed = true }
  od
}

/* Someone may delete a copy of one that a killed command has not reported, while the last is there. */
active proctype user() {
  atomic { number > reported && HAS_ALL(reported) && is_killed -> first[number] = ABSENT }
}

active proctype restore() {
  atomic { reported != 0 -> assert(LATEST >= reported && IS_SOUND(LATEST)) }
}
