#include "runtime/control/map_keeper.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"

namespace ff {

void MapKeeper::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void MapKeeper::stop() { thread_ = {}; }

void MapKeeper::propose(MapPtr next) {
  const std::lock_guard lock(mutex_);
  proposal_ = std::move(next);
  wake_by(0);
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
    // Servers say when there is a newer map, so this only has to catch what a dead controller left.
    due_ = clock_now() + 2 * timing_.lease_ns;
    const MapPtr proposal = std::exchange(proposal_, nullptr);
    lock.unlock();
    std::string problem;
    try {
      exchange(proposal);
    } catch (const std::exception& error) {
      problem = error.what();
    }
    log(problem);
    lock.lock();
    is_failing_ = !problem.empty();
    if (is_failing_) wake_by(clock_now() + timing_.brisk_heartbeat_ns());
  }
}

void MapKeeper::exchange(const MapPtr& proposal) {
  bool swept = false;
  ledger_.update([&](const Ledger::State& state, Edit& edit) {
    if (proposal && proposal->epoch == (state.map ? state.map->epoch : 0) + 1) {
      Ledger::put_map(state, *proposal, edit);
    } else if (state.map && !state.catalog.is_reflected_in(*state.map)) {
      Ledger::put_map(state, *state.map, edit);
    }
    Edit orphans;
    state.catalog.sweep_orphans(orphans);
    swept = !orphans.empty();
    edit.merge(orphans);
    if (state.map) ledger_.probe(edit);
  });
  if (swept) catalog_changed();
}

}  // namespace ff
