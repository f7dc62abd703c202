#include "controller/placement.h"

#include <tuple>

namespace ff {

Placement::Placement(const std::vector<ServerEntry>& servers,
                     const std::vector<ShardConfig>& shards, const Holdings& holdings,
                     std::uint64_t reserved_blocks)
    : servers_(servers),
      domains_(servers),
      room_(servers, shards, holdings),
      copies_(servers.size()),
      primaries_(servers.size()),
      shared_(servers.size() * servers.size()) {
  const auto capacity = [](const ServerEntry& server) {
    return static_cast<double>(std::max<std::uint64_t>(server.capacity_blocks, 1));
  };
  if (reserved_blocks != 0 && room_for_two_copies(servers) < reserved_blocks)
    reserved_per_shard_ = static_cast<double>(reserved_blocks) / static_cast<double>(shards.size());
  double total = 0;
  for (const ServerEntry& server : servers) total += capacity(server);
  for (const ServerEntry& server : servers) {
    scale_.push_back(total / static_cast<double>(servers.size()) / capacity(server));
  }
  if (std::ranges::adjacent_find(shards, std::not_equal_to(), &ShardConfig::group) != shards.end())
    in_band_.resize(bands_for(shards.size()) * servers.size());
  for (std::size_t id = 0; id < shards.size(); ++id) {
    if (shards[id].primary != kNoServer) add(static_cast<ShardId>(id), shards[id]);
  }
}

void Placement::count(ShardId id, const ShardConfig& shard, int change) {
  room_.count(id, shard, change);
  primaries_[shard.primary] += change;
  copies_[shard.primary] += change;
  if (!in_band_.empty()) {
    in_band_[place(id, shard.primary)].primaries += change;
    for (const ServerId server : {shard.primary, shard.backup}) {
      if (server != kNoServer) in_band_[place(id, server)].copies += change;
    }
  }
  if (shard.backup == kNoServer) return;
  copies_[shard.backup] += change;
  shared_[shard.primary * servers_.size() + shard.backup] += change;
  shared_[shard.backup * servers_.size() + shard.primary] += change;
}

double Placement::promised_with_one_more(ServerId server) const {
  return (copies_[server] + 1) * reserved_per_shard_ /
         static_cast<double>(std::max<std::uint64_t>(servers_[server].capacity_blocks, 1));
}

bool Placement::has_a_farther_server(ServerId keeper, int closeness) const {
  for (ServerId id = 0; id < static_cast<ServerId>(servers_.size()); ++id) {
    const ServerEntry& server = servers_[id];
    const bool is_member = server.incarnation != 0 && !server.forgotten && !server.draining;
    if (is_member && domains_.closeness(id, keeper) < closeness) return true;
  }
  return false;
}

ServerId Placement::partner_for(ShardId id, GroupId group, ServerId keeper) const {
  ServerId best = kNoServer;
  std::tuple<bool, double, int, double, bool, double, double, double> best_cost;
  // Measured against the usual number in common, sharing can't outweigh load by more than a copy or
  // two.
  const double usual = std::max(1.0, copies_[keeper] / static_cast<double>(servers_.size()));
  // Starting after the keeper breaks ties differently for each one.
  for (std::size_t step = 1; step < servers_.size(); ++step) {
    const auto server = static_cast<ServerId>((keeper + step) % servers_.size());
    if (!servers_[server].takes_copies() || !room_.fits(id, server)) continue;
    const double fullness = room_.fullness_with(id, server);
    const std::tuple cost{servers_[server].draining,
                          std::max(promised_with_one_more(server), kUsableTenths / 10.0),
                          domains_.closeness(keeper, server),
                          std::max(fullness, Room::kFull),
                          servers_[server].group != group,
                          std::max(fullness, Room::kCrowded),
                          band_load(id, server),
                          load(server, 1) + shared_[keeper * servers_.size() + server] / usual};
    if (best == kNoServer || cost < best_cost) {
      best = server;
      best_cost = cost;
    }
  }
  return best;
}

}  // namespace ff
