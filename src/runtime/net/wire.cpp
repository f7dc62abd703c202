#include "runtime/net/wire.h"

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

// Frames share packets, so each pays for its part of one.
void Wire::send(const Connection& to, std::string& head, std::size_t payload_bytes, Nanos now) {
  constexpr std::size_t kPacketOverheadBytes = 90;  // TCP, IPv4, and Ethernet with its gap.
  std::size_t bytes = head.size() + payload_bytes;
  if (const std::size_t segment = to.segment_bytes; segment != 0) {
    bytes += bytes * kPacketOverheadBytes / segment;
  }
  const Nanos carried_at = counts_sending() ? carry(bytes, now) : now;
  stamp_times(head, now, carried_at - now);
}

void Wire::throttle(double gbps, Nanos now) {
  if (!is_emulated()) fail(FF_INVALID, "only an emulated link can be throttled");
  if (!(gbps > 0)) fail(FF_INVALID, "a link's rate must be above 0 Gb/s");
  shared_->emulator->throttle(gbps, now);
}

}  // namespace ff::net
