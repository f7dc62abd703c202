/*
 * One block of one shard on up to three servers, through changes of the map, restarts, retried writes and
 * merges. A server that is paused, dead or cut off simply takes no steps, and the controller may
 * suspect any server at any time.
 *
 * Checked: the block is linearizable, and the shard is not reset after a single crash.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * An exchange between two servers is one step, and so is an invalidation: coherence.pml has the
 * messages. One agent keeps its leases and its cache for any length of time. All others take their
 * leases, do one thing and let the leases run out, in one step.
 *
 * A server acts only under a map that names its own incarnation, and only for an asker whose map
 * gives the shard the same epoch. Whoever sees a higher map number in a message asks for that map.
 * A link is made only to the incarnation that the dialler's map names.
 *
 * A map lists its last 32 *terms*: the first epoch that each controller process committed. An
 * agent, or a server that has joined, takes no map that puts its own in another term, as after a
 * restore. Controllers refuse an etcd that does so with a server's.
 *
 * src/controller/transitions.h has the changes of a shard. The rules of writes:
 * 1. A write is patches to one or more blocks. Each block's patches take effect together.
 * 2. The primary applies them under a new version (epoch, sequence), marks the block *doubtful*,
 *    sends them to the backup, and invalidates every sharer, the writer included. Reads of the
 *    changed bytes wait.
 * 3. The backup applies patches only to the very version that the primary patched. Otherwise it
 *    takes the whole block, and only a higher version. So patches go to it on their write's lane,
 *    unless the block's last ones are still on the other.
 * 4. The primary clears the mark once the block's earlier writes have ended, the backup has this
 *    one, and each sharer has confirmed or its lease has run out. It acknowledges when that holds
 *    for all the write's blocks. A closed link does not end a lease. With no backup, writes wait,
 *    unless the cluster has only ever had one server.
 * 5. The mark travels with the block. Before a primary serves a block that was left doubtful, it
 *    replicates it again under the present epoch, so that it outranks any unfinished write on
 *    another copy.
 * 6. A version lists the writes in it that may still be retried, and the list is replaced with the
 *    block. A retry that is on the list is acknowledged as in 4, and not applied. A server forgets
 *    a write on its agent's word, and only under a map as new as that agent's.
 * 7. A lost block takes only patches that set all that its region has of it. A copy moves a block's
 *    checksum by the difference that a patch makes, and never computes it anew, so a damaged block
 *    stays damaged until it is replaced or repaired.
 * 8. A write of one block may end a hop sooner, on a *receipt* from each copy that it holds the
 *    write under the same epoch. The primary gives one only if no other agent is a sharer and no
 *    earlier write is unfinished, and sends it behind the writer's own invalidation. The block
 *    stays doubtful until 4 is done.
 * 9. A write that was sent and misses its deadline is reported as unknown, and only once no primary
 *    will apply it any more. So it never replaces a write that begins later.
 * 10. To that end a write carries its deadline, by the server's clock as the grants show it, less
 *     2%. The primary also needs its link to be open, and the agent to *vouch* for it. The agent
 *     does so a lease ahead, with its renewals, and first names the writes that it or their
 *     programs have given up. A program whose agent is dead or silent waits until that time. The
 *     deadline is the program's, so an agent that comes late to a write doesn't send it.
 * 11. If the backup has turned down a block's first write, as when it is full, the block reads as
 *     unwritten until that write can be finished. Further writes of it are tried again.
 *
 * The rules for forgetting a server:
 * 1. The operator's word only marks the server in the map, so it may be committed while the
 *    controllers wait after a full stop. A process that sees its mark serves nothing more.
 * 2. The next map in which some server is heard takes the marked one for gone, and names no
 *    incarnation for its id. Any start of that id joins empty.
 * 3. A reset, or a merge of a shard that has been without a backup, fences nobody who could end the
 *    old primary's leases, and that process may only be cut off. So none of the shard's servers
 *    counts as fenced until a later map says that this one is *in force*: every node has confirmed
 *    it or has no permit left, as for a revocation in permits.pml. Neither an address nor an
 *    operator's word stands in for that. Meanwhile the catalog answers no agent with an older map,
 *    so that no new region is written to the old servers.
 * 4. A successor that comes empty at another address waits for the operator's word while its
 *    predecessor has part of a shard with no other full copy, and the predecessor counts as
 *    suspected.
 */
