#include "agent/reclaimer.h"

#include "base/invariant.h"

namespace ff {
namespace {

constexpr Frame kFramesPerStep = 128;
constexpr int kDropsPerStep = 32;

}  // namespace

void Reclaimer::review(Job& job, Nanos now) {
  const auto [found, is_new] = sweeps_.try_emplace(job.id, Sweep{&job});
  found->second.last_pass = found->second.pass + 1;
  for (const RegionId region : job.cache.take_new_bars()) {
    found->second.barred.emplace_back(region, found->second.last_pass);
  }
  if (turns_.empty()) next_step_ = now + node_.options.reclaim_gap_ns;
  if (is_new) turns_.push_back(job.id);
}

void Reclaimer::on_opened(Job& job, RegionId region) {
  const auto sweep = sweeps_.find(job.id);
  if (sweep != sweeps_.end() && sweep->second.closed.erase(region) != 0) return;
  node_.readers[region].push_back(&job);
}

void Reclaimer::on_closed(Job& job, RegionId region, Nanos now) {
  review(job, now);
  Sweep& sweep = sweeps_.at(job.id);
  sweep.closed[region] = sweep.last_pass;
}

void Reclaimer::on_detached(Job& job) {
  const auto sweep = sweeps_.extract(job.id);
  if (!sweep) return;
  for (const auto& [region, pass] : sweep.mapped().closed) stop_listening(job, region);
}

void Reclaimer::stop_listening(const Job& job, RegionId region) {
  FF_ASSERT(!job.regions.contains(region));
  auto& readers = node_.readers.at(region);
  readers.erase(std::ranges::find(readers, &job));
  if (readers.empty()) node_.readers.erase(region);
}

void Reclaimer::advance(Nanos now) {
  if (now < next_due()) return;
  next_step_ = now + node_.options.reclaim_gap_ns;
  const auto found = sweeps_.find(turns_.front());
  turns_.pop_front();
  if (found == sweeps_.end()) return;
  Sweep& sweep = found->second;
  step(sweep, now);
  if (sweep.frames_left == 0 && sweep.pass == sweep.last_pass) {
    FF_ASSERT(sweep.closed.empty() && sweep.barred.empty());
    return sweeps_.erase(found);
  }
  turns_.push_back(found->first);
}

void Reclaimer::step(Sweep& sweep, Nanos now) {
  Job& job = *sweep.job;
  const std::vector<EntryId>& holders = job.cache.holders();
  if (sweep.frames_left == 0) {
    sweep.frames_left = static_cast<Frame>(holders.size());
    ++sweep.pass;
  }
  const Frame end = sweep.frames_left - std::min(sweep.frames_left, kFramesPerStep);
  for (int drops = 0; sweep.frames_left > end && drops < kDropsPerStep;) {
    const EntryId entry = holders[--sweep.frames_left];
    if (entry == kNoEntry || !is_dead(job, entry)) continue;
    caches_.drop(job, entry, now);
    ++drops;
  }
  if (sweep.frames_left != 0) return;
  for (; !sweep.barred.empty() && sweep.barred.front().second <= sweep.pass;
       sweep.barred.pop_front()) {
    job.cache.lift_bar(sweep.barred.front().first);
  }
  absl::erase_if(sweep.closed, [&](const auto& closed) {
    if (closed.second <= sweep.pass) stop_listening(job, closed.first);
    return closed.second <= sweep.pass;
  });
}

bool Reclaimer::is_dead(Job& job, EntryId entry) const {
  const OpenRegion* region = job.region_of(job.cache.key(entry));
  if (region == nullptr || !region->is_in_use()) return true;
  // What a job cached while it loaded a region needs leases, which sealing lets run out.
  const Lessors lessors = job.cache.lessors(entry);
  return lessors.any() && (region->is_sealed() || !node_.servers.leases().is_current(lessors));
}

}  // namespace ff
