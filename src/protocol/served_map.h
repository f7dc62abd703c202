#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// Names a map under which a node has served. A restored cluster gives out epochs again, but in a
// new term.
struct ServedMap {
  Epoch epoch = 0;  // 0: none is known.
  std::uint64_t term = 0;

  // `map` is no older than any that was stored when this one was last served. Servers that have
  // saved for a backup take no write until a later map admits them, so a restore that undoes a
  // write also undoes the map under which it was made.
  [[nodiscard]] bool is_undone_in(const ClusterMap& map) const {
    return epoch > map.epoch || map.disowns(epoch, term);
  }
  FF_FIELDS(epoch, term)
  bool operator==(const ServedMap&) const = default;
};

// Tells when a map was made. In a message it is the sender's, and shows whose catalog is meant: a
// cluster that is restored from a backup gives the same numbers to other commits and regions.
struct MapName {
  std::uint64_t cluster_id = 0;
  Epoch epoch = 0;
  std::uint64_t term = 0;

  static MapName of(const ClusterMap& map) { return {map.cluster_id, map.epoch, map.term()}; }
  // Whether it may be that map, an earlier one or a later one.
  [[nodiscard]] bool fits(const ClusterMap& map) const {
    return map.epoch == 0 || (cluster_id == map.cluster_id && !map.disowns(epoch, term));
  }
  [[nodiscard]] bool precedes(const ClusterMap& map) const {
    return cluster_id == map.cluster_id && epoch < map.epoch && !map.disowns(epoch, term);
  }
  [[nodiscard]] bool is_undone_in(const ClusterMap& map) const {
    return cluster_id == map.cluster_id && ServedMap{epoch, term}.is_undone_in(map);
  }
  FF_FIELDS(cluster_id, epoch, term)
};

}  // namespace ff
