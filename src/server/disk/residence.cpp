#include "server/disk/residence.h"

namespace ff {

bool Residence::is_loaded_in(ShardId place, const Segment& segment) const {
  const auto found = loaded_.find(segment);
  return found != loaded_.end() && found->second.lock() == replica_.store.index_of(place);
}

bool Residence::has_gaps(const Segment& segment) const {
  return omissions_.contains(segment) ||
         (replica_.map().shards[segment.shard].is_lost(segment.region) &&
          !is_loaded_in(segment.shard, segment));
}

bool Residence::is_whole(const Segment& segment, Epoch sealed_epoch) const {
  const ClusterMap& map = replica_.map();
  if (!replica_.is_member() || map.epoch < sealed_epoch || segment.shard >= map.shards.size() ||
      map.is_deleted(segment.region)) {
    return false;
  }
  const ShardConfig& config = map.shards[segment.shard];
  const ServerId self = replica_.options.id;
  return (config.is_full_copy(self) || config.base_with(sealed_epoch) == self) &&
         !has_gaps(segment);
}

bool Residence::needs_loading(const Segment& segment) const {
  return place_of(segment.shard) == kStandInShard ? !is_loaded_in(kStandInShard, segment)
                                                  : has_gaps(segment);
}

std::vector<std::uint32_t> Residence::blocks_of(const Segment& segment) const {
  const BlockStore& store = replica_.store;
  std::vector<std::uint32_t> blocks;
  for (auto key = store.next_key(segment.shard, {segment.region, segment.first});
       key && *key <= BlockKey{segment.region, segment.last};
       key = store.next_key(segment.shard, *key)) {
    do {
      if (store.find(segment.shard, *key)->written()) blocks.push_back(key->block);
    } while (++key->block % kExtentBlocks != 0);
  }
  return blocks;
}

void Residence::note_loaded(const Segment& segment) {
  loaded_[segment] = home_of(segment.shard);
  if (place_of(segment.shard) == segment.shard) forget_omission(segment);
}

void Residence::add(Omission omission) {
  const Segment segment = omission.segment;
  if (omissions_.emplace(segment, std::move(omission)).second) {
    ++replica_.omissions[segment.shard][segment.region];
  }
}

void Residence::give_up(const Segment& segment) {
  const auto found = omissions_.find(segment);
  if (found == omissions_.end() || place_of(segment.shard) != segment.shard) return;
  for (const auto& [first, count] : found->second.runs) {
    for (BlockKey key{segment.region, first}; key.block < first + count; ++key.block) {
      if (replica_.store.at(segment.shard, key).written()) continue;
      BlockCopy damaged = replica_.blank(key);
      damaged.version = found->second.latest;
      damaged.crc = ~damaged.crc;
      if (!replica_.store.apply(segment.shard, damaged)) return;
    }
  }
  forget_omission(segment);
}

void Residence::forget_omission(Segment segment) {
  if (omissions_.erase(segment) == 0) return;
  auto& counts = replica_.omissions[segment.shard];
  if (--counts[segment.region] == 0) counts.erase(segment.region);
  if (!counts.empty()) return;
  replica_.omissions.erase(segment.shard);
  replica_.is_view_outdated = true;
}

void Residence::remove_regions(RegionId first, RegionId below) {
  loaded_.erase(loaded_.lower_bound({first}), loaded_.lower_bound({below}));
  for (auto each = omissions_.lower_bound({first});
       each != omissions_.end() && each->first.region < below;
       each = omissions_.lower_bound({first})) {
    forget_omission(each->first);
  }
}

}  // namespace ff