/*
 * spec/check.py sets the bounds:
 *   SERVERS  2 or 3             CHANGES  new epochs, up to 6
 *   WRITES   1 or 2             CRASHES  restarts with no data
 *   CACHING  1: the slow agent  RESUMES  restarts with cleanly saved data
 *   PATCHES  0: write w, counted from 0, replaces the block with the value w + 1
 *            1: it adds BIT(w) to the block, so the value tells which writes it contains
 *   RECEIPTS 1: a write may end on its two copies' receipts
 *   SEEDS    1: a primary may seed a block. Only repairing needs that, but sound blocks get it too
 *   MOVES    defined: a crash may also be a server that is forgotten, or whose id moves to another address
 */
#define NONE 3      /* No server. */
#define EMPTY 4     /* No value. */
#define BIT(n) (1 << (n))

typedef Config {
  unsigned epoch : 3; unsigned primary : 2; unsigned backup : 2; unsigned bases : 3;
  unsigned reset : 3;  /* The epoch of the last reset. */
  bit filling; bit merging;
  bit solo;            /* Since the last fill, the primary has been without a backup. */
  bit primary_gone
};
typedef Copy {
  unsigned value : 2; unsigned pulled : 3; bit doubtful;
  byte version;        /* Epoch times 4, plus a sequence number. */
  byte records;        /* The writes that this version contains. */
  byte made[WRITES];   /* While a primary replicates a write: the version that it made, */
  byte base[WRITES]    /* and the one that it was applied to. */
};
Config map, seen[3];
Copy copy[3];
byte crashes, resumes;

/* The slow agent: its map's epoch, the servers that remember its lease, and its cache. */
byte lease_epoch, lessors, cached = EMPTY;
bit orphaned;          /* One that granted the lease has restarted since. */

/* For each write, the epoch of its last try and the reset that it began under. */
byte sent_epoch[WRITES], sent_reset[WRITES], acknowledged;

/* The last write that a primary gave a receipt for. Its patch may reach the backup at any time. */
typedef Receipt { bit write; unsigned backup : 2; byte base; byte made };
Receipt receipt;

#if PATCHES
/* Linearizability: a read contains each write that has been acknowledged or read. */
byte ended;
#define begin(w) skip
#define finish(w) ended = ended | BIT(w)
inline observe(contents) { assert((contents & ended) == ended); ended = contents }
inline change(s, w) { assert(!(copy[s].value & BIT(w))); copy[s].value = copy[s].value | BIT(w) }
#else
/*
 * Linearizability, as in src/checkers: a write and its reads form a group, and no two groups
 * may each have an operation that ended before one of the other's began.
 */
byte ended = 1, after[3];
inline join_group(group) {
  after[group] = after[group] | (ended & ~BIT(group));
  assert(after[0] == 0 && !((after[1] & BIT(2)) && (after[2] & BIT(1))))
}
#define begin(w) join_group(w + 1)
#define finish(w) ended = ended | BIT(w + 1)
inline observe(group) { join_group(group); ended = ended | BIT(group) }
inline change(s, w) { copy[s].value = w + 1 }
#endif

hidden byte i, from;
#define EACH_WRITE for (i : 0 .. WRITES - 1)

/* ---- Servers ---- */

