#include "protocol/keepers.h"

#include <tuple>

namespace ff {
namespace {

// With fewer, the loss of two leaves one server, which can take no write.
constexpr std::size_t kServersForThirdCopy = 4;

int closeness(const ServerEntry& one, const ServerEntry& other) {
  return (!one.rack.empty() && one.rack == other.rack ? 1 : 0) +
         (!one.host.empty() && one.host == other.host ? 2 : 0);
}

}  // namespace

Keepers::Keepers(const ClusterMap& map, Disks disks) : map_(map), disks_(disks) {
  std::size_t members = 0;
  std::size_t staying = 0;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& server = map.servers[id];
    if (server.incarnation == 0 || server.forgotten) continue;
    ++members;
    if (server.draining) continue;
    ++staying;
    if (!server.up) continue;
    all_.push_back(static_cast<ServerId>(id));
    by_group_.resize(std::max<std::size_t>(by_group_.size(), server.group + 1));
    by_group_[server.group].push_back(all_.back());
  }
  wanted_ = std::clamp<std::size_t>(staying, 1, members >= kServersForThirdCopy ? 3 : 2);
  for (std::vector<ServerId>& group : by_group_) {
    const std::size_t failing =
        std::ranges::count_if(group, [this](ServerId id) { return is_failing(id); });
    if (group.size() - failing < wanted_) group.clear();
  }
}

const std::vector<ServerId>& Keepers::candidates(GroupId group) const {
  return group < by_group_.size() && !by_group_[group].empty() ? by_group_[group] : all_;
}

std::vector<ServerId> Keepers::of(ShardId shard) const {
  const ShardConfig& config = map_.shards[shard];
  std::vector<ServerId> chosen;
  for (const ServerId copy : {config.primary, config.backup}) {
    if (copy != kNoServer && map_.servers[copy].up && !is_failing(copy)) chosen.push_back(copy);
  }
  // The hash is of the pair, so a server that comes or goes moves no other's segments. It is
  // divided by the capacity, since disks are sized by that.
  const auto rank = [&](ServerId id) {
    int near = 0;
    for (const ServerId other : chosen) near += closeness(map_.servers[id], map_.servers[other]);
    const std::uint64_t capacity = std::max<std::uint64_t>(map_.servers[id].capacity_blocks, 1);
    const bool is_copy = id == config.primary || id == config.backup;
    return std::tuple(std::ranges::count(chosen, id), is_failing(id), !is_copy,
                      map_.servers[id].group != config.group, near,
                      mix(std::uint64_t{shard} << 32 | id) / capacity);
  };
  const std::vector<ServerId>& others = candidates(config.group);
  while (chosen.size() < wanted_ && !others.empty()) {
    const ServerId best = std::ranges::min(others, {}, rank);
    if (std::ranges::count(chosen, best) != 0) break;
    chosen.push_back(best);
  }
  return chosen;
}

bool Keepers::includes(ShardId shard, ServerId server) const {
  const ShardConfig& config = map_.shards[shard];
  return (config.has_role(server) ||
          std::ranges::binary_search(candidates(config.group), server)) &&
         std::ranges::count(of(shard), server) != 0;
}

ServerId Keepers::stand_in(ShardId shard) const {
  const ShardConfig& config = map_.shards[shard];
  const auto is_up = [&](ServerId id) { return id != kNoServer && map_.servers[id].up; };
  const auto serves = [&](ServerId id) { return is_up(id) && config.is_full_copy(id); };
  const bool will_merge =
      config.merging && is_up(config.backup) && std::ranges::all_of(config.bases, is_up);
  if (serves(config.primary) || serves(config.backup) || will_merge) return kNoServer;
  // The first base serves the older regions as it is.
  for (const ServerId keeper : of(shard)) {
    if (config.bases.empty() || keeper != config.bases.front()) return keeper;
  }
  return kNoServer;
}

}  // namespace ff
