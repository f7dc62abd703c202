#include "controller_daemon/map_keeper.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "controller/capacity.h"
#include "controller/transitions.h"
#include "protocol/permit.h"

namespace ff {
namespace {

bool still_applies(const ClusterMap& proposal, const Ledger::State& state) {
  if (!state.map) return proposal.epoch == 1;
  // Maps that only follow the catalog can come one after another, and must not starve a failover.
  if (!state.stored_map.has_same_servers_as(proposal.epoch - 1)) return false;
  // A region may have been admitted since.
  return proposal.copies == state.map->copies ||
         can_add_second_copies(proposal, state.catalog.reserved_blocks());
}

// The edits share commits. Returns whether the last changed anything.
bool repeat(Ledger& ledger, std::size_t times, const Ledger::Decision& decide) {
  const auto last = ledger.update_each(std::vector(times, decide), false).back();
  if (last.error) std::rethrow_exception(last.error);
  return last.changed;
}

}  // namespace

void MapKeeper::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void MapKeeper::stop() { thread_ = {}; }

void MapKeeper::propose(MapPtr next) {
  const std::lock_guard lock(mutex_);
  proposal_ = std::move(next);
  wake_by(0);
}

std::shared_ptr<const StoreReading> MapKeeper::reading() const {
  const std::lock_guard lock(mutex_);
  return reading_;
}

void MapKeeper::note_reading(Nanos began_at, const Ledger::State& state) {
  auto reading = std::make_shared<StoreReading>(
      StoreReading{began_at, state.map->epoch, state.catalog.nodes()});
  const std::lock_guard lock(mutex_);
  reading_ = std::move(reading);
}

void MapKeeper::check_etcd() {
  const std::lock_guard lock(mutex_);
  if (!is_failing_) wake_by(0);
}

void MapKeeper::catalog_changed() {
  // Every process gets every map, so changes that come close together share one. Stretched
  // timeouts are no reason for a weight to take effect later.
  const std::lock_guard lock(mutex_);
  wake_by(clock_now() + timing_.brisk_heartbeat_ns() / 2);
}

void MapKeeper::reflect_catalog() {
  bool is_behind = false;
  ledger_.peek([&](const Ledger::State& state) {
    Edit orphans;
    state.catalog.sweep_orphans(orphans, *state.leases);
    is_behind = state.map && !(orphans.empty() && state.catalog.is_reflected_in(*state.map));
  });
  while (is_behind) is_behind = exchange(nullptr);
}

// Each member of etcd may fail in its own words, in turn.
void MapKeeper::log(const std::string& problem) {
  if (problem.empty()) {
    if (!std::exchange(logged_, {}).empty()) spdlog::info("etcd works");
  } else if (logged_.insert(problem).second) {
    spdlog::warn("{}", problem);
  }
}

void MapKeeper::wake_by(Nanos time) {
  if (time >= due_) return;
  due_ = time;
  wakeup_.notify_one();
}

void MapKeeper::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    if (const Nanos due = due_, now = clock_now(); due > now) {
      wakeup_.wait_for(lock, stop, std::chrono::nanoseconds(due - now), [&] { return due_ < due; });
      continue;
    }
    // Servers say when there is a newer map. This catches what a dead controller left, and keeps
    // the permits that this one gives long.
    due_ = clock_now() + 2 * std::min(timing_.lease_ns, kPermitRenewalNs);
    const MapPtr proposal = std::exchange(proposal_, nullptr);
    lock.unlock();
    std::string problem;
    try {
      if (exchange(proposal) || retire_moves()) catalog_changed();
    } catch (const std::exception& error) {
      problem = error.what();
    }
    log(problem);
    lock.lock();
    is_failing_ = !problem.empty();
    if (is_failing_) wake_by(clock_now() + timing_.brisk_heartbeat_ns());
  }
}

// A few commits at a time, so that calls and new maps come in between.
bool MapKeeper::retire_moves() {
  bool has_moves = false;
  ledger_.peek([&](const Ledger::State& state) { has_moves = state.catalog.has_moves(); });
  if (!has_moves) return false;
  constexpr std::size_t kEditsAtOnce = 8;
  return repeat(ledger_, kEditsAtOnce,
                [](const Ledger::State& state, Edit& edit) { state.catalog.retire_moves(edit); });
}

bool MapKeeper::exchange(const MapPtr& proposal) {
  bool has_more = false;
  const Nanos began_at = clock_now();
  ledger_.update([&](const Ledger::State& state, Edit& edit) {
    reserved_blocks_ = state.catalog.reserved_blocks();
    if (state.map) note_reading(began_at, state);
    if (proposal && still_applies(*proposal, state)) {
      Ledger::put_map(state, state.map ? renumbered(*proposal, state.map->epoch + 1) : *proposal,
                      edit);
    } else if (state.map && !state.catalog.is_reflected_in(*state.map)) {
      Ledger::put_map(state, *state.map, edit);
    }
    Edit orphans;
    state.catalog.sweep_orphans(orphans, *state.leases);
    has_more = orphans.size() >= (edit.empty() ? Catalog::kMaxEdit : 1);
    if (edit.empty()) edit = std::move(orphans);  // Both may not fit in one commit.
    if (state.map) ledger_.probe(edit);
  });
  if (!has_more) return false;
  constexpr std::size_t kEditsAtOnce = 32;
  return repeat(ledger_, kEditsAtOnce, [](const Ledger::State& state, Edit& edit) {
    state.catalog.sweep_orphans(edit, *state.leases);
  });
}

}  // namespace ff
