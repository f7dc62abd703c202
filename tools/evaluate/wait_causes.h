// Sorts a job's waiting time by what might have saved it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "predict/predictor.h"

namespace ff {

class WaitCauses {
 public:
  // The first that fits is the cause.
  enum Cause : std::uint8_t {
    kLate,      // The block was on its way.
    kNext,      // The block before it was read just now.
    kNear,      // So was another close by.
    kFirst,     // It was never read before.
    kRepeated,  // It came after the same block the last time.
    kOther,
    kCount,
  };
  static constexpr std::array<std::string_view, kCount> kNames = {"late",  "next",     "near",
                                                                  "first", "repeated", "other"};

  void note(BlockKey key, Outcome outcome, Nanos wait_ns) {
    if (outcome == Outcome::kMiss) waits_ns_[cause_of_miss(key)] += wait_ns;
    if (outcome == Outcome::kPrefetchLate) waits_ns_[kLate] += wait_ns;
    reads_[key] = {++count_, std::exchange(previous_, key)};
  }
  [[nodiscard]] const std::array<Nanos, kCount>& waits_ns() const { return waits_ns_; }

 private:
  static constexpr std::uint64_t kRecentReads = 64;
  static constexpr std::uint32_t kNearBlocks = 16;

  struct Read {
    std::uint64_t number = 0;
    BlockKey after;
  };

  [[nodiscard]] bool is_recent(BlockKey key) const {
    const auto found = reads_.find(key);
    return found != reads_.end() && count_ - found->second.number < kRecentReads;
  }
  [[nodiscard]] Cause cause_of_miss(BlockKey key) const {
    if (is_recent({key.region, key.block - 1})) return kNext;
    for (std::uint32_t i = 0; i <= 2 * kNearBlocks; ++i) {
      if (is_recent({key.region, key.block + i - kNearBlocks})) return kNear;
    }
    const auto found = reads_.find(key);
    if (found == reads_.end()) return kFirst;
    return found->second.after == previous_ ? kRepeated : kOther;
  }

  absl::flat_hash_map<BlockKey, Read> reads_;
  std::uint64_t count_ = 0;
  BlockKey previous_;
  std::array<Nanos, kCount> waits_ns_{};
};

}  // namespace ff
