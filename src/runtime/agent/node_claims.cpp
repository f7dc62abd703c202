#include "runtime/agent/node_claims.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/error.h"
#include "runtime/http/message.h"

namespace ff {
namespace {

// Each failed attempt means that a whole new version was published meanwhile.
constexpr int kOpenAttempts = 100;

// Whether they take at most half of what a controller accepts in a call.
bool fit_in_a_call(const std::vector<Holder>& holders) {
  constexpr std::size_t kHolderBytes = 128;
  std::size_t bytes = 0;
  for (const Holder& holder : holders) {
    bytes += kHolderBytes + holder.regions.size() * (1 + sizeof(RegionId));
  }
  return bytes <= kMaxRequestBytes / 2;
}

}  // namespace

NodeClaims::NodeClaims(CatalogClient& catalog, const Registration& registration, const Roll& roll,
                       std::uint64_t grace)
    : catalog_(catalog),
      roll_(roll),
      node_(registration.node),
      incarnation_(registration.incarnation),
      inherited_holds_(registration.held.begin(), registration.held.end()),
      grace_(incarnation_ > 1 ? std::max<std::uint64_t>(grace, 1) : 0) {
  for (const auto& [tenant, process, regions] : registration.holders) {
    for (const RegionId region : regions) {
      Hold& hold = holds_[{tenant, region}];
      hold.absent.insert(process);
      hold.is_stored = true;
    }
  }
}

RegionAnswers NodeClaims::create(TenantId tenant, const JobRef& job, std::vector<NewRegion> regions,
                                 Nanos deadline, const Signature& process) {
  for (NewRegion& region : regions) region.owner = process.owner();
  std::unique_lock lock(mutex_);
  const auto creating = creating_.insert(job);
  lock.unlock();
  RegionAnswers made;
  const auto give_up = [&](bool is_in_doubt) {
    lock.lock();
    creating_.erase(creating);
    is_unsure_ |= is_in_doubt;
    for (const auto& [status, refusal, info] : made) {
      if (status != FF_OK) continue;
      process.disown(info.full_id());
      discards_.emplace_back(job, info.id, Lifetime::kCreator);
    }
  };
  try {
    made = catalog_.create(tenant, job, regions, deadline);
    for (const auto& [status, refusal, info] : made) {
      if (status != FF_OK) continue;
      process.own(info.full_id());
      if (!hold(tenant, info, process.owner())) fail(FF_NOT_FOUND, "the region has been deleted");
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

RegionInfo NodeClaims::open(TenantId tenant, const std::string& name, const Owner& process) {
  for (int attempt = 0; attempt < kOpenAttempts; ++attempt) {
    if (auto info = try_open(tenant, name, process)) {
      if (info->kind == RegionKind::kSealed) store_changes();
      return std::move(*info);
    }
  }
  fail(FF_UNAVAILABLE, "region '{}' is replaced faster than it can be opened", name);
}

// A record that is made meanwhile lacks the region, and counts instead. The hold then takes a call
// of its own.
std::optional<RegionInfo> NodeClaims::try_open(TenantId tenant, const std::string& name,
                                               const Owner& process) {
  std::unique_lock lock(mutex_);
  HoldRecord record = next_record();
  record.holders.push_back({tenant, process});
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
    Hold& hold = holds_[{tenant, opened.region.id}];
    hold.attached.insert(process);
    hold.is_stored = true;
    return opened.region;
  }
  lock.unlock();
  return hold(tenant, opened.region, process) ? std::optional(opened.region) : std::nullopt;
}

RegionAnswers NodeClaims::reopen(TenantId tenant, const JobRef& job,
                                 const std::vector<FullRegionId>& regions, const Owner& process) {
  RegionAnswers all = catalog_.reopen(tenant, job, regions);
  std::vector<RegionId> held;
  try {
    for (RegionAnswer& each : all) {
      if (each.status != FF_OK) continue;
      if (hold(tenant, each.region, process)) {
        held.push_back(each.region.id);
      } else {
        each = {FF_NOT_FOUND, "the region has been deleted"};
      }
    }
  } catch (...) {
    for (const RegionId region : held) release(tenant, region, process);
    throw;
  }
  store_changes();
  return all;
}

// Every record made from now on lists the region, so it does not matter which of them counts.
// Which of the tenant's processes have it matters only if the roll is lost, and fails no call.
bool NodeClaims::hold(TenantId tenant, const RegionInfo& region, const Owner& process) {
  if (region.kind != RegionKind::kSealed) return true;
  std::unique_lock lock(mutex_);
  const Version version{tenant, region.id};
  Hold& hold = holds_[version];
  const bool is_known = hold.attached.contains(process) || hold.absent.contains(process);
  hold.attached.insert(process);
  if (hold.is_stored) {
    holds_have_changed_ |= !is_known;
    return true;
  }
  const HoldRecord record = next_record();
  const auto undo = [&] {
    hold.attached.erase(hold.attached.find(process));
    review(version);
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

void NodeClaims::release(TenantId tenant, RegionId region, const Owner& process) {
  std::unique_lock lock(mutex_);
  const auto hold = holds_.find({tenant, region});
  if (is_frozen_ || hold == holds_.end() || !hold->second.attached.extract(process)) return;
  if (hold->second.attached.contains(process)) return;
  holds_have_changed_ = true;
  review({tenant, region});
  // The room is free when the close returns, unless the controllers are away.
  if (!holds_are_stale_) store_holds(lock);
}

void NodeClaims::note_return(TenantId tenant, const Owner& process) {
  const std::lock_guard lock(mutex_);
  for (auto& [version, hold] : holds_) {
    if (version.first != tenant || process.link == 0) continue;
    std::erase_if(hold.absent, [&](const Owner& earlier) { return earlier.link == process.link; });
  }
}

void NodeClaims::review(const Version& version) {
  Hold& hold = holds_.at(version);
  const std::set<Owner> before = hold.absent;
  const bool is_held = roll_.is_held(version.first, version.second, hold.absent);
  holds_have_changed_ |= hold.absent != before;
  if (is_held || !hold.attached.empty()) return;
  holds_.erase(version);
  holds_have_changed_ = true;
}

HoldRecord NodeClaims::next_record() {
  std::set<RegionId> all = inherited_holds_;
  std::map<std::pair<TenantId, Owner>, std::vector<RegionId>> by_process;
  for (const auto& [version, hold] : holds_) {
    all.insert(version.second);
    std::set<Owner> processes = hold.absent;
    processes.insert(hold.attached.begin(), hold.attached.end());
    if (processes.empty()) processes.emplace();
    for (const Owner& each : processes) by_process[{version.first, each}].push_back(version.second);
  }
  HoldRecord record{node_, incarnation_, ++sequence_, {all.begin(), all.end()}};
  for (auto& [holder, regions] : by_process) {
    record.holders.push_back({holder.first, holder.second, std::move(regions)});
  }
  if (fit_in_a_call(record.holders)) return record;
  // The roll alone then tells which processes have them.
  record.holders.clear();
  for (const auto& [tenant, region] : holds_ | std::views::keys) {
    if (record.holders.empty() || record.holders.back().tenant != tenant) {
      record.holders.push_back({tenant});
    }
    record.holders.back().regions.push_back(region);
  }
  return record;
}

void NodeClaims::store_changes() {
  std::unique_lock lock(mutex_);
  if (holds_have_changed_ && !holds_are_stale_) store_holds(lock);
}

void NodeClaims::store_holds(std::unique_lock<std::mutex>& lock) {
  const HoldRecord record = next_record();
  holds_have_changed_ = holds_are_stale_ = false;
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

void NodeClaims::discard(const JobRef& job, RegionId region, Lifetime ended) {
  std::unique_lock lock(mutex_);
  if (is_frozen_) return;
  if (discards_.empty()) {
    lock.unlock();
    if (attempt({job, region, ended})) return;
    lock.lock();
  }
  discards_.emplace_back(job, region, ended);
}

void NodeClaims::prolong(const JobRef& job, RegionId region, Lifetime lifetime) try {
  watch(catalog_.prolong(job, region, lifetime));
} catch (const Error& error) {
  const std::lock_guard lock(mutex_);
  is_unsure_ |= error.status() == FF_UNAVAILABLE;
  throw;
}

// No earlier start's create takes effect any more, and the process makes one call at a time.
bool NodeClaims::discard_leftovers(const JobRef& job, const Owner& process,
                                   const std::set<FullRegionId>& knows) {
  bool has_found = false;
  for (const HiddenRegion& region : catalog_.hidden_regions(false)) {
    const bool is_its = region.job == job && process.link != 0 && region.owner.link == process.link;
    if (!is_its || region.lifetime != Lifetime::kCreator || knows.contains(region.id)) continue;
    catalog_.discard(job, static_cast<RegionId>(region.id), Lifetime::kCreator);
    has_found = true;
  }
  return has_found;
}

bool NodeClaims::attempt(const Discard& discard) {
  const auto& [job, region, ended] = discard;
  try {
    catalog_.discard(job, region, ended);
  } catch (const Error& error) {
    spdlog::warn("can't delete a job's private regions yet: {}", error.what());
    return false;
  }
  return true;
}

void NodeClaims::watch(const HiddenRegion& region) {
  const std::lock_guard lock(mutex_);
  if (watched_.contains(region.id) && watched_.at(region.id).lifetime == Lifetime::kCreator)
    watched_.erase(region.id);
  note_hidden(region);
}

// A lifetime only grows, so the longest is the latest.
void NodeClaims::note_hidden(const HiddenRegion& region) {
  HiddenRegion& known = watched_.try_emplace(region.id, region).first->second;
  if (region.lifetime > known.lifetime) known = region;
}

void NodeClaims::stop_watching(FullRegionId region) {
  const std::lock_guard lock(mutex_);
  const auto found = watched_.find(region);
  if (found != watched_.end() && found->second.lifetime == Lifetime::kCreator)
    watched_.erase(found);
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
    for (const HiddenRegion& region : listed) note_hidden(region);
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
    const auto& [id, job, owner, tenant, lifetime] = watched.second;
    if (grace_ > 0 && job.incarnation < incarnation_) return false;
    if (creating_.contains(job) || !roll_.has_ended(watched.second)) return false;
    discards_.emplace_back(job, static_cast<RegionId>(id), lifetime);
    return true;
  });
  for (auto hold = holds_.begin(); hold != holds_.end();) review(Version((hold++)->first));
  if (grace_ > 0 || inherited_holds_.empty()) return;
  inherited_holds_.clear();
  holds_have_changed_ = true;
}

void NodeClaims::freeze() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
}

void NodeClaims::retry(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (holds_have_changed_ || holds_are_stale_) store_holds(lock);
  for (; !discards_.empty() && !stop.stop_requested(); discards_.pop_front()) {
    const Discard oldest = discards_.front();
    lock.unlock();
    if (!attempt(oldest)) return;
    lock.lock();
  }
}

}  // namespace ff
