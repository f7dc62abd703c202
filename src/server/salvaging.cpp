#include "server/salvaging.h"

namespace ff {

bool Salvaging::clears_write(ShardId shard, RegionId region) {
  if (replica_.map().shards[shard].may_write(region)) return true;
  has_news_ |= rewrites_.insert({shard, region}).second;
  return false;
}

bool Salvaging::is_current(const Salvage& salvage) const {
  const ClusterMap& map = replica_.map();
  return Recovery{salvage.shard, salvage.reset_epoch, salvage.era_end}.is_open_in(map) &&
         !map.shards[salvage.shard].is_lost_since(salvage.era_end, salvage.block.key.region);
}

bool Salvaging::store(const Salvage& salvage) {
  const ShardId shard = salvage.shard;
  const BlockCopy& saved = salvage.block;
  // The era's other copy may lack this one's last write, and must not undo it after a next reset.
  if (saved.doubtful && !clears_write(shard, saved.key.region)) return false;
  if (replica_.refusal_of_new_block(shard) || !replica_.is_intact(saved.key, saved.crc, saved.data))
    return false;
  BlockCopy copy{.key = saved.key,
                 .version = {replica_.map().shards[shard].epoch, 1},
                 .crc = saved.crc,
                 .doubtful = true,
                 .data = saved.data};
  copy.debts = saved.debts;
  renumber(std::as_writable_bytes(std::span(copy.debts)), copy.version.sequence);
  return replica_.receive(shard, copy);
}

void Salvaging::report(const Recovery& recovery) {
  has_news_ |= recoveries_.insert(recovery).second;
}

void Salvaging::add_to(Heartbeat& heartbeat) {
  const ClusterMap& map = replica_.map();
  std::erase_if(rewrites_, [&](const ShardRegion& rewrite) {
    return map.shards[rewrite.shard].may_write(rewrite.region) || map.is_deleted(rewrite.region);
  });
  std::erase_if(recoveries_, [&](const Recovery& recovery) { return !recovery.is_open_in(map); });
  heartbeat.rewrites.assign(rewrites_.begin(), rewrites_.end());
  heartbeat.recoveries.assign(recoveries_.begin(), recoveries_.end());
}

}  // namespace ff
