// Which servers keep a shard's sealed blocks on their disks. It follows from the map alone, so all
// who have the same map agree, and nothing is committed for it.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

class Keepers {
 public:
  // Even a server that is nearly full may take so much room to stand in: a few segments.
  static constexpr std::uint64_t kStandInBlocks = 4096;

  enum class Disks : std::uint8_t { kAsInMap, kAllSound };

  // The map must outlive it.
  explicit Keepers(const ClusterMap& map, Disks disks = Disks::kAsInMap);

  // How many disks each segment belongs on.
  [[nodiscard]] std::size_t wanted() const { return wanted_; }
  // The shard's copies that are up, and then others. Fewer than are wanted if too few are up.
  // A failing disk is among them only if there is no sound one to take its place.
  [[nodiscard]] std::vector<ServerId> of(ShardId shard) const;
  [[nodiscard]] bool includes(ShardId shard, ServerId server) const;
  // The keeper that serves the shard's sealed regions while it waits for servers that are down.
  // Usually kNoServer.
  [[nodiscard]] ServerId stand_in(ShardId shard) const;

 private:
  [[nodiscard]] const std::vector<ServerId>& candidates(GroupId group) const;
  [[nodiscard]] bool is_failing(ServerId server) const {
    return disks_ == Disks::kAsInMap && map_.servers[server].disk.is_failing;
  }

  const ClusterMap& map_;
  const Disks disks_;
  std::size_t wanted_ = 0;
  std::vector<ServerId> all_;                    // Up, and not draining.
  std::vector<std::vector<ServerId>> by_group_;  // Empty if too few of its disks are sound.
};

}  // namespace ff
