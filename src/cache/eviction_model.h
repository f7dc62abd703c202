// Learns, for one job, how soon a block is used again, given how it was used before.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace ff {

// What is known of a block's uses, as of the last. Time counts the job's uses of all blocks.
struct UseHistory {
  static constexpr std::uint32_t kOneUse = 4;
  static constexpr std::uint32_t kGroups = 16;

  std::uint32_t last_use = 0;   // Or when it arrived, if it was never used.
  std::uint32_t uses : 8 = 0;   // A count that fades, in units of 1 / kOneUse.
  std::uint32_t gap : 6 = 0;    // The age bucket of the time between its last two uses.
  std::uint32_t group : 4 = 0;  // A hash of its region.
  std::uint32_t state : 3 = 0;  // The eviction rule's own.
};
static_assert(sizeof(UseHistory) == 8);

// A logistic model that tells blocks that were just used again from blocks drawn at random. Its
// odds are then proportional to the rate of reuse. Each example is moved back to an earlier age, so
// a score also counts the uses that a block is yet to grow into, as one in a loop does.
class ReuseModel {
 public:
  ReuseModel();

  // Two buckets to each doubling.
  static std::uint32_t age_bucket(std::uint32_t age) {
    return (std::bit_cast<std::uint32_t>(static_cast<float>(age) + 16) >> 22) - 2 * (127 + 4);
  }

  // The logarithm of the hits that keeping the block would bring for each unit of time, plus a
  // constant.
  [[nodiscard]] float score(UseHistory history, std::uint32_t now) const {
    return sum(features(history, now - history.last_use));
  }
  void learn(UseHistory history, std::uint32_t now, bool reused);

 private:
  static constexpr std::uint32_t kAges = 64;
  static constexpr std::uint32_t kCounts = 32;
  static constexpr std::uint32_t kRoughCounts = 5;
  // Where each table of weights begins.
  static constexpr std::uint32_t kByCount = 0;
  static constexpr std::uint32_t kByRoughCount = kByCount + kCounts;
  static constexpr std::uint32_t kByGap = kByRoughCount + kRoughCounts * kAges;
  static constexpr std::uint32_t kByGroup = kByGap + kAges / 2 * kAges / 2;
  static constexpr std::uint32_t kWeights = kByGroup + 2 * UseHistory::kGroups * kAges / 2;

  using Features = std::array<std::uint32_t, 4>;

  // Four buckets to each doubling.
  static std::uint32_t count_bucket(std::uint32_t uses) {
    return (std::bit_cast<std::uint32_t>(static_cast<float>(uses + 2)) >> 21) - 4 * (127 + 1);
  }
  // All but the first are crossed with the age.
  static Features features(UseHistory history, std::uint32_t age) {
    const std::uint32_t at = age_bucket(age);
    const std::uint32_t rough =
        std::min<std::uint32_t>(std::bit_width((history.uses + 2U) / 4), kRoughCounts - 1);
    const std::uint32_t kind = history.group * 2 + (rough > 1 ? 1 : 0);
    return {kByCount + count_bucket(history.uses), kByRoughCount + rough * kAges + at,
            kByGap + history.gap / 2 * (kAges / 2) + at / 2,
            kByGroup + kind * (kAges / 2) + at / 2};
  }
  [[nodiscard]] float sum(const Features& features) const {
    return (weights_[features[0]] + weights_[features[1]]) +
           (weights_[features[2]] + weights_[features[3]]);
  }

  std::array<float, kWeights> weights_{};
  std::array<float, kWeights> evidence_{};  // Sums of squared errors, which slow each weight.
  std::uint32_t random_ = 0;
};

}  // namespace ff
