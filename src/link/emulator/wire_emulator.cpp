#include "link/emulator/wire_emulator.h"

#include <algorithm>

namespace ff {

double WireEmulator::uncapped_tokens_at(Nanos now) const {
  return tokens_ + static_cast<double>(std::max<Nanos>(now - updated_, 0)) / ns_per_byte_;
}

Nanos WireEmulator::carry(std::uint64_t bytes, Nanos now, Nanos late_ns) {
  const double tokens = uncapped_tokens_at(now);
  tokens_ = std::min<double>(kWireBurstBytes, tokens);
  idle_bytes_ += tokens - tokens_;
  tokens_ -= static_cast<double>(bytes);
  if (late_ns > 0) {
    idle_bytes_ = std::min(idle_bytes_, static_cast<double>(late_ns) / ns_per_byte_);
    const double made_up = std::min(idle_bytes_, static_cast<double>(bytes));
    idle_bytes_ -= made_up;
    tokens_ += made_up;
  }
  updated_ = std::max(updated_, now);
  offered_bytes_ += bytes;
  return tokens_ >= 0 ? now : updated_ + static_cast<Nanos>(-tokens_ * ns_per_byte_);
}

void WireEmulator::throttle(double gbps, Nanos now) {
  carry(0, now);
  ns_per_byte_ = 8 / gbps;
}

}  // namespace ff
