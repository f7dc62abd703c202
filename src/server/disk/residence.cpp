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
  const std::uint32_t blocks = omission.blocks();
  if (!omissions_.emplace(segment, std::move(omission)).second) return;
  ++replica_.omissions[segment.shard][segment.region];
  unloaded_[segment] = blocks;
  unloaded_by_shard_[segment.shard] += blocks;
}

void Residence::on_map() {
  std::uint64_t kept = 0;
  for (const auto& [shard, blocks] : unloaded_by_shard_) kept += keeps_room_for(shard) ? blocks : 0;
  replica_.store.keep_room(kept);
}

void Residence::add_to(std::vector<Holding>& holdings) const {
  for (const auto& [shard, blocks] : unloaded_by_shard_) {
    if (!has_part(shard)) continue;
    auto held = std::ranges::lower_bound(holdings, shard, {}, &Holding::shard);
    if (held == holdings.end() || held->shard != shard) held = holdings.insert(held, {shard});
    held->blocks += blocks;
  }
}

// What it loads to stand in is dropped again when that room is needed.
bool Residence::has_room_for(const Segment& segment) const {
  const bool may_take_kept_room =
      omissions_.contains(segment) || place_of(segment.shard) == kStandInShard;
  return (may_take_kept_room ? replica_.store.room_to_load() : replica_.store.room()) != 0;
}

bool Residence::load(const Segment& segment, const BlockCopy& copy) {
  const ShardId place = place_of(segment.shard);
  const auto left = unloaded_.find(segment);
  const bool was_left_out = place == segment.shard && left != unloaded_.end() && left->second != 0;
  if (!has_room_for(segment) ||
      !replica_.store.load(place, copy, was_left_out && keeps_room_for(segment.shard))) {
    return false;
  }
  if (was_left_out) {
    --left->second;
    --unloaded_by_shard_[segment.shard];
  }
  return true;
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
      if (!load(segment, damaged)) return;
    }
  }
  forget_omission(segment);
}

void Residence::forget_omission(Segment segment) {
  if (omissions_.erase(segment) == 0) return;
  const std::uint32_t left = unloaded_.extract(segment).mapped();
  unloaded_by_shard_[segment.shard] -= left;
  if (keeps_room_for(segment.shard)) replica_.store.keep_room(replica_.store.kept_room() - left);
  auto& counts = replica_.omissions[segment.shard];
  if (--counts[segment.region] == 0) counts.erase(segment.region);
  if (!counts.empty()) return;
  replica_.omissions.erase(segment.shard);
  unloaded_by_shard_.erase(segment.shard);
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
