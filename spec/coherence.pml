/*
 * One block, its primary, one caching agent and a program that reads the agent's cache, message by
 * message and within one epoch. The block is written twice, and the second write may be applied
 * before the first is acknowledged. The writers are other nodes, or this agent, with receipts.
 *
 * The program reads the block, or one piece of it. Its other pieces are fetched apart, and share only
 * the server's note of the sharer and the invalidations.
 *
 * Checked: a read never returns a value older than the last write acknowledged before it began.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * Clocks are abstract. A lease has a number, and they run out in order. The agent counts from its
 * request, less a margin, so each lease runs out at the agent before it does at the server.
 *
 * The rules of reads:
 * 1. An agent counts a lease from when it asked, less 2% for clock drift, and uses it no longer
 *    than its permit (permits.pml). A server grants one only to an agent whose map is at least as
 *    new as its own.
 * 2. A cached block is good only while the agent holds leases from both copies. A program checks
 *    that after it has copied the block, by the agent's clock, and then checks that the cache entry
 *    has not changed.
 * 3. The primary notes the sharer before it reads the block, and refuses a writable block if the
 *    sharer's link has closed. It may take others for sharers too.
 * 4. Invalidations and grants share the demand lane, so a grant can't overtake an invalidation. An
 *    answer on the bulk lane can be overtaken, so an invalidation voids the block's requests there,
 *    and a block that is being written there is not cached.
 * 5. When its link to a primary closes, the agent drops that server's writable blocks. It drops a
 *    shard's by raising a number that programs check after the leases.
 * 6. The agent reads the clock after it has taken a request. An answer that makes it no sharer,
 *    such as "lost", goes only to the reads that came before the request was sent.
 *
 * The rules of pieces:
 * 1. One message asks a server for pieces of many blocks. The asker becomes a sharer of each whole
 *    block, and an invalidation ends all of that block's cached pieces. A program may ask for rows
 *    that it is about to change as *uncached*. They make no sharer and reach no cache, and all the
 *    other rules hold for them.
 * 2. A program wrote the list of pieces, so the server refuses the whole message unless each lies
 *    within its block, its region and the map's shards, and their lengths add up to what the agent
 *    admitted.
 * 3. An answer goes to the read that asked for it if the agent holds both leases when it arrives.
 *    It is cached only if its block has not been invalidated since the request. Other reads of the
 *    piece take it from the cache, or ask again.
 * 4. A server derives a sum for each 128 bytes from a block that has passed its writer's checksum,
 *    and the agent checks the pieces against those. A primary keeps them through a write only if
 *    the bytes that it builds on match theirs. A backup drops them, since nobody reads its copy of
 *    a writable block.
 *
 * Those of writes are in reconfiguration.pml.
 */
#define WRITES 2
#define LEASES 2
#define EMPTY 255

mtype = { Read, Renew, Invalidated, Data, Grant, Invalidate, Receipt };
chan to_server = [2] of { mtype, byte };
chan demand_lane = [3] of { mtype, byte };
chan bulk_lane = [1] of { mtype, byte };

byte stored, acknowledged;              /* Writes are numbered, and the number is the value. */
byte settled;                           /* As far as the server knows. */
bool unconfirmed[WRITES + 1];           /* By write: it waits for the agent, */
byte awaited[WRITES + 1];               /* or for the end of this lease. */
bool sharer, server_link = true;
byte granted, server_expired;           /* Lease numbers. */

byte slot = EMPTY, slot_changes;
bool fetching, voided;
bool wants_other;                       /* The fetch is of another piece. */
#ifdef WITHOUT_STAMP_FOR_EACH_PIECE
byte dropped = EMPTY;                   /* A block's pieces are all valid, or none is. */
#endif
byte asked, held, agent_expired;        /* Lease numbers. */
byte receipted;                         /* Its write that waits for the backup's receipt, or 0. */
bool is_cacheable;
bool reconnected;

inline drop() { if :: slot != EMPTY -> slot = EMPTY; slot_changes = 1 :: else fi }
inline acknowledge(write) { acknowledged = (write > acknowledged -> write : acknowledged) }
inline settle(write) { settled = write; acknowledge(settled) }
inline release(write) { unconfirmed[write] = false; awaited[write] = 0 }
inline apply() {
  stored++;
  if :: sharer -> unconfirmed[stored] = true; awaited[stored] = granted :: else fi;
  if :: sharer && server_link -> demand_lane ! Invalidate, stored :: else fi;
  sharer = false
}
inline drain(lane) { do :: lane ? _, _ :: empty(lane) -> break od }

active proctype server() {
  byte lease;
end:
  do
  :: d_step { server_link && stored == settled && to_server ? [Read, _] && nfull(bulk_lane) ->
       to_server ? _, _; sharer = true; bulk_lane ! Data, stored }
  :: d_step { server_link && stored == settled && to_server ? [Read, _] && nfull(demand_lane) ->
       to_server ? _, _; sharer = true; demand_lane ! Data, stored }
#ifdef WITHOUT_GRANTS_IN_ORDER
  :: d_step { server_link && to_server ? [Renew, _] && nfull(bulk_lane) ->
       to_server ? _, granted; bulk_lane ! Grant, granted }
#endif
  :: d_step { server_link && to_server ? [Renew, _] && nfull(demand_lane) ->
       to_server ? _, granted; demand_lane ! Grant, granted }
  :: d_step { server_link && to_server ? [Invalidated, _] ->
       to_server ? _, lease; release(lease); lease = 0 }
  :: d_step { stored < WRITES && nfull(demand_lane) -> apply() }
  :: d_step { stored < WRITES && stored == settled && server_link && len(demand_lane) < 2 &&
              nfull(bulk_lane) ->
       apply(); sharer = true;
#ifdef WITHOUT_RECEIPT_BEHIND_INVALIDATION
       bulk_lane ! Receipt, stored }
#else
       demand_lane ! Receipt, stored }
