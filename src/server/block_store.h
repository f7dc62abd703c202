// A server's blocks, found by key and walked by shard.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "protocol/messages.h"
#include "server/frame_pool.h"
#include "server/sharers.h"
#include "server/write_log.h"

namespace ff {

using CommitId = std::uint16_t;
inline constexpr CommitId kNoCommit = 0;

struct Block {
  std::uint64_t sequence = 0;
  Sharers sharers;
  Epoch epoch = 0;
  FramePool::Id frame = FramePool::kZeros;
  std::uint32_t crc = 0;
  CommitId commit = kNoCommit;  // The last that it is in.
  bool doubtful : 1 = false;
  bool is_awaited : 1 = false;       // Reads or writes wait for it to be settled.
  mutable bool is_lent : 1 = false;  // The network may have its frame.
  bool is_damaged : 1 = false;       // It is known to fail its checksum.
  bool is_refused : 1 = false;       // The backup has turned down its unfinished write.
  bool has_sums : 1 = false;         // SectorSums has those of its frame's present bytes.
  bool was_unseen : 1 = false;       // This backup has said so: see Replicated.

  [[nodiscard]] Version version() const { return {epoch, sequence}; }
  [[nodiscard]] bool written() const { return epoch != 0; }
};
static_assert(sizeof(Block) * 100 < kBlockBytes, "bookkeeping stays under 1% of the data");

class BlockStore {
 public:
  // It never holds more than `capacity` blocks. `recall` is as in FramePool.
  BlockStore(std::uint64_t capacity, std::size_t block_bytes, std::function<void()> recall);

  // The reference lasts until the block's shard or region is dropped.
  Block& at(ShardId shard, BlockKey key);
  // The bytes may be lent to the network. Reading `frames` instead keeps the next patch cheap.
  // Starts loading what `at` will need.
  void expect(ShardId shard, BlockKey key) const {
    if (shard < shards_.size()) shards_[shard].extents.prefetch(extent_of(key));
  }
  [[nodiscard]] BlockCopy copy_of(BlockKey key, const Block& block) const;
  // For another copy of the shard, as is `next`.
  [[nodiscard]] BlockCopy copy_with_writes(ShardId shard, BlockKey key, const Block& block) const;
  // The shard's first written block at or after `from`.
  [[nodiscard]] std::optional<BlockCopy> next(ShardId shard, BlockKey from) const;
  [[nodiscard]] std::optional<BlockKey> next_key(ShardId shard, BlockKey from) const;

  // Makes the block's next version from intact patches. False only if there is no room for it.
  bool patch(Block& block, const BlockPatches& patches, PatchOp op, WriteLog::Record& record);
  // Takes the copy if it is newer. False only if there is no room for it.
  bool apply(ShardId shard, const BlockCopy& copy);
  // The same, whatever its version.
  bool replace(ShardId shard, const BlockCopy& copy);
  // Takes the copy only in place of a damaged one of the same version.
  void mend(ShardId shard, const BlockCopy& copy);

  // Both leave the freeing to `sweep`, since a full server's blocks take seconds to free. A deleted
  // region must not be asked for again.
  void drop_shard(ShardId shard);
  void drop_deleted_regions(const ClusterMap& map);
  [[nodiscard]] bool is_sweeping() const { return !dropped_.empty() || !deleted_.empty(); }
  // Frees a few hundred blocks.
  void sweep();

  // Written blocks, with those that wait for `sweep`.
  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::uint64_t room() const { return capacity_ - size_; }
  [[nodiscard]] bool has_blocks(ShardId shard) const {
    return shard < shards_.size() && shards_[shard].blocks != 0;
  }
  [[nodiscard]] std::vector<Holding> holdings() const;
  [[nodiscard]] RegionId last_region() const { return regions_.empty() ? 0 : *regions_.rbegin(); }

  WriteLog& log() { return log_; }
  FramePool& frames() { return frames_; }
  [[nodiscard]] const FramePool& frames() const { return frames_; }
  [[nodiscard]] std::size_t bookkeeping_bytes() const;

 private:
  using Extent = std::array<Block, kExtentBlocks>;
  // Each has its own table, so that growing one is a short pause.
  struct Shard {
    absl::flat_hash_map<BlockKey, std::unique_ptr<Extent>> extents;  // By first block.
    absl::btree_set<BlockKey> starts;
    std::uint32_t blocks = 0;
  };

  // Gives the block a frame of any bytes that it may change. False if there is no room for it.
  bool renew_frame(ShardId shard, Block& block);
  // Frees the shard's first extent in this range of regions. False if it has none.
  bool free_extent(Shard& shard, RegionId first, RegionId last);

  std::uint64_t capacity_;
  std::uint64_t size_ = 0;
  absl::btree_set<ShardId> short_;  // As in Holding.
  FramePool frames_;
  std::vector<Shard> shards_;  // By id.
  std::vector<Shard> dropped_;
  std::vector<std::pair<ShardId, RegionId>> deleted_;
  absl::btree_set<RegionId> regions_;
  mutable WriteLog log_;  // It makes its index when it is first asked.
};

}  // namespace ff
