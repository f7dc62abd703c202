#include "runtime/agent/landing_source.h"

namespace ff {

bool LandingSource::take(LinkId link, const Data& data) {
  const auto& all = jobs();
  const auto job = std::ranges::lower_bound(all, data.job, {}, &AttachedJob::id);
  if (job == all.end() || (*job)->id != data.job || !(*job)->landings.push(link, data))
    return false;
  return has_taken_ = true;
}

bool LandingSource::poll(Nanos /*now*/) {
  jobs();  // Lets go of those that were removed.
  if (!std::exchange(has_taken_, false)) return false;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (const auto& planner : planners_) planner->wake_if_asleep();
  return true;
}

}  // namespace ff
