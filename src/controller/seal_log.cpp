#include "controller/seal_log.h"

#include "controller/footprint.h"

namespace ff {
namespace {

// 4 MiB on average. Longer ones need fewer syncs, and keep a read waiting longer after a restart.
// Files are found by their ranges, so a region must always get the same span.
constexpr std::uint32_t kSegmentBlocks = 1024;
// A longer region is taken to have an extent in every shard that it is hashed over.
constexpr std::uint32_t kMostCountedBlocks = 1024 * kExtentBlocks;

std::size_t fewest_shards(const RegionInfo& region) {
  if (!region.shards.empty()) return region.shards.size();
  std::size_t fewest = region.stretches.empty() ? region.hashed_shards : ClusterMap::kMaxShards;
  for (const Stretch& stretch : region.stretches) {
    std::size_t shards = stretch.slices.empty() ? region.hashed_shards : 0;
    for (const Slice& slice : stretch.slices) shards += slice.shard_count();
    fewest = std::min(fewest, shards);
  }
  return fewest;
}

}  // namespace

Seal make_seal(const RegionInfo& region, std::uint32_t count, const ClusterMap& map) {
  RegionInfo placed = region;
  if (placed.hashed_shards == 0) placed.hashed_shards = map.founding_shards();
  Seal seal{seal_number(count, region.id), region.key, region.sealed_epoch,
            static_cast<std::uint32_t>(region.blocks()),
            static_cast<std::uint32_t>(fewest_shards(placed) * kSegmentBlocks)};
  if (seal.blocks > kMostCountedBlocks) {
    seal.shards = shards_of(region, map);
  } else {
    for (std::uint32_t extent = 0; region.extents.start_of(extent) < seal.blocks; ++extent) {
      seal.shards.push_back(placed.shard_of_extent(extent, map.shards.size()));
    }
  }
  std::ranges::sort(seal.shards);
  seal.shards.erase(std::unique(seal.shards.begin(), seal.shards.end()), seal.shards.end());
  seal.shards.shrink_to_fit();
  return seal;
}

void SealLog::restart(std::vector<Seal> all) {
  SealLog fresh;
  fresh.add(std::move(all));
  const std::lock_guard lock(mutex_);
  seals_.swap(fresh.seals_);
  numbers_.swap(fresh.numbers_);
  blocks_ = fresh.blocks_;
}

void SealLog::add(std::vector<Seal> seals) {
  const std::lock_guard lock(mutex_);
  for (Seal& seal : seals) {
    const SealNumber number = numbers_[seal.region()] = seal.number;
    blocks_ = blocks_ - seals_[number].blocks + seal.blocks;
    seals_[number] = std::move(seal);
  }
}

void SealLog::remove(std::span<const RegionId> regions) {
  const std::lock_guard lock(mutex_);
  for (const RegionId region : regions) {
    if (const auto number = numbers_.extract(region)) {
      blocks_ -= seals_.extract(number.mapped()).mapped().blocks;
    }
  }
}

std::uint64_t SealLog::blocks() const {
  const std::lock_guard lock(mutex_);
  return blocks_;
}

std::optional<Seal> SealLog::find(RegionId region) const {
  const std::lock_guard lock(mutex_);
  const auto found = numbers_.find(region);
  return found == numbers_.end() ? std::nullopt : std::optional(seals_.at(found->second));
}

SealNumber SealLog::latest(SealNumber up_to) const {
  const std::lock_guard lock(mutex_);
  const auto next = seals_.upper_bound(up_to);
  return next == seals_.begin() ? 0 : std::prev(next)->first;
}

std::optional<Seals> SealLog::after(const DiskReport& report) const {
  // These bound a step of the controller, and one of the server.
  constexpr int kMostLooks = 8192;
  constexpr std::size_t kMostShards = 2048;
  const std::lock_guard lock(mutex_);
  auto next = seals_.upper_bound(report.heard);
  if (!report.has_disk || next == seals_.end()) return std::nullopt;
  Seals message{.bands = static_cast<std::uint32_t>(report.bands.size()), .after = report.heard};
  const auto is_followed = [&](ShardId shard) {
    return std::ranges::binary_search(report.bands, band_of(shard));
  };
  std::size_t shards = 0;
  for (int looks = 0; next != seals_.end() && looks < kMostLooks && shards < kMostShards;
       ++looks, ++next) {
    message.up_to = next->first;
    if (std::ranges::none_of(next->second.shards, is_followed)) continue;
    shards += message.seals.emplace_back(next->second).shards.size();
  }
  return message;
}

}  // namespace ff
