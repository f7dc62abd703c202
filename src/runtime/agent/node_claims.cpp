#include "runtime/agent/node_claims.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace ff {
namespace {

// Each failed attempt means that a whole new version was published meanwhile.
constexpr int kOpenAttempts = 100;

}  // namespace

NodeClaims::NodeClaims(CatalogClient& catalog, const Registration& registration, const Roll& roll,
                       std::uint64_t grace)
    : catalog_(catalog),
      roll_(roll),
      node_(registration.node),
      incarnation_(registration.incarnation),
      inherited_holds_(registration.held.begin(), registration.held.end()),
      grace_(incarnation_ > 1 ? std::max<std::uint64_t>(grace, 1) : 0) {}

RegionInfo NodeClaims::create(TenantId tenant, const JobRef& job, NewRegion region, Nanos deadline,
                              const Signature& process) {
  region.owner = process.owner();
  std::unique_lock lock(mutex_);
  const auto creating = creating_.insert(job);
  lock.unlock();
  RegionInfo info;
  const auto give_up = [&](bool is_in_doubt) {
    lock.lock();
    creating_.erase(creating);
    is_unsure_ |= is_in_doubt;
    if (info.id == 0) return;
    process.disown(info.full_id());
    discards_.emplace_back(job, info.id);
  };
  try {
    info = catalog_.create(tenant, job, region, deadline);
    process.own(info.full_id());
    if (!hold(info)) fail(FF_NOT_FOUND, "the region has been deleted");
  } catch (const Error& error) {
    give_up(info.id == 0 && error.status() == FF_UNAVAILABLE);
    throw;
  } catch (...) {
    give_up(true);
    throw;
  }
  lock.lock();
  creating_.erase(creating);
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

std::vector<Reopened> NodeClaims::reopen(TenantId tenant, const JobRef& job,
                                         const std::vector<FullRegionId>& regions) {
  std::vector<Reopened> all = catalog_.reopen(tenant, job, regions);
  std::vector<RegionId> held;
  try {
    for (Reopened& each : all) {
      if (each.status != FF_OK) continue;
      if (hold(each.region)) {
        held.push_back(each.region.id);
      } else {
        each = {FF_NOT_FOUND, "the region has been deleted"};
      }
    }
  } catch (...) {
    for (const RegionId region : held) release(region);
    throw;
  }
  return all;
}

// Every record made from now on lists the region, so it does not matter which of them counts.
bool NodeClaims::hold(const RegionInfo& region) {
  if (region.kind != RegionKind::kSealed) return true;
  std::unique_lock lock(mutex_);
  Hold& hold = holds_[region.id];
  ++hold.handles;
  hold.is_stored |= inherited_holds_.contains(region.id);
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
    catalog_.discard(job, region);
  } catch (const Error& error) {
    spdlog::warn("can't delete a job's private regions yet: {}", error.what());
    return false;
  }
  return true;
}

void NodeClaims::watch(const HiddenRegion& region) {
  const std::lock_guard lock(mutex_);
  watched_[region.id] = region;
}

void NodeClaims::stop_watching(FullRegionId region) {
  const std::lock_guard lock(mutex_);
  watched_.erase(region);
}

bool NodeClaims::is_in_grace() {
  const std::lock_guard lock(mutex_);
  return grace_ > 0;
}

// A job can come back only while the agent runs and a controller answers, so only that counts.
void NodeClaims::list_hidden() {
  std::unique_lock lock(mutex_);
  const bool was_unsure = std::exchange(is_unsure_, false);
  if (!was_unsure && grace_ == 0) return;
  lock.unlock();
  try {
    const std::vector<HiddenRegion> listed = catalog_.hidden_regions(was_unsure);
    lock.lock();
    for (const HiddenRegion& region : listed) watched_.try_emplace(region.id, region);
    if (grace_ > 0) --grace_;
  } catch (const std::exception& error) {
    spdlog::warn("can't look for what jobs have left yet: {}", error.what());
    if (!lock) lock.lock();
    is_unsure_ |= was_unsure;
  }
}

// Each verdict is about one region and the process that made it, so it stays true however late it
// is carried out.
void NodeClaims::sweep() {
  list_hidden();
  const std::lock_guard lock(mutex_);
  std::erase_if(watched_, [&](const auto& watched) {
    const auto& [id, job, owner] = watched.second;
    if (grace_ > 0 && job.incarnation < incarnation_) return false;
    if (creating_.contains(job) || !roll_.has_ended(owner, id)) return false;
    discards_.emplace_back(job, static_cast<RegionId>(id));
    return true;
  });
  if (grace_ > 0 || inherited_holds_.empty() || roll_.has_absentees()) return;
  inherited_holds_.clear();
  holds_are_stale_ = true;
}

void NodeClaims::freeze() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
}

void NodeClaims::retry(const std::stop_token& stop) {
  release_what_heirs_left();
  std::unique_lock lock(mutex_);
  if (holds_are_stale_) store_holds(lock);
  for (; !discards_.empty() && !stop.stop_requested(); discards_.pop_front()) {
    const Discard oldest = discards_.front();
    lock.unlock();
    if (!attempt(oldest)) return;
    lock.lock();
  }
}

}  // namespace ff
