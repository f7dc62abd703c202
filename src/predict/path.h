// How far a source has got, and how far it has fetched, along one run of dependent guesses.
#pragma once

#include "predict/arbiter.h"

#include "base/knobs.h"
namespace ff {

struct Path {
  Nanos last_step_ns = 0;
  std::uint32_t step_ns = 0;  // The recent time between steps.
  std::uint32_t length = 0;   // Steps that were taken.
  std::uint32_t ahead = 0;    // Steps beyond those that were offered.
  std::uint32_t filled = 0;   // `ahead`, when it last grew.
  float chance = 1;           // That the path reaches the last of them.

  static Path start(const Event& event) { return {event.busy_ns}; }

  // The event lay `steps` further on. `passed` is the chance that was given to getting there.
  void advance(const Event& event, std::uint32_t steps, float passed) {
    const Nanos sample_ns = std::min((event.busy_ns - last_step_ns) / steps, kSecond);
    // Leans towards bursts, since they decide whether a block comes in time.
    const Nanos weight = length == 0 ? 1 : sample_ns < step_ns ? 4 : 16;
    step_ns = static_cast<std::uint32_t>(step_ns + (sample_ns - step_ns) / weight);
    last_step_ns = event.busy_ns;
    length = std::min(length + 1, kMaxLength);
    if (ahead <= steps) return retreat();
    // Estimates change on the way, so what is left is also capped at an even share of the risk.
    const float risk =
        (1 / chance - 1) * static_cast<float>(ahead - steps) / static_cast<float>(ahead);
    chance = std::clamp(chance / std::max(passed, 0.01F), 1 / (1 + risk), 1.0F);
    ahead -= steps;
  }

  // Forgets what was offered.
  void retreat() {
    ahead = 0;
    chance = 1;
  }

  // How far to fetch now. Waits until a quarter is used up, since requests are cheaper in chunks.
  [[nodiscard]] std::uint32_t refill_to(const Arbiter& arbiter) const {
    if (ahead > filled - filled / KN("RFL",4)) return 0;
    const std::uint32_t depth = arbiter.depth(step_ns);
    // A path that may soon end is fetched in batches. A window that slid would save hardly a round
    // trip, and would always be full at the end.
    return ahead > 0 && filled * KN("SH",12) < depth ? 0 : std::min(depth, ahead + kMaxRefill);
  }

  // Goes further ahead, if that is worth the risk.
  bool extend(const Arbiter& arbiter, float steps_chance, std::uint32_t steps = 1) {
    if (!arbiter.worth(chance * steps_chance, ahead + steps)) return false;
    chance *= steps_chance;
    filled = ahead += steps;
    return true;
  }

  // For a path that knows nothing else: the longer it has lasted, the longer it will.
  static float prior(std::uint32_t length) { return 1 - KF("PP",0.9) / static_cast<float>(length + 1); }

 private:
  static constexpr std::uint32_t kMaxRefill = 40;  // A miss may be waiting behind this work.
  static constexpr std::uint32_t kShallow = 12;
  static constexpr std::uint32_t kMaxLength = 1 << 20;
};

}  // namespace ff
