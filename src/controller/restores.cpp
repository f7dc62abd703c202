#include "controller/restores.h"

namespace ff {
namespace {

bool descends_from(const ClusterMap& map, const ServedMap& earlier) {
  const bool is_listed = !map.terms.empty() && map.terms.front().first <= earlier.epoch;
  return is_listed && earlier.epoch <= map.epoch && !map.disowns(earlier.epoch, earlier.term);
}

}  // namespace

bool may_have_lost_writes(const AgentRecord& last, const ServedTerm& served, const ClusterMap& map,
                          std::uint64_t run) {
  // Every restore is a full stop.
  if (last.run == run) return false;
  // Servers that have saved for a backup take no write until a later map admits them.
  const bool has_term = served.map.term == 0 || descends_from(map, served.map);
  // An upgrade is a full stop too, and earlier releases noted a term only for some writes.
  if (last.run == 0) return !has_term;
  // Any other record has missed some of the node's starts.
  const bool is_complete = served.record != 0 && served.record == last.served.record;
  return !has_term || !is_complete;
}

}  // namespace ff