#define AT(s, e) (seen[s].epoch == (e))
#define BACKUP(s) seen[s].backup
#define LEADS(s) (seen[s].primary == s && !seen[s].merging)
#define GRANTS(b, e) (b == NONE || seen[b % 3].epoch <= (e))
#ifdef WITHOUT_BACKUP_LEASE
#define LEASABLE(s) LEADS(s)
#else
#define LEASABLE(s) (LEADS(s) && GRANTS(BACKUP(s), seen[s].epoch))
#endif
#ifdef WITHOUT_WAITING_OUT_A_LEASE
#define WAITED(s) true
#else
#define WAITED(s) !(orphaned && (seen[s].reset > lease_epoch || (seen[s].solo && seen[s].merging)))
#endif
#ifdef WITHOUT_FENCE
#define FENCED(s) true
#else
#define FENCED(s) (WAITED(s) && (!(lessors & BIT(s)) || lease_epoch >= seen[s].epoch))
#endif
#define SERVES(s) (LEADS(s) && FENCED(s))
#define LOST(s) (seen[s].reset && copy[s].version == 0)
#ifdef WITHOUT_DOUBT
#define READABLE(s) (SERVES(s) && !LOST(s))
#else
#define READABLE(s) (SERVES(s) && !LOST(s) && !copy[s].doubtful)
#endif
#define SEQUENCE(s) (copy[s].version % 4)
#define APPLIED(s, w) (copy[s].records & BIT(w))

inline wipe(s) { copy[s].value = 0; copy[s].version = 0; copy[s].doubtful = 0; copy[s].records = 0 }
inline forget_patch(s, w) { copy[s].made[w] = 0; copy[s].base[w] = 0 }

inline learn(s, newer) {
  if :: newer.reset > seen[s].reset -> wipe(s) :: else fi;
  copy[s].pulled = 0;
  EACH_WRITE { forget_patch(s, i) }
  seen[s].epoch = newer.epoch; seen[s].primary = newer.primary; seen[s].backup = newer.backup;
  seen[s].bases = newer.bases; seen[s].reset = newer.reset; seen[s].filling = newer.filling;
  seen[s].merging = newer.merging; seen[s].solo = newer.solo;
  if :: s != newer.primary && s != newer.backup && !(newer.bases & BIT(s)) -> wipe(s) :: else fi;
  /* Forgetting what it will not look at keeps the state space small. */
  seen[s].solo = seen[s].solo && newer.merging;
  if :: s != newer.backup -> seen[s].bases = 0; seen[s].filling = 0 :: else fi;
  if :: s != newer.backup && s != newer.primary -> seen[s].primary = NONE; seen[s].backup = NONE :: else fi
}

inline take_block(to, s, mark) {
#ifdef WITHOUT_VERSIONS
  if :: true ->
#else
  if :: copy[s].version > copy[to].version ->
#endif
       copy[to].value = copy[s].value; copy[to].version = copy[s].version; copy[to].doubtful = mark;
#if defined(WITHOUT_REPLACING_RECORDS)
       copy[to].records = copy[to].records | copy[s].records
#elif !defined(WITHOUT_RECORDS_TRAVELLING_WITH_BLOCK)
       copy[to].records = copy[s].records
#endif
  :: else
  fi
}

#ifdef WITHOUT_BASE_CHECK
#define FITS(to, s, w) (copy[to].version < copy[s].made[w])
#else
#define FITS(to, s, w) (copy[to].version == copy[s].base[w])
#endif
/* A backup that has another version takes the whole block instead. */
inline take_patch(to, s, w) {
  if
  :: FITS(to, s, w) ->
       change(to, w); copy[to].version = copy[s].made[w]; copy[to].doubtful = 0;
       copy[to].records = copy[to].records | BIT(w)
  :: !FITS(to, s, w) && copy[to].version < copy[s].made[w] -> take_block(to, s, 0)
  :: else
  fi
}

