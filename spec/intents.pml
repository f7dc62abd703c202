/*
 * Two names that get new regions at one moment, by an intent and a commit for each. Two controllers
 * decide on what they have read, and may be killed anywhere. Their commits can be held up or
 * refused for any time. A rival call gives the second name to a third region.
 *
 * Checked: every lookup shows the names as they would be if each change took one step.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A change that is too large for one commit is checked whole, and committed as an *intent*.
 * Whichever controller finds one commits its steps before anything else, each on condition that
 * nothing else has been committed since it read etcd. Meanwhile lookups are answered as if the
 * steps had been taken.
 */
#define NEW 1
#define RIVAL 2

typedef Records { byte head, name[2], steps; bool has_intent };
Records etcd, sent[2];
bool is_sent[2];
mtype = { intent, step, rival };
mtype kind[2];
/* What the names mean. */
byte meant[2];
bool has_begun, has_rivalled;

#define COPY(to, from) \
  to.head = from.head; to.name[0] = from.name[0]; to.name[1] = from.name[1]; \
  to.steps = from.steps; to.has_intent = from.has_intent
#define DECIDE(c, what) COPY(sent[c], etcd); kind[c] = what; is_sent[c] = true

#ifdef WITHOUT_FINISHING_IT_FIRST
#define MAY_DECIDE true
#else
#define MAY_DECIDE !etcd.has_intent
#endif
#ifdef WITHOUT_THE_CONDITION_ON_STEPS
#define MAY_LAND(c) (sent[c].head == etcd.head || kind[c] == step)
#else
#define MAY_LAND(c) (sent[c].head == etcd.head)
#endif
#ifdef WITHOUT_ANSWERING_AHEAD
#define ANSWER(n) etcd.name[n]
#else
#define ANSWER(n) (etcd.has_intent && n >= etcd.steps -> NEW : etcd.name[n])
#endif
#ifdef WITHOUT_KEEPING_IT_UNTIL_THE_LAST_STEP
#define STEPS 1
#else
#define STEPS 2
#endif

/* A controller keeps nothing but its commit, so its death needs no step. */
#define CONTROLLER_STEPS(c) \
  :: d_step { MAY_DECIDE && !has_begun -> DECIDE(c, intent); sent[c].has_intent = true } \
  :: d_step { MAY_DECIDE && !has_rivalled -> DECIDE(c, rival); sent[c].name[1] = RIVAL } \
  :: d_step { etcd.has_intent -> \
       DECIDE(c, step); sent[c].name[etcd.steps] = NEW; sent[c].steps++; \
       sent[c].has_intent = sent[c].steps < STEPS } \
  :: d_step { is_sent[c] && MAY_LAND(c) -> \
       COPY(etcd, sent[c]); etcd.head++; is_sent[c] = false; \
       if \
       :: kind[c] == intent -> meant[0] = NEW; meant[1] = NEW; has_begun = true \
       :: kind[c] == rival -> meant[1] = RIVAL; has_rivalled = true \
       :: else \
       fi; skip }

active proctype catalog() {
end:
  do
  CONTROLLER_STEPS(0) CONTROLLER_STEPS(1)
  :: d_step { assert(ANSWER(0) == meant[0]); assert(ANSWER(1) == meant[1]) }
  od
}
