#include "net/wire.h"

#include <random>

#include "base/error.h"

namespace ff::net {

Wire::Wire(const HostOptions& options, const Wire* other)
    : contended_(options.contended),
      jitter_ns_(options.jitter_ns),
      seed_(std::random_device()()),
      shared_(other != nullptr ? other->shared_ : std::make_shared<Shared>()) {
  if (other == nullptr && contended_ != Contended::kNeither && options.emulated_gbps > 0) {
    shared_->emulator.emplace(options.emulated_gbps);
  }
}

Nanos Wire::carry(std::size_t bytes, Nanos now, Nanos late_ns) {
  shared_->offered_bytes.fetch_add(bytes, std::memory_order_relaxed);
  if (!is_emulated()) return now;
  return shared_->emulator->carry(bytes, now, late_ns);
}

void Wire::send(std::string& head, std::size_t payload_bytes, Nanos now) {
  const Nanos carried_at = counts_sending() ? carry(head.size() + payload_bytes, now) : now;
  stamp_times(head, now, carried_at - now);
}

// A sender that left the headers out would meet a queue at 94% of its rate, and take that for a
// slow hop. See journal/long-sends.md.
void Wire::note_segment_bytes(std::size_t bytes) {
  constexpr double kPacketOverheadBytes = 38 + 20 + 32;  // Ethernet with its gaps, IP and TCP.
  if (is_emulated() || bytes == 0) return;
  const auto payload = static_cast<double>(bytes);
  shared_->payload_part = payload / (payload + kPacketOverheadBytes);
}

void Wire::throttle(double gbps, Nanos now) {
  if (!is_emulated()) fail(FF_INVALID, "only an emulated link can be throttled");
  if (!(gbps > 0)) fail(FF_INVALID, "a link's rate must be above 0 Gb/s");
  shared_->emulator->throttle(gbps, now);
}

}  // namespace ff::net
