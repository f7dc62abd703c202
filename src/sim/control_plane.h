// Controllers, and the compare-and-swap store that stands for etcd.
#pragma once

#include <functional>

#include "controller/confirmation.h"
#include "sim/catalog_store.h"
#include "sim/world.h"

namespace ff::sim {

class ControlPlane {
 public:
  // More than one controller needs a world of one thread. The store takes up to `store_delay_ns` to
  // act on a request, and as long again to answer. Controllers send at `gbps`, or if that is 0 at
  // any rate.
  ControlPlane(World& world, std::size_t controllers, const ControllerOptions& options,
               Nanos store_delay_ns, double gbps);
  ~ControlPlane();

  [[nodiscard]] std::vector<std::string> addresses() const;
  [[nodiscard]] std::size_t size() const { return daemons_.size(); }
  Host& host(std::size_t controller);
  void start(std::size_t controller);

  // Null until the cluster is founded.
  [[nodiscard]] const MapPtr& map() const { return map_; }
  // What the first controller has heard.
  [[nodiscard]] ServerReport report(ServerId server) const;
  // As a server that saves or loads tells that controller, if it is running.
  void tell(std::size_t controller, const RestartNote& note);
  // How far the first controller knows this map to have come.
  [[nodiscard]] Reach reach(Epoch epoch) const;
  [[nodiscard]] std::set<ServerId> lagging_voters(Epoch epoch) const;
  // What the first controller would tell a `sync` that began now.
  SyncState sync_state();
  // What it knows as it takes such a call.
  const CatalogFeed& feed();
  // Commits a change as the catalog or an operator would.
  void edit(const std::function<void(ClusterMap&)>& change);
  // Puts the store back to this map, while the controllers are stopped.
  void restore(MapPtr map);
  // While the store is down, requests to it are lost.
  void set_store_down(bool down) { store_down_ = down; }
  // The same for one controller.
  void cut_from_store(std::size_t controller, bool is_cut);
  void register_node(NodeId node) {
    nodes_.push_back(node);
    catalog.add_node(node);
  }

  // A running controller reads the store, as it does for each call. Returns its book.
  LeaseBook& take_call(std::size_t controller);
  // The node opens the region by way of that controller. Or by way of one that has since stopped.
  void lease(NodeId node, RegionId region, std::optional<std::size_t> controller);

  // A call that has changed the catalog, and waits at a controller.
  class Command {
   public:
    Command(ControlPlane& plane, std::size_t controller, Concerns concerns);
    // Ask it often. After a restart of the controller, the call is repeated.
    bool has_returned();

   private:
    ControlPlane& plane_;
    const std::size_t controller_;
    Concerns concerns_;
    std::optional<Confirmation> confirmation_;
    std::uint64_t life_ = 0;
    Nanos began_at_ = 0;
  };

  CatalogStore catalog;
  // Each time that a controller reads the store, once the catalog has changed.
  std::function<void()> on_poll = [] {};

  // Sees each map before it is stored, and may add to it.
  std::function<void(ClusterMap& next, Nanos now)> before_commit;

 private:
  class Daemon;

  void commit(ClusterMap next, Nanos now);

  World& world_;
  std::vector<std::unique_ptr<Daemon>> daemons_;
  MapPtr map_;
  std::vector<NodeId> nodes_;
  bool store_down_ = false;
};

}  // namespace ff::sim
