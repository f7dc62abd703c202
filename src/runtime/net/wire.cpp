#include "runtime/net/wire.h"

#include "base/error.h"
#include "runtime/net/socket.h"

namespace ff::net {
namespace {

constexpr Nanos kSampleGapNs = 10 * kMicrosecond;

}  // namespace

Wire::Wire(const HostOptions& options, const Wire* other)
    : contended_(options.contended),
      shared_(other != nullptr ? other->shared_ : std::make_shared<Shared>()) {
  if (contended_ == Contended::kNeither) return;
  if (options.emulated_gbps > 0) {
    if (other == nullptr) shared_->emulator.emplace(options.emulated_gbps);
  } else {
    path_.emplace(counts_sending() ? PathWatch::End::kSending : PathWatch::End::kReceiving);
  }
}

Nanos Wire::carry(Lane lane, std::size_t bytes, Nanos now, Nanos late_ns) {
  if (!is_emulated()) {
    shared_->real_offered_bytes.fetch_add(bytes, std::memory_order_relaxed);
    if (lane == Lane::kBulk && bytes >= kBlockBytes) {
      has_carried_bulk_.store(true, std::memory_order_relaxed);
    }
    return now;
  }
  const std::lock_guard lock(shared_->mutex);
  return shared_->emulator->carry(bytes, now, late_ns);
}

void Wire::throttle(double gbps, Nanos now) {
  if (!is_emulated()) fail(FF_INVALID, "only an emulated link can be throttled");
  if (!(gbps > 0)) fail(FF_INVALID, "a link's rate must be above 0 Gb/s");
  const std::lock_guard lock(shared_->mutex);
  shared_->emulator->throttle(gbps, now);
}

WireLoad Wire::load(Nanos now) {
  if (!is_emulated()) {
    // As on the emulated wire, one burst is not a backlog: a device reports its sends late.
    constexpr std::int64_t kBurstBytes = WireEmulator::kBurstBytes;
    const std::uint64_t backlog = std::max<std::int64_t>(real_backlog_bytes_ - kBurstBytes, 0);
    return {shared_->real_offered_bytes, backlog, true, path_ ? path_->limit() : PathLimit{}};
  }
  const std::lock_guard lock(shared_->mutex);
  return shared_->emulator->load(now);
}

void Wire::on_message(const Connection& connection, const Message& message, Nanos now) {
  if (!path_ || !connection.is_remote) return;
  if (const auto* echo = std::get_if<Echo>(&message); echo != nullptr && echo->is_answer) {
    path_->answered({connection.link, echo->id}, echo->answered_us, shared_->real_offered_bytes,
                    now);
  } else if (connection.lane == Lane::kDemand && !std::holds_alternative<MapUpdate>(message)) {
    // A controller sends only maps. It must not become the witness of a whole cluster.
    path_->heard(connection.link, now);
  }
}

void Wire::on_closed(LinkId link) {
  if (path_) path_->closed(link);
}

std::optional<PathWatch::Question> Wire::take_question(Nanos now) {
  if (!path_) return std::nullopt;
  const std::uint64_t bytes = shared_->real_offered_bytes.load(std::memory_order_relaxed);
  const std::uint64_t before = std::exchange(bytes_before_hold_, bytes);
  if (bytes == before) return std::nullopt;
  const bool is_bulk = has_carried_bulk_.exchange(false, std::memory_order_relaxed);
  return path_->ask(is_bulk ? Lane::kBulk : Lane::kDemand, before, now);
}

void BacklogMeter::on_written(const ConnectionPtr& connection) {
  if (wire_.is_emulated() || !wire_.counts_sending()) return;
  if (connection->lane != Lane::kBulk || !connection->is_remote) return;
  if (sample(*connection) && std::ranges::find(behind_, connection) == behind_.end()) {
    behind_.push_back(connection);
  }
}

void BacklogMeter::resample(Nanos now) {
  if (now < next_due()) return;
  due_ = now + kSampleGapNs;
  std::erase_if(behind_, [&](const ConnectionPtr& each) { return !sample(*each); });
}

bool BacklogMeter::sample(Connection& connection) {
  const std::uint64_t backlog = queued_bytes(connection.socket.get());
  const std::uint64_t before = connection.counted_bytes.exchange(backlog);
  if (backlog != before) wire_.add_real_backlog(static_cast<std::int64_t>(backlog - before));
  return backlog > 0;
}

}  // namespace ff::net
