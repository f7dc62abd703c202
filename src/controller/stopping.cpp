#include "controller/stopping.h"

#include <fmt/format.h>

#include <functional>

#include "controller/needs.h"
#include "controller/transitions.h"

namespace ff {
namespace {

using Concerns = std::function<bool(ServerId)>;

bool has_part(const ShardConfig& shard, const Concerns& concerns) {
  return concerns(shard.primary) || (shard.backup != kNoServer && concerns(shard.backup)) ||
         std::ranges::any_of(shard.bases, concerns);
}

std::string describe_unrest(const Situation& now, const Concerns& concerns) {
  const ClusterMap& map = now.map;
  std::size_t degraded = 0;
  std::size_t moving = 0;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const ShardConfig& shard = map.shards[id];
    if (!has_part(shard, concerns)) continue;
    degraded += is_degraded(map, shard) || now.is_unsound[id] || map.awaits_nodes(shard) ? 1 : 0;
    moving += shard.filling ? 1 : 0;
  }
  if (degraded != 0) return fmt::format("{} shards are degraded", degraded);
  if (moving != 0) return fmt::format("{} shards are being moved", moving);
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (concerns(id) && map.servers[id].up && map.servers[id].unconfirmed_since != 0) {
      return fmt::format("server {} has only just joined", id);
    }
  }
  // A round that only regroups the servers, or adds shards, is followed by the moves.
  ClusterMap next = rebalance(map, now.holdings, now.reserved_blocks);
  if (next.epoch != map.epoch) {
    next = rebalance(next, now.holdings, now.reserved_blocks);
  }
  for (std::size_t id = 0; id < next.shards.size(); ++id) {
    const bool changes = id >= map.shards.size() || next.shards[id] != map.shards[id];
    moving += changes && has_part(next.shards[id], concerns) ? 1 : 0;
  }
  return moving == 0 ? "" : fmt::format("{} shards are about to be moved", moving);
}

// A stand-in from the primary's own rack is named only in the second map.
ClusterMap without(const Situation& now, const std::set<ServerId>& servers) {
  News news;
  for (const ServerId id : servers) news.up[id] = false;
  const ClusterMap first = repair(now.map, news, now.holdings, now.reserved_blocks);
  return repair(first, {}, now.holdings, now.reserved_blocks);
}

}  // namespace

std::string why_not_at_rest(const Situation& now) {
  return describe_unrest(now, [](ServerId /*id*/) { return true; });
}

std::string why_not_to_stop(const Situation& now, const std::set<ServerId>& servers) {
  const ClusterMap& map = now.map;
  std::set<GroupId> groups;
  for (const ServerId id : servers) {
    if (map.servers[id].up && map.servers[id].disk.is_failing) {
      return fmt::format("server {}'s disk is failing, so it may be unable to save", id);
    }
    groups.insert(map.servers[id].group);
  }
  const auto is_near = [&](ServerId id) { return groups.contains(map.servers[id].group); };
  if (std::string unrest = describe_unrest(now, is_near); !unrest.empty()) return unrest;

  if (auto need = find_need(map, servers, Leave::kStop, now.reserved_blocks)) return need->reason;

  // Whole shards may fit less well than their blocks.
  const ClusterMap next = without(now, servers);
  const auto unwritable = std::ranges::count_if(next.shards, [&](const ShardConfig& shard) {
    return next.copies > 1 && shard.backup == kNoServer &&
           has_part(shard, [&](ServerId id) { return servers.contains(id); });
  });
  if (unwritable == 0) return "";
  return fmt::format(
      "{} shards would have no server with room for their second copy, so writes would wait",
      unwritable);
}

}  // namespace ff
