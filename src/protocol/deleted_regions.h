// The ids of all regions that have been deleted. Ids are given out in order and most regions are
// short-lived, so they form no more runs than there are live regions.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/types.h"

namespace ff {

// Ascending. Each two are the first id of a run, and the one after its last.
using IdRuns = std::vector<RegionId>;

IdRuns runs_of(std::vector<RegionId> ids);
std::vector<RegionId> ids_in(const IdRuns& runs);

// Copies share the parts in which they don't differ, so readers can keep one while the next is
// made.
class DeletedRegions {
 public:
  [[nodiscard]] bool contains(RegionId id) const { return end_of_run(id) != id; }
  [[nodiscard]] bool contains_all(RegionId first, RegionId below) const;
  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] IdRuns runs() const;
  void add(const IdRuns& runs);

  // It is no part of the map that carries it.
  bool operator==(const DeletedRegions& /*other*/) const { return true; }

 private:
  static constexpr int kPartBits = 16;

  // Within its part. The id itself if it is in none.
  [[nodiscard]] RegionId end_of_run(RegionId id) const {
    if (id >> kPartBits >= parts_.size()) return id;
    const IdRuns& part = *parts_[id >> kPartBits];
    const auto next = std::ranges::upper_bound(part, id);
    return (next - part.begin()) % 2 == 0 ? id : *next;
  }
  void add_to_part(const IdRuns& runs);

  std::vector<std::shared_ptr<const IdRuns>> parts_;
  std::uint64_t size_ = 0;
};

}  // namespace ff
