#include "controller/needs.h"

#include <fmt/format.h>

#include "controller/capacity.h"
#include "controller/forgetting.h"
#include "protocol/keepers.h"

namespace ff {
namespace {

// Compares the servers as they are with those that would be left. Each test gives a reason, or an
// empty string.
class Departure {
 public:
  Departure(const std::vector<ServerEntry>& before, const ClusterMap& map,
            const std::set<ServerId>& servers)
      : map_(map), servers_(servers), before_{.servers = before}, after_(before_) {
    for (const ServerId id : servers) after_.servers[id].up = false;
  }

  [[nodiscard]] std::string copies(bool may_merge) const {
    const auto is_up = [&](ServerId id) { return id != kNoServer && after_.servers[id].up; };
    const auto count = std::ranges::count_if(map_.shards, [&](const ShardConfig& shard) {
      const auto serves = [&](ServerId id) { return is_up(id) && shard.is_full_copy(id); };
      const bool can_merge = is_up(shard.backup) && !shard.bases.empty() &&
                             std::ranges::all_of(shard.bases, is_up) &&
                             (shard.merging || (may_merge && !shard.solo));
      return std::ranges::any_of(servers_, [&](ServerId id) { return shard.holds_blocks(id); }) &&
             !serves(shard.primary) && !serves(shard.backup) && !can_merge;
    });
    return count == 0 ? "" : fmt::format("{} shards would have no copy that is up", count);
  }

  // Regions that have been admitted may be written at any time.
  [[nodiscard]] std::string room(std::uint64_t reserved_blocks, bool is_stop) const {
    if (std::ranges::count_if(after_.servers, stays) < 2) {
      return "it takes two other servers to keep two copies, so writes would wait";
    }
    std::vector<ServerEntry> left = after_.servers;
    // Copies that can't be apart as it is, as beside a new rack's first server, hold up no stop.
    if (is_stop && room_for_two_copies(before_.servers) < reserved_blocks) {
      for (ServerEntry& server : left) server.rack = server.host = "";
    }
    const std::uint64_t room = room_for_two_copies(left);
    if (room >= reserved_blocks) return "";
    return fmt::format("the other servers have room for {}, and the regions need {}",
                       format_room(room), format_room(reserved_blocks));
  }

  [[nodiscard]] std::string domains() const {
    const bool ends_on_one_host = spans_hosts(before_) && !spans_hosts(after_);
    if (!ends_on_one_host && (!spans_racks(before_) || spans_racks(after_))) return "";
    return fmt::format("both copies of every shard would be {}, whose loss would then lose data",
                       ends_on_one_host ? "on one host" : "in one rack");
  }

  // See enforcement.h. Those that are down keep their votes.
  [[nodiscard]] std::string voters() const {
    const auto votes = [&](const ServerEntry& server) {
      return std::ranges::binary_search(map_.voters, server.incarnation);
    };
    std::vector<ServerId> absent;
    std::size_t left = 0;
    bool is_any_leaving = false;
    for (ServerId id = 0; id < static_cast<ServerId>(after_.servers.size()); ++id) {
      if (!votes(after_.servers[id])) continue;
      left += after_.servers[id].up ? 1 : 0;
      is_any_leaving |= before_.servers[id].up && !after_.servers[id].up;
      if (!before_.servers[id].up) absent.push_back(id);
    }
    if (!is_any_leaving || 2 * left >= map_.voters.size()) return "";
    return fmt::format(
        "only {} of {} servers would be up, and deletions and revocations need half of them while "
        "any node is silent: stop fewer at once{}",
        left, map_.voters.size(),
        absent.empty() ? "" : fmt::format(", or start or forget {}", name_servers(absent)));
  }

  [[nodiscard]] std::string disks() const {
    const auto has_enough = [wanted = Keepers(before_).wanted()](const ClusterMap& map) {
      const auto is_usable = [](const ServerEntry& server) {
        return stays(server) && !server.disk.is_failing;
      };
      return std::cmp_greater_equal(std::ranges::count_if(map.servers, is_usable), wanted);
    };
    return has_enough(before_) && !has_enough(after_)
               ? "too few sound disks would be left for a `sync`"
               : "";
  }

  [[nodiscard]] std::optional<Need> first_need(Leave leave, std::uint64_t reserved_blocks) const {
    using enum Need::Kind;
    const bool is_stop = leave == Leave::kStop;
    const bool is_drain = leave == Leave::kDrain;
    const bool is_unusable = leave == Leave::kUnusable;
    const bool has_pairs = map_.copies > 1;
    std::array needs{
        Need{kCopies, is_drain ? "" : copies(/*may_merge=*/is_unusable)},
        Need{kRoom, is_unusable || !(has_pairs || is_drain) ? "" : room(reserved_blocks, is_stop)},
        Need{kDomains, is_unusable || is_stop || !has_pairs ? "" : domains()},
        Need{kVoters, is_stop ? voters() : ""},
        Need{kDisks, is_unusable || is_drain ? "" : disks()}};
    for (Need& need : needs) {
      if (!need.reason.empty()) return std::move(need);
    }
    return std::nullopt;
  }

 private:
  const ClusterMap& map_;
  const std::set<ServerId>& servers_;
  const ClusterMap before_;  // These two have only servers.
  ClusterMap after_;
};

}  // namespace

std::optional<Need> find_need(const ClusterMap& map, const std::set<ServerId>& servers, Leave leave,
                              std::uint64_t reserved_blocks) {
  return Departure(map.servers, map, servers).first_need(leave, reserved_blocks);
}

std::optional<Need> find_need(const ClusterMap& map, const IsCandidate& is_candidate,
                              ServerId server, Leave leave, std::uint64_t reserved_blocks) {
  std::vector<ServerEntry> usable = map.servers;
  for (ServerId id = 0; id < static_cast<ServerId>(usable.size()); ++id) {
    usable[id].up =
        id == server || (usable[id].up && (!map.servers[server].up || is_candidate(id)));
  }
  return Departure(usable, map, {server}).first_need(leave, reserved_blocks);
}

}  // namespace ff
