// Each group has *bands* of 32 shards, and a region names the bands that it is hashed over.
//
// - A region takes one group, or more if it would fill over half of one.
// - A tenant's regions go to the same group until that is 80% promised, since one call may read
//   dozens of them. Then the emptiest group is next, with each of its tenants counted as of average
//   size at least, since newcomers grow.
// - A creator that needs more bandwidth asks for a least number of servers: `ff_create_wide` in C,
//   and `min_servers=` in Python's `create` and `store`.
// - A new region leaves out the shards that wait for dead servers, so it can be loaded meanwhile.
//
// What the controllers change:
// - When a server joins, they put it in the smallest group. With several groups the cluster gains
//   32 shards for it, up to 16,384.
// - When a group passes 12 servers, they split it, with each rack shared out evenly.
// - When draining or forgetting leaves a group with 4, they merge it with the smallest other. A
//   server that is only down keeps its place.
// - When a group's servers are over 92% full, they put copies in other groups, and bring them back
//   when there is room.
// - When a group's links are over half full with reads, they lend its hottest shards to cooler
//   groups, once each has served twice its size. They return when the load has been low for
//   minutes.
#include "controller/groups.h"

#include <map>

#include "controller/capacity.h"
#include "controller/domains.h"
#include "controller/transitions.h"

namespace ff {
namespace {

// A server has this many shards for each other one of its group, so that all share its rebuild.
constexpr std::size_t kShardsPerPartner = 4;
constexpr std::size_t kMaxBands = bands_for(ClusterMap::kMaxShards);

using Members = std::vector<ServerId>;

// A server that is down keeps its place, or a passing outage would move the data of others.
std::map<GroupId, Members> members_by_group(const ClusterMap& map) {
  std::map<GroupId, Members> groups;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& server = map.servers[id];
    if (server.incarnation != 0 && !server.forgotten && !server.draining)
      groups[server.group].push_back(static_cast<ServerId>(id));
  }
  return groups;
}

class Regrouper {
 public:
  explicit Regrouper(ClusterMap& map)
      : map_(map), domains_(map.servers), groups_(members_by_group(map)) {
    for (const auto& [id, members] : groups_) servers_ += members.size();
  }

  void run() {
    if (groups_.empty()) return;
    for (std::size_t id = map_.group_count(); id-- > 0;) merge_if_small(static_cast<GroupId>(id));
    for (const auto& [id, members] : std::map(groups_)) {
      if (members.size() > map_.group_size * 3U / 2) split(id, members);
    }
    if (groups_.size() == 1) return;
    for (bool has_traded = true; std::exchange(has_traded, false);) {
      for (auto& [id, members] : groups_) has_traded |= trade(members);
    }
    for (const auto& [id, members] : groups_) add_bands(id, members);
  }

 private:
  [[nodiscard]] std::vector<BandId> bands_of(GroupId group) const {
    std::vector<BandId> bands;
    for (std::size_t band = 0; band < bands_for(map_.shards.size()); ++band) {
      if (map_.home_of(static_cast<BandId>(band)) == group)
        bands.push_back(static_cast<BandId>(band));
    }
    return bands;
  }

  [[nodiscard]] std::size_t bands_due(const Members& members) const {
    return std::min(bands_for(members.size() * kShardsPerPartner * map_.group_size),
                    kMaxBands * members.size() / servers_);
  }

  void give(BandId band, GroupId group) {
    map_.homes.resize(bands_for(map_.shards.size()));
    const GroupId old = std::exchange(map_.homes[band], group);
    for (std::size_t id = std::size_t{band} * kBandShards;
         id < map_.shards.size() && band_of(id) == band; ++id) {
      if (map_.shards[id].group == old) map_.shards[id].group = group;
    }
  }

  // Its servers and shards go together, so only evening out the load moves any copy.
  void merge_if_small(GroupId id) {
    auto small = groups_.extract(id);
    if (small && (groups_.empty() || small.mapped().size() > map_.group_size / 2U)) {
      groups_.insert(std::move(small));
      return;
    }
    auto& [successor, members] =
        *std::ranges::min_element(groups_, {}, [](const auto& each) { return each.second.size(); });
    if (small) members.insert(members.end(), small.mapped().begin(), small.mapped().end());
    for (const BandId band : bands_of(id)) give(band, successor);
    for (ServerEntry& server : map_.servers) {
      if (server.group == id) server.group = successor;
    }
    for (ShardConfig& shard : map_.shards) {
      if (shard.group == id) shard.group = successor;
    }
  }

