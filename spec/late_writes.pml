/*
 * One block, and the overwrite of a program that may be killed at any time. Other programs overwrite
 * the block or add to it, and a write of theirs may wait at the primary after it has arrived. The
 * shard's primary may change once. Any message may be held up for any time.
 *
 * Checked: the overwrite is never applied after a write that began after its program's end, and its
 * agent is asked twice at most.
 * Each WITHOUT_ macro takes out one rule of docs/protocol.md, and the check must then fail.
 *
 * There is one clock, since the agent's estimate of the server's is never ahead. A write's start and
 * its arrival are one step: one that starts sooner is a successor less often.
 */
#define LAST_TICK 4
#define OTHERS 3

byte now = 1;
bool is_alive = true;

byte sent_to, alive_at;             /* The overwrite. Primaries count from 1. */
bool has_ended;

byte primary = 1, led_since, changed_at, next_task = 1;
bool has_successor;                 /* The block has a write that began after the end. */

byte first_held, questions;         /* 0: the overwrite has no hold. */
bool holds_adds, was_passed;
byte asked, answered, outlived;     /* Each is the `first_held` of a question. */

active proctype environment() {
end:
  do
  :: d_step { now < LAST_TICK -> now++ }
  :: d_step { is_alive -> is_alive = false }
  od
}

/* The agent may send to the next primary before that one has taken over. */
active proctype agent() {
  byte time;
#ifdef WITHOUT_READING_THE_CLOCK_FIRST
  is_alive; time = now;
#else
  time = now; is_alive;
#endif
  atomic { alive_at = time; time = 0; if :: sent_to = 1 :: sent_to = 2 fi };
end:
  do
  :: d_step {
#ifndef WITHOUT_LOOKING_BEFORE_ANSWERING
       is_alive &&
#endif
       asked != 0 -> answered = asked; asked = 0
     }
  od
}

inline ask() { first_held = next_task; asked = next_task; questions++; assert(questions <= 2) }

#ifdef WITHOUT_ASKING
#define MAY_BE_LATE false
#elif defined(WITHOUT_ASKING_AFTER_A_NEW_EPOCH)
#define MAY_BE_LATE (changed_at >= alive_at)
#else
#define MAY_BE_LATE (changed_at >= alive_at || led_since >= alive_at)
#endif
#define IS_AT_PRIMARY (sent_to == primary && !has_ended)

active proctype server() {
end:
  do
  :: d_step { primary == 1 -> primary = 2; led_since = now; changed_at = 0; first_held = 0 }
  :: d_step { answered != 0 -> outlived = answered; answered = 0 }
  :: d_step { IS_AT_PRIMARY && first_held == 0 && MAY_BE_LATE -> ask() }
  :: d_step {
       IS_AT_PRIMARY && was_passed ->
       was_passed = false;
#ifndef WITHOUT_HOLDING_ADDS_THE_SECOND_TIME
       holds_adds = true;
#endif
       ask()
     }
  :: d_step {
       IS_AT_PRIMARY && !was_passed && (first_held == 0 -> !MAY_BE_LATE : outlived >= first_held) ->
       assert(!has_successor);
       has_ended = true;
       first_held = 0
     }
  od
}

active [OTHERS] proctype other() {
  bool adds, is_successor;
  byte task, arrived_at;
  atomic {
    if :: adds = true :: skip fi;
    is_successor = !is_alive; arrived_at = now; task = next_task; next_task++
  };
#define IS_BEHIND (first_held != 0 && task >= first_held)
end:
  d_step {
#ifndef WITHOUT_HOLDING_THE_BLOCK
    !IS_BEHIND || (adds && !holds_adds) ->
#endif
#ifndef WITHOUT_ASKING_AGAIN_AFTER_AN_ADD
    was_passed = was_passed || (IS_BEHIND && adds);
#endif
#ifdef WITHOUT_NOTING_ADDS
    arrived_at = (adds -> 0 : arrived_at);
#endif
#ifdef WITHOUT_KEEPING_THE_LATEST_ARRIVAL
    changed_at = 0;
#endif
    changed_at = (arrived_at > changed_at -> arrived_at : changed_at);
    has_successor = has_successor || is_successor;
    adds = false; is_successor = false; task = 0; arrived_at = 0
  }
}
