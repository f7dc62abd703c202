#include "runtime/agent/node_claims.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace ff {
namespace {

// Each failed attempt means that a whole new version was published meanwhile.
constexpr int kOpenAttempts = 100;

}  // namespace

NodeClaims::NodeClaims(CatalogClient& catalog, const Registration& registration)
    : catalog_(catalog),
      node_(registration.node),
      incarnation_(registration.incarnation),
      inherited_holds_(registration.held.begin(), registration.held.end()),
      earlier_jobs_(registration.owners) {}

RegionInfo NodeClaims::create(TenantId tenant, const JobRef& job, const NewRegion& region,
                              Nanos deadline) {
  RegionInfo info;
  try {
    info = catalog_.create(tenant, job, region, deadline);
    if (!hold(info)) fail(FF_NOT_FOUND, "the region has been deleted");
  } catch (const Error& error) {
    const std::lock_guard lock(mutex_);
    if (info.id != 0) {
      discards_.emplace_back(job, info.id);
    } else if (error.status() == FF_UNAVAILABLE) {
      unsure_jobs_.insert(job);
    }
    throw;
  }
  return info;
}

RegionInfo NodeClaims::open(TenantId tenant, const std::string& name) {
  for (int attempt = 0; attempt < kOpenAttempts; ++attempt) {
    if (auto info = try_open(tenant, name)) return std::move(*info);
  }
  fail(FF_UNAVAILABLE, "region '{}' is replaced faster than it can be opened", name);
}

// A record that is made meanwhile lacks the region, and counts instead. The hold then takes a call
// of its own.
std::optional<RegionInfo> NodeClaims::try_open(TenantId tenant, const std::string& name) {
  std::unique_lock lock(mutex_);
  const HoldRecord record = next_record();
  lock.unlock();
  Opened opened;
  try {
    opened = catalog_.open(tenant, name, record);
  } catch (const Error& error) {
    lock.lock();
    holds_are_stale_ |= error.status() == FF_UNAVAILABLE;
    throw;
  }
  lock.lock();
  if (opened.is_held && record.sequence == sequence_) {
    Hold& hold = holds_[opened.region.id];
    hold = {hold.handles + 1, true};
    return opened.region;
  }
  lock.unlock();
  return hold(opened.region) ? std::optional(opened.region) : std::nullopt;
}

RegionInfo NodeClaims::reopen(TenantId tenant, const JobRef& job, FullRegionId region) {
  RegionInfo info = catalog_.reopen(tenant, job, region);
  if (!hold(info)) fail(FF_NOT_FOUND, "the region has been deleted");
  return info;
}

// Every record made from now on lists the region, so it does not matter which of them counts.
bool NodeClaims::hold(const RegionInfo& region) {
  if (region.kind != RegionKind::kSealed) return true;
  std::unique_lock lock(mutex_);
  Hold& hold = holds_[region.id];
  ++hold.handles;
  if (hold.is_stored) return true;
  const HoldRecord record = next_record();
  const auto undo = [&] {
    if (--hold.handles == 0) holds_.erase(region.id);
  };
  lock.unlock();
  std::vector<RegionId> deleted;
  try {
    deleted = catalog_.hold(record);
  } catch (...) {
    lock.lock();
    undo();
    holds_are_stale_ = true;
    throw;
  }
  lock.lock();
  if (std::ranges::count(deleted, region.id) == 0) return hold.is_stored = true;
  undo();
  return false;
}

void NodeClaims::release(RegionId region) {
  std::unique_lock lock(mutex_);
  const auto hold = holds_.find(region);
  if (is_frozen_ || hold == holds_.end() || --hold->second.handles > 0) return;
  holds_.erase(hold);
  // The room is free when the close returns, unless the controllers are away.
  if (!holds_are_stale_) store_holds(lock);
}

void NodeClaims::release_after_heirs(TenantId tenant, RegionId region) {
  std::unique_lock lock(mutex_);
  if (holds_.contains(region) && heirs_.hold(tenant, region) &&
      left_to_heirs_.emplace(tenant, region).second) {
    return;
  }
  lock.unlock();
  release(region);
}

void NodeClaims::release_what_heirs_left() {
  const std::lock_guard lock(mutex_);
  std::erase_if(left_to_heirs_, [&](const auto& left) {
    const auto [tenant, region] = left;
    if (heirs_.hold(tenant, region)) return false;
    if (--holds_.at(region).handles == 0) {
      holds_.erase(region);
      holds_are_stale_ = true;
    }
    return true;
  });
}

int NodeClaims::heirs_file(TenantId tenant) {
  const std::lock_guard lock(mutex_);
  return heirs_.file_of(tenant);
}

HoldRecord NodeClaims::next_record() {
  std::set<RegionId> all = inherited_holds_;
  for (const auto& [region, hold] : holds_) all.insert(region);
  return {node_, incarnation_, ++sequence_, {all.begin(), all.end()}};
}

void NodeClaims::store_holds(std::unique_lock<std::mutex>& lock) {
  const HoldRecord record = next_record();
  holds_are_stale_ = false;
  lock.unlock();
  try {
    catalog_.try_hold(record);
    lock.lock();
  } catch (const Error& error) {
    spdlog::warn("can't let go of closed regions yet: {}", error.what());
    lock.lock();
    holds_are_stale_ = true;
  }
}

void NodeClaims::discard(const JobRef& job, RegionId region) {
  std::unique_lock lock(mutex_);
  if (is_frozen_) return;
  if (discards_.empty()) {
    lock.unlock();
    if (attempt({job, region})) return;
    lock.lock();
  }
  discards_.emplace_back(job, region);
}

bool NodeClaims::attempt(const Discard& discard) {
  const auto& [job, region] = discard;
  try {
    region == kAllRegions ? catalog_.end_job(job) : catalog_.discard(job, region);
  } catch (const Error& error) {
    spdlog::warn("can't delete a job's private regions yet: {}", error.what());
    return false;
  }
  return true;
}

void NodeClaims::end_gone(std::set<JobRef>& jobs, const Roll& roll) {
  std::erase_if(jobs, [&](const JobRef& job) {
    if (roll.has(job)) return false;
    spdlog::info("job {} of start {} is gone: deleting its private regions", job.job,
                 job.incarnation);
    discards_.emplace_back(job, kAllRegions);
    return true;
  });
}

void NodeClaims::end_unsure_jobs(const Roll& roll) {
  const std::lock_guard lock(mutex_);
  end_gone(unsure_jobs_, roll);
}

void NodeClaims::end_earlier_jobs(const Roll& roll) {
  const std::lock_guard lock(mutex_);
  end_gone(earlier_jobs_, roll);
  if (inherited_holds_.empty() || roll.has_absentees()) return;
  inherited_holds_.clear();
  holds_are_stale_ = true;
}

void NodeClaims::freeze() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
}

void NodeClaims::retry() {
  release_what_heirs_left();
  std::unique_lock lock(mutex_);
  if (holds_are_stale_) store_holds(lock);
  for (; !discards_.empty(); discards_.pop_front()) {
    const Discard oldest = discards_.front();
    lock.unlock();
    if (!attempt(oldest)) return;
    lock.lock();
  }
}

}  // namespace ff
