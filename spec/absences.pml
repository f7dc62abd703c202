/*
 * One block through a short absence of one of its two servers. A stand-in takes new writes and puts
 * off its fill, the absentee returns as the filling backup, and its fill leaves out what it lists.
 * The absentee may have a write that never finished, and any one server may crash at any time.
 *
 * Checked: a write is acknowledged only once two running servers have it, and every full copy, also
 * one that a merge made, has the last acknowledged write.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * Every server learns of a map at once: reconfiguration.pml has old maps, leases and retries.
 *
 * The rules, of which it checks 2 and 3:
 * 1. The map marks a server that falls silent as *awaited*, unless it was seen to crash, or is
 *    drained or forgotten. Any controller ends that `absence_ms` after it saw the mark, or after
 *    the server last said that it is saving or loading. Once the server says that its save is on
 *    its disk, the map names a longer wait.
 * 2. A fill is *put off* while its first base is awaited and was a full copy until it went down,
 *    and any other base is up or awaited too. The backup takes writes as always, and pulls nothing.
 *    No safety rule depends on when a fill runs.
 * 3. Each pull lists the backup's next 64 blocks, with their versions and checksums. The source
 *    leaves out a block only if both match, both ends have just checked its bytes, the backup's is
 *    not doubtful, and none of its writes belongs to an open call.
 * 4. A server that keeps a shard's segments only in an awaited one's place fetches none of an
 *    earlier seal, until a `sync` waits for it. Nor does a shard's third keeper while its group is
 *    rebuilding shards that have one copy.
 */
#define WRITES 3
#define NONE 3
#define BIT(n) (1 << (n))

/* The value names the write, and later writes have higher values. */
typedef Copy { byte epoch; byte sequence; byte value };
Copy copy[3], listed;
bit has_listed;

byte epoch = 1, primary = 0, backup = 1, bases, absentee = NONE;
bit filling, merging, is_awaited, has_left, has_crashed;
byte written, acknowledged;
hidden byte i;

#define RUNS(s) (absentee != s)
#define IS_NEWER(a, b) (a.epoch > b.epoch || (a.epoch == b.epoch && a.sequence > b.sequence))
#define IS_PUT_OFF (is_awaited && !merging && bases == BIT(absentee))
#define SERVES (!merging && RUNS(primary) && RUNS(backup))
#define STAND_IN (3 - primary - backup)

inline assign(to, from) { to.epoch = from.epoch; to.sequence = from.sequence; to.value = from.value }
inline take(to, from) { if :: IS_NEWER(copy[from], copy[to]) -> assign(copy[to], copy[from]) :: else fi }
inline new_epoch() { epoch++; has_listed = 0 }
inline apply() {
  written++; copy[primary].epoch = epoch; copy[primary].sequence++; copy[primary].value = written
}

#ifdef WITHOUT_WRITES_TO_THE_STAND_IN
#define REPLICATES !IS_PUT_OFF
#else
#define REPLICATES true
#endif
#ifdef WITHOUT_COMPARING_EPOCHS
#define IS_LISTED (listed.sequence == copy[primary].sequence)
#else
#define IS_LISTED (listed.sequence == copy[primary].sequence && listed.epoch == copy[primary].epoch)
#endif
#ifdef WITHOUT_KEEPING_THE_STAND_IN
#define AS_BASE(s) 0
#else
#define AS_BASE(s) BIT(s)
#endif
#ifdef WITHOUT_WAITING_FOR_THE_ABSENTEE
#define BASES_RUN true
#else
#define BASES_RUN (absentee == NONE || !(bases & BIT(absentee)))
#endif

inline end_fill() {
  filling = 0; bases = 0; has_listed = 0;
  assert(copy[backup].value >= acknowledged)
}

/* It joins again at once, empty. */
inline crash(s) {
  has_crashed = 1; copy[s].epoch = 0; copy[s].sequence = 0; copy[s].value = 0;
  if :: s == absentee -> absentee = NONE; is_awaited = 0 :: else fi;
  if
  :: s == primary && filling -> merging = 1
  :: s == primary && !filling -> primary = backup; backup = s; filling = 1
  :: s == backup -> filling = 1; bases = 0
  :: else -> if :: bases & BIT(s) -> bases = 0 :: else fi
  fi;
  new_epoch()
}

active proctype cluster() {
  do
  :: d_step { SERVES && written < WRITES ->
       apply();
       if :: REPLICATES -> take(backup, primary) :: else fi;
       acknowledged = written;
       assert(copy[backup].value == written) }
  /* The primary leaves with a write that has not reached the backup. */
  :: d_step { !has_left && !filling && written < WRITES -> apply(); has_left = 1; absentee = primary }
  :: d_step { !has_left && !filling -> has_left = 1; absentee = primary }
  :: d_step { !has_left && !filling -> has_left = 1; absentee = backup }
  :: d_step { !filling && (absentee == primary || absentee == backup) ->
       i = STAND_IN;
       if :: absentee == primary -> primary = backup :: else fi;
       backup = i; filling = 1; bases = BIT(absentee); is_awaited = 1; new_epoch() }
  :: d_step { is_awaited -> is_awaited = 0 }

  /* It returns, and is taken back or not. */
  :: d_step { absentee != NONE && bases == BIT(absentee) && !merging ->
       bases = bases | AS_BASE(backup); backup = absentee; absentee = NONE; is_awaited = 0;
       new_epoch() }
  :: d_step { absentee != NONE && filling -> absentee = NONE; is_awaited = 0 }

  /* Writes may come between the backup's list and the primary's answer. */
  :: d_step { SERVES && filling && !IS_PUT_OFF && !has_listed ->
       assign(listed, copy[backup]); has_listed = 1 }
  :: d_step { SERVES && has_listed ->
       if :: !IS_LISTED -> take(backup, primary) :: else fi;
       end_fill() }

  :: d_step { merging && RUNS(backup) && BASES_RUN ->
       for (i : 0 .. 2) { if :: (bases & BIT(i)) && RUNS(i) -> take(backup, i) :: else fi }
       end_fill();
       i = primary; primary = backup; backup = i; merging = 0; filling = 1; new_epoch() }

  :: d_step { !has_crashed -> crash(0) }
  :: d_step { !has_crashed -> crash(1) }
  :: d_step { !has_crashed -> crash(2) }
  :: d_step { SERVES -> assert(copy[primary].value >= acknowledged) }
  od
}
