// Pairs each agent's link with the line on which its prefetches come.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/machine.h"

namespace ff {

// One that has no partner stands for itself.
class Lines {
 public:
  void pair(LinkId link, LinkId line) {
    lines_[link] = line;
    links_[line] = link;
  }
  void on_closed(LinkId either) {
    lines_.erase(either);
    links_.erase(either);
  }
  [[nodiscard]] LinkId line_of(LinkId link) const { return partner(lines_, link); }
  [[nodiscard]] LinkId link_of(LinkId line) const { return partner(links_, line); }

 private:
  using Partners = absl::flat_hash_map<LinkId, LinkId>;

  static LinkId partner(const Partners& partners, LinkId id) {
    const auto found = partners.find(id);
    return found == partners.end() ? id : found->second;
  }

  Partners lines_;
  Partners links_;
};

}  // namespace ff
