#include "controller/capacity.h"

#include <bit>
#include <cmath>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/size.h"
#include "controller/domains.h"
#include "controller/needs.h"

namespace ff {
namespace {

using Members = std::vector<std::size_t>;

Members staying(const std::vector<ServerEntry>& servers) {
  Members members;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (stays(servers[id])) members.push_back(id);
  }
  return members;
}

bool spans(std::size_t (Domains::*place)(std::size_t) const, const ClusterMap& map) {
  const Domains domains(map.servers);
  const Members members = staying(map.servers);
  return std::ranges::any_of(members, [&](std::size_t id) {
    return (domains.*place)(id) != (domains.*place)(members.front());
  });
}

// No rack holds both copies of a block. In a lone rack no host does, and on a lone host no server.
std::uint64_t room_apart(const std::vector<ServerEntry>& servers, const Domains& domains,
                         const Members& members) {
  std::vector<std::uint64_t> by_rack(servers.size());
  std::vector<std::uint64_t> by_host(servers.size());
  std::uint64_t total = 0;
  std::uint64_t rack = 0;
  std::uint64_t host = 0;
  std::uint64_t largest = 0;
  for (const std::size_t id : members) {
    const std::uint64_t blocks = usable_blocks(servers[id]);
    total += blocks;
    rack = std::max(rack, by_rack[domains.rack(id)] += blocks);
    host = std::max(host, by_host[domains.host(id)] += blocks);
    largest = std::max(largest, blocks);
  }
  if (host < total) largest = host;
  if (rack < total) largest = rack;
  return std::min(total / 2, total - largest);
}

// A server holds whole shards, so with few of them it has room that none fits in. Rounding may use
// half of the part that is kept back.
std::uint64_t room_in_whole_shards(const ClusterMap& map, const Members& members) {
  std::vector<std::uint64_t> sizes;
  for (const std::size_t id : members) {
    sizes.push_back(std::midpoint(usable_blocks(map.servers[id]), map.servers[id].capacity_blocks));
  }
  const std::uint64_t shards = map.shards.size();
  const auto all_fit = [&](std::uint64_t shard_blocks) {
    std::uint64_t copies = 0;
    for (const std::uint64_t size : sizes) copies += std::min(size / shard_blocks, shards);
    return copies >= 2 * shards;
  };
  std::uint64_t largest = 0;
  for (std::uint64_t step = std::bit_floor(std::ranges::max(sizes)); step > 0; step /= 2) {
    if (all_fit(largest + step)) largest += step;
  }
  // Shards differ by a block where the room doesn't divide evenly.
  return (largest + 1) * shards - 1;
}

std::optional<Need> need_against_drain(const ClusterMap& map, ServerId server,
                                       std::uint64_t reserved_blocks) {
  ClusterMap before{.copies = map.copies, .servers = map.servers};
  ServerEntry& entry = before.servers[server];
  entry.draining = false;
  // If it is down, another drain may be waiting for it, and would then go on.
  entry.up |= !entry.forgotten && std::ranges::any_of(before.servers, &ServerEntry::draining);
  return find_need(before, {server}, Leave::kDrain, reserved_blocks);
}

}  // namespace

std::uint64_t unevenness(std::uint64_t share, std::uint64_t blocks) {
  if (share >= blocks) return 0;
  const double part = static_cast<double>(share) / static_cast<double>(blocks);
  return static_cast<std::uint64_t>(
      3 * std::sqrt(static_cast<double>(share * kExtentBlocks) * (1 - part)));
}

std::string format_room(std::uint64_t blocks) { return format_size(blocks * kBlockBytes); }

bool spans_hosts(const ClusterMap& map) { return spans(&Domains::host, map); }

bool spans_racks(const ClusterMap& map) { return spans(&Domains::rack, map); }

std::uint64_t room_for_two_copies(const std::vector<ServerEntry>& servers) {
  return room_apart(servers, Domains(servers), staying(servers));
}

std::uint64_t room_blocks(const ClusterMap& map) {
  if (map.copies == 1) {
    // Lone copies never move.
    const ServerEntry& founder = map.servers[map.shards.front().primary];
    return stays(founder) ? usable_blocks(founder) : 0;
  }
  const Members members = staying(map.servers);
  if (members.size() < 2) return members.empty() ? 0 : usable_blocks(map.servers[members.front()]);
  const Domains domains(map.servers);
  std::uint64_t room =
      std::min(room_apart(map.servers, domains, members), room_in_whole_shards(map, members));
  const std::size_t largest = std::ranges::max(
      members, {}, [&](std::size_t id) { return map.servers[id].capacity_blocks; });
  std::set<std::size_t> racks;
  for (const std::size_t dead : members) {
    Members rest = members;
    std::erase(rest, dead);
    if (rest.size() < 2) break;
    room = std::min(room, room_apart(map.servers, domains, rest));
    if (dead == largest) room = std::min(room, room_in_whole_shards(map, rest));
    if (map.servers[dead].rack.empty() || !racks.insert(domains.rack(dead)).second) continue;
    std::erase_if(rest, [&](std::size_t id) { return domains.rack(id) == domains.rack(dead); });
    if (rest.size() < 2) continue;
    room =
        std::min({room, room_apart(map.servers, domains, rest), room_in_whole_shards(map, rest)});
  }
  return room;
}

