/*
 * One row of a writable block, in a cache that a job's programs fill themselves. One program
 * fetches the row and caches it, and another hits on it, each one memory access at a time, so
 * either may be paused anywhere. The agent waits for neither: it raises a stamp, and confirms.
 *
 * The block is written twice. Its shard may move from server 0, which then goes on answering with
 * what it had, to server 1, whose lease the agent holds all along. Server 0's lease may run out, and
 * be renewed. The job's right to the region may end.
 *
 * Checked: a hit gives nothing older than the last write acknowledged before it began, and none
 * begins after the agent has confirmed the end of the right. Each WITHOUT_ macro takes out one
 * rule of src/cache/stamps.h or row_reader.h, and the check must then fail.
 *
 * The rules:
 * 1. Programs cache pieces themselves, so the agent ends them by *stamps*, which programs can only
 *    read. It numbers each invalidation, each change of a shard's copies or link, and each end of a
 *    job's right to a region, and writes the number beside that block, shard or region. It then
 *    confirms at once, and waits for no program.
 * 2. A program notes the latest number before it asks for a piece, and keeps that with the piece.
 * 3. A hit is good if, after the copy, the permit and both leases hold, and no later number stands
 *    beside its block, shard or region. Stamps are read after leases, so a lease that came after an
 *    invalidation can't vouch for the piece.
 */
#define WRITES 2
#define EMPTY 255
#define leased(server) (server == 1 || lease)

byte acknowledged;                      /* Writes are numbered, and the number is the value. */
bool primary, sharer, writing, awaited, invalidation;
byte left_behind;                       /* At server 0. */
bool lease = true, lapsed;
bool term, map_confirmed, right = true, enforced;

byte count, block_stamp, any_written, shard_stamp, region_stamp;
byte row = EMPTY, row_asked;

active proctype servers() {
end:
  do
  :: d_step { !writing && !invalidation && acknowledged < WRITES &&
              (primary == 0 || map_confirmed || !lease) ->
       writing = true; awaited = sharer; invalidation = sharer; sharer = false }
  :: d_step { writing && (!awaited || !leased(primary)) -> writing = false; acknowledged++ }
  :: d_step { primary == 0 && !writing -> primary = 1; left_behind = acknowledged; sharer = false }
  :: d_step { lease && !lapsed -> lease = false; lapsed = true }
  :: d_step { !lease && primary == 0 && !invalidation -> lease = true }  /* It travels behind. */
  od
}

active proctype agent() {
end:
  do
  :: invalidation ->
#ifdef WITHOUT_STAMP_BEFORE_CONFIRMING
     awaited = false;
#endif
#ifdef WITHOUT_BLOCK_BEFORE_SUMMARY
     any_written = count + 1; block_stamp = count + 1;
#else
     block_stamp = count + 1; any_written = count + 1;
#endif
     count++;
     d_step { awaited = false; invalidation = false }
  :: primary != term ->
#if defined(WITHOUT_STAMP_BEFORE_NEW_TERM)
     term = 1; shard_stamp = count + 1; count++;
#elif defined(WITHOUT_COUNT_AFTER_NEW_TERM)
     shard_stamp = count + 1; count++; term = 1;
#else
     shard_stamp = count + 1; term = 1; count++;
#endif
     map_confirmed = true
  :: right ->
#ifdef WITHOUT_RIGHT_ENDING_BEFORE_STAMP
     region_stamp = count + 1; count++; right = false;
#else
     right = false; region_stamp = count + 1; count++;
#endif
     enforced = true
  od
}

active proctype fetcher() {
  byte asked, value;
  bool server, caches;
  if :: caches = true :: skip fi;       /* A trainer's read makes no sharer. */
  asked = count;
end_route:
  d_step { leased(term) && right -> server = term }
end_answer:
  if
  :: d_step { server == primary && !writing -> value = acknowledged; sharer = sharer || caches }
  :: d_step { server != primary -> value = left_behind }
  fi;
#ifdef WITHOUT_NOTING_BEFORE_ASKING
  asked = count;
#endif
end_check:
  leased(server) && server == term;
#ifndef WITHOUT_KEEPING_UNSHARED_ANSWERS_OUT
end_unshared:
  caches;
#endif
  d_step { row = value; row_asked = asked }
}

active proctype reader() {
  byte oldest_allowed, dropped, written, copy, asked;
  bool forbidden, good;
  d_step { oldest_allowed = acknowledged; forbidden = enforced }
  dropped = region_stamp;
  written = any_written;
end:
  d_step { row != EMPTY -> copy = row; asked = row_asked }
  good = asked >= dropped && (asked >= written || asked >= block_stamp);
#if !defined(WITHOUT_LEASES_BEFORE_STAMPS) && !defined(WITHOUT_LEASE_CHECK)
  good = good && leased(term);
#endif
#ifndef WITHOUT_TERM_CHECK
  good = good && asked >= shard_stamp;
#endif
#ifndef WITHOUT_SECOND_LOOK_AT_STAMPS
  good = good && (any_written == written || asked >= block_stamp);
#endif
#ifdef WITHOUT_LEASES_BEFORE_STAMPS
  good = good && leased(term);
#endif
  good = good && region_stamp == dropped;
  assert(!good || (copy >= oldest_allowed && !forbidden))
}
