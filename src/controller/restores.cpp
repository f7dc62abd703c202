#include "controller/restores.h"

namespace ff {

bool may_have_lost_writes(const AgentRecord& last, const ServedTerm& served,
                          const std::vector<Term>& terms, std::uint64_t run) {
  // Every restore is a full stop.
  if (last.run == run) return false;
  // A backup stops the controllers, so all that comes after it is in terms that it lacks.
  const bool has_term = served.term.id == 0 || std::ranges::count(terms, served.term) != 0;
  // An upgrade is a full stop too, and earlier releases noted a term only for some writes.
  if (last.run == 0) return !has_term;
  // Any other record has missed some of the node's starts.
  const bool is_complete = served.record != 0 && served.record == last.served.record;
  return !has_term || !is_complete;
}

}  // namespace ff
