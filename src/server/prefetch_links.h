// Pairs each agent's link with the read link on which its prefetches come.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/machine.h"

namespace ff {

// One that has no partner stands for itself.
class PrefetchLinks {
 public:
  void pair(LinkId link, LinkId read_link) {
    read_links_[link] = read_link;
    links_[read_link] = link;
  }
  void on_closed(LinkId either) {
    read_links_.erase(either);
    links_.erase(either);
  }
  [[nodiscard]] LinkId read_link_of(LinkId link) const { return partner(read_links_, link); }
  [[nodiscard]] LinkId link_of(LinkId read_link) const { return partner(links_, read_link); }

 private:
  using Partners = absl::flat_hash_map<LinkId, LinkId>;

  static LinkId partner(const Partners& partners, LinkId id) {
    const auto found = partners.find(id);
    return found == partners.end() ? id : found->second;
  }

  Partners read_links_;
  Partners links_;
};

}  // namespace ff
