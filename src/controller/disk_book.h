// What the servers have said of their disks, and whether that lets a `sync` return.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "protocol/control_messages.h"
#include "protocol/sync.h"

namespace ff {

// Thread-safe.
class DiskBook {
 public:
  // What a `sync` waits for.
  struct Goal {
    SealNumber up_to = 0;
    std::function<bool(RegionId)> concerns = [](RegionId /*region*/) { return true; };
    std::vector<ShardId> shards;  // Empty: all.
  };

  // It counts until then.
  void heard(const Heartbeat& heartbeat, Nanos expires_at);
  void forget(ServerId server);

  // Empty if it has none that counts.
  [[nodiscard]] DiskReport report(ServerId server, Nanos now) const;
  // The regions of which some server has found no copy. Sorted.
  [[nodiscard]] std::vector<RegionId> missing(Nanos now) const;
  [[nodiscard]] SyncState judge(const Goal& goal, const ClusterMap& map, Nanos now) const;
  // Whether that has found the server behind since the last call.
  bool take_reminder(ServerId server);

 private:
  struct Entry {
    std::uint64_t incarnation = 0;
    Epoch map_epoch = 0;
    Nanos expires_at = 0;
    DiskReport report;
  };

  mutable std::mutex mutex_;
  std::map<ServerId, Entry> entries_;
  mutable std::set<ServerId> reminders_;
};

}  // namespace ff