  // Dealing the servers out in order gives each part its share of every rack and size. The oldest
  // bands stay together, since the regions that a lone group made are hashed over all of them.
  void split(GroupId id, Members members) {
    std::ranges::stable_sort(members, {}, [&](ServerId server) {
      return std::pair(map_.servers[server].rack.empty() && map_.servers[server].host.empty()
                           ? map_.servers.size()
                           : domains_.rack(server),
                       map_.servers[server].capacity_blocks);
    });
    const std::size_t parts = std::max<std::size_t>(2, members.size() / map_.group_size);
    const std::vector<BandId> bands = bands_of(id);
    groups_.erase(id);
    std::size_t dealt = 0;
    std::size_t given = 0;
    for (std::size_t part = 0; part < parts; ++part) {
      GroupId group = part == 0 ? id : 0;
      while (groups_.contains(group)) ++group;
      Members& own = groups_[group];
      for (std::size_t place = part; place < members.size(); place += parts) {
        own.push_back(members[place]);
        map_.servers[members[place]].group = group;
      }
      dealt += own.size();
      const std::size_t end =
          std::max(given + bands_due(own), bands.size() * dealt / members.size());
      for (; given < std::min(end, bands.size()); ++given) give(bands[given], group);
    }
  }

  [[nodiscard]] std::size_t beside(ServerId server, const Members& members) const {
    return std::ranges::count(members, domains_.rack(server),
                              [&](ServerId other) { return domains_.rack(other); });
  }

  // A rack can hold only half of a group's copies, so it should have no more of its servers. Each
  // trade lessens the number of pairs that share both a rack and a group, so trading ends.
  bool trade(Members& members) {
    ServerId& ours = *std::ranges::max_element(
        members, {}, [&](ServerId server) { return std::pair(beside(server, members), server); });
    if (2 * beside(ours, members) <= members.size() + 1) return false;
    for (auto& [id, others] : groups_) {
      for (ServerId& theirs : others) {
        if (beside(ours, members) + beside(theirs, others) <=
            beside(ours, others) + beside(theirs, members) + 2) {
          continue;
        }
        std::swap(map_.servers[ours].group, map_.servers[theirs].group);
        std::swap(ours, theirs);
        return true;
      }
    }
    return false;
  }

  void add_bands(GroupId id, const Members& members) {
    const auto takes_copies = [&](ServerId server) { return map_.servers[server].takes_copies(); };
    if (std::ranges::count_if(members, takes_copies) < 2) return;
    for (std::size_t has = bands_of(id).size(); has < bands_due(members); ++has) {
      const std::size_t band = bands_for(map_.shards.size());
      if (band == kMaxBands) return;
      // A short last band is completed first.
      map_.shards.resize(band * kBandShards,
                         {.group = map_.home_of(static_cast<BandId>(band - 1))});
      map_.shards.resize((band + 1) * kBandShards);
      give(static_cast<BandId>(band), id);
    }
  }

  ClusterMap& map_;
  Domains domains_;
  std::map<GroupId, Members> groups_;
  std::size_t servers_ = 0;
};

}  // namespace

GroupId group_for(const ServerEntry& newcomer, const ClusterMap& map) {
  const std::map<GroupId, Members> groups = members_by_group(map);
  const auto need = [&](const auto& group) {
    std::pair<int, int> at_work_and_in_rack;
    for (const ServerId id : group.second) {
      at_work_and_in_rack.first += stays(map.servers[id]) ? 1 : 0;
      at_work_and_in_rack.second += map.servers[id].rack == newcomer.rack ? 1 : 0;
    }
    return at_work_and_in_rack;
  };
  return groups.empty() ? 0 : std::ranges::min_element(groups, {}, need)->first;
}

void regroup(ClusterMap& map) { Regrouper(map).run(); }

std::vector<bool> busy_groups(const ClusterMap& map) {
  std::vector<bool> busy(map.group_count());
  for (const ShardConfig& shard : map.shards) {
    // A shard that found no backup is no reason to wait: moving others may make room for it.
    if (shard.backup == kNoServer ? map.servers[shard.primary].up : is_whole(map, shard)) continue;
    busy[map.servers[shard.primary].group] = true;
    if (shard.backup != kNoServer) busy[map.servers[shard.backup].group] = true;
  }
  return busy;
}

}  // namespace ff
