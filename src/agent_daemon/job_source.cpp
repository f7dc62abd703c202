#include "agent_daemon/job_source.h"

#include <thread>

namespace ff {
namespace {

// A job is parked after one whole period without work. Coming back costs it one system call.
constexpr Nanos kParkingPeriod = 4 * kMillisecond;

}  // namespace

JobSource::JobSource(Host& host, Host::Thread thread) : host_(host), thread_(thread) {
  host.add_source(thread, *this);
}

void JobSource::post(Change change) {
  {
    const std::scoped_lock lock(mutex_);
    changes_.push_back(std::move(change));
    has_changes_ = true;
  }
  host_.wake(thread_);
}

void JobSource::await_turn(const JobPtr& job) {
  post({Change::kRouse, job});
  while (has_changes_) std::this_thread::sleep_for(std::chrono::microseconds(50));
}

void JobSource::take_changes() {
  if (!has_changes_.load(std::memory_order_relaxed)) return;
  std::unique_lock lock(mutex_);
  has_changes_ = false;
  const std::vector<Change> changes = std::exchange(changes_, {});
  lock.unlock();
  for (const Change& change : changes) apply(change);
}

void RingSource::add(const JobPtr& job) {
  host().watch(thread(), (*job.*bell_).file.get());
  JobSource::add(job);
  ++size_;
}

void RingSource::remove(const JobPtr& job) {
  --size_;
  JobSource::remove(job);
  host().unwatch(thread(), (*job.*bell_).file.get());
}

void RingSource::apply(const Change& change) {
  const int fd = (*change.job.*bell_).file.get();
  switch (change.kind) {
    case Change::kAdd:
      awake_.push_back({change.job});
      return;
    case Change::kRemove:
      if (parked_.erase(fd) != 0) return;
      std::erase_if(awake_, [&](const Served& served) { return served.job == change.job; });
      return;
    case Change::kRouse:
      return rouse(fd);
  }
}

void RingSource::wake_for(const JobPtr& job) {
  std::atomic<bool>& is_parked = (*job.*bell_).is_parked;
  if (is_parked.load(std::memory_order_relaxed) && is_parked.exchange(false)) {
    post({Change::kRouse, job});
  } else if (is_asleep_.load(std::memory_order_relaxed)) {
    host().wake(thread());
  }
}

void RingSource::on_bell(int fd) { rouse(fd); }

void RingSource::rouse(int bell_fd) {
  auto parked = parked_.extract(bell_fd);
  if (!parked) return;
  Bell& bell = *parked.mapped().*bell_;
  bell.is_parked.store(false, std::memory_order_relaxed);
  bell.listener.store(Listener::kPolling, std::memory_order_relaxed);
  awake_.push_back({std::move(parked.mapped())});
}

// Whoever gives the job work looks at these flags afterwards, so one of the two sees the other.
bool RingSource::park(const JobPtr& job) {
  Bell& bell = *job.*bell_;
  bell.is_parked.store(true, std::memory_order_relaxed);
  bell.listener.store(Listener::kAway, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (has_work(*job)) {
    bell.is_parked.store(false, std::memory_order_relaxed);
    bell.listener.store(Listener::kPolling, std::memory_order_relaxed);
    return false;
  }
  parked_.emplace(bell.file.get(), job);
  return true;
}

std::span<RingSource::Served> RingSource::awake(Nanos now) {
  take_changes();
  if (now >= next_parking_) {
    next_parking_ = now + kParkingPeriod;
    std::erase_if(awake_, [&](const Served& each) { return !each.has_worked && park(each.job); });
    for (Served& served : awake_) served.has_worked = false;
  }
  return awake_;
}

std::span<RingSource::Served> RingSource::fall_asleep() {
  mark_asleep(true);
  return awake_;
}

void RingSource::mark_asleep(bool asleep) {
  is_asleep_.store(asleep, std::memory_order_relaxed);
  for (const Served& served : awake_) {
    (*served.job.*bell_)
        .listener.store(asleep ? Listener::kNapping : Listener::kPolling,
                        std::memory_order_relaxed);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

}  // namespace ff
