// Which servers an agent needs: those that have the bands of its open regions.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/cluster_map.h"
#include "protocol/region.h"

namespace ff {

enum class ServerUse : std::uint8_t { kNone, kLink, kLease };

class BandUses {
 public:
  // True if that may need more of some server.
  bool add(const RegionInfo& region, bool is_leased);
  // As it was added. Only renewals keep a call's claims in force, and it may have closed its
  // regions. So the bands stay in use until the writes up to `last_write` have ended.
  void remove(const RegionInfo& region, bool is_leased, std::uint64_t last_write);
  // True if that may need less of some server.
  bool forget_unused(std::uint64_t ended_below);

  // By ServerId.
  [[nodiscard]] std::vector<ServerUse> of_servers(const ClusterMap& map) const;

 private:
  using Key = std::pair<BandId, ServerUse>;
  struct Count {
    std::size_t regions = 0;
    std::uint64_t last_write = 0;
  };

  static std::vector<Key> keys_of(const RegionInfo& region, bool is_leased);

  absl::btree_map<Key, Count> counts_;
  bool has_unused_ = false;
};

}  // namespace ff
