#include "agent_daemon/node_holds.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "admin/message.h"
#include "base/clock.h"

namespace ff {
namespace {

// Like any other call of a program, an opening outlasts a late commit or a controller's restart.
// Other threads may store their changes between its tries.
constexpr Nanos kSecuringPatience = 6 * kSecond;
constexpr std::chrono::milliseconds kSecuringPause(50);

// Whether they take at most half of what a controller accepts in a call.
bool fit_in_a_call(const std::vector<Holder>& holders) {
  constexpr std::size_t kHolderBytes = 128;
  std::size_t bytes = 0;
  for (const Holder& holder : holders) {
    bytes += kHolderBytes + holder.regions.size() * (1 + sizeof(RegionId));
  }
  return bytes <= kMaxRequestBytes / 2 - kHolderBytes;
}

}  // namespace

NodeHolds::NodeHolds(CatalogClient& catalog, const Registration& registration, const Roll& roll,
                     NodeLeases& leases, HoldsFile file)
    : catalog_(catalog),
      roll_(roll),
      leases_(leases),
      node_(registration.node),
      incarnation_(registration.incarnation),
      file_(std::move(file)),
      replaced_(registration.held.begin(), registration.held.end()),
      inherited_(replaced_) {
  for (const auto& [slot, entry] : file_.take_inherited()) {
    processes_of({entry.region, entry.tenant})[entry.process].slot = slot;
  }
  if (holds_.empty()) {  // The file may have been lost.
    for (const Version& version : roll.locked_regions()) presence(version, {});
  }
  for (const auto& [tenant, process, regions] : registration.holders) {
    for (const RegionId region : regions) presence({region, tenant}, process);
  }
  for (const auto& [version, processes] : holds_) unattended_.insert(version);
  file_.flush();
}

NodeHolds::Processes& NodeHolds::processes_of(const Version& version) {
  const auto [hold, is_new] = holds_.try_emplace(version);
  if (is_new) leases_.hold(version.first);
  return hold->second;
}

NodeHolds::Presence& NodeHolds::presence(const Version& version, const Owner& process) {
  const auto [found, is_new] = processes_of(version).try_emplace(process);
  if (!is_new) return found->second;
  found->second.slot = file_.add({version.second, version.first, process});
  note_change(version);
  return found->second;
}

void NodeHolds::hold(TenantId tenant, RegionId region, const Owner& process) {
  const std::lock_guard lock(mutex_);
  ++presence({region, tenant}, process).handles;
}

std::vector<RegionId> NodeHolds::secure(const std::vector<RegionId>& replaced) {
  if (replaced.empty()) return {};
  for (const Nanos tired_at = clock_now() + kSecuringPatience;;) {
    try {
      const std::lock_guard storing(storing_);
      {
        const std::lock_guard lock(mutex_);
        note_replaced(replaced);
        has_changed_ = true;
      }
      return store();
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE || clock_now() >= tired_at) throw;
    }
    std::this_thread::sleep_for(kSecuringPause);
  }
}

void NodeHolds::release(TenantId tenant, RegionId region, const Owner& process, bool may_return) {
  const std::lock_guard lock(mutex_);
  const Version version{region, tenant};
  const auto hold = holds_.find(version);
  if (is_frozen_ || hold == holds_.end()) return;
  const auto own = hold->second.find(process);
  if (own == hold->second.end() || own->second.handles == 0 || --own->second.handles != 0) return;
  if (!may_return) leave(version, process);
  if (may_return || unattended_.contains(version)) review(version);
}

void NodeHolds::note_return(TenantId tenant, const Owner& process) {
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<Version, Owner>> ended;
  for (const Version& version : unattended_) {
    if (version.second != tenant || process.link == 0) continue;
    for (const auto& [earlier, its] : holds_.at(version)) {
      if (earlier.link == process.link && its.handles == 0) ended.emplace_back(version, earlier);
    }
  }
  for (const auto& [version, earlier] : ended) leave(version, earlier);
}

void NodeHolds::leave(const Version& version, const Owner& process) {
  Processes& processes = holds_.at(version);
  if (processes.size() == 1) return review(version, &process);
  file_.remove(processes.extract(process).mapped().slot);
  note_change(version);
}

