#include "runtime/agent/landing_source.h"

namespace ff {

bool LandingSource::take(LinkId link, const Message& message) {
  // A reader may be waiting for the first of them.
  constexpr std::size_t kMostUnpublished = 4;
  const auto* data = std::get_if<Data>(&message);
  if (data == nullptr) return false;
  const auto job = jobs_.find(data->job);
  if (job == jobs_.end()) return false;
  LandingRing& landings = job->second->landings;
  // Without a cell it is copied under the lock, perhaps to a page that takes milliseconds to come.
  // Every read waits for that, and so does the thread that would empty the ring.
  if (!job->second->is_planned_by_lander && landings.is_full()) {
    after_taking();
    std::atomic_thread_fence(std::memory_order_seq_cst);
    job->second->planner_source->wake_for(job->second);
    landings.await_room();
  }
  LandingRing::Cell* cell = landings.store(link, *data);
  if (cell == nullptr) return false;
  stored_.push_back(cell);
  if (landed_.empty() || stored_.size() == kMostUnpublished) after_taking();
  if (landed_.empty() || landed_.back() != &job->second) landed_.push_back(&job->second);
  return true;
}

void LandingSource::after_taking() {
  if (stored_.empty()) return;
  LandingRing::publish(stored_);
  stored_.clear();
}

bool LandingSource::poll(Nanos /*now*/) {
  const bool has_landed = !landed_.empty();
  if (has_landed) std::atomic_thread_fence(std::memory_order_seq_cst);
  for (const JobPtr* job : landed_) (*job)->planner_source->wake_for(*job);
  landed_.clear();
  take_changes();
  return has_landed;
}

void LandingSource::apply(const Change& change) {
  if (change.kind == Change::kAdd) {
    jobs_.emplace(change.job->id, change.job);
  } else {
    jobs_.erase(change.job->id);
  }
}

}  // namespace ff
