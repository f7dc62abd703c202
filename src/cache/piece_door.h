// Decides which missed pieces a full log takes in.
//
// Most misses of a skewed or uniform reader are never read again while they would be cached. So a
// piece gets in only if it has missed lately. That keeps more of the popular ones, and saves the
// agent most of its writing. If many come back, the job has a new working set, and all get in.
#pragma once

#include "base/expect.h"
#include "base/zeroed_array.h"

namespace ff {

class PieceDoor {
 public:
  enum class Verdict : std::uint8_t { kRefused, kAdmitted, kCameBack };

  // For a log that holds so many pieces.
  explicit PieceDoor(std::size_t pieces) : refused_(pieces / kPiecesPerTag + 1) {}
  [[nodiscard]] std::size_t pieces() const { return refused_.size() * kPiecesPerTag; }

  void expect(std::uint64_t hash) const { expect_write(&refused_[place(hash)]); }
  Verdict judge(std::uint64_t hash) {
    const auto tag = static_cast<std::uint16_t>(hash >> 40);  // It is odd.
    const bool is_sampled = (hash >> 56) % kSampledPart == 0;
    const bool came_back = std::exchange(refused_[place(hash)], tag) == tag;
    if (is_sampled) returning_ += ((came_back ? 1.0F : 0.0F) - returning_) / kSamples;
    if (came_back) return Verdict::kCameBack;
    return returning_ > kManyReturning && !is_sampled ? Verdict::kAdmitted : Verdict::kRefused;
  }

 private:
  static constexpr std::size_t kPiecesPerTag = 4;  // As for regrets: see PageShare.
  // These are never let in at once, so they always show how many would come back.
  static constexpr std::uint64_t kSampledPart = 16;
  static constexpr float kSamples = 32;
  // A working set that just fits gives 0.2.
  static constexpr float kManyReturning = 0.15F;

  [[nodiscard]] std::size_t place(std::uint64_t hash) const {
    return std::uint64_t{static_cast<std::uint32_t>(hash)} * refused_.size() >> 32;
  }

  ZeroedArray<std::uint16_t> refused_;  // Tags. Each displaces another.
  float returning_ = 0;
};

}  // namespace ff
