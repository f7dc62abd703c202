// Which regions each node may have open or know by name, and what it has yet to hear of them. It is
// only in a controller's memory, so opening a region commits nothing.
//
// A node has one *lessor* at most: the controller whose token is in the node's record. That one has
// collected all that the node had open, and has served every opening since, because any other
// controller first erases the token. So the lessor tells the node only of changes to those regions,
// its *leases*. Every other controller takes the node to have them all.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "protocol/catalog_messages.h"

namespace ff {

struct CatalogChange : RegionChange {
  std::uint64_t name = 0;    // A hash of the owner, and of the name that the region had.
  std::uint64_t blocks = 0;  // That it has freed.
  TenantId owner = 0;        // Of the names whose meaning it changes, if it changes any.
};

// What the catalog says of a node.
struct NodeStanding {
  std::uint64_t lease_token = 0;  // 0: it has no lessor.
  bool may_serve = true;
  bool may_hold = true;  // Its programs may have versions open, even if it has no agent.
};
using NodeStandings = std::map<NodeId, NodeStanding>;

// The changes that must be in force before a call returns. They are told by their subjects, so a
// repeat waits for what its first copy did, and a replacement for the one before it.
struct Concerns {
  Sequence up_to = 0;
  std::set<std::uint64_t> subjects;  // Regions' ids, and names as in CatalogChange.
  bool is_everything = false;
  bool ends_handles = false;  // Otherwise it is enough that no node opens an outdated name.
  std::set<TenantId> owners;  // For a call that has shown what some of their names mean.
};

// The nodes that have yet to confirm them.
struct Debts {
  std::map<NodeId, Nanos> names;  // Until when each may open an outdated name.
  std::vector<NodeId> handles;
};

// Thread-safe.
class LeaseBook {
 public:
  // ---- The catalog ----

  // It has been read anew, and nothing is known of the commits so far.
  void restart(Sequence sequence, const NodeStandings& nodes, std::span<const RegionId> replaced,
               Nanos now);
  // For each later commit, whoever made it.
  void on_commit(const NodeStandings& nodes, std::span<const CatalogChange> changes, Nanos now);
  [[nodiscard]] Sequence sequence() const;
  // Completes a map that is about to be committed after `old`.
  void reflect_in(const ClusterMap& old, ClusterMap& next) const;

  // ---- Calls, each in one step with its reading of the catalog ----

  // False if the node's token is another controller's, and must be erased before the call returns.
  [[nodiscard]] bool lease(NodeId node, std::uint64_t token, RegionId region);
  // Starts to collect the node's leases. The token is new, and is about to be committed.
  void begin(NodeId node, std::uint64_t token);
  // False unless that is the collection under way.
  [[nodiscard]] bool collect(NodeId node, std::uint64_t token, std::span<const RegionId> regions,
                             bool is_last);

  // ---- Nodes ----

  // The node acts on all changes up to `confirmed`. The catalog has its holds on all versions that
  // were replaced up to `settled`.
  void heard(NodeId node, Sequence confirmed, Sequence settled);
  // The node's agent is silent, and its host shows that it holds none of these replaced versions.
  void note_unheld(NodeId node, std::set<RegionId> versions);
  // For a node that has heard so much, and must have heard up to `floor`.
  [[nodiscard]] CatalogNews news(NodeId node, Sequence heard, Sequence floor) const;

  // These nodes are sent the changes from now on, even if this is not their lessor.
  Debts pursue(const Concerns& concerns, Nanos now);
  // Adds what these nodes have yet to confirm to a map, which reaches them by way of the servers or
  // else ends their permits. False if it has all that already.
  bool recall(const Concerns& concerns, std::span<const NodeId> nodes, ClusterMap& map) const;

  // Whether the node may hold a replaced version, and not have told the catalog. Or any node.
  [[nodiscard]] bool may_hold(NodeId node, RegionId version) const;
  [[nodiscard]] bool may_be_held(RegionId version) const;

 private:
  struct Log {
    struct Entry : CatalogChange {
      Nanos known_at = 0;
    };

    void add(const Entry& entry);
    void forget_first();
    [[nodiscard]] std::deque<Entry>::const_iterator after(Sequence sequence) const;

    std::deque<Entry> entries;
    Sequence whole_after = 0;  // It lacks no change of a later commit.
    Nanos whole_since = std::numeric_limits<Nanos>::min();
  };
  struct Leases {
    std::uint64_t token = 0;
    bool is_collected = false;
    absl::flat_hash_set<RegionId> regions;
    Log log;
  };
  struct Node {
    NodeStanding standing{.may_serve = false, .may_hold = false};
    Leases leases;
    Sequence confirmed = 0;
    Sequence settled = 0;
    Sequence awaited = 0;
    std::set<RegionId> unheld;
  };

  [[nodiscard]] const Log& log_of(const Node& node) const {
    return node.leases.is_collected ? node.leases.log : log_;
  }
  [[nodiscard]] bool may_hold(const Node& node, RegionId version) const;
  [[nodiscard]] std::vector<Log::Entry> owed(const Node& node, const Concerns& concerns) const;

  mutable std::mutex mutex_;
  Sequence sequence_ = 0;
  Log log_;
  std::map<NodeId, Node> nodes_;
  std::map<RegionId, Sequence> replaced_;  // By that commit, or an earlier one.
};

}  // namespace ff
