#include "client/keyed/eras.h"

#include <algorithm>
#include <utility>

namespace ff::keyed {
namespace {

Access writing_of_era(std::uint64_t& era) {
  return {Access::kWrite, {offsetof(Header, era)}, sizeof era, &era};
}

}  // namespace

Accesses Unsettling::advance() {
  if (!held_back_.empty()) return std::exchange(held_back_, {});
  Accesses accesses = marking_.advance();
  if (std::ranges::count(accesses, Access::kSwap, &Access::kind) == 0) return accesses;
  held_back_ = std::move(accesses);
  return {writing_of_era(era_)};
}

Settling::Settling(Layout& layout, std::uint64_t seed)
    : eras_{Header::kUnsettledEra | seed, seed >> 1},
      listing_(layout, [this, &layout](const Bucket& bucket) {
        offsets_.push_back(layout.offset_of_bucket(listing_.place()));
        swaps_.insert(swaps_.end(), 2, bucket);
        ++swaps_.back().swaps;
      }) {}

// A swap that fails has met another change to its bucket, which does as well.
Accesses Settling::advance() {
  if (next_ == Next::kUnsettle) {
    next_ = Next::kChangeBuckets;
    return {writing_of_era(eras_[0])};
  }
  if (next_ == Next::kChangeBuckets) {
    swaps_.clear();
    Accesses accesses = listing_.advance();
    if (accesses.empty()) next_ = Next::kSettle;
    if (!offsets_.empty()) {
      accesses.push_back(
          {Access::kSwap, std::exchange(offsets_, {}), 2 * sizeof(Bucket), swaps_.data()});
    }
    if (!accesses.empty()) return accesses;
  }
  if (std::exchange(next_, Next::kEnd) == Next::kEnd) return {};
  return {{Access::kSwap, {offsetof(Header, era)}, sizeof eras_, eras_.data()}};
}

}  // namespace ff::keyed
