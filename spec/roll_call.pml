/*
 * The wait for every holder after a full stop. Three servers hold copies and have saved for a
 * backup. Some of them go on and take a write, and then etcd and any of the servers are restored.
 * Of all the evidence against an old etcd, the controller has only the servers' last joins.
 *
 * Checked: no bytes from before an acknowledged write are served while there is a witness. That is
 * a holder which has joined since the backup, and has not been restored, emptied or forgotten. One
 * that has not joined is as if it had been restored.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A server that stopped cleanly presents its old incarnation with its saved blocks. If the map
 * still names that one, or a later one that stopped before it saw the map, the server keeps its
 * roles, under new epochs, and waits out the longest lease that it may have granted. With any other
 * data it counts as gone, since it may have taken writes that the data lacks. A heartbeat can be
 * late, so the controller admits an incarnation only after that has seen the map that it would
 * change. A server that finds its id at another address, and has none of that process's data, asks
 * for the id only once the process no longer answers there.
 *
 * After a full stop, etcd and any number of servers may have come back from a backup, and only a
 * server that has not can show it. So a controller that has just started answers and commits
 * nothing until it has heard every primary, backup and base that is not forgotten. Half of the
 * servers are enough in two cases, which no backup can produce:
 *
 * - They still run as the incarnations that the map names, and one holds a copy. This doesn't count
 *   if the controller's own folder has been put back or is empty, since they may have been paused
 *   since the backup.
 * - They are two at least, and their folders show that those incarnations were the last to join
 *   there, and left no save. That is what a loss of power leaves.
 *
 * A server that starts after a crash names the last map that it joined, and the controllers refuse
 * an etcd that lacks it.
 */
#define EPOCHS 3
#define ALL 7
#define BASE 4 /* The third server is only a base. */
#define BIT(s) (1 << s)
#define HAS(set, s) ((set) >> s & 1)
#define DROP(set, s) set = set & ~BIT(s)
#define ADD(set, s) set = set | BIT(s)
#define ARE_TWO(set) ((set & (set - 1)) != 0)

/* The first server may run on through the backup, and hear nothing until the restore. */
#if defined(ONE_IS_PAUSED) || defined(WITHOUT_HALF_OF_THE_SERVERS_RUNNING)
#define RUNS_ON 1
#else
#define RUNS_ON 0
#endif

/* etcd's map. `named` has the servers whose running process it names. */
byte epoch = 1, joined[3] = 1, forgotten, named = RUNS_ON, named_in_backup = RUNS_ON;

/* The servers. Their folders have the epochs of their last joins. 0: it is empty. */
byte running = RUNS_ON, members, seen_join[3] = 1;
/* Those whose folders show that the process that the map names has left no save. */
byte crashed;
/* Those that don't tell of their last join. */
byte mute;

/*
 * The controller, which waits for nobody before the restore, as if it ran on through the backup.
 * `heard_running` has the servers whose present process has answered.
 */
bool is_believed = true, is_vouched_for = true;
byte answered, heard_running, heard_named, told_join[3];

/* What only the check knows. */
byte witnesses;
bool is_written, is_undone;

#ifdef WITHOUT_WAITING_FOR_BASES
#define HOLDERS (ALL & ~BASE & ~forgotten)
#else
#define HOLDERS (ALL & ~forgotten)
#endif
#ifdef WITHOUT_WAITING_BEYOND_A_MAJORITY
#define HAVE_ANSWERED ((HOLDERS & ~answered) == 0 || ARE_TWO(answered))
#else
#define HAVE_ANSWERED ((HOLDERS & ~answered) == 0)
#endif
#ifdef WITHOUT_HALF_OF_THE_SERVERS_RUNNING
#define ENOUGH_RAN_ON ((heard_named & HOLDERS) != 0)
#else
#define ENOUGH_RAN_ON ARE_TWO((heard_named & HOLDERS | answered & crashed))
#endif
#define NOBODY_IS_ABSENT (ENOUGH_RAN_ON || HAVE_ANSWERED)
#ifdef WITHOUT_THE_LAST_JOIN
#define DISPROVES(s) (told_join[s] > epoch)
#else
#define DISPROVES(s) (told_join[s] > joined[s])
#endif
/* One that ran on can serve only once its shard's other copy has been admitted. */
#define CAN_HEAR(s) ((is_undone && ARE_TWO(named)) || !HAS(RUNS_ON, s))
#define MAY_COMMIT (is_believed && epoch < EPOCHS)

