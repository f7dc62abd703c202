/*
 * One job's right to a region, which a command takes away while the job's node is slow, paused or cut
 * off. Servers 0 and 1 vote at first. A map may add server 2, which stands for any change of the voters.
 * With ABSENCES, maps instead list the node as absent, and take it off the list. With ENDS, its agent stops
 * or crashes. With REPLACED, server 0 votes alone, and a map gives its place and its shard to server 2 while
 * it runs on. The command then stands for the wait of that shard.
 * With TAKEOVER, a second agent starts for the node while the first runs on, and confirms maps for it.
 * It has another folder, or runs on an image of the first one's machine, which looks like a reboot.
 * Each server, the agent and a second controller learn of maps at any time, or never.
 *
 * Checked: once the command has returned, the job is served no more, and no write of it is applied.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * Times are counted down, so they are all relative, and clocks do not drift.
 *
 * Reads pass no controller, and a sealed hit passes no server. So an agent must end its jobs'
 * rights from the map alone, and must stop serving when it can't tell that its map is current.
 *
 * 1. The map counts each tenant's replaced credentials and lost grants. The catalog gives each
 *    right together with that count, and the right holds until the map shows a higher one. A job
 *    with an older credential is expelled. A handle on another tenant's region is *suspended*: its
 *    calls wait until the agent has opened the region again.
 * 2. An agent that ends or suspends a handle sets a bit in the job's cache, which programs check
 *    after each copy, until those blocks are gone.
 * 3. An agent serves only while it has a *permit*, which lasts under 5 s. Programs look at it every
 *    50 ms before a hit, and no server applies a write after the permit under which it was sent.
 * 4. A controller gives a permit under the map that it has read from etcd, counted from that read.
 *    Leases from more than half of the map's *voters* make one too. Every server votes unless it is
 *    drained or forgotten.
 * 5. A node confirms a map once its agent has it, and no write that it forbids can still be
 *    applied. A command succeeds when every node has confirmed, or 5 s after at least half of the
 *    voters have the map. If neither is in sight after `suspect_ms` and a lease, it fails in doubt.
 * 6. When the voters change, the old set stays in the map, and a command needs half of it too. It
 *    is dropped once half of it, or every node, has seen the change. A successor takes a server's
 *    place there at once only if it runs in that server's folder, which shows that the process has
 *    ended. A copy of the folder, or its disk on another machine, shows that only if it holds that
 *    server's save.
 * 7. The map lists a node as *absent* when no controller or server has heard it for 30 s. It then
 *    renews no permit until it is heard and taken off the list, so 5 s later commands stop waiting
 *    for it.
 * 8. Nor do they wait for an agent whose end the catalog has recorded. One that stops cleanly says
 *    so once its writes are over and its programs have dropped their caches. A controller on the
 *    host of a crashed one says so after 5 s. A program keeps a crashed agent's cache only while
 *    that agent's socket file is in place, since any later agent may have confirmed a map.
 * 9. An agent *takes over* if it has another folder than its predecessor, or another boot id, which
 *    an image of a running machine has too, unless that one's end is recorded. The map lists that
 *    start, and no earlier one takes such a map. The new agent serves and confirms nothing until 5
 *    s after half of the voters have it. Of a set that has mostly been replaced, the rest are
 *    enough.
 */
#define NEVER 9
#define TERM 2
#if defined(WITHOUT_NO_RENEWAL_WHILE_ABSENT) || defined(WITHOUT_WAITING_OUT_AN_ABSENCE)
#define ABSENCES
#elif defined(WITHOUT_DROPPING_BEFORE_THE_FAREWELL) || defined(WITHOUT_WAITING_OUT_A_CRASH)
#define ENDS
#elif defined(WITHOUT_THE_VOTE_OF_A_REPLACED_SERVER) || defined(WITHOUT_HOLDING_A_RESET_SHARD) || \
  defined(WITHOUT_PAST_VOTERS) || defined(WITHOUT_WAITING_FOR_THE_OLD_VOTERS)
#define REPLACED
#elif defined(WITHOUT_REFUSING_A_TAKEOVERS_MAP) || defined(WITHOUT_THE_VOTERS_OF_A_TAKEOVER) || \
  defined(WITHOUT_TAKING_OVER_AFTER_A_REBOOT)
#define TAKEOVER
#endif

/* The number of the newest map, and of those in which each thing happened. */
byte map = 1, added = NEVER, settled = NEVER, revoked = NEVER, absent = NEVER, back = NEVER;
byte seen[3] = 1, agent_seen = 1, confirmed;
/* What is left of a term: since the agent asked for votes or the second controller read `read_map`, of the
 * permit, and of a write that is on its way. One renewal is under way at a time. */
