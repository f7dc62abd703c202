#include "cache/eviction_model.h"

#include <cmath>

#include "base/knobs.h"
namespace ff {
namespace {

constexpr float kFirstStep = 0.13F;
constexpr float kMaxEvidence = 400;  // Weights keep moving, since jobs change.

}  // namespace

// Until it has learned better, it keeps the blocks that were used most often.
ReuseModel::ReuseModel() {
  for (std::uint32_t uses = 0; uses < 256; ++uses) {
    weights_[kByCount + count_bucket(uses)] =
        std::log(static_cast<float>(uses) / UseHistory::kOneUse + 0.3F) - 1;
  }
}

void ReuseModel::learn(UseHistory history, std::uint32_t now, bool reused) {
  random_ = random_ * 1664525 + 1013904223;
  const float age = static_cast<float>(now - history.last_use) *
                    std::sqrt(static_cast<float>(random_ >> 8) / (1 << 24));
  const Features seen =
      features(history, static_cast<std::uint32_t>(static_cast<std::uint64_t>(age)));
  const float error = (reused ? 1.0F : 0.0F) - 1 / (1 + std::exp(-sum(seen)));
  for (const std::uint32_t feature : seen) {
    evidence_[feature] = std::min(evidence_[feature] + error * error, KF("ME",400));
    weights_[feature] += KF("FST",0.13) * error / std::sqrt(evidence_[feature] + 1);
  }
}

}  // namespace ff
