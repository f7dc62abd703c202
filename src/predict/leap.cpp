// Leap (ATC 2020). On a miss it follows the majority of the last 8, 16 or 32 deltas, or else
// fetches the aligned cluster, in a window of 4 or 8 blocks. `leap64` has windows of up to 64.
#include "predict/leap.h"

#include <algorithm>
#include <bit>

namespace ff {

void Leap::observe(const Access& access, const Conditions& /*conditions*/,
                   const Residency& /*residency*/, std::vector<BlockKey>& proposals) {
  // Leap runs in the page-fault handler, so it sees neither plain hits nor stores that fetch
  // nothing.
  if (access.write || access.outcome == Outcome::kHit) return;
  const std::uint64_t address = access.key.bits();
  deltas_[recorded_++ % kHistory] = address - last_address_;
  last_address_ = address;
  if (access.outcome != Outcome::kMiss) {
    prefetch_hits_ = std::min(prefetch_hits_ + 1, max_window_);
    return;
  }

  const std::uint32_t window = next_window();
  const std::optional<std::uint64_t> delta = trend();
  const std::uint64_t first = delta ? address : address & ~std::uint64_t{window - 1};
  for (std::uint32_t i = 0; i < window; ++i) {
    const BlockKey key = BlockKey::from_bits(first + i * delta.value_or(1));
    if (key != access.key && key.region == access.key.region) proposals.push_back(key);
  }
}

// Boyer and Moore's vote, then a count, since the vote names a winner even if there is none.
std::optional<std::uint64_t> Leap::majority(std::size_t newest) const {
  const std::size_t first = recorded_ - std::min(newest, recorded_);
  std::uint64_t leader = 0;
  std::size_t lead = 0;
  for (std::size_t i = first; i < recorded_; ++i) {
    if (lead == 0) leader = deltas_[i % kHistory];
    lead = deltas_[i % kHistory] == leader ? lead + 1 : lead - 1;
  }
  std::size_t votes = 0;
  for (std::size_t i = first; i < recorded_; ++i) votes += deltas_[i % kHistory] == leader ? 1 : 0;
  if (2 * votes <= newest || leader == 0) return std::nullopt;
  return leader;
}

std::optional<std::uint64_t> Leap::trend() const {
  for (std::size_t newest = 8; newest <= kHistory; newest *= 2) {
    if (const auto delta = majority(newest)) return delta;
  }
  return std::nullopt;
}

std::uint32_t Leap::next_window() {
  const std::uint32_t earned = std::bit_ceil(std::max(4U, prefetch_hits_ + 2));
  window_ = std::max(std::min(earned, max_window_), window_ / 2);
  prefetch_hits_ = 0;
  return window_;
}

}  // namespace ff
