/*
 * A restore of one row and its optimizer's state, on two copies that may swap their roles twice.
 * The snapshot has had no step. One step begins before the restore, perhaps before the snapshot, and is acknowledged, or fails, or
 * is still on its way when its program is killed. Another begins at any time. The restore may be
 * given up or tried again, and a node caches the row. The state lies in the row's block or apart
 * from it, and steps may be too small to change the row's bytes.
 *
 * Checked: each step builds on the state that belongs to its row. After a restore that has succeeded,
 * nobody finds the first step. A step that begins after any restore has returned is not undone.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The rules, which tests/sim/table_restores_test.cpp also runs under faults:
 * 1. The program first writes to each table within one call, which stays open and so holds
 *    snapshots off until the end. Its agent then asks each primary, while it holds the leases of
 *    both copies, as for a read.
 * 2. A primary restores its blocks by ordinary writes, which end every cached copy. Where a state
 *    lies apart, they are steps that set the row and make the state its debt. No step can be taken
 *    on a lost block, so lost blocks of the state are first written whole, and then those of the
 *    table.
 * 3. It leaves alone what has the right bytes, unless the block is doubtful or has debts. Its last
 *    write must also be of the shard's present epoch, however new the snapshot is, since an earlier
 *    primary might have an unfinished write. A restore that passes through the node overwrites all.
 * 4. Of any write that was made before the restore began and comes later, the primary asks whether
 *    its program lives, also if it only adds or steps, or has been asked about before. It knows of a
 *    restore that passes through the node only by its overwrite of the block: see late_writes.pml.
 * 5. The primary's writes have a term, which ends 0.5 s after the program last asked about them.
 *    After a try that has failed, the call waits out that term before it returns. So no write of it
 *    replaces a later one.
 */
#define FIRST 1
#define SECOND 2
#define NONE 255
#define BACKUP (1 - primary)
#define VERSION(at) (made_in[at] * 16 + sequence[at])
#define STATE(at) (debt[at] != NONE -> debt[at] : state[at])
#define IS_SETTLED (!is_doubtful[primary] && debt[primary] == NONE)

bool lies_apart, has_small_steps, passes_node;
byte saved_in = NONE;               /* The epoch of a snapshot that came after the first step. */
bit primary;
byte epoch, made_in[2], sequence[2];
byte row[2], state[2];              /* A bit for each step that it has had. */
byte debt[2] = NONE;
bool is_doubtful[2];
byte cached = NONE;

bool is_on_its_way, is_killed, has_first_ended;
bool is_vouched;                    /* Its agent has said, before the restore, that it lives. */
bool was_noted;                     /* The present primary knows that a restore has begun. */
bool is_staged, has_term;           /* Of a write of the restore, in the present epoch. */
bool has_returned, has_succeeded, is_second_kept;

inline make_version(steps) {
  if
  :: lies_apart -> debt[primary] = steps
  :: else -> state[primary] = steps
  fi;
  row[primary] = steps;
  made_in[primary] = epoch;
  sequence[primary]++;
  is_doubtful[primary] = true
}

inline step(which) {
  assert(STATE(primary) == row[primary]);
  make_version((row[primary] | which))
}

inline check(steps) {
  assert(!has_succeeded || (steps & FIRST) == 0);
  assert(!is_second_kept || (steps & SECOND) != 0)
}

