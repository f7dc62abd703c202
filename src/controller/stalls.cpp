#include "controller/stalls.h"

#include "controller/capacity.h"
#include "protocol/keepers.h"

namespace ff {
namespace {

// Excesses, in the silences after which a server is suspected. Taking one out copies all that it
// holds, so that needs much evidence, and more than keeping it out does.
constexpr Nanos kTakenOut = 10;
constexpr Nanos kKeptOut = 5;
constexpr Nanos kMost = 20;

// Regions are admitted so that they fit after one loss, and this must be that one. A drain may have
// used up that room.
bool can_spare(const ClusterMap& map, ServerId server,
               const std::function<bool(ServerId)>& is_candidate, std::uint64_t reserved_blocks) {
  std::size_t others = 0;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    const ServerEntry& other = map.servers[id];
    if (id == server || other.incarnation == 0 || other.draining) continue;
    if (!is_candidate(id) && other.group == map.servers[server].group) return false;
    others += is_candidate(id) ? 1 : 0;
  }
  ClusterMap rest{.servers = map.servers};
  rest.servers[server].draining = true;
  return map.copies > 1 && others >= map.copies && spans_hosts(rest) == spans_hosts(map) &&
         spans_racks(rest) == spans_racks(map) &&
         room_for_two_copies(rest.servers) >= reserved_blocks;
}

bool can_spare_disk(const ClusterMap& map, ServerId server) {
  const auto is_usable = [&](const ServerEntry& other) {
    return &other != &map.servers[server] && stays(other) && !other.disk.is_failing;
  };
  return std::cmp_greater_equal(std::ranges::count_if(map.servers, is_usable),
                                Keepers(map).wanted());
}

}  // namespace

void Stalls::heard(ServerId server, Nanos silence_ns) {
  const bool has_missed_one = silence_ns > 2 * timing_.heartbeat_ns;
  const Nanos change_ns = has_missed_one ? std::min(silence_ns, timing_.suspect_ns) : -silence_ns;
  excess_ns_[server] =
      std::clamp<Nanos>(excess_ns_[server] + change_ns, 0, kMost * timing_.suspect_ns);
  if (excess_ns_[server] == 0) is_disk_needed_[server] = false;
}

bool Stalls::stalls(const ClusterMap& map, ServerId server) const {
  return server < map.servers.size() &&
         excess_ns_[server] >= (map.servers[server].up ? kTakenOut : kKeptOut) * timing_.suspect_ns;
}

ServerId Stalls::culprit(const ClusterMap& map, const std::function<bool(ServerId)>& is_candidate,
                         const Needs& needs) {
  std::size_t candidates = 0;
  std::size_t steady = 0;
  ServerId found = kNoServer;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (!is_candidate(id)) continue;
    ++candidates;
    steady += excess_ns_[id] <= timing_.suspect_ns ? 1 : 0;
    if (stalls(map, id) && (found == kNoServer || !map.servers[id].up)) found = id;
  }
  // Unless most are steady, the fault may be this controller's, or the whole cluster's.
  if (found == kNoServer || 2 * steady <= candidates) return kNoServer;
  const auto needs_it = [&](const ShardConfig& shard) {
    const bool has_two_copies = shard.backup != kNoServer && !shard.filling;
    return (shard.primary == found && !has_two_copies) || (shard.merging && shard.has_role(found));
  };
  if (std::ranges::any_of(map.shards, needs_it) ||
      !can_spare(map, found, is_candidate, needs.reserved_blocks)) {
    return kNoServer;
  }
  if (needs.is_segment_stranded || !can_spare_disk(map, found)) is_disk_needed_[found] = true;
  return is_disk_needed_[found] ? kNoServer : found;
}

}  // namespace ff
