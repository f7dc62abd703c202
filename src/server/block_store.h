// A server's blocks, found by key and walked by shard.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "server/copy_on_write.h"
#include "server/debts.h"
#include "server/extent_index.h"
#include "server/extent_pool.h"
#include "server/frame_share.h"
#include "server/write_log.h"

namespace ff {

// A block's next version, as it differs from the one that it was worked out from.
struct Revision {
  BlockPatches patches;  // They set its bytes.
  std::uint16_t block_bytes = 0;
  bool is_whole = false;
  SectorSums::Sectors sectors = 0;  // Those that change, unless it is whole.
  std::uint32_t crc = 0;
  const std::uint32_t* sums = nullptr;  // Of those sectors. Null: the block loses all of its.
};

// Only the calls that say so may be made without the machine's lock.
class BlockStore {
 public:
  // Given a new extent, and those who may have read it as zeros.
  using Inherit = std::function<void(Sharers, RegionId, Extent&)>;

  struct LetGo {
    FramePool::Id frame;
    void operator()(BlockStore* store) const;
  };
  // Keeps a frame as it is.
  using FrameHold = std::unique_ptr<BlockStore, LetGo>;
  // There are so many frames to spare, so that no write fails for want of one that is held.
  static constexpr std::size_t kMostHolds = 1024;

  // It never holds more than `capacity` blocks. `recall` is as in FramePool.
  BlockStore(std::uint64_t capacity, std::size_t block_bytes, std::function<void()> recall,
             Inherit inherit = {});

  // ---- For readers without the lock ----

  EpochReclaimer& grace() { return reclaimer_; }
  SectorSums& sums() { return sums_; }
  // A read must not make the store grow, so those of missing extents are noted by a hash. The
  // reader then looks for the extent again.
  void add_sharer_of_missing(BlockKey start, SessionSlot slot) {
    add_sharer(sharers_of_missing(start), slot);
  }
  // Gives the block its sums, unless it has left this state. `bytes` are a checked copy of it.
  void offer_sums(BlockKey key, Block& block, BlockState seen, Bytes bytes);

  // ---- The rest ----

  // For those readers, until the shard is dropped.
  std::shared_ptr<const ExtentIndex> index_of(ShardId shard) { return open(shard).extents; }
  // The reference lasts until the block's shard or region is dropped.
  Block& at(ShardId shard, BlockKey key);
  // Null if nothing in its extent has been written.
  [[nodiscard]] Block* find(ShardId shard, BlockKey key) const;
  // The bytes may be lent to the network. Reading `frames` instead keeps the next patch cheap.
  [[nodiscard]] BlockCopy copy_of(BlockKey key, const Block& block) const;
  // For another copy of the shard, as is `next`.
  [[nodiscard]] BlockCopy copy_with_writes(ShardId shard, BlockKey key, const Block& block) const;
  // The shard's first written block at or after `from`.
  [[nodiscard]] std::optional<BlockCopy> next(ShardId shard, BlockKey from) const;
  [[nodiscard]] std::optional<BlockKey> next_key(ShardId shard, BlockKey from) const;

  // False if it has no sums.
  bool match_sums(BlockKey key, const Block& block, SectorSums::Sectors sectors) const;
  // False only if there is no room for it.
  bool revise(Block& block, const Revision& revision, WriteLog::Record& record);
  // Of a written block. Null if too many are held.
  FrameHold hold_frame(Block& block);
  // Makes the block's next version from a frame that is held, or whose block is lent. False only if
  // there is no room for it: it counts as if it had a frame of its own, which it may come to need.
  bool borrow(Block& block, const BlockHead& head, const FrameShare& share,
              WriteLog::Record& record);
  // Moves a block that borrows to a frame of its own, if there is one.
  void stop_borrowing(ShardId shard, Block& block);
  // Takes the copy if it is newer. False only if there is no room for it.
  bool apply(ShardId shard, const BlockCopy& copy);
  // The same, but it may take the room that is kept. If that was for this block, less is kept.
  bool load(ShardId shard, const BlockCopy& copy, bool was_kept_for_it);
  // As `apply`, whatever its version.
  bool replace(ShardId shard, const BlockCopy& copy);
  // Takes the copy only in place of a damaged one of the same version.
  void repair(ShardId shard, const BlockCopy& copy);

