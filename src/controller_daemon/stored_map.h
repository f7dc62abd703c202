// The cluster map as etcd holds it.
//
// A revocation makes a new map, which differs from the last in a few numbers. etcd keeps every
// write for a while, so such a map is stored as that difference.
#pragma once

#include "controller/catalog.h"

namespace ff {

class StoredMap {
 public:
  // False if the key is not one of the map's. Keys may come in any order.
  bool apply(const std::string& key, const std::optional<std::string>& value);
  // Adds what makes `next` the stored map.
  void put(const ClusterMap& next, Edit& edit) const;

  // Whether the map of this epoch differs from the stored one only in regions and tenants.
  [[nodiscard]] bool has_same_servers_as(Epoch epoch) const {
    return whole_ && whole_->epoch <= epoch && epoch <= map_->epoch;
  }

  // Null until the cluster is founded.
  [[nodiscard]] const MapPtr& get() const { return map_; }

 private:
  // From the whole map to the current one. Void if it is not the newer.
  struct Difference {
    Epoch epoch = 0;
    RegionId region_horizon = 0;
    std::vector<RegionId> toggled_regions;  // Of the map's old_regions.
    std::uint64_t unused = 0;               // As in the map.
    std::vector<Term> terms;
    TenantId tenant_horizon = 0;
    std::vector<TenantLosses> toggled_losses;
    std::uint64_t deletions = 0;
    Sequence catalog_floor = 0;
    std::vector<RegionChange> recalls;

    FF_FIELDS(epoch, region_horizon, toggled_regions, unused, terms, tenant_horizon, toggled_losses,
              deletions, catalog_floor, recalls)
  };

  [[nodiscard]] ClusterMap with(const Difference& difference) const;

  MapPtr whole_;
  Difference difference_;
  MapPtr map_;
};

}  // namespace ff
