#include "cache/eviction_model.h"

#include <cmath>

namespace ff {
namespace {

constexpr float kFirstStep = 0.1F;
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
  const double age = (now - history.last_use) * std::sqrt(random_.unit());
  const Features seen = features(history, static_cast<std::uint32_t>(age));
  const float error = (reused ? 1.0F : 0.0F) - 1 / (1 + std::exp(-sum(seen)));
  for (const std::uint32_t feature : seen) {
    evidence_[feature] = std::min(evidence_[feature] + error * error, kMaxEvidence);
    weights_[feature] += kFirstStep * error / std::sqrt(evidence_[feature] + 1);
  }
}

}  // namespace ff