byte asking, read_map, permit, write;
bool vote[3];
/* What is left of the waits for the command and for the absence to be in force. NEVER until they begin. */
byte command_wait = NEVER, absence_wait = NEVER;
/* The catalog's count of the tenant's lost grants when it let the job open the region. That was before
 * the command, but the answer may come at any time. */
bool is_open, lost_grants, has_returned;
/* The agent has stopped or crashed, the program has dropped its cache, and the catalog has recorded the end. */
bool is_dead, has_dropped, has_ended;
byte crash_wait = NEVER;
/* The map that lists the second agent, and what is left of that one's wait. */
byte takeover = NEVER, takeover_wait = NEVER;

#define MAX(a, b) (a > b -> a : b)
#define TICK(left) left = (left == 0 || left == NEVER -> left : left - 1)

#ifdef WITHOUT_VOTING_ONLY_UNDER_A_CURRENT_MAP
#define GRANTS(s) true
#else
#define GRANTS(s) (agent_seen >= seen[s])
#endif
#if defined(REPLACED)
#define HAS_VOTES (agent_seen >= added -> vote[2] : vote[0])
#elif defined(WITHOUT_MORE_THAN_HALF)
#define HAS_VOTES (vote[0] + vote[1] + vote[2] >= (agent_seen >= added -> 2 : 1))
#else
#define HAS_VOTES (vote[0] + vote[1] + vote[2] >= 2)
#endif
#define BEGIN_RENEWAL(left, number) \
  asking = left; read_map = number; vote[0] = false; vote[1] = false; vote[2] = false
#ifdef WITHOUT_TERM_FROM_THE_READ
#define GIVEN TERM
#else
#define GIVEN asking
#endif
#ifdef WITHOUT_THE_CONTROLLERS_MAP
#define HAS_ITS_MAP true
#else
#define HAS_ITS_MAP (agent_seen >= read_map)
#endif
#ifdef WITHOUT_NO_RENEWAL_WHILE_ABSENT
#define MAY_RENEW true
#else
#define MAY_RENEW (agent_seen < absent || agent_seen >= back)
#endif
#ifdef WITHOUT_COUNT_FROM_THE_CATALOG
#define COUNT_AT_OPENING (agent_seen >= revoked)
#else
#define COUNT_AT_OPENING false
#endif
#define IS_SUSPENDED (agent_seen >= revoked && !lost_grants)
#ifdef WITHOUT_PERMIT
#define IS_SERVED (is_open && !IS_SUSPENDED)
#else
#define IS_SERVED (is_open && !IS_SUSPENDED && permit > 0)
#endif
#ifdef WITHOUT_WRITES_ENDING_WITH_THE_PERMIT
#define WRITE_TERM NEVER
#else
#define WRITE_TERM permit
#endif
#ifdef WITHOUT_WAITING_FOR_WRITES
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (!IS_SUSPENDED || write == 0)
#endif

#if defined(WITHOUT_THE_VOTE_OF_A_REPLACED_SERVER)
#define HALF_OF_THE_OLD(number) (seen[2] >= number)
#elif defined(REPLACED)
#define HALF_OF_THE_OLD(number) (seen[0] >= number)
#else
#define HALF_OF_THE_OLD(number) (seen[0] >= number || seen[1] >= number)
#endif
#if defined(REPLACED) || defined(WITHOUT_HALF_OF_THE_VOTERS)
#define HALF_OF_THE_NEW(number) (seen[2] >= number)
#else
#define HALF_OF_THE_NEW(number) ((seen[0] >= number) + (seen[1] >= number) + (seen[2] >= number) >= 2)
#endif
#ifdef WITHOUT_PAST_VOTERS
#define IS_SETTLED (added != NEVER)
#else
#define IS_SETTLED (settled != NEVER)
#endif
#define HALF_HAVE(number) \
  ((IS_SETTLED || HALF_OF_THE_OLD(number)) && (added == NEVER || HALF_OF_THE_NEW(number)))
#ifdef WITHOUT_WAITING_FOR_THE_OLD_VOTERS
#define MAY_SETTLE true
#else
#define MAY_SETTLE (HALF_OF_THE_OLD(added) || confirmed >= added || IS_GONE)
#endif
#ifdef WITHOUT_WAITING_OUT_THE_PERMIT
#define WAIT (TERM - 1)
#else
#define WAIT TERM
#endif
#ifdef WITHOUT_WAITING_OUT_AN_ABSENCE
#define IS_GONE (absent != NEVER && back == NEVER)
#else
#define IS_GONE (absence_wait == 0 && back == NEVER)
#endif

