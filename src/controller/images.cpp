#include "controller/images.h"

#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {

bool must_listen_first(const Catalog& catalog, const AgentRecord& next) {
  const auto found = catalog.agents().find(next.node);
  if (found == catalog.agents().end()) return false;
  const AgentRecord& last = found->second;
  return next.incarnation > last.incarnation && !last.has_ended && !last.folder.boot.empty() &&
         last.folder.boot != next.folder.boot;
}

// The image has the machine's name, so with that its next start would end the doubt.
void note_image(const Catalog& catalog, AgentRecord next, Edit& edit) {
  const Boot boot{.id = catalog.agents().at(next.node).folder.boot};
  if (std::ranges::count(next.doubted_boots, boot.id, &Boot::id) == 0)
    next.doubted_boots.push_back(boot);
  next.doubts_below = catalog.next_region();
  edit[agent_key(next.node)] = pack(next);
}

}  // namespace ff
