#include "controller/cooling.h"

#include <cmath>

#include "controller/capacity.h"
#include "controller/groups.h"

namespace ff {
namespace {

// A group is hot once its links are this full on average. Bursts then fill some of them.
constexpr double kHot = 0.5;
// Moving is worth it only to a group that is at most this part as hot.
constexpr double kCooler = 0.6;
// Shards go home if they would leave it this cool, even at their peaks.
constexpr double kCalm = kHot / 2;
// Peaks and totals last this many times longer than the present rate: ten minutes by default.
constexpr double kMemory = 1200;

class Cooler {
 public:
  Cooler(ClusterMap& map, const Holdings& holdings, const Heats& heats)
      : map_(map),
        room_(map.servers, map.shards, holdings),
        heats_(heats),
        groups_(map.group_count()) {
    for (const ServerEntry& server : map.servers) {
      if (!stays(server)) continue;
      ++groups_[server.group].servers;
      groups_[server.group].free_blocks += static_cast<std::int64_t>(usable_blocks(server));
    }
    for (std::size_t index = 0; index < map.shards.size(); ++index) {
      const auto id = static_cast<ShardId>(index);
      count(id, 1);
      groups_[map.shards[id].group].shards.push_back(id);
    }
    const std::vector<bool> busy = busy_groups(map);
    for (std::size_t id = 0; id < groups_.size(); ++id) {
      if (!busy[id] && groups_[id].servers >= 2) ready_.push_back(static_cast<GroupId>(id));
    }
  }

  // The hottest group goes first, and takes as few helpers as it needs: each one adds to the
  // servers that its regions' batches ask.
  void lend() {
    const auto heat_of = [&](GroupId id) { return heat(id); };
    std::ranges::stable_sort(ready_, std::greater(), heat_of);
    for (const GroupId hot : ready_) {
      while (heat(hot) > kHot) {
        const GroupId cool = std::ranges::min(ready_, {}, heat_of);
        if (heat(cool) > kCooler * heat(hot) || !even_out(hot, cool)) break;
      }
    }
  }

  void take_back() {
    for (const GroupId group : ready_) {
      for (const ShardId id : groups_[group].shards) {
        const GroupId home = map_.home_of(band_of(id));
        const Group& own = groups_[home];
        if (home != group && map_.shards[id].group == group &&
            std::ranges::count(ready_, home) != 0 &&
            own.peak_links + heats_[id].peak_links <= kCalm * own.servers &&
            own.free_blocks >= room_.blocks(id)) {
          move(id, home);
        }
      }
    }
  }

 private:
  struct Group {
    int servers = 0;
    std::int64_t free_blocks = 0;
    double links = 0;
    double peak_links = 0;
    std::vector<ShardId> shards;  // As they were before this round.
  };

  [[nodiscard]] double heat(GroupId id, double more_links = 0) const {
    return (groups_[id].links + more_links) / groups_[id].servers;
  }

  void count(ShardId id, int sign) {
    Group& group = groups_[map_.shards[id].group];
    group.free_blocks -= sign * room_.blocks(id);
    group.links += sign * heats_[id].links;
    group.peak_links += sign * heats_[id].peak_links;
  }

  void move(ShardId id, GroupId to) {
    count(id, -1);
    map_.shards[id].group = to;
    count(id, 1);
  }

  // Those that have not moved in this round, with the most traffic for their size first.
  [[nodiscard]] std::vector<ShardId> hottest_first(GroupId group) const {
    std::vector<ShardId> shards = groups_[group].shards;
    std::erase_if(shards, [&](ShardId id) { return map_.shards[id].group != group; });
    std::ranges::stable_sort(shards, std::greater(), [&](ShardId id) {
      return heats_[id].links / static_cast<double>(room_.blocks(id) + 1);
    });
    return shards;
  }

  // It has served as much as moving its copies costs. So a burst moves nothing, and moves can at
  // worst double the traffic.
  [[nodiscard]] bool is_worth_moving(ShardId id) const {
    return heats_[id].bytes > 2.0 * kBlockBytes * static_cast<double>(room_.blocks(id));
  }

  // False if it moved nothing. A helper that is full gives its coldest shards in exchange.
  bool even_out(GroupId hot, GroupId cool) {
    const std::vector<ShardId> shards = hottest_first(hot);
    std::vector<ShardId> spare = hottest_first(cool);
    const double least = groups_[hot].links / static_cast<double>(2 * shards.size() + 1);
    bool has_moved = false;
    for (const ShardId id : shards) {
      double links = heats_[id].links;
      std::int64_t blocks = room_.blocks(id);
      std::size_t kept = spare.size();
      for (; blocks > std::max<std::int64_t>(groups_[cool].free_blocks, 0) && kept > 0; --kept) {
        links -= heats_[spare[kept - 1]].links;
        blocks -= room_.blocks(spare[kept - 1]);
      }
      if (kept == 0 && !spare.empty()) continue;
      if (!is_worth_moving(id) || links < least || heat(cool, links) > heat(hot, -links)) continue;
      move(id, cool);
      for (; spare.size() > kept; spare.pop_back()) move(spare.back(), hot);
      has_moved = true;
    }
    return has_moved;
  }

  ClusterMap& map_;
  Room room_;
  const Heats& heats_;
  std::vector<Group> groups_;
  std::vector<GroupId> ready_;  // They can take part in moves now.
};

}  // namespace

void HeatMeter::note(const Heartbeat& heartbeat) {
  if (!(heartbeat.link_gbps > 0)) return;
  for (const auto& [shard, bytes] : heartbeat.served) {
    if (shard >= heats_.size()) continue;
    heats_[shard].bytes += static_cast<double>(bytes);
    heats_[shard].links += 8 * static_cast<double>(bytes) / heartbeat.link_gbps / quick_ns_;
  }
}

void HeatMeter::tick(std::size_t shards, Nanos now) {
  const double periods = static_cast<double>(now - std::exchange(ticked_at_, now)) / quick_ns_;
  const double quick = std::exp(-periods);
  const double slow = std::exp(-periods / kMemory);
  for (ShardHeat& heat : heats_) {
    heat.links *= quick;
    heat.peak_links = std::max(heat.peak_links * slow, heat.links);
    heat.bytes *= slow;
  }
  heats_.resize(shards);
}

ClusterMap cool(const ClusterMap& map, const Holdings& holdings, const Heats& heats) {
  ClusterMap next = map;
  Cooler cooler(next, holdings, heats);
  cooler.lend();
  cooler.take_back();
  if (next.shards != map.shards) ++next.epoch;
  return next;
}

}  // namespace ff
