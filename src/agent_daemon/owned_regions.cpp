#include "agent_daemon/owned_regions.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace ff {

OwnedRegions::OwnedRegions(CatalogClient& catalog, const Registration& registration,
                           const Roll& roll, std::uint64_t grace)
    : catalog_(catalog),
      roll_(roll),
      incarnation_(registration.incarnation),
      grace_(incarnation_ > 1 ? std::max<std::uint64_t>(grace, 1) : 0) {}

RegionAnswers OwnedRegions::create(TenantId tenant, const JobRef& job,
                                   std::vector<NewRegion> regions, Nanos deadline,
                                   const Signature& process) {
  for (NewRegion& region : regions) region.owner = process.owner();
  std::unique_lock lock(mutex_);
  const auto creating = creating_.emplace(job, ++creations_).first;
  lock.unlock();
  RegionAnswers made;
  const auto give_up = [&](bool is_in_doubt) {
    lock.lock();
    creating_.erase(creating);
    is_unsure_ |= is_in_doubt;
    for (const RegionAnswer& each : made) {
      if (each.status != FF_OK) continue;
      process.disown(each.region.full_id());
      discards_.push_back({job, each.region.id});
    }
  };
  try {
    made = catalog_.create(tenant, job, regions, deadline);
    for (const RegionAnswer& each : made) {
      if (each.status == FF_OK) process.own(each.region.full_id());
    }
  } catch (const Error& error) {
    give_up(made.empty() && error.status() == FF_UNAVAILABLE);
    throw;
  } catch (...) {
    give_up(true);
    throw;
  }
  lock.lock();
  creating_.erase(creating);
  return made;
}

void OwnedRegions::discard(const JobRef& job, RegionId region, Lifetime ended) {
  std::unique_lock lock(mutex_);
  if (is_frozen_) return;
  const Discard discard{job, region, ended};
  if (is_failing_ || !attempt({discard}, lock)) discards_.push_back(discard);
}

void OwnedRegions::prolong(const JobRef& job, RegionId region, Lifetime lifetime) try {
  watch(catalog_.prolong(job, region, lifetime));
} catch (const Error& error) {
  const std::lock_guard lock(mutex_);
  is_unsure_ |= error.status() == FF_UNAVAILABLE;
  throw;
}

std::vector<HiddenRegion> OwnedRegions::made_by(TenantId tenant, const JobRef& job) const {
  std::vector<HiddenRegion> regions = catalog_.hidden_regions(false);
  std::erase_if(regions,
                [&](const HiddenRegion& each) { return each.tenant != tenant || each.job != job; });
  return regions;
}

void OwnedRegions::discard_undone(TenantId tenant, const JobRef& job,
                                  const std::set<FullRegionId>& regions) {
  for (const HiddenRegion& region : made_by(tenant, job)) {
    if (regions.contains(region.id))
      catalog_.discard({{job, static_cast<RegionId>(region.id), Lifetime::kJob}});
  }
}

// No earlier start's create takes effect any more, and the process makes one call at a time.
bool OwnedRegions::discard_leftovers(TenantId tenant, const JobRef& job, const Owner& process,
                                     const std::set<FullRegionId>& knows) {
  bool has_found = false;
  for (const HiddenRegion& region : made_by(tenant, job)) {
    const bool is_its = process.link != 0 && region.owner.link == process.link;
    if (!is_its || region.lifetime != Lifetime::kCreator || knows.contains(region.id)) continue;
    catalog_.discard({{job, static_cast<RegionId>(region.id)}});
    has_found = true;
  }
  return has_found;
}

bool OwnedRegions::attempt(const std::vector<Discard>& discards,
                           std::unique_lock<std::mutex>& lock) {
  bool has_failed = false;
  lock.unlock();
  try {
    catalog_.discard(discards);
  } catch (const Error& error) {
    spdlog::warn("can't delete a job's private regions yet: {}", error.what());
    has_failed = true;
  }
  lock.lock();
  is_failing_ = has_failed;
  return !has_failed;
}

void OwnedRegions::watch(const HiddenRegion& region) {
  const std::lock_guard lock(mutex_);
  if (watched_.contains(region.id) && watched_.at(region.id).region.lifetime == Lifetime::kCreator)
    watched_.erase(region.id);
  note_hidden(region);
}

// A lifetime only grows, so the longest is the latest.
void OwnedRegions::note_hidden(const HiddenRegion& region) {
  HiddenRegion& known =
      watched_.try_emplace(region.id, Watch{region, creations_}).first->second.region;
  if (region.lifetime > known.lifetime) known = region;
}

void OwnedRegions::stop_watching(FullRegionId region) {
  const std::lock_guard lock(mutex_);
  const auto found = watched_.find(region);
  if (found != watched_.end() && found->second.region.lifetime == Lifetime::kCreator)
    watched_.erase(found);
}

bool OwnedRegions::is_in_grace() {
  const std::lock_guard lock(mutex_);
  return grace_ > 0;
}

// A job can come back only while the agent runs and a controller answers, so only that counts.
void OwnedRegions::list_hidden() {
  std::unique_lock lock(mutex_);
  const bool was_unsure = std::exchange(is_unsure_, false);
  if (!was_unsure && grace_ == 0) return;
  lock.unlock();
  try {
    const std::vector<HiddenRegion> listed = catalog_.hidden_regions(was_unsure);
    lock.lock();
    for (const HiddenRegion& region : listed) note_hidden(region);
    if (grace_ > 0) --grace_;
  } catch (const std::exception& error) {
    spdlog::warn("can't look for what jobs have left yet: {}", error.what());
    if (!lock) lock.lock();
    is_unsure_ |= was_unsure;
  }
}

bool OwnedRegions::may_be_new(const Watch& watch) const {
  const JobRef& job = watch.region.job;
  return creating_.lower_bound({job, 0}) != creating_.upper_bound({job, watch.creations});
}

// Each verdict is about one region and the process that made it, so it stays true however late it
// is carried out.
void OwnedRegions::sweep() {
  list_hidden();
  const std::lock_guard lock(mutex_);
  std::erase_if(watched_, [&](const auto& watched) {
    const auto& [id, job, owner, tenant, lifetime, machine] = watched.second.region;
    if (grace_ > 0 && job.incarnation < incarnation_) return false;
    if (may_be_new(watched.second) || !roll_.has_ended(watched.second.region)) return false;
    discards_.push_back({job, static_cast<RegionId>(id), lifetime});
    return true;
  });
}

void OwnedRegions::freeze() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
}

void OwnedRegions::retry(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!discards_.empty() && !stop.stop_requested()) {
    const std::ptrdiff_t count = std::min(std::ssize(discards_), kDiscardsInACall);
    if (!attempt(std::vector(discards_.begin(), discards_.begin() + count), lock)) return;
    discards_.erase(discards_.begin(), discards_.begin() + count);
  }
}

}  // namespace ff
