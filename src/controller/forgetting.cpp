#include "controller/forgetting.h"

#include <fmt/ranges.h>

#include "base/error.h"

namespace ff {
namespace {

bool comes_empty(const ClusterMap& map, const News& news, ServerId id) {
  const auto join = news.joins.find(id);
  return join != news.joins.end() && join->second.resumes != map.servers[id].incarnation;
}

// Whether the server has some of the shard, and no other would still have all of it.
bool is_last_copy(const ClusterMap& map, const News& news, const ShardConfig& shard, ServerId id) {
  const auto stands_in = [&](ServerId other) {
    return other != id && other != kNoServer && shard.is_full_copy(other) &&
           !map.servers[other].forgotten && !comes_empty(map, news, other);
  };
  return shard.holds_blocks(id) && !stands_in(shard.primary) && !stands_in(shard.backup);
}

}  // namespace

void forget(ClusterMap& map, std::size_t id, bool has_successor) {
  if (id >= map.servers.size() || (map.servers[id].incarnation == 0 && !map.servers[id].forgotten))
    fail(FF_NOT_FOUND, "no server {} has ever joined this cluster", id);
  ServerEntry& server = map.servers[id];
  server.forgotten = true;
  server.has_successor = has_successor;
  server.up = server.draining = false;
  server.unconfirmed_since = 0;
}

bool has_moved(const ClusterMap& map, ServerId id, const News::Join& join) {
  return id < map.servers.size() && join.resumes != map.servers[id].incarnation &&
         join.entry.address != map.servers[id].address;
}

void withhold_successors(const ClusterMap& map, News& news) {
  std::vector<ServerId> withheld;
  for (const auto& each : news.joins) {
    const ServerId id = each.first;
    if (!has_moved(map, id, each.second) || map.servers[id].forgotten) continue;
    const auto is_its = [&](const ShardConfig& shard) {
      return is_last_copy(map, news, shard, id);
    };
    if (std::ranges::any_of(map.shards, is_its)) withheld.push_back(id);
  }
  for (const ServerId id : withheld) {
    news.joins.erase(id);
    if (map.servers[id].up) news.up[id] = false;
  }
}

bool is_unavailable(const ClusterMap& map, const ShardConfig& shard) {
  const auto serves = [&](ServerId id) {
    return id != kNoServer && shard.is_full_copy(id) && map.servers[id].up;
  };
  return !serves(shard.primary) && !serves(shard.backup);
}

std::vector<ServerId> awaited_servers(const ClusterMap& map) {
  std::set<ServerId> ids;
  for (const ShardConfig& shard : map.shards) {
    if (!is_unavailable(map, shard)) continue;
    std::vector<ServerId> sources = shard.bases;
    sources.push_back(shard.backup);
    std::erase_if(sources, [&](ServerId id) { return id == kNoServer || map.servers[id].up; });
    const bool can_merge =
        sources.empty() && !shard.bases.empty() && (shard.merging || !shard.solo);
    if (!can_merge && !shard.primary_gone) ids.insert(shard.primary);
    // A backup that is filling, with no bases, can't stand in.
    if (!shard.filling || !shard.bases.empty()) ids.insert(sources.begin(), sources.end());
  }
  std::erase_if(ids, [&](ServerId id) { return map.servers[id].forgotten; });
  return {ids.begin(), ids.end()};
}

std::string name_servers(std::span<const ServerId> ids) {
  return fmt::format("server{} {}", ids.size() == 1 ? "" : "s", fmt::join(ids, ", "));
}

std::string advice_on(std::span<const ServerId> awaited) {
  const bool is_one = awaited.size() == 1;
  return fmt::format(
      "Bring {0} back, or if {1} gone for good, run `fairfetch forget {2}`, which loses what no "
      "other server holds",
      is_one ? "it" : "them", is_one ? "it is" : "they are", fmt::join(awaited, " "));
}

}  // namespace ff