bool can_add_second_copies(const ClusterMap& map, std::uint64_t reserved_blocks) {
  return std::ranges::count_if(map.servers, stays) > 1 &&
         room_for_two_copies(map.servers) >= reserved_blocks;
}

void require_room_to_drain(const ClusterMap& map, ServerId server, std::uint64_t reserved_blocks) {
  if (map.servers[server].forgotten) fail(FF_NOT_FOUND, "server {} has been forgotten", server);
  if (map.copies == 1 && !map.shards.front().has_role(server)) return;
  if (const auto need = need_against_drain(map, server, reserved_blocks);
      need && need->kind == Need::Kind::kRoom) {
    fail(FF_FULL, "server {} can't be drained: {}", server, need->reason);
  }
}

void require_copies_to_stay_apart(const ClusterMap& map, ServerId server) {
  if (const auto need = need_against_drain(map, server, 0);
      need && need->kind == Need::Kind::kDomains) {
    fail(FF_INVALID,
         "if server {} is drained, {}: add a server elsewhere, or accept that with --together",
         server, need->reason);
  }
}

std::vector<std::uint64_t> ServerShares::spread(std::uint64_t blocks,
                                                const std::vector<ShardId>& shards) const {
  std::vector<std::uint64_t> shares(map_.servers.size());
  for (const ShardId id : shards) {
    const ShardConfig& shard = map_.shards[id];
    shares[shard.primary] += blocks;
    if (shard.backup != kNoServer) shares[shard.backup] += blocks;
  }
  for (std::uint64_t& share : shares) {
    share /= std::max<std::size_t>(shards.size(), 1);
    share = std::min(share + unevenness(share, blocks), blocks);
  }
  return shares;
}

ServerShares::ServerShares(const ClusterMap& map, const std::vector<double>& blocks_by_band)
    : map_(map), pinned_(map.servers.size()) {
  std::vector<double> shares(map.servers.size());
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const std::size_t in_band =
        std::min<std::size_t>(kBandShards, map.shards.size() - id / kBandShards * kBandShards);
    for (const ServerId server : {map.shards[id].primary, map.shards[id].backup}) {
      if (server != kNoServer)
        shares[server] += blocks_by_band[band_of(id)] / static_cast<double>(in_band);
    }
  }
  const auto total =
      static_cast<std::uint64_t>(std::reduce(blocks_by_band.begin(), blocks_by_band.end()));
  for (const double exact : shares) {
    const auto share = static_cast<std::uint64_t>(exact);
    unpinned_.push_back(std::min(share + unevenness(share, total), total));
  }
}

void ServerShares::add(std::uint64_t blocks, const std::vector<ShardId>& shards) {
  std::ranges::transform(pinned_, spread(blocks, shards), pinned_.begin(), std::plus());
}

std::optional<ServerShares::Shortage> ServerShares::find_shortage(
    std::uint64_t blocks, const std::vector<ShardId>& shards, bool is_pinned) const {
  const std::vector<std::uint64_t> needed = spread(blocks, shards);
  for (std::size_t id = 0; id < map_.servers.size(); ++id) {
    // Shards are shared out by capacity, so elsewhere the cluster's room decides.
    if (pinned_[id] == 0 && !is_pinned) continue;
    const std::uint64_t room = usable_blocks(map_.servers[id]);
    const std::uint64_t free = room - std::min(room, pinned_[id] + unpinned_[id]);
    if (needed[id] > free) return Shortage{static_cast<ServerId>(id), needed[id], free};
  }
  return std::nullopt;
}

void ServerShares::refuse(const Shortage& shortage) const {
  fail(FF_FULL, "server {} is full: the region needs {} of it, and {} is free{}", shortage.server,
       format_room(shortage.needed), format_room(shortage.free),
       pinned_[shortage.server] == 0 ? "" : " beside pinned regions");
}

void ServerShares::require_room(std::uint64_t blocks, const std::vector<ShardId>& shards) const {
  if (const auto shortage = find_shortage(blocks, shards, true)) refuse(*shortage);
}

std::vector<ShardId> ServerShares::spare_full_servers(std::uint64_t blocks,
                                                      std::vector<ShardId> shards) const {
  const std::optional<Shortage> first = find_shortage(blocks, shards, false);
  if (!first) return shards;
  for (std::optional<Shortage> shortage = first; shortage;
       shortage = find_shortage(blocks, shards, true)) {
    const auto is_its = [&](ShardId id) {
      return map_.shards[id].primary == shortage->server ||
             map_.shards[id].backup == shortage->server;
    };
    // The server keeps the shards that it has room for. A least step bounds the number of rounds.
    constexpr std::uint64_t kLeastStep = 16;
    const std::uint64_t had = std::ranges::count_if(shards, is_its);
    const std::uint64_t kept =
        std::min(had * shortage->free / shortage->needed, had - had / kLeastStep);
    std::uint64_t seen = 0;
    std::erase_if(shards, [&](ShardId id) { return is_its(id) && ++seen > kept; });
    if (shards.empty()) refuse(*first);
  }
  return shards;
}

}  // namespace ff
