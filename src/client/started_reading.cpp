#include "client/started_reading.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

namespace ff {
namespace {

// Each that has begun holds a request buffer, so looking at thousands must not begin them all.
constexpr std::uint64_t kMostBegunByLooks = 64;

}  // namespace

void StartedReading::add(const RowPart& part, const std::shared_ptr<RegionHandle>& region) {
  parts_.push_back(owned_.emplace_back(part, region).part());
  handles_.push_back(region.get());
  ranges_ += part.ids.size();
  if (parts_.size() == 1)
    counts_.write_with(CountWriter(first_agent_->request_buffers().counters()));
  counted_at_ = first_agent_;
  counts_.add_part(*region, part.bytes());
}

void StartedReading::hurry() noexcept {
  ++waiters_;
  const std::scoped_lock lock(mutex_);
  --waiters_;
  if (is_hurried_.exchange(true)) return;
  if (!has_ended_) tally_.is_out_of_order = true;
  patience_ = ReadPatience();
  if (call_) call_->reading().promote();
}

bool StartedReading::await(Nanos until) {
  ++waiters_;
  const absl::Cleanup leave = [&] { --waiters_; };
  std::unique_lock lock(mutex_);
  const absl::Cleanup count = [&] {
    if (const auto agent = lock ? counted_at_.lock() : nullptr) counts_.charge_parts();
  };
  try {
    if (!drive(lock, until)) return false;
  } catch (const std::exception&) {
    end(std::current_exception());
  }
  if (cancelled_because_ != nullptr) fail(FF_INVALID, "{}", cancelled_because_);
  if (error_) std::rethrow_exception(error_);
  settle(true);
  return true;
}

bool StartedReading::drive(std::unique_lock<std::mutex>& lock, Nanos until) {
  while (!has_ended_ && !has_its_turn()) {
    const Nanos left_ns = until - clock_now();
    if (left_ns <= 0) return false;
    lock.unlock();
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(left_ns, kMillisecond)));
    lock.lock();
  }
  while (!has_ended_) {
    const auto pause = call().step(*this, sink_);
    if (call_->reading().is_awaited()) settle(true);
    if (call_->reading().is_done()) {
      end(nullptr);
      break;
    }
    const bool waits = pause && call_->may_wait(patience_);
    const Nanos left_ns = until - clock_now();
    if (left_ns <= 0) return false;
    if (!waits) continue;
    const std::shared_ptr<Attachment> agent = call_->site().agent();
    const Urgency urgency = call_->reading().urgency();
    const Nanos patience_ns = std::min(patience_.next_ns(), left_ns);
    lock.unlock();
    pause->take(urgency, patience_ns);
    lock.lock();
  }
  return true;
}

std::optional<ReadSite::Pause> StartedReading::step(std::shared_ptr<Attachment>& agent) noexcept {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || has_ended_) return std::nullopt;
  try {
    // Only the program's threads attach again, since others may have to wait for that.
    if (ReadSite& site = call().site(); site.agent()->is_retired() && site.follow(0)) {
      call_->restart();
    }
    agent = call_->site().agent();
    auto pause = call_->step(*this, sink_);
    if (call_->reading().is_done()) end(nullptr);
    return pause;
  } catch (const std::exception&) {
    end(std::current_exception());
    return std::nullopt;
  }
}

void StartedReading::cancel(const char* reason) noexcept {
  ++waiters_;  // So that the prefetch thread lets go of it.
  const std::scoped_lock lock(mutex_);
  if (!has_ended_) {
    cancelled_because_ = reason;
    tally_.is_out_of_order = true;
    end(nullptr);
  }
  settle(false);
}

Nanos StartedReading::now() { return call_->site().now(); }

bool StartedReading::may_hit() {
  ReadSite& site = call_->site();
  return site.request_buffer().agent().has_permit(now()) && !site.agent()->has_dropped_cache();
}

std::size_t StartedReading::screen(const LookedUp& looked_up, std::span<std::uint16_t> missed) {
  if (const auto agent = missed.empty() ? nullptr : counted_at_.lock()) {
    counts_.miss_of_part(looked_up.part, looked_up.bytes_of(missed), /*is_batched=*/false);
  }
  return missed.size();
}

bool StartedReading::has_its_turn() {
  const std::uint64_t ended = tally_.ended;
  if (call_ || is_hurried_ || tally_.begun - ended < kMostBegunByLooks) return true;
  const Nanos now = clock_now();
  if (std::exchange(seen_ended_, ended) != ended) turn_by_ = now + first_agent_->timeout_ns();
  is_hurried_ = now >= turn_by_;
  if (is_hurried_) tally_.is_out_of_order = true;
  return is_hurried_;
}

RowCall& StartedReading::call() {
  if (!call_) {
    call_ = std::make_unique<RowCall>(link_, std::move(first_agent_));
    ++tally_.begun;
    counts_.count_parts_read();
    call_->start(parts_, handles_.data(), is_hurried_);
  }
  return *call_;
}

void StartedReading::end(std::exception_ptr error) noexcept {
  error_ = std::move(error);
  if (call_ && is_hurried_) tally_.misses += std::min(ranges_, call_->reading().missed_pieces());
  note_prefetched();
  if (call_) ++tally_.ended;
  call_.reset();
  first_agent_.reset();
  owned_.clear();
  has_ended_ = true;
}

void StartedReading::note_prefetched() noexcept {
  if (!call_) return;
  prefetched_bytes_ += call_->reading().take_prefetched_bytes();
  prefetched_at_ = call_->site().agent();
}

void StartedReading::settle(bool is_used) noexcept {
  note_prefetched();
  const std::size_t bytes = std::exchange(prefetched_bytes_, 0);
  const std::shared_ptr<Attachment> agent = bytes == 0 ? nullptr : prefetched_at_.lock();
  if (!agent) return;
  if (is_used && agent == counted_at_.lock()) counts_.add_to_parts(Count::kUsedBytes, bytes);
  ReadCounts& counts = agent->request_buffers().counts();
  (is_used ? counts.used_prefetch_bytes : counts.wasted_prefetch_bytes) += bytes;
}

}  // namespace ff