// New holders go into the file before others leave it, since the agent may end at any moment.
void NodeHolds::review(const Version& version, const Owner* leaver) {
  Processes& processes = holds_.at(version);
  std::set<Owner> absent;
  for (const auto& [process, its] : processes) {
    if (its.handles == 0) absent.insert(process);
  }
  const bool is_attended = absent.size() < processes.size();
  if (leaver != nullptr) absent.erase(*leaver);
  const bool is_on_roll = roll_.is_held(version.second, version.first, absent);
  if (is_on_roll && !is_attended && absent.empty()) absent.emplace();  // Nothing says whose it is.
  for (const Owner& process : absent) presence(version, process);
  std::erase_if(processes, [&](const auto& each) {
    if (each.second.handles != 0 || absent.contains(each.first)) return false;
    file_.remove(each.second.slot);
    note_change(version);
    return true;
  });
  unattended_.erase(version);
  if (!absent.empty()) unattended_.insert(version);
  if (!processes.empty()) return;
  holds_.erase(version);
  leases_.let_go(version.first);
  note_change(version);
}

void NodeHolds::note_replaced(const std::vector<RegionId>& regions) {
  for (const RegionId region : regions) {
    const auto hold = holds_.lower_bound({region, 0});
    if (hold == holds_.end() || hold->first.first != region) continue;
    replaced_.insert(region);
    has_changed_ = true;  // Even if that was known: the catalog may have doubted the hold since.
  }
}

HoldRecord NodeHolds::next_record() {
  std::set<RegionId> all = inherited_;
  std::map<std::pair<TenantId, Owner>, std::vector<RegionId>> by_process;
  std::map<TenantId, std::vector<RegionId>> by_tenant;
  for (const RegionId region : replaced_) {
    for (auto hold = holds_.lower_bound({region, 0});
         hold != holds_.end() && hold->first.first == region; ++hold) {
      const TenantId tenant = hold->first.second;
      all.insert(region);
      by_tenant[tenant].push_back(region);
      for (const auto& [process, its] : hold->second)
        by_process[{tenant, process}].push_back(region);
    }
  }
  HoldRecord record{node_, incarnation_, ++sequence_, {all.begin(), all.end()}};
  replaced_ = std::move(all);
  for (auto& [holder, regions] : by_process) {
    record.holders.push_back({holder.first, holder.second, std::move(regions)});
  }
  if (fit_in_a_call(record.holders)) return record;
  // The node's own files alone then tell which processes have them, or even which tenants.
  record.holders.clear();
  for (auto& [tenant, regions] : by_tenant)
    record.holders.push_back({tenant, {}, std::move(regions)});
  if (!fit_in_a_call(record.holders)) record.holders.clear();
  return record;
}

std::vector<RegionId> NodeHolds::store() {
  is_storing_ = true;
  const absl::Cleanup end = [this] { is_storing_ = false; };
  const Sequence settled = leases_.settled();
  const std::optional<NodeLeases::Settlement> due = leases_.begin_settlement();
  std::unique_lock lock(mutex_);
  if (due) note_replaced(due->replaced);
  std::optional<HoldRecord> record;
  if (has_changed_ || is_stale_) record = next_record();
  if (record) record->settled = due ? due->settled : settled;
  has_changed_ = false;
  lock.unlock();
  if (!due && !record) return {};
  try {
    std::vector<RegionId> deleted = catalog_.hold(record, due ? due->settled : 0);
    is_stale_ = false;
    if (due) leases_.end_settlement(*due);
    return deleted;
  } catch (...) {
    is_stale_ = true;
    throw;
  }
}

void NodeHolds::try_to_store(bool unless_stale) try {
  const std::lock_guard storing(storing_);
  if (!unless_stale || !is_stale_) store();
} catch (const Error& error) {
  spdlog::warn("can't say which replaced versions are open yet: {}", error.what());
}

// Another thread may be storing this one's change just now.
void NodeHolds::settle() {
  file_.flush();
  std::unique_lock lock(mutex_);
  const bool is_due = has_changed_ || is_storing_;
  lock.unlock();
  if (!is_stale_ && (is_due || leases_.begin_settlement())) try_to_store(/*unless_stale=*/true);
}

void NodeHolds::retry() { try_to_store(/*unless_stale=*/false); }

void NodeHolds::sweep(bool is_in_grace) {
  std::unique_lock lock(mutex_);
  for (auto next = unattended_.begin(); next != unattended_.end();) {
    const Version version = *next;
    review(version);
    lock.unlock();  // Openings need not wait for all of them.
    lock.lock();
    next = unattended_.upper_bound(version);
  }
  if (is_in_grace || inherited_.empty()) return;
  inherited_.clear();
  has_changed_ = true;
}

void NodeHolds::freeze() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
}

bool NodeHolds::is_empty() {
  const std::lock_guard lock(mutex_);
  return holds_.empty();
}

}  // namespace ff
