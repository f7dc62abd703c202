/*
 * One block of a region that is loaded, sealed and deleted, while its shard's backup is replaced.
 * Server 0 is the primary, 1 the old backup, which stays as a base, and 2 the new one. Each server and
 * the reader's agent learns of maps, and of the deletion, at any time.
 *
 * Checked: a sealed read gives what was loaded, and no call succeeds once the deletion has returned.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * Every daemon is up and heard. Exchanges are single steps: the other models have the messages.
 *
 * Sealing succeeds only when all the region's writes are acknowledged, and records the map's
 * number. Any full copy under a map at least that new has every block, and serves it with no lease.
 * So does a base that was still a full copy at the seal. A sealed block never changes and a
 * region's id is never reused, so a cached one stays right under any later map. disks.pml has the
 * rules by which it is kept on disks.
 *
 * A seal may name the only version that it is to replace, and is refused if the name has another.
 * The mount's appends use that, and go again on the newer version.
 *
 * The controllers tell every server the ids of deleted regions. It frees their blocks, and refuses
 * them from then on. Each map says how many regions had been deleted, and a server takes no map
 * before it knows of so many. So it never takes a block that another copy had freed for an
 * unwritten one.
 */
#define NEVER 9

/* The number of the newest map, and of those in which each thing happened, or first after it. */
byte map = 1, replaced = NEVER, filled = NEVER, deleted = NEVER, sealed = NEVER;
byte seen[3] = 1, agent_seen = 1;
bool has_block[3], is_acknowledged, has_pulled, is_cached, has_returned;
bool knows_deletion[3], agent_knows_deletion;

#define IS_NEW(number) (number >= replaced)
#define BACKUP(number) (IS_NEW(number) -> 2 : 1)
#define AGREE(one, other) (IS_NEW(one) == IS_NEW(other))

#ifdef WITHOUT_REFUSING_DELETED_REGIONS
#define IS_LIVE(s) true
#else
#define IS_LIVE(s) (!knows_deletion[s])
#endif
#ifdef WITHOUT_WAITING_FOR_WRITES
#define IS_LOADED has_block[0]
#else
#define IS_LOADED is_acknowledged
#endif
#ifdef WITHOUT_MAP_AS_NEW_AS_THE_SEAL
#define MAY_ASK (sealed != NEVER)
#else
#define MAY_ASK (agent_seen >= sealed)
#endif
#ifdef WITHOUT_SAME_EPOCH
#define IS_ASKED(s) true
#else
#define IS_ASKED(s) AGREE(seen[s], agent_seen)
#endif
#ifdef WITHOUT_FULL_COPY
#define IS_FULL(s) (s == 0 || s == BACKUP(seen[s]))
#else
#define IS_FULL(s) (s == 0 || (s == BACKUP(seen[s]) && (s == 1 || seen[s] >= filled)))
#endif
#ifdef WITHOUT_BASE_FULL_AT_THE_SEAL
#define IS_FIT_BASE(s) (s == 1 && IS_NEW(seen[s]))
#else
#define IS_FIT_BASE(s) (s == 1 && IS_NEW(seen[s]) && seen[s] < filled && sealed < replaced)
#endif
#ifdef WITHOUT_DELETIONS_BEFORE_MAPS
#define MAY_TAKE_MAP(s) true
#else
#define MAY_TAKE_MAP(s) (seen[s] + 1 < deleted || knows_deletion[s])
#endif
#ifdef WITHOUT_WAITING_FOR_AGENTS
#define AGENT_KNOWS true
#else
#define AGENT_KNOWS agent_knows_deletion
#endif

#define SERVER_STEPS(s) \
  :: d_step { seen[s] < map && MAY_TAKE_MAP(s) -> seen[s]++; \
       has_block[s] = has_block[s] && !(s == 1 && seen[s] >= filled) } \
  :: d_step { deleted != NEVER -> knows_deletion[s] = true; has_block[s] = false } \
  :: d_step { has_block[0] && !is_acknowledged && s == BACKUP(seen[0]) && AGREE(seen[0], seen[s]) && \
              IS_LIVE(0) && IS_LIVE(s) && !agent_knows_deletion -> \
       assert(!has_returned); has_block[s] = true; is_acknowledged = true } \
  :: d_step { MAY_ASK && !agent_knows_deletion && IS_ASKED(s) && IS_LIVE(s) && \
              (IS_FULL(s) || IS_FIT_BASE(s)) -> \
       assert(has_block[s] && !has_returned); is_cached = true }

active proctype cluster() {
end:
  do
  SERVER_STEPS(0) SERVER_STEPS(1) SERVER_STEPS(2)
  :: d_step { sealed == NEVER && IS_LIVE(0) -> has_block[0] = true }
  :: d_step { sealed == NEVER && deleted == NEVER && IS_LOADED -> sealed = map }
  :: d_step { replaced == NEVER -> map++; replaced = map }
  :: d_step { IS_NEW(seen[0]) && IS_NEW(seen[2]) && !has_pulled ->
       has_block[2] = has_block[2] || (has_block[0] && !knows_deletion[2]); has_pulled = true }
  :: d_step { has_pulled && filled == NEVER -> map++; filled = map }
  :: d_step { deleted == NEVER -> deleted = map + 1 }
  :: d_step { agent_seen < map -> agent_seen++ }
  :: d_step { deleted != NEVER -> agent_knows_deletion = true; is_cached = false }
  :: d_step { is_cached -> assert(!has_returned) }
  :: d_step { deleted != NEVER && AGENT_KNOWS -> has_returned = true }
  od
}
