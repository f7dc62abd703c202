#include "server/block_store.h"

#include "base/checksum.h"
#include "base/invariant.h"
#include "server/patching.h"

namespace ff {
namespace {

constexpr int kSweepExtents = 16;

BlockKey extent_start(BlockKey key) { return {key.region, key.block - key.block % kExtentBlocks}; }

}  // namespace

BlockStore::BlockStore(std::uint64_t capacity, std::size_t block_bytes,
                       std::function<void()> recall)
    : capacity_(capacity), frames_(capacity + 1, block_bytes, std::move(recall)) {}

Block& BlockStore::at(ShardId shard, BlockKey key) {
  if (shard >= shards_.size()) shards_.resize(shard + 1);
  auto& extent = shards_[shard].extents[extent_start(key)];
  if (!extent) {
    extent = std::make_unique<Extent>();
    shards_[shard].starts.insert(extent_start(key));
    regions_.insert(key.region);
  }
  return (*extent)[key.block % kExtentBlocks];
}

BlockCopy BlockStore::copy_of(BlockKey key, const Block& block) const {
  const Bytes data = block.written() ? frames_.at(block.frame) : frames_.zeros();
  if (!block.is_lent) block.is_lent = true;  // A write would move its cache line.
  return {.key = key,
          .version = block.version(),
          .crc = block.written() ? block.crc : checksum(key, data),
          .doubtful = block.doubtful,
          .data = data};
}

BlockCopy BlockStore::copy_with_writes(ShardId shard, BlockKey key, const Block& block) const {
  BlockCopy copy = copy_of(key, block);
  copy.writes = log_.writes_in(shard, key);
  return copy;
}

std::optional<BlockCopy> BlockStore::next(ShardId shard, BlockKey from) const {
  const auto key = next_key(shard, from);
  if (!key) return std::nullopt;
  const Extent& extent = *shards_[shard].extents.at(extent_start(*key));
  return copy_with_writes(shard, *key, extent[key->block % kExtentBlocks]);
}

std::optional<BlockKey> BlockStore::next_key(ShardId shard, BlockKey from) const {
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
      if (key >= from && extent[i].written()) return key;
    }
    ++start;
  }
  return std::nullopt;
}

bool BlockStore::renew_frame(ShardId shard, Block& block) {
  if (!block.written() && room() == 0) {
    if (!is_sweeping()) short_.insert(shard);
    return false;
  }
  block.has_sums = false;
  if (block.written() && !block.is_lent) return true;
  const auto frame = frames_.take();
  if (!frame) return false;
  if (!block.written()) {
    ++size_;
    ++shards_[shard].blocks;
  }
  frames_.release(std::exchange(block.frame, *frame));
  block.is_lent = false;
  return true;
}

bool BlockStore::patch(Block& block, const BlockPatches& patches, PatchOp op,
                       WriteLog::Record& record) {
  const BlockHead& head = patches.head;
  FF_ASSERT(head.epoch >= block.epoch);
  const BlockKey key{record.region, head.block};
  const Bytes old = frames_.at(block.frame);  // It is not reused before the next frame is taken.
  if (!renew_frame(head.shard, block)) return false;
  const std::span<std::byte> bytes = frames_.resize(block.frame, old.size());
  if (bytes.data() != old.data() && !patches.replaces_block(op, bytes.size())) {
    if (block.written()) {
      std::ranges::copy(old, bytes.begin());
    } else {
      std::ranges::fill(bytes, std::byte{});
      block.crc = checksum(key, bytes);
    }
  }
  block.crc = apply_patches(key, patches, op, bytes, block.crc);
  if (block.is_damaged) block.is_damaged = checksum(key, bytes) != block.crc;
  block.epoch = head.epoch;
  ++block.sequence;
  log_.note(record, head.shard, head.block);
  return true;
}

bool BlockStore::apply(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  if (copy.version == block.version()) {
    block.doubtful = block.doubtful && copy.doubtful;
    mend(shard, copy);
  }
  return copy.version <= block.version() || replace(shard, copy);
}

bool BlockStore::replace(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  FF_ASSERT(block.commit == kNoCommit);
  if (!renew_frame(shard, block)) return false;
  std::ranges::copy(copy.data, frames_.resize(block.frame, copy.data.size()).begin());
  block.epoch = copy.version.epoch;
  block.sequence = copy.version.sequence;
  block.crc = copy.crc;
  block.doubtful = copy.doubtful;
  block.is_damaged = false;
  log_.replace(shard, copy.key, copy.writes);
  return true;
}

void BlockStore::mend(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  if (!block.written() || copy.version != block.version() ||
      (!block.is_damaged && checksum(copy.key, frames_.at(block.frame)) == block.crc) ||
      copy.data.size() != frames_.at(block.frame).size() ||
      checksum(copy.key, copy.data) != copy.crc) {
    return;
  }
  if (!renew_frame(shard, block)) return;
  std::ranges::copy(copy.data, frames_.resize(block.frame, copy.data.size()).begin());
  block.crc = copy.crc;
  block.is_damaged = false;
}

void BlockStore::drop_shard(ShardId shard) {
  short_.erase(shard);
  if (shard >= shards_.size() || shards_[shard].starts.empty()) return;
  dropped_.push_back(std::exchange(shards_[shard], {}));
  log_.drop_shard(shard);
}

void BlockStore::drop_deleted_regions(const ClusterMap& map) {
  absl::erase_if(regions_, [&](RegionId region) {
    if (!map.is_deleted(region)) return false;
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
      if (!shards_[shard].starts.empty()) deleted_.emplace_back(shard, region);
    }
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
