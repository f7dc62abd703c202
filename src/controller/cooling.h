// Lends the shards of a hot group to cool ones, and takes them back once the heat has long passed.
#pragma once

#include "controller/room.h"

namespace ff {

struct ShardHeat {
  double links = 0;       // How many servers' links its traffic fills now.
  double peak_links = 0;  // The most that it has filled, which fades over minutes.
  double bytes = 0;       // What it has served in those minutes.
};
using Heats = std::vector<ShardHeat>;  // By ShardId.

// Averages what the servers report.
class HeatMeter {
 public:
  // `quick_ns` is how long a change of traffic takes to show.
  explicit HeatMeter(Nanos quick_ns) : quick_ns_(static_cast<double>(quick_ns)) {}

  void note(const Heartbeat& heartbeat);
  // Call it several times in each `quick_ns`.
  void tick(std::size_t shards, Nanos now);
  [[nodiscard]] const Heats& heats() const { return heats_; }

 private:
  double quick_ns_;
  Nanos ticked_at_ = 0;
  Heats heats_;
};

// Sets the group of the shards that should move, and leaves the moving to `rebalance`. Its epoch is
// one higher, unless there is nothing to do.
ClusterMap cool(const ClusterMap& map, const Holdings& holdings, const Heats& heats);

}  // namespace ff
