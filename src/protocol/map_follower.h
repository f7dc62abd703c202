// Keeps a server's or an agent's map up to date, from the controllers and from its peers.
#pragma once

#include <string>
#include <vector>

#include "protocol/machine.h"
#include "protocol/map_deltas.h"

namespace ff {

class MapFollower {
 public:
  MapFollower(Network& network, std::vector<std::string> controllers, Nanos retry_ns);

  // Until the first map arrives, this is an empty one of epoch 0.
  [[nodiscard]] const ClusterMap& map() const { return *map_; }
  [[nodiscard]] const MapPtr& shared() const { return map_; }
  [[nodiscard]] Epoch epoch() const { return map_->epoch; }

  // Takes a newer map of the same cluster, and returns the one that it replaces. Otherwise null.
  // Only a server may follow a cluster that has been restored: it is not named there, or is
  // emptied.
  MapPtr adopt(const MapPtr& map, bool follows_a_restore = false);
  // For a copy of the map that differs only in its `deleted`.
  MapPtr exchange(MapPtr same) { return std::exchange(map_, std::move(same)); }
  // A peer has a map at least this new.
  void notice(LinkId link, Epoch epoch, Nanos now) {
    if (epoch > map_->epoch) ask(link, now);
  }
  // The newer map that the delta makes, which is yet to be adopted. Null if it is no newer, or if
  // it doesn't fit, and the sender has been asked for the whole.
  MapPtr expand(LinkId link, const MapDelta& delta);
  // For a peer that has the map of this epoch, or with 0 needs the whole. Returns the bytes sent.
  std::size_t answer(LinkId link, Epoch peers_epoch);

  // Reconnects where needed.
  void tell_controllers(const Message& heartbeat);
  // Asks each to answer once it has read what it has been told.
  void ping_controllers();
  void on_ping_answered(LinkId link) { std::erase(pinged_, link); }
  [[nodiscard]] bool awaits_controller() const { return !pinged_.empty(); }
  void on_closed(LinkId link);

 private:
  void ask(LinkId link, Nanos now);

  Network& network_;
  std::vector<std::string> controllers_;
  std::vector<LinkId> links_;
  std::vector<LinkId> pinged_;
  Nanos retry_ns_;
  Nanos next_query_ = 0;
  MapPtr map_ = std::make_shared<ClusterMap>();
  MapDeltas deltas_;
};

}  // namespace ff
