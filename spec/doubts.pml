/*
 * One sealed version that an idle program on machine 0 has open while it is replaced. The node's
 * agent may fall silent and return, or crash and start again with or without its folder, on either
 * of two machines, and each machine may reboot. Regions are asked for that lack the version's room.
 * An operator may delete the versions that are kept for the node.
 *
 * Checked: an open version is freed only by the operator, and only while its agent is away or knows
 * nothing of it.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A node stores its hold on a sealed version only once that is replaced. The version is freed when
 * no record holds it, and each node that may have it open has stored its holds since the
 * replacement. A controller on the same host does that for a dead agent, from a file. Elsewhere,
 * after `reap_after_ms`, such a version is *doubted*: it stays until the node speaks again, or an
 * operator deletes it. A call that lacks its room is refused. So is one that a paused agent may
 * hold, once the node has been absent for that long. If an agent starts without its predecessor's
 * files, on the same host or another, every older region is doubted once it is replaced. The node's
 * record names the predecessor's machine and boot, and only a start on that machine in another boot
 * ends the doubt.
 */
bool is_open = true, agent_knows = true, agent_runs = true;
/* Where the last agent started, and which machines have rebooted since one started there. */
bit host;
bool has_rebooted[2];
/* The catalog. The node has `settled` once its record counts as complete since the replacement. */
bool is_replaced, is_freed, has_settled, is_listed, is_doubted;
/* For which machines' programs it doubts every older version. */
bool doubts[2];
/* Whether this start of the agent has stored its holds since it last ran. */
bool has_spoken;

#define IS_UNHELD (is_replaced && !is_freed && has_settled && !is_listed)
#define MAY_BE_OPEN (is_doubted || doubts[0] || doubts[1])
#ifdef WITHOUT_DOUBTING_AFTER_A_LOST_FOLDER
#define LOSES_HOLDS(m, has_folder) (m != host)
#elif defined(WITHOUT_DOUBTING_AFTER_A_MOVE)
#define LOSES_HOLDS(m, has_folder) (m == host && !has_rebooted[m] && !has_folder)
#else
#define LOSES_HOLDS(m, has_folder) (m != host || (!has_rebooted[m] && !has_folder))
#endif
#ifdef WITHOUT_NAMING_THE_DOUBTED_MACHINE
#define END_DOUBTS(m) doubts[0] = doubts[0] && !has_rebooted[m]; doubts[1] = doubts[1] && !has_rebooted[m]
#else
#define END_DOUBTS(m) doubts[m] = doubts[m] && !has_rebooted[m]
#endif
#define START(m, has_folder) \
  :: d_step { !agent_runs -> \
       END_DOUBTS(m); doubts[host] = doubts[host] || LOSES_HOLDS(m, has_folder); \
       agent_knows = agent_knows && m == host && has_folder; \
       agent_runs = true; has_spoken = false; has_rebooted[m] = false; host = m }

active proctype node() {
end:
  do
  :: d_step { is_open -> is_open = false }
  :: d_step { agent_runs -> agent_knows = is_open && host == 0; has_spoken = false }
  :: d_step { !is_replaced -> is_replaced = true; has_settled = false; has_spoken = false }
  :: d_step { agent_runs ->
#ifdef WITHOUT_STORING_HOLDS_ON_RETURN
       is_listed = is_replaced && agent_knows && !is_doubted;
#else
       is_listed = is_replaced && agent_knows; is_doubted = false;
#endif
       has_settled = true; has_spoken = true }
#ifdef WITHOUT_KEEPING_DOUBTS_UNTIL_IT_HAS_HEARD
  :: d_step { agent_runs && !has_spoken -> is_doubted = false }
#endif
  :: d_step { agent_runs -> agent_runs = false; has_spoken = false }
  START(0, true) START(0, false) START(1, true) START(1, false)
  :: d_step { !agent_runs || host == 1 -> has_rebooted[0] = true; is_open = false; agent_knows = false }
  :: d_step { !agent_runs || host == 0 -> has_rebooted[1] = true }
  :: d_step { !agent_runs && is_replaced ->
#ifndef WITHOUT_DOUBTING_A_SILENT_NODE
       is_doubted = is_doubted || is_listed || !has_settled;
#endif
       is_listed = false; has_settled = true }
  :: d_step { IS_UNHELD && !MAY_BE_OPEN -> is_freed = true; assert(!is_open) }
#ifdef WITHOUT_REFUSING_ITS_ROOM
  :: d_step { IS_UNHELD -> is_freed = true; assert(!is_open) }
#endif
  :: d_step { IS_UNHELD -> is_freed = true; assert(!is_open || !(has_spoken && agent_knows)) }
  od
}
