#include "link/emulator/wire_emulator.h"

#include <algorithm>

namespace ff {
namespace {

// Returns the value that it replaced.
template <typename T, typename Change>
T update(T& value, const Change& change) {
  const std::atomic_ref shared(value);
  T old = shared;
  while (!shared.compare_exchange_weak(old, change(old))) {
  }
  return old;
}

}  // namespace

Nanos WireEmulator::carry(std::uint64_t bytes, Nanos now, Nanos late_ns) {
  std::atomic_ref(offered_bytes_).fetch_add(bytes);
  const double ns_per_byte = std::atomic_ref(ns_per_byte_);
  const auto later = [&](Nanos time) { return std::max(time, now); };
  const auto at = static_cast<double>(later(update(updated_, later)));
  const double frame_ns = static_cast<double>(bytes) * ns_per_byte;
  const double was_full_at =
      update(full_at_, [&](double full_at) { return std::max(full_at, at) + frame_ns; });
  double full_at = std::max(was_full_at, at) + frame_ns;
  if (was_full_at < at) std::atomic_ref(idle_ns_).fetch_add(at - was_full_at);
  if (late_ns > 0) {
    const auto usable = [&](double idle_ns) { return std::min<double>(idle_ns, late_ns); };
    const double idle_ns =
        update(idle_ns_, [&](double old) { return std::max(usable(old) - frame_ns, 0.0); });
    const double made_up_ns = std::min(usable(idle_ns), frame_ns);
    std::atomic_ref(full_at_).fetch_sub(made_up_ns);
    full_at -= made_up_ns;
  }
  const double carried_at = full_at - kWireBurstBytes * ns_per_byte;
  return carried_at <= at ? now : static_cast<Nanos>(carried_at);
}

void WireEmulator::throttle(double gbps, Nanos now) {
  carry(0, now);
  const auto at = static_cast<double>(std::atomic_ref(updated_).load());
  const double slowing = 8 / gbps / std::atomic_ref(ns_per_byte_).exchange(8 / gbps);
  update(full_at_, [&](double full_at) { return at + (full_at - at) * slowing; });
}

}  // namespace ff
