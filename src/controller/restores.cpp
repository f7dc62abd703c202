#include "controller/restores.h"

namespace ff {

bool may_have_lost_writes(const AgentRecord& last, const AgentRecord& next, const ClusterMap& map,
                          std::uint64_t run) {
  // Every restore is a full stop.
  if (last.run == run) return false;
  const ServedTerm& served = next.served;
  if (served.map.is_undone_in(map) || next.folder.last_start > last.incarnation) return true;
  // A folder that has been put back shows a restore, though perhaps one that undid nothing.
  const bool knows_every_map = served.record != 0 && served.record == last.served.record &&
                               !map.terms.empty() && map.terms.front().first <= served.map.epoch;
  return next.folder.is_copy && !knows_every_map;
}

bool may_serve_on(const AgentRecord& last, const AgentRecord& next) {
  return !last.has_ended && (next.folder.is_copy || next.folder.last_start < last.incarnation);
}

}  // namespace ff