inline set_data(s, join) { seen_join[s] = join; DROP(witnesses, s); DROP(crashed, s) }

inline restart() {
  is_believed = false; is_vouched_for = false; answered = 0; heard_running = 0; heard_named = 0;
  told_join[0] = 0; told_join[1] = 0; told_join[2] = 0
}

/* After the last map, what the controller knows would only multiply the states. */
inline new_map() { epoch++; if :: epoch == EPOCHS -> restart() :: else fi }

active [3] proctype server() {
end:
  do
  :: d_step { !HAS(running, _pid) -> ADD(running, _pid) }
  :: d_step { HAS(running, _pid) ->
       DROP(running, _pid); DROP(members, _pid); DROP(named, _pid); DROP(named_in_backup, _pid);
       DROP(heard_running, _pid) }
  :: d_step { HAS(named, _pid) -> /* It loses its power. */
       DROP(running, _pid); DROP(members, _pid); DROP(named, _pid); DROP(named_in_backup, _pid);
       DROP(heard_running, _pid); ADD(crashed, _pid);
#ifdef WITHOUT_A_NOTE_OF_THE_LAST_JOIN
       ADD(mute, _pid)
#endif
     }
  :: d_step { is_undone && !HAS(running, _pid) -> set_data(_pid, 1) } /* Restored. */
  :: d_step { is_undone && !HAS(running, _pid) -> set_data(_pid, 0) } /* Emptied. */
#ifdef WITHOUT_NAMING_WHO_CRASHED
  :: d_step { !HAS(running, _pid) && seen_join[_pid] == 0 -> ADD(crashed, _pid) }
#endif
  :: d_step { epoch < EPOCHS && HAS(running, _pid) ->
       ADD(answered, _pid); ADD(heard_running, _pid);
       heard_named = heard_named & ~BIT(_pid) | named & BIT(_pid);
       told_join[_pid] = (HAS(mute, _pid) -> 0 : seen_join[_pid]) }
#ifdef WITHOUT_IGNORING_OTHER_CLUSTERS_DATA
  :: d_step { !HAS(running, _pid) -> ADD(answered, _pid) }
#endif
  :: d_step { HAS(named & ~forgotten & ~members, _pid) && epoch > 1 && CAN_HEAR(_pid) ->
       /* It takes the map, and serves what it has. */
       assert(!(is_undone && seen_join[_pid] == 1 && witnesses != 0));
       seen_join[_pid] = joined[_pid]; ADD(members, _pid);
       is_written = is_written || ARE_TWO(members) }
  :: d_step { MAY_COMMIT && is_vouched_for && HAS(heard_running & ~named, _pid) ->
       new_map(); joined[_pid] = epoch; ADD(named, _pid); DROP(forgotten, _pid);
       DROP(crashed, _pid) }
  :: d_step { MAY_COMMIT && !HAS(forgotten | heard_running, _pid) ->
       new_map(); ADD(forgotten, _pid); DROP(witnesses, _pid) }
  od
}

active proctype controller() {
end:
  do
  :: d_step { is_undone -> restart() }
  :: d_step { epoch < EPOCHS ->
       is_believed = !(DISPROVES(0) || DISPROVES(1) || DISPROVES(2)) }
  :: d_step { is_believed && !is_vouched_for && NOBODY_IS_ABSENT ->
       is_vouched_for = true;
#ifndef WITHOUT_READING_AGAIN
       is_believed = false
#endif
     }
  :: d_step { is_written && !is_undone ->
       /* etcd is restored. */
       restart();
       epoch = 1; joined[0] = 1; joined[1] = 1; joined[2] = 1; forgotten = 0;
       named = named_in_backup; members = 0; is_undone = true;
       crashed = 0;
       witnesses = (seen_join[0] > 1) | (seen_join[1] > 1) << 1 | (seen_join[2] > 1) << 2 }
  od
}