#endif
#if defined(WITHOUT_WAITING_FOR_SHARERS)
  :: d_step { stored > settled -> settle(settled + 1) }
#elif defined(WITHOUT_LEASE_OUTLIVING_LINK)
  :: d_step { stored > settled && !server_link -> settle(settled + 1) }
#elif defined(WITHOUT_WAITING_FOR_EARLIER_WRITES)
  :: d_step { stored > settled && !unconfirmed[stored] -> settle(stored) }
#endif
  :: d_step { unconfirmed[1] && server_expired >= awaited[1] -> release(1) }
  :: d_step { unconfirmed[2] && server_expired >= awaited[2] -> release(2) }
  :: d_step { stored > settled && !unconfirmed[settled + 1] -> settle(settled + 1) }
#ifdef WITHOUT_COUNTING_FROM_REQUEST
  :: d_step { server_expired < granted && (held != server_expired + 1) -> server_expired++ }
#endif
  :: d_step { server_expired < agent_expired -> server_expired++ }
  :: d_step { server_link && !reconnected -> server_link = false }
  od
}

inline receive(lane) {
  lane ? kind, value;
  if
  :: kind == Grant -> held = value
  :: kind == Data ->
       if
       :: !voided && !wants_other -> drop(); slot = value
#ifdef WITHOUT_STAMP_FOR_EACH_PIECE
       :: !voided && wants_other && slot == EMPTY -> slot = dropped
#endif
       :: else
       fi;
       fetching = false; voided = false; wants_other = false
  :: kind == Receipt -> receipted = value; is_cacheable = true
  :: kind == Invalidate ->
#ifndef WITHOUT_WATCHING_FOR_SECOND_RECEIPT
       is_cacheable = false;
#endif
#ifdef WITHOUT_STAMP_FOR_EACH_PIECE
       dropped = slot;
#endif
       drop();
#ifndef WITHOUT_VOIDING_PREFETCHES
       voided = fetching;
#endif
       to_server ! Invalidated, value
  fi;
  kind = 0; value = 0
}

active proctype agent() {
  mtype kind;
  byte value;
end:
  do
  :: d_step { !fetching && slot == EMPTY && nfull(to_server) -> fetching = true; to_server ! Read, 0 }
  :: d_step { !fetching && nfull(to_server) -> fetching = true; wants_other = true; to_server ! Read, 0 }
  :: d_step { asked < LEASES && nfull(to_server) -> asked++; to_server ! Renew, asked }
  :: d_step { nempty(demand_lane) && nfull(to_server) -> receive(demand_lane) }
  :: d_step { nempty(bulk_lane) -> receive(bulk_lane) }
  :: d_step { receipted ->
       acknowledge(receipted);
       if :: is_cacheable && slot == EMPTY && !fetching -> slot = receipted :: else fi;
       receipted = 0; is_cacheable = false }
  :: d_step { agent_expired < asked -> agent_expired++ }
  :: d_step { !server_link ->  /* The agent learns that the link closed, and makes a new one. */
       drain(to_server); drain(demand_lane); drain(bulk_lane);
#ifndef WITHOUT_DROPPING_ON_CLOSE
       drop();
#endif
       held = 0; receipted = 0; is_cacheable = false; fetching = false; voided = false; wants_other = false;
       server_link = true; reconnected = true;
       sharer = false; release(1); release(2) }  /* The real server is slower to forget. */
  od
}

/* A miss that finds the block cached by the time that the agent takes it. The agent may be paused. */
inline read_through_agent() {
#ifdef WITHOUT_READING_THE_CLOCK_AFTER_THE_REQUEST
  clock = agent_expired; oldest_allowed = acknowledged;
#else
  oldest_allowed = acknowledged; clock = agent_expired;
#endif
  assert(slot == EMPTY || held <= clock || slot >= oldest_allowed)
}

inline hit() {
#ifdef WITHOUT_CHECKING_AFTER_COPY
  leased = held > agent_expired;
#endif
  oldest_allowed = acknowledged;
end:
  d_step { slot != EMPTY -> copy = slot; slot_changes = 0 }
#if defined(WITHOUT_LEASE_CHECK)
  leased = true;
#elif !defined(WITHOUT_CHECKING_AFTER_COPY)
  leased = held > agent_expired;
#endif
#ifdef WITHOUT_SLOT_CHECK
  slot_changes = 0;
  assert(!leased || copy >= oldest_allowed)
#else
  assert(!leased || slot_changes || copy >= oldest_allowed)
#endif
}

active proctype program() {
  byte oldest_allowed, copy, clock;
  bool leased;
#if defined(THROUGH_AGENT) || defined(WITHOUT_READING_THE_CLOCK_AFTER_THE_REQUEST)
  read_through_agent()
#else
  hit()
#endif
}