#ifdef WITHOUT_RECORDS
#define IS_NEW(s, w) true
#else
#define IS_NEW(s, w) !APPLIED(s, w)
#endif
#ifdef WITHOUT_GIVING_UP_AT_RESET
#define RETRIABLE(s, w) true
#else
#define RETRIABLE(s, w) (!sent_epoch[w] || sent_reset[w] == seen[s].reset)
#endif
#ifdef WITHOUT_REFUSING_LOST_BLOCKS
#define PATCHABLE(s) true
#else
#define PATCHABLE(s) !(PATCHES && LOST(s))
#endif
#ifdef WITHOUT_WAITING_FOR_BACKUP
#define SETTLED(s) true
#else
#define SETTLED(s) !copy[s].doubtful
#endif
#ifdef WITHOUT_NEW_VERSION_FOR_OLD_BLOCK
#define CURRENT(s) true
#else
#define CURRENT(s) (copy[s].version / 4 == seen[s].epoch)
#endif
#ifdef WITHOUT_EPOCH_CHECK
#define ACCEPTS(b, e) true
#else
#define ACCEPTS(b, e) AT(b, e)
#endif

inline stamp(s) { copy[s].version = seen[s].epoch * 4 + SEQUENCE(s); copy[s].doubtful = 1 }

inline acknowledge(w) { acknowledged = acknowledged | BIT(w); finish(w) }
inline invalidate(s) { if :: lease_epoch == seen[s].epoch -> cached = EMPTY :: else fi }

#define APPLIES(s, w) (SERVES(s) && sent_epoch[w] == seen[s].epoch && IS_NEW(s, w) && \
                       SEQUENCE(s) < 3 && PATCHABLE(s))
#define REPLICATING(s) (copy[s].made[0] || copy[s].made[WRITES - 1])
inline apply(s, w) {
  copy[s].base[w] = copy[s].version; change(s, w); copy[s].version++; stamp(s);
  copy[s].made[w] = copy[s].version; copy[s].records = copy[s].records | BIT(w)
}

#ifdef WITHOUT_EPOCH_CHECK_FOR_RECEIPT
#define IS_CURRENT true
#else
#define IS_CURRENT AT(receipt.backup, receipt.made / 4)
#endif
#define GIVES_RECEIPT (receipt.made && copy[receipt.backup].version == receipt.base && IS_CURRENT)
/* The primary may have moved on or crashed since. It does not hear of this. */
inline end_by_receipts() {
  from = receipt.backup; i = receipt.write;
#ifndef WITHOUT_BACKUP_RECEIPT
  change(from, i); copy[from].version = receipt.made; copy[from].doubtful = 0;
  copy[from].records = copy[from].records | BIT(i);
#endif
  acknowledge(i);
  receipt.write = 0; receipt.backup = 0; receipt.base = 0; receipt.made = 0
}

/*
 * An agent sends write w to s; s applies it, on top of unfinished ones too, and may give a receipt;
 * s acknowledges it once the block is settled; s recognises it as a retry.
 */
#define WRITE_STEPS(s, w) \
  :: d_step { LEADS(s) && sent_epoch[w] < seen[s].epoch && RETRIABLE(s, w) && \
              !(acknowledged & BIT(w)) && (w == 0 || sent_epoch[0]) -> \
       if :: !sent_epoch[w] -> begin(w) :: else fi; \
       sent_epoch[w] = seen[s].epoch; sent_reset[w] = seen[s].reset } \
  :: d_step { APPLIES(s, w) -> apply(s, w) } \
  :: d_step { RECEIPTS && APPLIES(s, w) && BACKUP(s) != NONE && !REPLICATING(s) -> \
       apply(s, w); invalidate(s); receipt.write = w; receipt.backup = BACKUP(s); \
       receipt.base = copy[s].base[w]; receipt.made = copy[s].version } \
  :: d_step { SERVES(s) && sent_epoch[w] == seen[s].epoch && APPLIED(s, w) && SETTLED(s) && \
              CURRENT(s) && !(acknowledged & BIT(w)) -> acknowledge(w) } \
  :: d_step { SERVES(s) && sent_epoch[w] == seen[s].epoch && APPLIED(s, w) && !CURRENT(s) -> \
       stamp(s) }

