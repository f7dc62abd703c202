#include "server/epoch_reclaimer.h"

namespace ff {

void EpochReclaimer::retire(std::function<void()> free) {
  retired_.push_back({phase_ + 2, std::move(free)});
  collect();
}

void EpochReclaimer::collect() {
  while (!retired_.empty()) {
    while (phase_ < retired_.front().safe_phase) {
      if (!try_next_phase()) return;
    }
    const std::function<void()> free = std::move(retired_.front().free);
    retired_.pop_front();
    free();
  }
}

bool EpochReclaimer::try_next_phase() {
  for (const Stripe& stripe : stripes_) {
    if (stripe.readers[(phase_ + 1) % 2] != 0) return false;
  }
  ++phase_;
  return true;
}

}  // namespace ff
