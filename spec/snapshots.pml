/*
 * One snapshot of two blocks, each at its own primary, beside two agents. Either the agents take one
 * step together, and each writes one block. Or each makes a call of its own, one after the other:
 * the first writes one block or both, and the second any one. The gate is left out, since it may
 * open at any moment. Anybody may pause for any time. The first agent's program writes by a grant,
 * which it may lose, and that agent may be restarted.
 *
 * Checked: the snapshot has all or none of each call or step that succeeds, all of one that had
 * ended before the snapshot began, and the first call if it has the second.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The rules, which tests/sim/snapshots_test.cpp also runs under faults:
 * 1. A program tells its agent which writes belong to one call. Ranks that share a step keep their
 *    calls open until all have written.
 * 2. A server takes each write that it learns of as an *open call* of that agent in that region.
 *    Only that agent's word ends it. One write of an open call stays on its block's list, so the
 *    news of it reaches new copies and saved files with the data.
 * 3. A server also forgets an open call once its agent has been silent for the time that the write
 *    names. By then the agent, or the program if the agent has gone, fails the call. A new copy is
 *    told how much of that time is left. A call that loses its right to write fails too, and is no
 *    longer open. The next agent would not know of that, so a grantee's call also fails if it
 *    changes agents.
 * 4. The snapshot's agent asks each primary to *mark* the regions. The primary waits for the open
 *    calls that it has, and then says whether it has any new ones, and how many changes it has
 *    counted. From then on it keeps the old bytes of each 128 that a write changes.
 * 5. The agent asks in turns, until every primary has had no open call twice in a row, with no
 *    change in between. All the marks then show the moment between those two turns. As for a read,
 *    the agent must then hold the leases of both copies of each shard.
 * 6. The program reads the sizes before and after the marks, and asks for more turns until both
 *    agree. It then creates hidden regions whose blocks lie in the same shards as the sources'.
 *    Each primary writes its marked blocks there, as ordinary writes in the tenant's share of the
 *    link. Such a write may only name the source's version, whose frame both copies then share; a
 *    backup that lacks that version is sent the block whole. It waits for a doubtful block as a
 *    read does. Last, the program seals the regions.
 * 7. A new epoch of one of the shards, or a closed link, ends the try. The next has new marks and
 *    new regions.
 *
 * Busy writers would leave no such moment, so agents also hold back calls that have not begun, for
 * 12 ms at first and 0.1 s at most. None of the rules depends on this.
 */
#define BIT(agent) (1 << (agent))
#define TURNS 3

bool is_joint;
byte block[2];                      /* A bit for each agent whose write it has. */
byte claims[2];                     /* At each primary, the same. */
byte changes[2];
bool keeps_image[2], has_image[2];
byte image[2];

byte wrote[2];                      /* By agent: a bit for each block. */
byte has_written, has_ended, has_failed, has_lapsed;
bool is_forbidden, has_new_agent;   /* Of the first agent, and of its program. */
byte ended_before;
byte copy[2];
bool is_sealed;

inline write(at) {
  d_step {
#ifndef WITHOUT_IMAGES
    if :: keeps_image[at] && !has_image[at] -> has_image[at] = true; image[at] = block[at] :: else fi;
#endif
    block[at] = block[at] | BIT(_pid);
    changes[at]++;
    claims[at] = claims[at] | BIT(_pid);
    wrote[_pid] = wrote[_pid] | BIT(at)
  }
}

active [2] proctype agent() {
  if
  :: _pid == 0 ->
    if :: is_joint = true :: skip fi;
    write(0);
    if :: !is_joint -> write(1) :: skip fi
  :: _pid == 1 && is_joint -> write(1)
  :: _pid == 1 && !is_joint && has_ended != 0 -> if :: write(0) :: write(1) fi
  fi;
  has_written = has_written | BIT(_pid);
#ifndef WITHOUT_WAITING_FOR_ALL_RANKS
  !is_joint || has_written == 3;
#endif
  d_step {
#ifndef WITHOUT_FAILING_LAPSED_CALLS
    has_failed = has_failed | (has_lapsed & BIT(_pid));
#endif
#ifndef WITHOUT_FAILING_FORBIDDEN_CALLS
    has_failed = has_failed | (_pid == 0 && is_forbidden);
#endif
#ifndef WITHOUT_DOUBTING_A_GRANTEES_NEW_AGENT
    has_failed = has_failed | (_pid == 0 && has_new_agent);
#endif
    has_ended = has_ended | BIT(_pid)
  }
}

/* An agent's word reaches a primary, or it is silent for so long that the primary stops waiting. */
#define MAY_DROP(at, who) (claims[at] & BIT(who)) != 0 && ((has_ended | has_lapsed) & BIT(who)) != 0
#define DROP(at, who) d_step { MAY_DROP(at, who) -> claims[at] = claims[at] & ~BIT(who) }
active proctype network() {
end:
  do
  :: DROP(0, 0) :: DROP(0, 1) :: DROP(1, 0) :: DROP(1, 1)
  :: has_lapsed = has_lapsed | BIT(0)
  :: has_lapsed = has_lapsed | BIT(1)
  :: is_forbidden = true
  :: d_step { is_forbidden -> claims[0] = claims[0] & ~BIT(0) }
  :: d_step { is_forbidden -> claims[1] = claims[1] & ~BIT(0) }
  :: d_step { has_new_agent = true; is_forbidden = false }
  od
}

inline mark(at) {
  d_step {
#ifndef WITHOUT_A_CLEAR_TURN_BEFORE
    is_one_moment = is_one_moment && was_clear[at];
#endif
#ifndef WITHOUT_COUNTING_CHANGES
    is_one_moment = is_one_moment && before[at] == changes[at];
#endif
#ifdef WITHOUT_CLAIMS
    was_clear[at] = true;
#else
    was_clear[at] = claims[at] == 0;
#endif
    is_one_moment = is_one_moment && turn > 1 && was_clear[at];
    before[at] = changes[at];
    keeps_image[at] = true;
#ifndef WITHOUT_DROPPING_OLD_IMAGES
    has_image[at] = false
#endif
  }
}

active proctype leader() {
  byte turn, before[2];
  bool is_one_moment, was_clear[2];
  ended_before = has_ended;
end:
  do
  :: !is_one_moment && turn < TURNS ->
    turn++;
    is_one_moment = true;
    if :: mark(0); mark(1) :: mark(1); mark(0) fi
  :: is_one_moment -> break
  od;
  copy[0] = (has_image[0] -> image[0] : block[0]);
  copy[1] = (has_image[1] -> image[1] : block[1]);
  is_sealed = true
}

/* The blocks in which the snapshot has the agent's write. */
#define HAS(who) ((copy[0] >> (who) & 1) | (copy[1] >> (who) & 1) << 1)
#define IS_WHOLE(who) (HAS(who) == wrote[who] || (HAS(who) == 0 && (ended_before & BIT(who)) == 0))
active proctype judge() {
end:
  d_step {
    is_sealed && has_ended == 3 && has_failed == 0 ->
    assert(IS_WHOLE(0) && IS_WHOLE(1));
    assert(HAS(0) != 0 || HAS(1) == 0);
    assert(!is_joint || HAS(1) != 0 || HAS(0) == 0)
  }
}