#define REPLICATES(s, t) (SERVES(s) && copy[s].doubtful && CURRENT(s) && BACKUP(s) == t && \
                          ACCEPTS(t, seen[s].epoch))

/* s hands patch w to t, without hearing back, or else acknowledges it while later ones go on. */
#define PATCH_STEPS(s, t, w) \
  :: d_step { REPLICATES(s, t) && copy[s].made[w] -> take_patch(t, s, w) } \
  :: d_step { REPLICATES(s, t) && copy[s].made[w] -> \
       take_patch(t, s, w); invalidate(s); acknowledge(w); \
       copy[s].doubtful = copy[s].made[w] != copy[s].version; forget_patch(s, w) }

#define SOURCES(s) (seen[s].merging -> seen[s].bases : BIT(seen[s].primary))
#define PULLS(s, t) (BACKUP(s) == s && seen[s].filling && FENCED(t) && \
                     (SOURCES(s) & ~copy[s].pulled & BIT(t)) && AT(t, seen[s].epoch))

#define MAY_SEED(s, t) (SEEDS && SERVES(s) && !CURRENT(s) && !LOST(s) && BACKUP(s) == t && \
                        ACCEPTS(t, seen[s].epoch))
/* The backup gets the block as it stands, in this epoch. So does the primary, if it hears back. */
inline seed(s, t, is_heard) {
  from = copy[s].version; copy[s].version = seen[s].epoch * 4 + SEQUENCE(s);
  take_block(t, s, copy[s].doubtful);
  if :: !is_heard -> copy[s].version = from :: else fi
}

/* s hands the block to t, with or without hearing back; s pulls it from t; s ends that pull. */
#define PAIR_STEPS(s, t) \
  PATCH_STEPS(s, t, 0) PATCH_STEPS(s, t, WRITES - 1) \
  :: d_step { MAY_SEED(s, t) -> seed(s, t, false) } \
  :: d_step { MAY_SEED(s, t) -> seed(s, t, true) } \
  :: d_step { REPLICATES(s, t) -> take_block(t, s, 0) } \
  :: d_step { REPLICATES(s, t) -> take_block(t, s, 0); \
       EACH_WRITE { forget_patch(s, i) }; copy[s].doubtful = 0; invalidate(s) } \
  :: d_step { PULLS(s, t) -> take_block(s, t, copy[t].doubtful) } \
  :: d_step { PULLS(s, t) -> take_block(s, t, copy[t].doubtful); \
       copy[s].pulled = copy[s].pulled | BIT(t) }

#ifdef WITHOUT_WAITING_OUT_A_LEASE
#define RESUME(s) lessors = lessors & ~BIT(s)
#else
#define RESUME(s) skip
#endif

#define SERVER_STEPS(s) \
  :: d_step { seen[s].epoch < map.epoch -> learn(s, map) } \
  :: d_step { SERVES(s) && copy[s].doubtful && !CURRENT(s) -> stamp(s) } \
  :: d_step { LEASABLE(s) && READABLE(s) -> observe(copy[s].value) } \
  :: d_step { LEASABLE(s) && READABLE(s) && CACHING && cached == EMPTY && !orphaned && \
              (!lease_epoch || lease_epoch == seen[s].epoch) -> \
       lease_epoch = seen[s].epoch; cached = copy[s].value; \
       lessors = BIT(s) | (GRANTS(BACKUP(s), lease_epoch) -> BIT(BACKUP(s)) : 0) }

/* ---- The controller ---- */

#define MAY_CHANGE (map.epoch <= CHANGES)
#define FULL (map.backup != NONE && !map.filling)
#define FILLED (map.backup != NONE && map.filling && AT(map.backup % 3, map.epoch) && \
                copy[map.backup % 3].pulled == SOURCES(map.backup % 3) && FENCED(map.backup % 3))
