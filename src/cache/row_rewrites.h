// Passes over the misses of a region whose rows are written again before their copies are read.
//
// The cache turns such a row away in any case, but finding that out means writing to its bucket,
// which took a third of a trainer's lookups. So a sample of the rows is always judged. Each that
// proves to be rewritten lets some others be passed over, and each that was worth its copy takes
// as many back. When the writes end, so does this. A block that was never written is not affected.
#pragma once

#include <algorithm>

#include "cache/stamps.h"

namespace ff {

// It serves one batch.
class RowRewrites {
 public:
  // Judging fewer rows costs little beside their round trip.
  static constexpr std::size_t kLeastRows = 64;

  // `credit` is how many more of the region's rows the thread may pass over.
  RowRewrites(const Stamps& stamps, RegionId region, std::int16_t& credit)
      : writes_(stamps.of_blocks(region)),
        dropped_(stamps.dropped(region)),
        turn_(mix(stamps.any_written(region))),
        credit_(credit) {}

  bool passes_over(std::uint64_t hash, std::uint32_t block) {
    if (credit_ == 0 || is_sampled(hash) || ((hash >> 44) + turn_) % kTurns == 0 ||
        writes_[block].load(std::memory_order_relaxed) <= dropped_) {
      return false;
    }
    --credit_;
    return true;
  }
  // For a row that was cached before, and has been written since.
  void note(std::uint64_t hash, bool is_worth_a_copy) {
    if (!is_sampled(hash)) return;
    const int change = is_worth_a_copy ? -kCreditPerSample : kCreditPerSample;
    credit_ = static_cast<std::int16_t>(std::clamp(credit_ + change, 0, kMostCredit));
  }

 private:
  static constexpr std::uint64_t kSampledPart = 16;
  // The others are judged in turn, so that a row that is only read gets in among rewritten ones.
  static constexpr std::uint64_t kTurns = 32;
  // All are passed over once an eighth of the misses are rewritten. Most of a trainer's are new.
  static constexpr int kCreditPerSample = 8 * kSampledPart;
  static constexpr int kMostCredit = 4096;

  static bool is_sampled(std::uint64_t hash) { return (hash >> 40) % kSampledPart == 0; }

  const Stamps::OfBlocks writes_;
  const Stamp dropped_;
  const std::uint64_t turn_;
  std::int16_t& credit_;
};

}  // namespace ff
