/*
 * One sealed version that an idle program has open while it is replaced. The node's agent may fall
 * silent and return, or crash and start again with or without its folder, and its machine may
 * restart. Regions are asked for that fit anyway, only without the version, or not even then.
 *
 * Checked: an open version is freed only for a region that then fits, and only while its agent is
 * away or knows nothing of it.
 * Each WITHOUT_ macro takes out one rule of docs/protocol.md, and the check must then fail.
 */
bool is_open = true, agent_knows = true, agent_runs = true;
/* The catalog. The node has `settled` once its record counts as complete since the replacement. */
bool is_replaced, is_freed, has_settled, is_listed, is_doubted, doubts_all_older;
/* Whether this start of the agent has stored its holds since it last ran. */
bool has_spoken;

#define IS_UNHELD (is_replaced && !is_freed && has_settled && !is_listed)
#ifdef WITHOUT_THE_TRIAL
#define WOULD_HELP(missing) (missing > 0)
#else
#define WOULD_HELP(missing) (missing == 1)
#endif
#define ASK_FOR_ROOM(missing) \
  :: d_step { IS_UNHELD && WOULD_HELP(missing) -> \
       is_freed = true; assert(!is_open || (missing == 1 && !(has_spoken && agent_knows))) }

active proctype node() {
end:
  do
  :: d_step { is_open -> is_open = false }
  :: d_step { agent_runs -> agent_knows = is_open; has_spoken = false }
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
  :: d_step { agent_runs = !agent_runs; has_spoken = false }
  :: d_step { !agent_runs ->
       agent_runs = true; agent_knows = false;
#ifndef WITHOUT_DOUBTING_AFTER_A_LOST_FOLDER
       doubts_all_older = true
#endif
     }
  :: d_step { !agent_runs -> is_open = false; agent_knows = false; doubts_all_older = false }
  :: d_step { !agent_runs && is_replaced ->
#ifndef WITHOUT_DOUBTING_A_SILENT_NODE
       is_doubted = is_doubted || is_listed || !has_settled;
#endif
       is_listed = false; has_settled = true }
  :: d_step { IS_UNHELD && !is_doubted && !doubts_all_older -> is_freed = true; assert(!is_open) }
  ASK_FOR_ROOM(0) ASK_FOR_ROOM(1) ASK_FOR_ROOM(2)
  od
}