#ifdef WITHOUT_BASES
#define AS_BASE(s) 0
#else
#define AS_BASE(s) BIT(s)
#endif
#ifdef WITHOUT_SOLO
#define MAY_MERGE true
#else
#define MAY_MERGE !map.solo
#endif

inline set_backup(n) {
  map.backup = n; map.filling = (n != NONE); map.solo = map.solo || n == NONE; map.epoch++
}

inline promote(n) {
  map.bases = (map.primary_gone -> 0 : AS_BASE(map.primary));
  map.primary = map.backup; map.merging = 0; map.solo = 0; map.primary_gone = 0;
  set_backup(n)
}

#ifdef WITHOUT_KEEPING_THE_MERGING_BACKUP
#define KEEP_BACKUP skip
#else
#define KEEP_BACKUP map.bases = map.bases | BIT(map.backup)
#endif
/* A merging backup with no room hands over to n, which may be a gone primary's successor. */
inline hand_over_merge(n) {
  KEEP_BACKUP;
  if :: map.primary_gone -> map.primary = map.backup :: else fi;
  set_backup(n)
}

#define MAY_BEGIN_MERGE (MAY_CHANGE && map.filling && map.bases && !map.merging && MAY_MERGE)
#define IS_OLD_COPY(n) (n != NONE && (map.bases & BIT(n)) && n != map.backup && n != map.primary)
/* A merge may begin on a base, which then pulls what the backup has. */
inline merge_on(n) {
  KEEP_BACKUP; map.merging = 1; set_backup(n)
}

/* Every change that picks a new backup n, which may be NONE. */
#define BACKUP_STEPS(n) \
  :: d_step { MAY_CHANGE && n != map.backup && (FULL || (map.merging && FILLED)) -> promote(n) } \
  :: d_step { MAY_CHANGE && map.merging && n != NONE && n != map.backup && \
              (n != map.primary || map.primary_gone) -> hand_over_merge(n) } \
  :: d_step { MAY_BEGIN_MERGE && IS_OLD_COPY(n) -> merge_on(n) } \
  :: d_step { MAY_CHANGE && n != map.backup && n != map.primary && !map.merging && \
              !map.primary_gone -> \
       if :: FULL || (map.backup != NONE && map.bases) -> \
            map.bases = map.bases | AS_BASE(map.backup) \
       :: else fi; \
       set_backup(n) }

/* A server that has been silent restarts, with its saved data or none, and joins again. */
#define JOIN_STEPS(s) \
  :: d_step { MAY_CHANGE && resumes < RESUMES -> resumes++; RESUME(s); map.epoch++; learn(s, map) } \
  :: d_step { MAY_CHANGE && crashes < CRASHES -> crashes++; join(s, NONE) } \
  :: d_step { MAY_CHANGE && crashes < CRASHES && !map.merging && map.filling && s == map.primary -> \
       crashes++; join(s, (3 - s - map.backup)) }

#define IS_FULL(s) ((s == map.primary && !map.primary_gone) || (s == map.backup && !map.filling))
#define HAS_BLOCKS(s) (IS_FULL(s) || s == map.backup || (map.bases & BIT(s)))
#define IS_LAST_COPY(s) (HAS_BLOCKS(s) && !IS_FULL((s + 1) % 3) && !IS_FULL((s + 2) % 3))
#if defined(WITHOUT_WITHHOLDING_SUCCESSORS)
#define MAY_MOVE(s) true
#elif defined(WITHOUT_WITHHOLDING_FOR_MERGES)
#define MAY_MOVE(s) (!IS_LAST_COPY(s) || (s == map.primary && map.bases))
#else
#define MAY_MOVE(s) !IS_LAST_COPY(s)
#endif

/*
 * A successor joins empty at another address, and the old process goes on renewing the slow agent's
 * lease, so no wait ends that. Or an operator forgets a server that has ended: a shard that it leaves
 * with no copy is reset on another, which may still have an old one.
 */
