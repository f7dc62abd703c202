// The contended direction of a host's wire, emulated or real.
#pragma once

#include <optional>

#include "base/idle_cores.h"
#include "link/emulator/jitter.h"
#include "link/emulator/wire_emulator.h"
#include "net/connection.h"
#include "net/host.h"

namespace ff::net {

// Thread-safe.
class Wire {
 public:
  // With `other`, the two are one wire.
  explicit Wire(const HostOptions& options, const Wire* other = nullptr);

  [[nodiscard]] bool counts_sending() const { return contended_ == Contended::kSending; }
  [[nodiscard]] bool counts_receiving() const { return contended_ == Contended::kReceiving; }
  [[nodiscard]] bool is_emulated() const { return shared_->emulator.has_value(); }

  // Returns when the frame will have been carried: `now`, unless the wire is emulated and busy.
  Nanos carry(std::size_t bytes, Nanos now, Nanos late_ns = 0);
  // Counts a frame that this host sends, and stamps the times in its header.
  void send(std::string& head, std::size_t payload_bytes, Nanos now);
  // How much later the emulator delivers a frame that is due on this link.
  [[nodiscard]] Nanos jitter_ns(LinkId link, Nanos due) const {
    return jitter_at(due, jitter_ns_, seed_ + link);
  }
  // Throws unless the wire is emulated.
  void throttle(double gbps, Nanos now);
  [[nodiscard]] WireLoad load() const {
    return {shared_->offered_bytes.load(std::memory_order_relaxed),
            shared_->payload_part.load(std::memory_order_relaxed),
            IdleCores::of_this_process().are_scarce()};
  }
  // A connection to another host has been made, whose packets each carry this much.
  void note_segment_bytes(std::size_t bytes);

 private:
  using Contended = HostOptions::Contended;

  struct alignas(64) Shared {
    std::optional<WireEmulator> emulator;
    std::atomic<std::uint64_t> offered_bytes = 0;
    std::atomic<double> payload_part = 1;
  };

  const Contended contended_;
  const Nanos jitter_ns_;
  const std::uint64_t seed_;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace ff::net
