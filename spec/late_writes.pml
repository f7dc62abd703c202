/*
 * One block, and the overwrite or add of a program that may be killed at any time. Other programs overwrite
 * the block or add to it, and a write of theirs may wait at the primary after it has arrived. The
 * shard's primary may change once. Any message may be held up for any time.
 *
 * Checked: that write is never applied after one that began after its program's end, unless both
 * are adds, and its agent is asked twice at most.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * There is one clock, since the agent's estimate of the server's is never ahead. A write's start and
 * its arrival are one step: one that starts sooner is a successor less often.
 *
 * Nobody waits for a killed program's write, so its deadline can't order it before its successor's.
 * These rules keep it from replacing that. They apply to *overwrites*: writes that set or swap
 * bytes, or set an optimizer's state.
 *
 * 1. The agent reads its clock, finds that the program lives, and sends that time with the write,
 *    by the server's clock as grants and acknowledgements show it.
 * 2. The primary notes for each block when the writes that changed it arrived, and from which
 *    program. It applies an overwrite at once unless another program's has arrived since that time,
 *    or the shard's epoch has changed since. Those notes are in a table of fixed size. A block that
 *    it has forgotten counts as changed when the oldest note in its place was made, which can only
 *    cause a needless question. So can an add or a step in a region that nobody has overwritten for
 *    100 ms, which is noted once for all the region's blocks.
 * 3. Otherwise it asks the agent whether the program still lives, and applies the overwrite only if
 *    it does. Until then the overwrite *holds* the block: other programs' overwrites that arrive
 *    after the question wait, and ask their own agents meanwhile.
 * 4. Adds and steps replace nothing, so they pass a hold. The overwrite then asks a second time, and
 *    that hold stops them too. The same rules keep a killed program's add off a later overwrite,
 *    such as a restore's. For it, only overwrites count, and only they are held.
 * 5. A hold ends with its write: at once if the link closes, and about a lease after the agent has
 *    fallen silent.
 */
#define LAST_TICK 4
#define OTHERS 3

byte now = 1;
bool is_alive = true;

byte sent_to, alive_at;             /* The overwrite. Primaries count from 1. */
bool has_ended, is_add;

byte primary = 1, led_since, changed_at, next_task = 1;
bool has_successor;                 /* The block has a write that began after the end. */

byte first_held, questions;         /* 0: the overwrite has no hold. */
bool holds_adds, was_passed;
byte asked, answered, outlived;     /* Each is the `first_held` of a question. */

active proctype environment() {
  if :: d_step { next_task == 1 && sent_to == 0 -> is_add = true } :: skip fi;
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
#elif defined(WITHOUT_ASKING_ABOUT_ADDS)
#define MAY_BE_LATE (!is_add && (changed_at >= alive_at || led_since >= alive_at))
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
    if :: !is_add -> adds = true :: skip fi;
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