#define MOVE_STEPS(s) \
  :: d_step { MAY_CHANGE && crashes < CRASHES && MAY_MOVE(s) -> \
       crashes++; lose(s, NONE, map.primary) } \
  :: d_step { MAY_CHANGE && crashes < CRASHES -> \
       crashes++; end_process(s); lose(s, NONE, (map.primary + 1) % SERVERS) } \
  :: d_step { MAY_CHANGE && crashes < CRASHES -> \
       crashes++; end_process(s); lose(s, NONE, (map.primary + 2) % SERVERS) }

#ifdef WITHOUT_LOSS_ON_A_NEW_PRIMARY
#define MARKS_LOSS(successor) (successor == map.primary)
#else
#define MARKS_LOSS(successor) true
#endif

inline end_process(s) { orphaned = orphaned || (lessors & BIT(s)) }
inline join(s, n) { end_process(s); lose(s, n, map.primary) }

/* If a merge begins, it does so on n if that is a base. A reset makes `successor` the primary. */
inline lose(s, n, successor) {
  wipe(s); lessors = lessors & ~BIT(s);
  if :: map.bases & BIT(s) -> map.bases = 0 :: else fi;
  if :: s == map.backup -> map.bases = 0; map.filling = 1 :: else fi;
  if :: s == map.primary -> map.primary_gone = 1 :: else fi;
  map.merging = map.bases && (map.merging || map.primary_gone);
  if
  :: map.primary_gone && FULL -> promote(s)
  :: map.primary_gone && !FULL && !map.bases ->
       assert(crashes > 1);
       if :: MARKS_LOSS(successor) -> map.reset = map.epoch + 1 :: else fi;
       map.primary = successor; map.primary_gone = 0; map.solo = 0; set_backup((map.primary + 1) % SERVERS)
  :: else ->
       if
       :: map.merging && map.backup == NONE -> set_backup((map.primary + 1) % SERVERS)
       :: map.merging && map.backup != NONE && IS_OLD_COPY(n) -> from = n; merge_on(from)
       :: else -> map.epoch++
       fi
  fi;
  learn(s, map)
}

#define STEPS(s) \
  SERVER_STEPS(s) WRITE_STEPS(s, 0) WRITE_STEPS(s, WRITES - 1) PAIR_STEPS(s, s) JOIN_STEPS(s) \
  BACKUP_STEPS(s)

active proctype cluster() {
  d_step {
    map.epoch = 1; map.primary = 0; map.backup = 1;
    learn(0, map); learn(1, map); learn(2, map)
  }
  do
  STEPS(0) STEPS(1) PAIR_STEPS(0, 1) PAIR_STEPS(1, 0) BACKUP_STEPS(NONE)
#if SERVERS > 2
  STEPS(2) PAIR_STEPS(0, 2) PAIR_STEPS(2, 0) PAIR_STEPS(1, 2) PAIR_STEPS(2, 1)
#endif
#ifdef MOVES
  MOVE_STEPS(0) MOVE_STEPS(1) MOVE_STEPS((SERVERS - 1))
#endif
  :: d_step { FILLED && !map.merging -> map.filling = 0; map.bases = 0; map.solo = 0 }
  :: d_step { MAY_CHANGE && FULL ->
       from = map.primary; map.primary = map.backup; map.backup = from; map.epoch++ }
  :: d_step { MAY_BEGIN_MERGE -> map.merging = 1; map.epoch++ }
  :: d_step { MAY_CHANGE && map.merging && !map.primary_gone -> map.merging = 0; map.epoch++ }
  :: d_step { GIVES_RECEIPT -> end_by_receipts() }
  :: d_step { cached != EMPTY -> observe(cached) }
  :: d_step { lease_epoch -> lease_epoch = 0; lessors = 0; cached = EMPTY; orphaned = 0 }
  od
}