#ifdef WITHOUT_DROPPING_BEFORE_THE_FAREWELL
#define MAY_SAY_FAREWELL (is_dead && write == 0)
#else
#define MAY_SAY_FAREWELL (has_dropped && write == 0)
#endif
#ifdef WITHOUT_WAITING_OUT_A_CRASH
#define CRASH_WAIT (TERM - 1)
#else
#define CRASH_WAIT TERM
#endif

#ifdef WITHOUT_REFUSING_A_TAKEOVERS_MAP
#define MAY_TAKE_MAP true
#else
#define MAY_TAKE_MAP (agent_seen + 1 < takeover)
#endif
#ifdef WITHOUT_THE_VOTERS_OF_A_TAKEOVER
#define IS_OUSTED (takeover != NEVER)
#else
#define IS_OUSTED HALF_HAVE(takeover)
#endif

#define SERVER_STEPS(s) \
  :: d_step { seen[s] < map -> seen[s] = map } \
  :: d_step { asking > 0 && read_map == 0 && (s < 2 || agent_seen >= added) && GRANTS(s) -> vote[s] = true }

active proctype cluster() {
end:
  do
  SERVER_STEPS(0) SERVER_STEPS(1)
  :: d_step { TICK(asking); TICK(permit); TICK(write); TICK(command_wait); TICK(absence_wait);
       TICK(crash_wait); TICK(takeover_wait);
       if :: asking == 0 -> BEGIN_RENEWAL(0, 0) :: else fi }

  :: d_step { agent_seen < map && MAY_TAKE_MAP -> agent_seen++ }
  :: d_step { asking == 0 -> BEGIN_RENEWAL(TERM, 0) }
  :: d_step { !is_dead && MAY_RENEW && HAS_VOTES -> permit = MAX(permit, asking); BEGIN_RENEWAL(0, 0) }
  :: d_step { !is_dead && MAY_RENEW && read_map != 0 && HAS_ITS_MAP ->
       permit = MAX(permit, GIVEN); BEGIN_RENEWAL(0, 0) }
  :: d_step { MAY_CONFIRM -> confirmed = agent_seen }
  :: d_step { !is_open -> is_open = true; lost_grants = COUNT_AT_OPENING }
  :: d_step { IS_SERVED && !has_dropped -> assert(!has_returned); write = (is_dead -> write : WRITE_TERM) }
  :: d_step { write > 0 -> assert(!has_returned); write = 0 }

  :: d_step { asking == 0 -> BEGIN_RENEWAL(TERM, map) }
#ifdef ABSENCES
  :: d_step { absent == NEVER -> map++; absent = map }
  :: d_step { absent != NEVER && back == NEVER -> map++; back = map }
  :: d_step { absence_wait == NEVER && HALF_HAVE(absent) -> absence_wait = WAIT }
#elif defined(TAKEOVER)
  :: d_step { takeover == NEVER -> map++; takeover = map }
#ifdef WITHOUT_TAKING_OVER_AFTER_A_REBOOT
  :: d_step { takeover == NEVER -> takeover_wait = 0 }
#endif
  :: d_step { takeover_wait == NEVER && IS_OUSTED -> takeover_wait = WAIT }
  :: d_step { takeover_wait == 0 -> confirmed = map }
#elif defined(ENDS)
  :: d_step { !is_dead -> is_dead = true }
  :: d_step { is_dead -> has_dropped = true }
  :: d_step { is_dead && crash_wait == NEVER -> crash_wait = CRASH_WAIT }
  :: d_step { MAY_SAY_FAREWELL || crash_wait == 0 -> has_ended = true }
#else
  SERVER_STEPS(2)
#ifdef REPLACED
  :: d_step { added == NEVER && revoked == NEVER -> map++; added = map; revoked = map }
#else
  :: d_step { added == NEVER -> map++; added = map }
#endif
#ifdef WITHOUT_HOLDING_A_RESET_SHARD
  :: d_step { command_wait == NEVER && seen[2] >= added -> command_wait = WAIT }
#endif
  :: d_step { added != NEVER && settled == NEVER && MAY_SETTLE -> map++; settled = map }
#endif
  :: d_step { revoked == NEVER -> map++; revoked = map }
  :: d_step { command_wait == NEVER && HALF_HAVE(revoked) -> command_wait = WAIT }
  :: d_step { revoked != NEVER && (confirmed >= revoked || command_wait == 0 || IS_GONE || has_ended) ->
       has_returned = true }
  od
}
