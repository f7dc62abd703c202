// The contended direction of a host's wire, emulated or real.
#pragma once

#include <optional>

#include "link/wire_emulator.h"
#include "runtime/host.h"
#include "runtime/net/connection.h"

namespace ff::net {

// Thread-safe.
class alignas(64) Wire {
 public:
  explicit Wire(const HostOptions& options);

  [[nodiscard]] bool counts_sending() const { return contended_ == Contended::kSending; }
  [[nodiscard]] bool counts_receiving() const { return contended_ == Contended::kReceiving; }
  [[nodiscard]] bool is_emulated() const { return emulator_.has_value(); }

  // Returns when the frame will have been carried: `now`, unless the wire is emulated and busy.
  Nanos carry(std::size_t bytes, Nanos now, Nanos late_ns = 0);
  // Throws unless the wire is emulated.
  void throttle(double gbps, Nanos now);
  WireLoad load(Nanos now);
  void add_real_backlog(std::int64_t bytes) { real_backlog_bytes_ += bytes; }

 private:
  using Contended = HostOptions::Contended;

  const Contended contended_;
  SpinMutex mutex_;
  std::optional<WireEmulator> emulator_;
  std::atomic<std::uint64_t> real_offered_bytes_ = 0;
  std::atomic<std::int64_t> real_backlog_bytes_ = 0;
};

// Tells a real wire how much of what one thread wrote to bulk connections is still in the host's
// shared queues. Bytes that wait for one slow peer don't count: they delay nobody else.
class BacklogMeter {
 public:
  explicit BacklogMeter(Wire& wire) : wire_(wire) {}

  void on_written(const ConnectionPtr& connection);
  void resample(Nanos now);
  [[nodiscard]] Nanos next_due() const { return behind_.empty() ? kNever : due_; }

 private:
  // Returns whether it has a backlog.
  bool sample(Connection& connection);

  Wire& wire_;
  std::vector<ConnectionPtr> behind_;
  Nanos due_ = 0;
};

}  // namespace ff::net
