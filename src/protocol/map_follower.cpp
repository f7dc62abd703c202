#include "protocol/map_follower.h"

#include <algorithm>

#include "protocol/codec.h"

namespace ff {

MapFollower::MapFollower(Network& network, std::vector<std::string> controllers, Nanos retry_ns)
    : network_(network),
      controllers_(std::move(controllers)),
      links_(controllers_.size(), kNoLink),
      retry_ns_(retry_ns) {}

MapPtr MapFollower::adopt(const MapPtr& map, bool follows_a_restore) {
  const bool same_cluster =
      epoch() == 0 ||
      (map->cluster_id == map_->cluster_id && map->shards.size() >= map_->shards.size() &&
       map->servers.size() >= map_->servers.size() &&
       (follows_a_restore || !map->disowns(epoch(), map_->term())));
  if (!same_cluster || map->epoch <= epoch()) return nullptr;
  MapPtr old = std::exchange(map_, map);
  deltas_.on_map(map);
  network_.note_map(map);
  if (old->shards.empty() || old->shards.size() == map->shards.size()) return old;
  // To those who compare the two, a new shard is one that had no servers and now has.
  auto padded = std::make_shared<ClusterMap>(*old);
  padded->shards.resize(map->shards.size());
  return padded;
}

// Every peer may mention the new epoch at once, and one copy of the map is enough.
void MapFollower::ask(LinkId link, Nanos now) {
  if (now < next_query_) return;
  next_query_ = now + retry_ns_;
  network_.send(link, Lane::kDemand, MapQuery{epoch()});
}

MapPtr MapFollower::expand(LinkId link, const MapDelta& delta) {
  if (delta.epoch <= epoch()) return nullptr;
  MapPtr map = apply_delta(*map_, delta);
  if (!map) network_.send(link, Lane::kDemand, WholeMapQuery{delta.epoch});
  return map;
}

std::size_t MapFollower::answer(LinkId link, Epoch peers_epoch) {
  if (peers_epoch >= epoch()) return 0;
  const Message& update = deltas_.update_from(peers_epoch);
  network_.send(link, Lane::kDemand, update);
  return wire_bytes(update);
}

void MapFollower::tell_controllers(const Message& heartbeat) {
  for (std::size_t i = 0; i < links_.size(); ++i) {
    if (links_[i] == kNoLink) links_[i] = network_.connect(controllers_[i]);
    network_.send(links_[i], Lane::kDemand, heartbeat);
  }
}

void MapFollower::ping_controllers() {
  tell_controllers(Ping{});
  pinged_ = links_;
}

void MapFollower::on_closed(LinkId link) {
  std::ranges::replace(links_, link, kNoLink);
  std::erase(pinged_, link);
}

}  // namespace ff
