#include "controller/capacity.h"

#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "base/error.h"
#include "base/size.h"

namespace ff {
namespace {

std::string format_blocks(std::uint64_t blocks) { return format_size(blocks * kBlockBytes); }

// The servers that stay, by host.
class Hosts {
 public:
  explicit Hosts(const std::vector<ServerEntry>& servers) {
    std::map<std::string_view, std::size_t> named;
    for (const ServerEntry& server : servers) {
      if (!stays(server)) continue;
      const std::size_t host =
          server.host.empty() ? count_ : named.try_emplace(server.host, count_).first->second;
      count_ = std::max(count_, host + 1);
      members_.emplace_back(host, usable_blocks(server));
    }
  }

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] std::size_t servers() const { return members_.size(); }

  // Without the server in this place, if there is one.
  [[nodiscard]] std::uint64_t room_for_two_copies(std::size_t dead = SIZE_MAX) const {
    std::vector<std::uint64_t> by_host(count_);
    std::uint64_t total = 0;
    std::uint64_t largest = 0;
    for (std::size_t place = 0; place < members_.size(); ++place) {
      if (place == dead) continue;
      const auto [host, blocks] = members_[place];
      by_host[host] += blocks;
      total += blocks;
      largest = std::max(largest, blocks);
    }
    if (std::ranges::count(by_host, total) == 0) largest = std::ranges::max(by_host);
    // No host holds both copies of a block, or on a lone host, no server.
    return std::min(total / 2, total - largest);
  }

 private:
  std::vector<std::pair<std::size_t, std::uint64_t>> members_;  // Host and usable blocks.
  std::size_t count_ = 0;
};

// A server holds whole shards, so with few of them it has room that none fits in. Rounding may use
// half of the part that is kept back.
std::uint64_t room_in_whole_shards(const ClusterMap& map) {
  std::vector<std::uint64_t> sizes;
  for (const ServerEntry& server : map.servers) {
    if (stays(server))
      sizes.push_back(std::midpoint(usable_blocks(server), server.capacity_blocks));
  }
  std::ranges::sort(sizes);
  if (sizes.size() > 2) sizes.pop_back();
  const std::uint64_t shards = map.shards.size();
  const auto all_fit = [&](std::uint64_t shard_blocks) {
    std::uint64_t copies = 0;
    for (const std::uint64_t size : sizes) copies += std::min(size / shard_blocks, shards);
    return copies >= 2 * shards;
  };
  std::uint64_t largest = 0;
  for (std::uint64_t step = std::bit_floor(sizes.back()); step > 0; step /= 2) {
    if (all_fit(largest + step)) largest += step;
  }
  // Shards differ by a block where the room doesn't divide evenly.
  return (largest + 1) * shards - 1;
}

// How far hashing may take a server past its share of so many blocks: three standard deviations.
std::uint64_t unevenness(std::uint64_t share, std::uint64_t blocks) {
  if (share >= blocks) return 0;
  const double part = static_cast<double>(share) / static_cast<double>(blocks);
  return static_cast<std::uint64_t>(
      3 * std::sqrt(static_cast<double>(share * kExtentBlocks) * (1 - part)));
}

}  // namespace

bool spans_hosts(const ClusterMap& map) { return Hosts(map.servers).count() > 1; }

std::uint64_t room_for_two_copies(const std::vector<ServerEntry>& servers) {
  const Hosts hosts(servers);
  return hosts.servers() < 2 ? 0 : hosts.room_for_two_copies();
}

std::uint64_t room_blocks(const ClusterMap& map) {
  if (map.copies == 1) {
    // Lone copies never move.
    const ServerEntry& founder = map.servers[map.shards.front().primary];
    return stays(founder) ? usable_blocks(founder) : 0;
  }
  const Hosts hosts(map.servers);
  if (hosts.servers() < 2) {
    const auto last = std::ranges::find_if(map.servers, stays);
    return last == map.servers.end() ? 0 : usable_blocks(*last);
  }
  std::uint64_t room = std::min(hosts.room_for_two_copies(), room_in_whole_shards(map));
  for (std::size_t dead = 0; hosts.servers() > 2 && dead < hosts.servers(); ++dead) {
    room = std::min(room, hosts.room_for_two_copies(dead));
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
  if (std::ranges::count_if(map.servers, stays) < 2) {
    fail(FF_FULL, "draining server {} needs two other servers, to keep two copies", server);
  }
  if (const std::uint64_t room = room_for_two_copies(map.servers); room < reserved_blocks) {
    fail(FF_FULL, "the other servers have room for {}, and the regions need {}",
         format_blocks(room), format_blocks(reserved_blocks));
  }
}

std::vector<std::uint64_t> ServerShares::spread(std::uint64_t blocks,
                                                const std::vector<ShardId>& shards) const {
  std::vector<std::uint64_t> shares(map_.servers.size());
  const std::size_t count = shards.empty() ? map_.shards.size() : shards.size();
  for (std::size_t index = 0; index < count; ++index) {
    const ShardConfig& shard = map_.shards[shards.empty() ? index : shards[index]];
    shares[shard.primary] += blocks;
    if (shard.backup != kNoServer) shares[shard.backup] += blocks;
  }
  for (std::uint64_t& share : shares) {
    share /= std::max<std::size_t>(count, 1);
    share = std::min(share + unevenness(share, blocks), blocks);
  }
  return shares;
}

void ServerShares::add(const RegionInfo& region) {
  if (region.shards.empty()) {
    unpinned_ += region.blocks();
  } else {
    std::ranges::transform(pinned_, spread(region.blocks(), region.shards), pinned_.begin(),
                           std::plus());
  }
}

std::optional<ServerShares::Shortage> ServerShares::find_shortage(
    std::uint64_t blocks, const std::vector<ShardId>& shards) const {
  const std::vector<std::uint64_t> needed = spread(blocks, shards);
  const std::vector<std::uint64_t> unpinned = spread(unpinned_, {});
  for (std::size_t id = 0; id < map_.servers.size(); ++id) {
    // Shards are shared out by capacity, so elsewhere the cluster's room decides.
    if (pinned_[id] == 0 && shards.empty()) continue;
    const std::uint64_t room = usable_blocks(map_.servers[id]);
    const std::uint64_t free = room - std::min(room, pinned_[id] + unpinned[id]);
    if (needed[id] > free) return Shortage{static_cast<ServerId>(id), needed[id], free};
  }
  return std::nullopt;
}

void ServerShares::place(RegionInfo& region) const {
  const std::optional<Shortage> first = find_shortage(region.blocks(), region.shards);
  if (!first) return;
  std::vector<ShardId> shards(region.shards.empty() ? map_.shards.size() : 0);
  std::iota(shards.begin(), shards.end(), 0);
  for (std::optional<Shortage> shortage = first; shortage;
       shortage = find_shortage(region.blocks(), shards)) {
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
    if (!shards.empty()) continue;
    fail(FF_FULL, "server {} is full: the region needs {} of it, and {} is free{}", first->server,
         format_blocks(first->needed), format_blocks(first->free),
         pinned_[first->server] == 0 ? "" : " beside pinned regions");
  }
  region.shards = std::move(shards);
}

}  // namespace ff
