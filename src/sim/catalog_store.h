// The simulator's catalog. It keeps only what the daemons' machines must follow: the changes to
// regions, and each node's lessor.
#pragma once

#include "controller/catalog_feed.h"

namespace ff::sim {

class CatalogStore {
 public:
  void add_node(NodeId node) { nodes_[node]; }
  [[nodiscard]] Sequence sequence() const { return commits_.size(); }
  [[nodiscard]] std::uint64_t lease_token(NodeId node) const { return nodes_.at(node).lease_token; }

  void commit(std::vector<CatalogChange> changes);
  void seal(Seal seal);
  void set_lease_token(NodeId node, std::uint64_t token);
  // What a node that has these regions open must know.
  [[nodiscard]] std::vector<RegionChange> states_of(std::span<const RegionId> regions) const;

  // For a controller that starts, and for one that has read the commits up to `sequence`.
  void restart(CatalogFeed& feed, Nanos now) const;
  void pass_on(Sequence sequence, CatalogFeed& feed, Nanos now) const;
  void reflect_in(const ClusterMap& old, ClusterMap& next) const;

 private:
  std::vector<std::pair<NodeStandings, std::vector<CatalogChange>>> commits_;
  NodeStandings nodes_;
  std::vector<RegionId> replaced_;
  std::map<Sequence, Seal> seals_;  // By their commits.
  DeletedRegions deleted_;
  LeaseBook book_;  // That of whichever controller commits a map.
};

}  // namespace ff::sim
