#include "client/client_job.h"

#include <thread>

#include "base/clock.h"

namespace ff {
namespace {

// A small number that no other running thread of the process has.
class ThreadNumber {
 public:
  ThreadNumber() {
    while (taken[value_].exchange(true)) {
      if (++value_ == ClientJob::kMaxThreads) {
        fail(FF_LIMIT, "more than {} running threads use fairfetch", ClientJob::kMaxThreads);
      }
    }
  }
  ThreadNumber(const ThreadNumber&) = delete;
  ThreadNumber& operator=(const ThreadNumber&) = delete;
  ~ThreadNumber() { taken[value_] = false; }

  [[nodiscard]] std::uint32_t value() const { return value_; }

  // Calls `use` if no running thread has the number, and keeps it from any meanwhile.
  template <typename Use>
  static void if_free(std::uint32_t number, const Use& use) {
    if (taken[number].exchange(true)) return;
    use();
    taken[number] = false;
  }

 private:
  static inline std::array<std::atomic<bool>, ClientJob::kMaxThreads> taken{};
  std::uint32_t value_ = 0;
};

// Keeps the streams that threads get by default apart from the small numbers that programs choose.
constexpr std::uint32_t kThreadStreams = 1U << 30;
thread_local std::optional<std::uint32_t> chosen_stream;

}  // namespace

void set_thread_stream(std::uint32_t stream) { chosen_stream = stream; }

Cursor& ClientJob::cursor() {
  agent_.require_own_process();
  thread_local const ThreadNumber thread;
  Cursor* found = by_thread_[thread.value()];
  Cursor& cursor = found != nullptr ? *found : add_cursor(thread.value());
  cursor.set_stream(chosen_stream.value_or(kThreadStreams + thread.value()));
  return cursor;
}

Cursor& ClientJob::add_cursor(std::uint32_t thread) {
  const std::scoped_lock lock(mutex_);
  if (cursors_.size() == kMaxChannels) return inherit_cursor(thread);
  const auto channel = static_cast<std::uint32_t>(cursors_.size());
  cursors_.push_back(std::make_unique<Cursor>(agent_, channel, trace_.get()));
  agent_.rings().channels_used = channel + 1;
  return *(by_thread_[thread] = cursors_.back().get());
}

// From a thread that has ended, and whose number went to no later one.
Cursor& ClientJob::inherit_cursor(std::uint32_t thread) {
  for (std::uint32_t other = 0; other < kMaxThreads; ++other) {
    if (by_thread_[other] == nullptr) continue;
    ThreadNumber::if_free(other, [&] { std::swap(by_thread_[thread], by_thread_[other]); });
    if (by_thread_[thread] != nullptr) return *by_thread_[thread];
  }
  fail(FF_LIMIT, "more than {} running threads use one job", kMaxChannels);
}

// A copy, so that a thread's first read never waits for another's ff_stats.
std::vector<const Cursor*> ClientJob::all_cursors() {
  std::vector<const Cursor*> all;
  const std::scoped_lock lock(mutex_);
  all.reserve(cursors_.size());
  for (const auto& cursor : cursors_) all.push_back(cursor.get());
  return all;
}

ff_job_stats ClientJob::stats() {
  agent_.require_own_process();
  ff_job_stats stats{};
  const Nanos deadline = clock_now() + agent_.timeout_ns();
  const Nanos call_deadline = agent_.call_deadline();
  for (const Cursor* cursor : all_cursors()) {
    stats.reads += cursor->counts().reads;
    stats.writes += cursor->counts().writes;
    stats.demand_reads += cursor->counts().misses;
    for (const std::uint32_t events = cursor->events_sent(); !cursor->has_drained(events);) {
      if (agent_.is_lost()) agent_.fail_lost();
      if (clock_now() > deadline) fail(FF_TIMEOUT, "the agent did not answer in time");
      agent_.wake_planner();
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  }
  const JobReply reply = agent_.call({.verb = JobVerb::kStats}, call_deadline);
  stats.fetched_blocks = reply.stats.fetched_blocks;
  stats.prefetched_blocks = reply.stats.prefetched_blocks;
  stats.used_prefetches = reply.stats.used_prefetches;
  stats.late_prefetches = reply.stats.late_prefetches;
  stats.dropped_prefetches = reply.stats.dropped_prefetches;
  stats.predictor_ns = reply.predictor_ns;
  stats.predictor_bytes = reply.predictor_bytes;
  return stats;
}

}  // namespace ff
