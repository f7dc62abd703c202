#include "controller/restores.h"

namespace ff {
namespace {

// Whether `next` has the very folder that `last` had, with nothing put back.
bool has_kept_folder(const AgentRecord& last, const AgentRecord& next) {
  const FolderHistory& folder = next.folder;
  if (folder.is_copy) return false;
  // Earlier releases left no token, and before format 4 counted no runs.
  if (last.folder.own_token == 0) return folder.last_start != 0 || last.run == 0;
  // `last` may have ended before it served.
  return folder.last_start != 0 && folder.found_token != 0 &&
         (folder.found_token == last.folder.own_token ||
          folder.found_token == last.folder.found_token);
}

bool is_on_another_machine(const AgentRecord& last, const AgentRecord& next) {
  return last.folder.boot != next.folder.boot && last.folder.machine != 0 &&
         last.folder.machine != next.folder.machine && !has_kept_folder(last, next);
}

}  // namespace

bool may_have_lost_writes(const AgentRecord& last, const AgentRecord& next, const ClusterMap& map,
                          std::uint64_t run) {
  // Every restore is a full stop.
  if (last.run == run) return false;
  const ServedTerm& served = next.served;
  if (served.map.is_undone_in(map) || next.folder.last_start > last.incarnation) return true;
  const bool knows_every_map = served.record != 0 && served.record == last.served.record &&
                               !map.terms.empty() && map.terms.front().first <= served.map.epoch;
  return !has_kept_folder(last, next) && !knows_every_map;
}

bool may_serve_on(const AgentRecord& last, const AgentRecord& next) {
  return !last.has_ended && (next.folder.is_copy || next.folder.last_start < last.incarnation);
}

bool has_rebooted(const AgentRecord& last, const AgentRecord& next) {
  return last.folder.boot != next.folder.boot && !is_on_another_machine(last, next);
}

bool may_have_lost_holds(const AgentRecord& last, const AgentRecord& next) {
  const FolderHistory& folder = next.folder;
  if (last.holds_nothing || folder.boot.empty() || has_rebooted(last, next)) return false;
  return folder.lacks_holds || is_on_another_machine(last, next) ||
         (folder.last_start < last.incarnation && !has_kept_folder(last, next));
}

}  // namespace ff
