#include "protocol/deleted_regions.h"

#include <utility>

namespace ff {
namespace {

// No run so far begins later.
void append(IdRuns& runs, RegionId first, RegionId below) {
  if (!runs.empty() && runs.back() >= first) {
    runs.back() = std::max(runs.back(), below);
  } else {
    runs.push_back(first);
    runs.push_back(below);
  }
}

std::uint64_t count_in(const IdRuns& runs) {
  std::uint64_t count = 0;
  for (std::size_t at = 0; at < runs.size(); at += 2) count += runs[at + 1] - runs[at];
  return count;
}

}  // namespace

IdRuns runs_of(std::vector<RegionId> ids) {
  std::ranges::sort(ids);
  IdRuns runs;
  for (const RegionId id : ids) append(runs, id, id + 1);
  return runs;
}

std::vector<RegionId> ids_in(const IdRuns& runs) {
  std::vector<RegionId> ids;
  for (std::size_t at = 0; at + 1 < runs.size(); at += 2) {
    for (RegionId id = runs[at]; id < runs[at + 1]; ++id) ids.push_back(id);
  }
  return ids;
}

bool DeletedRegions::contains_all(RegionId first, RegionId below) const {
  while (first < below && contains(first)) first = end_of_run(first);
  return first >= below;
}

IdRuns DeletedRegions::runs() const {
  IdRuns all;
  for (const auto& part : parts_) {
    for (std::size_t at = 0; at < part->size(); at += 2) append(all, (*part)[at], (*part)[at + 1]);
  }
  return all;
}

void DeletedRegions::add(const IdRuns& runs) {
  IdRuns of_part;
  for (std::size_t at = 0; at + 1 < runs.size(); at += 2) {
    for (RegionId first = runs[at]; first < runs[at + 1]; first = of_part.back()) {
      const std::uint64_t part = first >> kPartBits;
      if (!of_part.empty() && of_part.front() >> kPartBits != part)
        add_to_part(std::exchange(of_part, {}));
      const auto below = std::min<std::uint64_t>(runs[at + 1], (part + 1) << kPartBits);
      append(of_part, first, static_cast<RegionId>(below));
    }
  }
  if (!of_part.empty()) add_to_part(of_part);
}

void DeletedRegions::add_to_part(const IdRuns& runs) {
  const std::size_t part = runs.front() >> kPartBits;
  if (part >= parts_.size()) parts_.resize(part + 1, std::make_shared<IdRuns>());
  IdRuns merged;
  std::span<const RegionId> one = *parts_[part];
  for (std::span<const RegionId> other = runs; !one.empty() || !other.empty();
       one = one.subspan(2)) {
    if (one.empty() || (!other.empty() && other[0] < one[0])) std::swap(one, other);
    append(merged, one[0], one[1]);
  }
  size_ += count_in(merged) - count_in(*parts_[part]);
  parts_[part] = std::make_shared<IdRuns>(std::move(merged));
}

}  // namespace ff
