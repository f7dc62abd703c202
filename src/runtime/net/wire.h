// The contended direction of a host's wire, emulated or real.
#pragma once

#include <optional>

#include "link/emulator/wire_emulator.h"
#include "link/path_watch.h"
#include "runtime/host.h"
#include "runtime/net/connection.h"

namespace ff::net {

// Thread-safe, except that load() and what follows it need the machine's lock.
class alignas(64) Wire {
 public:
  // With `other`, the two are one wire.
  explicit Wire(const HostOptions& options, const Wire* other = nullptr);

  [[nodiscard]] bool counts_sending() const { return contended_ == Contended::kSending; }
  [[nodiscard]] bool counts_receiving() const { return contended_ == Contended::kReceiving; }
  [[nodiscard]] bool is_emulated() const { return shared_->emulator.has_value(); }

  // Returns when the frame will have been carried: `now`, unless the wire is emulated and busy.
  Nanos carry(Lane lane, std::size_t bytes, Nanos now, Nanos late_ns = 0);
  // Throws unless the wire is emulated.
  void throttle(double gbps, Nanos now);
  void add_real_backlog(std::int64_t bytes) { real_backlog_bytes_ += bytes; }
  WireLoad load(Nanos now);

  // A real wire watches the path beyond it, with echoes that the caller carries.
  void on_message(const Connection& connection, const Message& message, Nanos now);
  void on_closed(LinkId link);
  // Call at the end of each hold of the lock, and send the echo ahead of that hold's bulk frames.
  std::optional<PathWatch::Question> take_question(Nanos now);

 private:
  using Contended = HostOptions::Contended;

  struct alignas(64) Shared {
    SpinMutex mutex;
    std::optional<WireEmulator> emulator;
    std::atomic<std::uint64_t> real_offered_bytes = 0;
  };

  const Contended contended_;
  const std::shared_ptr<Shared> shared_;
  std::atomic<std::int64_t> real_backlog_bytes_ = 0;
  std::atomic<bool> has_carried_bulk_ = false;  // Since the last hold.
  std::optional<PathWatch> path_;
  std::uint64_t bytes_before_hold_ = 0;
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
