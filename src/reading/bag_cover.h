// Chooses which rows of some bags travel alone, and which as parts of their bags.
//
// A *group* is one bag's rows at one server. One vector serves all of a group, as its sum or as its
// gradient, and one serves all the uses of a row. So the fewest vectors are a least vertex cover of
// rows and groups. This comes near one in two passes: each row gives an equal share of one vector
// to each of its uses, and a group that doesn't gather a whole one leaves its rows to go alone.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"

namespace ff {

struct RowUse {
  std::uint32_t bag = 0;
  std::uint32_t row = 0;
  ServerId server = 0;
};

// Calls visit(uses) for each bag that has any. They are sorted by bag.
template <typename Use, typename Visit>
void for_each_bag(std::span<Use> uses, Visit visit) {
  for (std::size_t first = 0, end = 0; first < uses.size(); first = end) {
    while (end < uses.size() && uses[end].bag == uses[first].bag) ++end;
    visit(uses.subspan(first, end - first));
  }
}

class BagCover {
 public:
  // `uses` are sorted by bag, and `counts` says how many each row has. It adds to `is_alone`, which
  // has a flag for each row. Returns how many groups then have rows that aren't.
  std::size_t choose(std::span<const RowUse> uses, const std::uint32_t* counts,
                     std::uint8_t* is_alone);

 private:
  std::vector<float> shares_ = std::vector<float>(kMaxServers);  // Zeros between bags.
};

}  // namespace ff