  // These leave the freeing to `sweep`, since a full server's blocks take seconds to free. A
  // deleted region must not be asked for again.
  void drop_shard(ShardId shard);
  void drop_regions(std::span<const RegionId> regions);
  // It looks at every region.
  void drop_deleted_regions(const ClusterMap& map);
  [[nodiscard]] bool is_sweeping() const {
    return !dropped_.empty() || !deleted_.empty() || awaits_readers_;
  }
  // Frees a few hundred blocks.
  void sweep();

  // Written blocks, with those that wait for `sweep`.
  [[nodiscard]] std::uint64_t size() const { return size_; }
  // For new blocks, and for those that are loaded.
  [[nodiscard]] std::uint64_t room() const {
    return room_to_load() - std::min(room_to_load(), kept_);
  }
  [[nodiscard]] std::uint64_t room_to_load() const { return capacity_ - size_; }
  // For the blocks that a save has left out.
  [[nodiscard]] std::uint64_t kept_room() const { return kept_; }
  void keep_room(std::uint64_t blocks);
  [[nodiscard]] bool has_blocks(ShardId shard) const {
    return shard < shards_.size() && shards_[shard].blocks != 0;
  }
  [[nodiscard]] std::vector<Holding> holdings() const;
  [[nodiscard]] RegionId last_region() const {
    return regions_.empty() ? 0 : regions_.rbegin()->first;
  }
  // Those in which it has, or once had, blocks.
  [[nodiscard]] std::span<const ShardId> shards_of(RegionId region) const;

  WriteLog& log() { return log_; }
  CopyOnWrite& marks() { return marks_; }
  BlockDebts& debts() { return debts_; }
  FramePool& frames() { return frames_; }
  [[nodiscard]] const FramePool& frames() const { return frames_; }
  [[nodiscard]] std::size_t bookkeeping_bytes() const;

  // Only for an owner that has the kernel provide them ahead, since nothing may wait while one is
  // zeroed. The sums then take their memory whether or not rows are read.
  void keep_books_on_huge_pages() const;
  // Where the records and the sums will grow next.
  [[nodiscard]] std::array<std::span<std::byte>, 2> never_used_books() const;

 private:
  // Each has its own table, so that growing one is a short pause.
  struct Shard {
    std::shared_ptr<ExtentIndex> extents;  // Null until it is needed.
    absl::btree_set<BlockKey> starts;
    std::uint32_t blocks = 0;
  };

  // The sectors of a change. By default all is replaced.
  struct Touched {
    SectorSums::Sectors sectors = ~SectorSums::Sectors{0};
    bool keeps_sums = false;
    const std::uint32_t* sums = nullptr;  // Of those sectors, if it does.
  };

  Shard& open(ShardId shard);
  [[nodiscard]] bool has_index(ShardId shard) const {
    return shard < shards_.size() && shards_[shard].extents;
  }
  std::atomic<Sharers>& sharers_of_missing(BlockKey start) {
    return sharers_of_missing_[mix(start.bits()) % sharers_of_missing_.size()];
  }
  // The one place where a block's bytes change. `write` is given the old bytes and the place for
  // the new, which may be the same, and returns their checksum. It must leave a `borrowed` frame
  // alone. False if there is no room.
  template <typename Write>
  bool change(ShardId shard, Block& block, std::size_t bytes, Touched touched, const Write& write,
              std::optional<FramePool::Id> borrowed = {});
  void note_next_version(Block& block, const BlockHead& head, WriteLog::Record& record);
  bool overwrite(ShardId shard, Block& block, const BlockCopy& copy);
  void release_replaced(FramePool::Id frame);
  // Unlinks the shard's first extent in this range of regions. Null if it has none.
  static Extent* take_extent(Shard& shard, RegionId first, RegionId last);
  void release(Extent& extent);

  EpochReclaimer reclaimer_;
  FramePool frames_;
  SectorSums sums_;
  ExtentPool extents_;
  std::array<std::atomic<Sharers>, 1024> sharers_of_missing_;
  Inherit inherit_;
  CopyOnWrite marks_;
  std::uint64_t capacity_;
  std::uint64_t size_ = 0;
  std::uint64_t kept_ = 0;
  std::size_t holds_ = 0;
  absl::btree_set<ShardId> short_;  // As in Holding.
  std::vector<Shard> shards_;       // By id.
  std::vector<Shard> dropped_;
  std::vector<std::pair<ShardId, RegionId>> deleted_;
  bool awaits_readers_ = false;  // They may still be in the last sweep's extents.
  absl::btree_map<RegionId, absl::InlinedVector<ShardId, 8>> regions_;  // The shards are sorted.
  BlockDebts debts_;
  mutable WriteLog log_;  // It makes its index when it is first asked.
};

}  // namespace ff
