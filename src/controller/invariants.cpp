#include "controller/invariants.h"

#include "base/invariant.h"

namespace ff {
namespace {

class Step {
 public:
  Step(const ClusterMap& map, const News& news, const ClusterMap& next)
      : map_(map), news_(news), next_(next) {}

  void check(ShardId id) const {
    const ShardConfig& old = map_.shards[id];
    const ShardConfig& shard = next_.shards[id];
    const auto report = news_.filled.find(id);
    const bool filled = old.filling && report != news_.filled.end() && report->second == old.epoch;
    check_shape(shard);
    check_epoch(id, old, shard);
    for (const ServerId server : {shard.primary, shard.backup}) {
      FF_ASSERT(server == kNoServer || !shard.holds_blocks(server) ||
                !next_.servers[server].forgotten || next_.servers[server].incarnation != 0);
    }
    if (shard.reset_epoch != old.reset_epoch) {
      FF_ASSERT(!has_every_write(old, old.primary, filled));
      FF_ASSERT(!has_every_write(old, old.backup, filled) && !can_merge(old));
    } else {
      check_copies(old, shard, filled);
    }
  }

 private:
  static void check_shape(const ShardConfig& shard) {
    FF_ASSERT(!shard.filling || shard.backup != kNoServer);
    FF_ASSERT(!shard.merging || (shard.filling && !shard.bases.empty()));
    FF_ASSERT(!shard.primary_gone || shard.merging);
    FF_ASSERT(shard.bases.empty() ? shard.base_epoch == 0
                                  : shard.filling || shard.backup == kNoServer);
  }

  void check_epoch(ShardId id, const ShardConfig& old, const ShardConfig& shard) const {
    const bool is_same = shard.primary == old.primary && shard.backup == old.backup &&
                         shard.merging == old.merging && shard.reset_epoch == old.reset_epoch &&
                         !is_replaced(shard.primary) && !is_replaced(shard.backup) &&
                         !news_.given_up.contains(id) && !merges_without_a_base(old, shard);
    FF_ASSERT(shard.epoch == (is_same ? old.epoch : next_.epoch));
  }

  // Nothing is taken for a copy that isn't one, and nothing is let go that a merge could need.
  void check_copies(const ShardConfig& old, const ShardConfig& shard, bool filled) const {
    for (const ServerId id : {shard.primary, shard.backup}) {
      FF_ASSERT(id == kNoServer || !shard.is_full_copy(id) || has_every_write(old, id, filled));
    }
    for (const ServerId base : shard.bases) FF_ASSERT(old.has_role(base) && !is_gone(base));
    if (shard.backup != kNoServer && !old.has_role(shard.backup)) {
      FF_ASSERT(next_.servers[shard.backup].takes_copies());
    }
    if (!filled && can_merge(old)) {
      for (const ServerId base : old.bases) FF_ASSERT(shard.is_base(base));
      FF_ASSERT(old.backup == kNoServer || shard.has_role(old.backup));
    }
    for (const ServerId id : {old.primary, old.backup}) {
      FF_ASSERT(!has_every_write(old, id, filled) || shard.has_role(id));
    }
  }

  [[nodiscard]] bool is_expelled(ServerId id) const {
    return id < map_.servers.size() && map_.servers[id].forgotten &&
           map_.servers[id].incarnation != next_.servers[id].incarnation;
  }
  [[nodiscard]] bool is_replaced(ServerId id) const {
    return news_.joins.contains(id) || is_expelled(id);
  }
  [[nodiscard]] bool is_gone(ServerId id) const {
    const auto join = news_.joins.find(id);
    if (join == news_.joins.end() || is_expelled(id)) return is_expelled(id);
    return id >= map_.servers.size() || join->second.resumes != map_.servers[id].incarnation;
  }
  [[nodiscard]] bool has_every_write(const ShardConfig& old, ServerId id, bool filled) const {
    const bool has_filled = filled && id == old.backup && !is_replaced(id);
    return id != kNoServer && !is_gone(id) && (old.is_full_copy(id) || has_filled);
  }
  [[nodiscard]] bool can_merge(const ShardConfig& old) const {
    return !old.bases.empty() && !is_gone(old.backup) &&
           std::ranges::none_of(old.bases, [this](ServerId id) { return is_gone(id); });
  }

  const ClusterMap& map_;
  const News& news_;
  const ClusterMap& next_;
};

}  // namespace

void check_step(const ClusterMap& map, const News& news, const ClusterMap& next) {
  if (!checks_invariants()) return;
  FF_ASSERT(next.is_well_formed() && next.cluster_id == map.cluster_id);
  FF_ASSERT(next.shards.size() >= map.shards.size() && next.servers.size() >= map.servers.size());
  FF_ASSERT(next.founding_shards() == map.founding_shards());
  const Step step(map, news, next);
  for (std::size_t id = 0; id < map.shards.size(); ++id) step.check(static_cast<ShardId>(id));
}

}  // namespace ff
