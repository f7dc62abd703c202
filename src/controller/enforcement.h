// Works out when what a map takes away has ended on every node, and keeps the parts of the map on
// which that rests. See protocol/permit.h.
//
// A node enforces a map once it says so, or once it can have no permit under an older one. The
// second needs half of every set of voters that an agent may be counting. So a set that is replaced
// stays in the map, until half of it has seen that, or every node has.
//
// A shard that goes on without its old servers waits in the same way, since they may only be cut
// off. The map tells its new ones when that is over.
//
// A host that is switched off would make each command wait for a permit's length, for ever. So the
// map lists nodes that nobody has heard for long as absent. They renew no permit until they are
// heard and taken off the list, and so are waited for only once.
#pragma once

#include <map>
#include <set>
#include <span>

#include "protocol/machine.h"

namespace ff {

// What the store held at some moment after `began_at`.
struct StoreReading {
  Nanos began_at = std::numeric_limits<Nanos>::min() / 2;
  Epoch epoch = 0;
  std::vector<NodeId> nodes;  // Sorted: all whose agent has started, and may not have ended.
};

// How far a map has come.
struct Reach {
  // From then on no node serves what it takes away. kNever while too many voters lack it.
  Nanos in_force_at = kNever;
  std::vector<NodeId> silent_nodes;  // Until then these may.
};

class Enforcement {
 public:
  static constexpr Nanos kAbsentAfterNs = 30 * kSecond;

  explicit Enforcement(const Timing& timing) : timing_(timing) {}

  void on_map(MapPtr map);
  void heard(const Heartbeat& heartbeat, Nanos now);
  // Returns the answer, if the reading is recent enough for one. The map is no older than that.
  std::optional<Permit> heard(const MapQuery& heartbeat, const StoreReading& reading, Nanos now);

  // `nodes` were read with that map, or later.
  [[nodiscard]] Reach reach(Epoch epoch, std::span<const NodeId> nodes, Nanos now) const;
  // The servers of which more must have this map before the permits under older ones end. Empty if
  // enough have it. Where most of a set have been replaced, the rest of it must do, or a node that
  // was lost with them could never start again.
  [[nodiscard]] std::set<ServerId> lagging_voters(Epoch epoch) const;
  // It is absent, and has no permit left.
  [[nodiscard]] bool is_out(NodeId id, Nanos now) const;
  // As ClusterMap::awaited_epoch.
  [[nodiscard]] Epoch awaited() const { return awaited_; }

  // Call it in each round. Adds to the next map, or makes one if it is null and a change is due.
  MapPtr amend(MapPtr next, const StoreReading& reading, Nanos now);

 private:
  struct Server {
    Epoch map_epoch = 0;
    Nanos heard_at = 0;
    std::vector<std::uint64_t> predecessors;  // They ran in its folder.
  };
  struct Node {
    Epoch enforced = 0;
    std::uint64_t term = 0;
    Nanos silent_since = 0;  // By `listened_ns_`.
    // If it is absent: the first map seen here that says so, and when that is in force.
    Epoch absent_in = 0;
    Nanos absent_from = kNever;
    bool is_back = false;
  };

  [[nodiscard]] bool has(std::uint64_t voter, Epoch epoch) const;
  [[nodiscard]] bool half_have(const Voters& voters, Epoch epoch) const;
  [[nodiscard]] bool enough_voters_have(Epoch epoch) const;
  [[nodiscard]] bool enforces(NodeId id, Epoch epoch, Nanos now) const;
  Node& known(NodeId node);
  Node& note_life(NodeId agent);
  void listen(Nanos now);
  [[nodiscard]] std::vector<Voters> unsettled_voters(const StoreReading& reading, Nanos now) const;
  std::vector<Absence> absences(const StoreReading& reading, Nanos now);
  void pass_on_votes(Voters& voters, const ClusterMap& next) const;
  Epoch newest_in_force(const StoreReading& reading, Nanos now);

  Timing timing_;
  MapPtr map_ = std::make_shared<ClusterMap>();
  Epoch voters_seen_in_ = 0;                 // The first map seen here with its sets of voters.
  std::map<std::uint64_t, Server> servers_;  // By incarnation.
  std::map<NodeId, Node> nodes_;
  Epoch awaited_ = 0;
  std::map<Epoch, Nanos> in_force_at_;  // Of the awaited maps that are newer than map_->in_force.
  // The time for which this controller has run and heard half of the voters, and when that was
  // added to.
  Nanos listened_ns_ = 0;
  Nanos listened_at_ = 0;
};

}  // namespace ff