active proctype servers() {
  do
  :: d_step { is_doubtful[primary] ->     /* The backup takes it, and the sharer confirms. */
      made_in[primary] = epoch;
      if
      :: VERSION(primary) > VERSION(BACKUP) ->
        row[BACKUP] = row[primary]; debt[BACKUP] = debt[primary];
        made_in[BACKUP] = epoch; sequence[BACKUP] = sequence[primary];
        if :: !lies_apart -> state[BACKUP] = state[primary] :: else fi
      :: else
      fi;
      is_doubtful[0] = false; is_doubtful[1] = false;
      cached = NONE }
  :: d_step { !is_doubtful[primary] && debt[primary] != NONE ->
      state[0] = debt[primary]; state[1] = debt[primary];
      if :: VERSION(BACKUP) == VERSION(primary) -> debt[BACKUP] = NONE :: else fi;
      debt[primary] = NONE }
  :: d_step { epoch < 2 ->
      epoch++; primary = BACKUP;
      cached = NONE; is_on_its_way = false; is_staged = false; was_noted = false }
  :: d_step { is_on_its_way ->
      is_on_its_way = false;
      if
#ifdef WITHOUT_ASKING_AGAIN_AFTER_AN_ANSWER
      :: was_noted && is_killed && !is_vouched
#elif !defined(WITHOUT_ASKING_ABOUT_EARLIER_STEPS)
      :: was_noted && is_killed
#endif
      :: else -> step(FIRST)
      fi }
  :: d_step { is_on_its_way && !is_killed && !passes_node -> is_vouched = true }
  :: d_step { is_staged ->
      is_staged = false;
      if
#ifndef WITHOUT_A_TERM
      :: !has_term
#endif
      :: else ->
#ifndef WITHOUT_NOTING_OVERWRITES
        was_noted = true;
#endif
#ifdef WITHOUT_SETTING_THE_STATE_BY_A_DEBT
        state[primary] = 0; make_version(0); debt[primary] = NONE
#else
        make_version(0)
#endif
      fi }
  :: d_step { IS_SETTLED -> check(row[primary]); check(state[primary]); cached = row[primary] }
  :: d_step { cached != NONE -> check(cached) }
  od
}

active proctype first_trainer() {
  atomic {
    if :: lies_apart = true :: skip fi;
    if :: has_small_steps = lies_apart :: skip fi;
    if :: passes_node = true :: skip fi;
    is_on_its_way = true
  }
  atomic {
    if :: is_killed = true :: !is_on_its_way fi;
    has_first_ended = true
  }
}

active proctype second_trainer() {
  bool is_later;
  byte sent_in;
  d_step { has_first_ended -> is_later = has_returned; sent_in = epoch; step(SECOND) }
  d_step { IS_SETTLED -> is_second_kept = is_later && sent_in == epoch }
}

inline stage_unless_right() {
  if
  :: (!passes_node && (has_small_steps || row[primary] == 0) && state[primary] == 0
#ifndef WITHOUT_WRITING_DOUBTFUL_BLOCKS
     && !is_doubtful[primary]
#endif
#ifndef WITHOUT_WRITING_DEBTORS
     && debt[primary] == NONE
#endif
#ifdef WITHOUT_WRITING_BLOCKS_OF_THE_SNAPSHOTS_EPOCH
     && (made_in[primary] == epoch || saved_in == epoch)
#elif !defined(WITHOUT_WRITING_BLOCKS_OF_EARLIER_EPOCHS)
     && made_in[primary] == epoch
#endif
     ) -> has_written = false
  :: else -> is_staged = true; has_written = true
  fi
}

active proctype restorer() {
  bool has_written, is_done, has_strays;
  byte tries, tried_in;
  has_first_ended;
  if :: d_step { IS_SETTLED && row[primary] == 0 -> saved_in = epoch } :: skip fi;
  do
  :: d_step { tries < 2 && !is_done ->
      tries++; tried_in = epoch; was_noted = was_noted || !passes_node; has_term = true; stage_unless_right() };
    if
    :: d_step { tried_in == epoch && (!has_written || (!is_staged && IS_SETTLED)) -> is_done = true }
    :: has_strays = true
    fi
  :: tries != 0 -> break
  od;
#ifndef WITHOUT_WAITING_FOR_FAILED_TRIES
  if :: has_strays -> has_term = false :: else fi;
#endif
  atomic { has_returned = true; has_succeeded = is_done }
}
