#include "runtime/agent/job_source.h"

namespace ff {

JobSource::JobSource(Host& host, Host::Thread thread) : host_(host), thread_(thread) {
  host.add_source(thread, *this);
}

void JobSource::add(const std::shared_ptr<AttachedJob>& job) {
  const std::scoped_lock lock(mutex_);
  members_.insert(std::ranges::upper_bound(members_, job->id, {}, &AttachedJob::id), job);
  has_changed_ = true;
  host_.wake(thread_);
}

bool JobSource::remove(const std::shared_ptr<AttachedJob>& job) {
  const std::scoped_lock lock(mutex_);
  if (std::erase(members_, job) == 0) return false;
  has_changed_ = true;
  host_.wake(thread_);
  return true;
}

std::size_t JobSource::size() {
  const std::scoped_lock lock(mutex_);
  return members_.size();
}

const std::vector<std::shared_ptr<AttachedJob>>& JobSource::jobs() {
  if (has_changed_.load(std::memory_order_relaxed)) {
    const std::scoped_lock lock(mutex_);
    has_changed_ = false;
    served_ = members_;
  }
  return served_;
}

void RingSource::add(const std::shared_ptr<AttachedJob>& job) {
  host().watch(thread(), (*job.*bell_).get());
  JobSource::add(job);
}

bool RingSource::remove(const std::shared_ptr<AttachedJob>& job) {
  if (!JobSource::remove(job)) return false;
  host().unwatch(thread(), (*job.*bell_).get());
  return true;
}

void RingSource::wake_if_asleep() {
  if (is_asleep_.load(std::memory_order_relaxed)) host().wake(thread());
}

void RingSource::mark_asleep(bool asleep) {
  is_asleep_.store(asleep, std::memory_order_relaxed);
  for (const auto& job : jobs()) {
    (job->rings.rings().*flag_).store(asleep ? 1 : 0, std::memory_order_relaxed);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

}  // namespace ff
