#include "server/grace.h"

namespace ff {

void Grace::retire(std::function<void()> free) {
  retired_.push_back({phase_ + 2, std::move(free)});
  collect();
}

void Grace::collect() {
  while (!retired_.empty()) {
    while (phase_ < retired_.front().safe_phase) {
      if (!try_next_phase()) return;
    }
    const std::function<void()> free = std::move(retired_.front().free);
    retired_.pop_front();
    free();
  }
}

bool Grace::try_next_phase() {
  for (const Stripe& stripe : stripes_) {
    if (stripe.readers[(phase_ + 1) % 2] != 0) return false;
  }
  ++phase_;
  return true;
}

}  // namespace ff
