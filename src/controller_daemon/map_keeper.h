// The thread that commits a controller's maps, and keeps its ledger up to date.
#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "controller/controller.h"
#include "controller_daemon/ledger.h"

namespace ff {

class MapKeeper final : public MapStore {
 public:
  MapKeeper(Ledger& ledger, const Timing& timing) : ledger_(ledger), timing_(timing) {}

  void start();
  void stop();

  // The rest is thread-safe.
  void propose(MapPtr next) override;
  void heard(const Heartbeat& heartbeat) override { ledger_.heard(heartbeat); }
  [[nodiscard]] SeenCommit mark() const override { return ledger_.rollback_check().mark(); }
  void seen(Epoch /*epoch*/) override { check_etcd(); }
  [[nodiscard]] std::uint64_t reserved_blocks() const override { return reserved_blocks_; }
  [[nodiscard]] std::shared_ptr<const StoreReading> reading() const override;
  // The catalog has changed, and the map may have to follow.
  void catalog_changed();
  // Returns once the orphans are deleted, and the stored map has followed. Throws if etcd fails.
  void reflect_catalog();
  // Asks etcd at once, unless it is failing and so is being asked often.
  void check_etcd();

 private:
  void run(const std::stop_token& stop);
  // True if it has found orphans, of which there may be more.
  bool exchange(const MapPtr& proposal);
  // Returns whether there may be more to do.
  bool retire_moves();
  void note_reading(Nanos began_at, const Ledger::State& state);
  void log(const std::string& problem);
  void wake_by(Nanos time);

  Ledger& ledger_;
  const Timing timing_;
  std::atomic<std::uint64_t> reserved_blocks_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable_any wakeup_;
  MapPtr proposal_;
  std::shared_ptr<const StoreReading> reading_ = std::make_shared<StoreReading>();
  Nanos due_ = 0;
  bool is_failing_ = true;
  std::set<std::string> logged_;  // Since etcd last worked.
  std::jthread thread_;
};

}  // namespace ff
