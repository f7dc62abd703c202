#include "server/block_store.h"

#include "base/checksum.h"
#include "base/invariant.h"

namespace ff {
namespace {

constexpr int kSweepExtents = 16;
// Frames for writes that wait for their turn. A full server must still take overwrites.
constexpr std::uint64_t kQueuedWrites = 1 << 16;

BlockKey extent_start(BlockKey key) { return {key.region, key.block - key.block % kExtentBlocks}; }

}  // namespace

BlockStore::BlockStore(std::uint64_t capacity, std::size_t block_bytes,
                       std::function<void()> recall)
    : capacity_(capacity), frames_(capacity + kQueuedWrites, block_bytes, std::move(recall)) {}

Block& BlockStore::at(ShardId shard, BlockKey key) {
  if (shard >= shards_.size()) shards_.resize(shard + 1);
  auto& extent = shards_[shard].extents[extent_start(key)];
  if (!extent) {
    extent = std::make_unique<Extent>();
    extent->fill({.shard = shard});
    shards_[shard].starts.insert(extent_start(key));
    regions_.insert(key.region);
  }
  return (*extent)[key.block % kExtentBlocks];
}

BlockCopy BlockStore::copy_of(BlockKey key, const Block& block) const {
  const Bytes data = frames_.at(block.frame);
  return {.key = key,
          .version = block.version(),
          .crc = block.written() ? block.crc : checksum(key, data),
          .doubtful = block.doubtful,
          .write = block.doubtful ? doubts_.at(key) : WriteId{},
          .data = data};
}

std::optional<BlockCopy> BlockStore::next(ShardId shard, BlockKey from) const {
  if (shard >= shards_.size()) return std::nullopt;
  const auto& [extents, starts, blocks] = shards_[shard];
  auto start = starts.lower_bound(extent_start(from));
  while (start != starts.end()) {
    if (!regions_.contains(start->region)) {  // Deleted, and not swept yet.
      start = starts.lower_bound({start->region + 1, 0});
      continue;
    }
    const Extent& extent = *extents.at(*start);
    for (std::uint32_t i = 0; i < kExtentBlocks; ++i) {
      const BlockKey key{start->region, start->block + i};
      if (key >= from && extent[i].written()) return copy_of(key, extent[i]);
    }
    ++start;
  }
  return std::nullopt;
}

void BlockStore::install(Block& block, const BlockCopy& copy, FramePool::Id frame) {
  FF_ASSERT(copy.version > block.version());
  if (!block.written()) {
    FF_ASSERT(room() > 0);
    ++size_;
    ++shards_[block.shard].blocks;
  }
  frames_.release(std::exchange(block.frame, frame));
  block.epoch = copy.version.epoch;
  block.sequence = copy.version.sequence;
  block.crc = copy.crc;
  block.has_sums = false;
  clear_doubt(copy.key, block);
  block.doubtful = copy.doubtful;
  if (copy.doubtful) doubts_[copy.key] = copy.write;
}

bool BlockStore::apply(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  if (copy.version == block.version() && !copy.doubtful) clear_doubt(copy.key, block);
  if (copy.version == block.version()) mend(shard, copy);
  if (copy.version <= block.version()) return true;
  if (!block.written() && room() == 0) {
    if (!is_sweeping()) short_.insert(shard);
    return false;
  }
  const auto frame = frames_.store(copy.data);
  if (frame) install(block, copy, *frame);
  return frame.has_value();
}

void BlockStore::mend(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  if (!block.written() || copy.version != block.version() ||
      checksum(copy.key, frames_.at(block.frame)) == block.crc ||
      copy.data.size() != frames_.at(block.frame).size() ||
      checksum(copy.key, copy.data) != copy.crc) {
    return;
  }
  if (const auto frame = frames_.store(copy.data)) {
    frames_.release(std::exchange(block.frame, *frame));
    block.crc = copy.crc;
    block.has_sums = false;
  }
}

void BlockStore::restamp(BlockKey key, Block& block, Epoch epoch) {
  FF_ASSERT(block.written() && epoch >= block.epoch);
  block.epoch = epoch;
  if (!block.doubtful) doubts_[key] = {};
  block.doubtful = true;
}

void BlockStore::clear_doubt(BlockKey key, Block& block) {
  if (block.doubtful) doubts_.erase(key);
  block.doubtful = false;
}

void BlockStore::drop_shard(ShardId shard) {
  short_.erase(shard);
  if (shard >= shards_.size() || shards_[shard].starts.empty()) return;
  const Shard& dropped = dropped_.emplace_back(std::exchange(shards_[shard], {}));
  absl::erase_if(doubts_, [&](const auto& doubt) {
    return dropped.extents.contains(extent_start(doubt.first));
  });
}

void BlockStore::drop_deleted_regions(const ClusterMap& map) {
  absl::erase_if(regions_, [&](RegionId region) {
    if (!map.is_deleted(region)) return false;
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
      if (!shards_[shard].starts.empty()) deleted_.emplace_back(shard, region);
    }
    absl::erase_if(doubts_, [&](const auto& doubt) { return doubt.first.region == region; });
    return true;
  });
}

void BlockStore::sweep() {
  for (int step = 0; step < kSweepExtents && is_sweeping(); ++step) {
    if (!deleted_.empty()) {
      const auto [shard, region] = deleted_.back();
      if (!free_extent(shards_[shard], region, region)) deleted_.pop_back();
    } else if (!free_extent(dropped_.back(), 0, std::numeric_limits<RegionId>::max())) {
      dropped_.pop_back();
    }
  }
}

bool BlockStore::free_extent(Shard& shard, RegionId first, RegionId last) {
  const auto start = shard.starts.lower_bound({first, 0});
  if (start == shard.starts.end() || start->region > last) return false;
  const auto extent = shard.extents.extract(*start);
  for (const Block& block : *extent.mapped()) {
    if (!block.written()) continue;
    frames_.release(block.frame);
    --shard.blocks;
    --size_;
    short_.clear();
  }
  shard.starts.erase(start);
  FF_ASSERT(!shard.starts.empty() || shard.blocks == 0);
  return true;
}

std::vector<Holding> BlockStore::holdings() const {
  std::vector<Holding> all;
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const Holding holding{shard, shards_[shard].blocks, short_.contains(shard)};
    if (holding.blocks != 0 || holding.is_short) all.push_back(holding);
  }
  return all;
}

std::size_t BlockStore::bookkeeping_bytes() const {
  constexpr std::size_t kTreeBytesPerKey = 2 * sizeof(BlockKey);  // Nodes are at least half full.
  std::size_t bytes = 0;
  for (const auto& [extents, starts, blocks] : shards_) {
    bytes += extents.size() * (sizeof(Extent) + kTreeBytesPerKey) +
             extents.capacity() * (sizeof(*extents.begin()) + 1);
  }
  return bytes;
}

}  // namespace ff
