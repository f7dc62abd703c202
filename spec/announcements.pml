/*
 * Changes that are announced by an earlier commit. Two controllers decide on what they have read,
 * and their commits can be held up for any time. etcd may fill, and then takes only deletions. An
 * operator may rewrite the head without a commit.
 *
 * Checked: no change takes effect once a read has been answered without it, or over another head
 * than it was decided on.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A call whose reply is lost must take effect at most once, and never after its caller has been
 * told that it failed.
 * 1. A change carries its caller's deadline, which the controller checks after it has read etcd.
 *    The commit is on condition that nothing else has been committed since that read.
 * 2. A change that users see is *announced* by a commit before it. A controller that finds an
 *    announcement answers nothing until the next commit, and after 100 ms makes one itself. So no
 *    change takes effect after the catalog was seen without it. A full etcd takes only deletions.
 *    So an announcement leaves a copy of its head, its *guard*, and the change is on condition of
 *    that copy. Whatever rewrites the head deletes the guard, and so does a controller that must
 *    answer while etcd is full.
 * 3. A caller that gets no answer waits until its call has expired, and only then tries another
 *    controller. If the change fails in doubt, the caller asks for an empty commit, which voids one
 *    that is held up.
 * 4. A creation waits, for two leases at most, until the servers know of the deletions whose room
 *    it may need.
 */
#define HEADS 7
#define NONE 0

byte head = 1, guard = NONE;
bool is_announced, is_full;
/* Each controller's commit, the head that it read, and whether a read has gone without it. */
mtype = { idle, announcement, change, nothing };
mtype sent[2] = idle;
byte read_at[2];
bool is_missed[2];

#define SEND(c, what) sent[c] = what; read_at[c] = head; is_missed[c] = false
#define ANSWER is_missed[0] = true; is_missed[1] = true
#ifdef WITHOUT_DEPENDING_ON_THE_GUARD
#define MAY_LAND(c) (read_at[c] == head)
#else
#define MAY_LAND(c) (read_at[c] == (sent[c] == change -> guard : head))
#endif
#ifdef WITHOUT_DELETING_IT_WITH_EACH_HEAD
#define NEXT_HEAD head++
#else
#define NEXT_HEAD head++; guard = NONE
#endif

#define CONTROLLER_STEPS(c) \
  :: d_step { !is_announced -> SEND(c, announcement) } \
  :: d_step { is_announced -> SEND(c, change) } \
  :: d_step { is_announced -> SEND(c, nothing) } \
  :: d_step { sent[c] != idle && !is_full && head < HEADS && MAY_LAND(c) -> \
       assert(read_at[c] == head); assert(sent[c] != change || !is_missed[c]); \
       NEXT_HEAD; is_announced = sent[c] == announcement; \
       guard = (is_announced -> head : guard); sent[c] = idle }

active proctype catalog() {
end:
  do
  CONTROLLER_STEPS(0) CONTROLLER_STEPS(1)
  :: d_step { is_full = !is_full }
  :: d_step { !is_full && head < HEADS -> NEXT_HEAD }
  :: d_step { !is_announced -> ANSWER }
  :: d_step { is_announced && is_full ->
#ifndef WITHOUT_WITHDRAWING
       guard = NONE;
#endif
       ANSWER }
  od
}
