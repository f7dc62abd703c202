#include "net/map_changes.h"

#include <fmt/format.h>

namespace ff::net {
namespace {

std::string describe_roles(const ClusterMap& map, ServerId id) {
  const auto count = [&](const auto& holds) { return std::ranges::count_if(map.shards, holds); };
  return fmt::format(
      "leads {} shards, backs up {}, and is filling {}",
      count([&](const ShardConfig& shard) { return shard.primary == id; }),
      count([&](const ShardConfig& shard) { return shard.backup == id && !shard.filling; }),
      count([&](const ShardConfig& shard) { return shard.backup == id && shard.filling; }));
}

std::string_view describe_server(const ServerEntry& was, const ServerEntry& now) {
  if (now.forgotten)
    return was.forgotten ? "" : "is forgotten, and joins again only if it restarts";
  if (now.incarnation != was.incarnation) return "has joined";
  if (now.up != was.up) return now.up ? "is back" : "is down";
  if (!now.up && was.awaited_since != 0 && now.awaited_since == 0) return "is awaited no longer";
  return now.draining && !was.draining ? "is draining" : "";
}

}  // namespace

std::string describe_changes(const ClusterMap& before, const ClusterMap& after,
                             std::string_view name) {
  const bool is_first = before.epoch == 0;
  std::vector<std::string> parts;
  if (is_first) {
    parts.push_back(fmt::format("{} of {} servers are up",
                                std::ranges::count(after.servers, true, &ServerEntry::up),
                                after.servers.size()));
  }
  for (std::size_t id = 0; id < after.servers.size(); ++id) {
    const std::string server = fmt::format("server {}", id);
    const std::string_view news = describe_server(
        id < before.servers.size() ? before.servers[id] : ServerEntry{}, after.servers[id]);
    if (!is_first && !news.empty()) parts.push_back(fmt::format("{} {}", server, news));
    if (server != name) continue;
    const std::string roles = describe_roles(after, static_cast<ServerId>(id));
    if (roles != describe_roles(before, static_cast<ServerId>(id))) {
      parts.push_back("this server " + roles);
    }
  }
  const auto lost = std::ranges::count_if(
      after.shards, [&](const ShardConfig& shard) { return shard.reset_epoch > before.epoch; });
  if (!is_first && lost > 0) parts.push_back(fmt::format("{} shards have lost every copy", lost));
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace ff::net
