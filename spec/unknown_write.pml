/*
 * One write, its program, its agent and its primary. Any of them may pause for any time, and an agent
 * that has died takes no more steps.
 *
 * Checked: the primary never applies the write once its program has been told that the outcome is
 * unknown. So it never replaces a write that begins afterwards.
 * Each WITHOUT_ macro takes out one rule of writes, and the check must then fail.
 *
 * There is one clock: the margin for drift makes a time no later at the server than at the agent.
 *
 * The rules are 9 and 10 of writes, in reconfiguration.pml.
 */
#define LAST_TICK 7
#define LEASE 2
#define TIMEOUT 3

mtype = { Renew, Abandoned };
chan demand_lane = [2] of { mtype, byte };

byte now;
byte writes_end;                    /* These three are in memory that the agent shares. */
bool is_given_up, has_ended;
bool is_reported;

bool is_sent;                       /* On the bulk lane, so it may come before or after any other. */
byte expires_at, vouched_in_write;

active proctype clock() {
end:
  do :: d_step { now < LAST_TICK -> now++ } od
}

active proctype primary() {
  byte vouched, time;
  bool is_stale;
#ifdef WITHOUT_DEADLINE
#define IS_IN_TIME true
#else
#define IS_IN_TIME now < expires_at
#endif
#ifdef WITHOUT_VOUCHING
#define IS_VOUCHED_FOR true
#else
#define IS_VOUCHED_FOR (now < vouched || now < vouched_in_write)
#endif
end:
  do
  :: d_step { demand_lane ? Renew, time -> vouched = time; time = 0 }
  :: d_step { demand_lane ? Abandoned, _ -> is_stale = true }
  :: d_step { is_sent && !is_stale && IS_IN_TIME && IS_VOUCHED_FOR -> assert(!is_reported) }
  od
}

inline abandon() {
#ifndef WITHOUT_NAMING_ABANDONED_WRITES
  demand_lane ! Abandoned, 0;
#endif
  is_abandoned = true
}

inline look() {
  if :: is_sent && !is_abandoned && !has_ended && is_given_up -> abandon() :: else fi
}

inline vouch() {
#ifdef WITHOUT_PUTTING_OFF_BEFORE_LOOKING
  look(); writes_end = now + LEASE
#elif defined(WITHOUT_RENEWAL_BEHIND_NOTICE)
  writes_end = now + LEASE; demand_lane ! Renew, writes_end; look()
#else
  writes_end = now + LEASE; look()
#endif
}

active proctype agent() {
  bool is_abandoned;
  byte until;
end:
  do
  :: vouch(); demand_lane ! Renew, writes_end
  :: !is_sent && !has_ended ->      /* It takes the write from the ring, however late. */
       vouch();
       if
#ifndef WITHOUT_LOOKING_BEFORE_SENDING
       :: is_given_up -> has_ended = true
       :: else ->
#else
       :: true ->
#endif
            d_step { expires_at = now + TIMEOUT; vouched_in_write = writes_end; is_sent = true }
       fi
  :: d_step { is_sent && !has_ended && (now >= expires_at || (until && now >= until)) ->
       has_ended = true }
  :: is_sent && !has_ended && !is_abandoned ->  /* A reset, or a refusal after a retry. */
       abandon();
#ifdef WITHOUT_AGENT_WAITING
       has_ended = true
#else
       until = writes_end
#endif
  :: is_sent && !has_ended ->       /* It stops, or the region is closed. */
       if :: !is_abandoned -> abandon() :: else fi;
#ifndef WITHOUT_MARKING_A_WRITE_THAT_IS_CUT_SHORT
       is_given_up = true;
#endif
       has_ended = true
  od
}

active proctype program() {
  byte harmless_at;
  if
  :: has_ended && !is_given_up
  :: true ->                        /* It may give up at any time, and must if the write is marked. */
#ifdef WITHOUT_MARKING_BEFORE_READING_THE_END
       harmless_at = writes_end; is_given_up = true;
#else
       is_given_up = true; harmless_at = writes_end;
#endif
#ifndef WITHOUT_PROGRAM_WAITING
end:   now >= harmless_at
#endif
  fi;
  is_reported = true
}
