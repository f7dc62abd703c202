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
// Openings need not wait for a whole sweep. They seldom win a mutex that is free for an instant.
constexpr Nanos kSweepingTurn = 2 * kMillisecond;
constexpr std::chrono::microseconds kSweepingPause(500);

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
  {
    const std::lock_guard lock(mutex_);
    note_replaced(replaced);
  }
  // The catalog may have doubted a stored hold, but keeps that version too. So a new record is
  // worth one try, and a full etcd keeps no process from what others on its node have open.
  for (const Nanos tired_at = clock_now() + kSecuringPatience;;) {
    if (is_stale_ && are_stored(replaced)) return {};
    try {
      return join_round(/*needs_record=*/true, /*skips_if_stale=*/false);
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
      if (are_stored(replaced)) return {};
      if (clock_now() >= tired_at) throw;
    }
    std::this_thread::sleep_for(kSecuringPause);
  }
}

bool NodeHolds::are_stored(const std::vector<RegionId>& versions) {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(versions,
                             [&](RegionId id) { return std::ranges::binary_search(stored_, id); });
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

std::vector<RegionId> NodeHolds::join_round(bool needs_record, bool skips_if_stale) {
  std::unique_lock lock(rounds_mutex_);
  if (!next_round_) next_round_ = std::make_shared<Round>();
  const std::shared_ptr<Round> round = next_round_;
  round->needs_record |= needs_record;
  round->skips_if_stale &= skips_if_stale;
  round_has_ended_.wait(lock, [&] { return round->is_over || !is_storing_; });
  if (!round->is_over) {
    round->failure.emplace(FF_LIMIT, "the agent is short of memory");
    next_round_.reset();
    is_storing_ = true;
    lock.unlock();
    const absl::Cleanup end = [&] {
      lock.lock();
      round->is_over = true;
      is_storing_ = false;
      round_has_ended_.notify_all();
    };
    try {
      if (!round->skips_if_stale || !is_stale_) round->deleted = store(round->needs_record);
      round->failure.reset();
    } catch (const Error& error) {
      round->failure.emplace(error.status(), error.what());
    }
  }
  if (const auto& failure = round->failure) throw Error(failure->status(), failure->what());
  return round->deleted;
}

std::vector<RegionId> NodeHolds::store(bool needs_record) {
  const Sequence settled = leases_.settled();
  const std::optional<NodeLeases::Settlement> due = leases_.begin_settlement();
  std::unique_lock lock(mutex_);
  if (due) note_replaced(due->replaced);
  std::optional<HoldRecord> record;
  if (has_changed_ || is_stale_ || needs_record) {
    record = next_record();
    record->settled = due ? due->settled : settled;
    std::erase_if(stored_, [&](RegionId id) { return !replaced_.contains(id); });
  }
  has_changed_ = false;
  lock.unlock();
  if (!due && !record) return {};
  try {
    std::vector<RegionId> deleted = catalog_.hold(record, due ? due->settled : 0);
    is_stale_ = false;
    if (due) leases_.end_settlement(*due);
    if (!record) return deleted;
    lock.lock();
    stored_.clear();
    std::ranges::set_difference(record->regions, deleted, std::back_inserter(stored_));
    return deleted;
  } catch (...) {
    is_stale_ = true;
    throw;
  }
}

void NodeHolds::try_to_store(bool unless_stale) try {
  join_round(/*needs_record=*/false, unless_stale);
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
  Nanos pause_at = clock_now() + kSweepingTurn;
  for (auto next = unattended_.begin(); next != unattended_.end();) {
    const Version version = *next;
    review(version);
    if (clock_now() >= pause_at) {
      lock.unlock();
      std::this_thread::sleep_for(kSweepingPause);
      lock.lock();
      pause_at = clock_now() + kSweepingTurn;
    }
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
