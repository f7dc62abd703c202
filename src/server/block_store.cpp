#include "server/block_store.h"

#include "base/checksum.h"
#include "base/invariant.h"
#include "server/patching.h"

namespace ff {
namespace {

constexpr int kSweepExtents = 16;

constexpr SectorSums::Sectors kAllSectors = ~SectorSums::Sectors{0};

}  // namespace

BlockStore::BlockStore(std::uint64_t capacity, std::size_t block_bytes,
                       std::function<void()> recall, Inherit inherit)
    : frames_(capacity + 1 + kMostHolds, block_bytes, std::move(recall)),
      sums_(frames_.capacity(), block_bytes),
      extents_(capacity),
      inherit_(std::move(inherit)),
      capacity_(capacity) {}

BlockStore::Shard& BlockStore::open(ShardId shard) {
  if (shard >= shards_.size()) shards_.resize(shard + 1);
  if (!shards_[shard].extents) shards_[shard].extents = std::make_shared<ExtentIndex>();
  return shards_[shard];
}

Block* BlockStore::find(ShardId shard, BlockKey key) const {
  Extent* extent = has_index(shard) ? shards_[shard].extents->find(extent_of(key)) : nullptr;
  return extent != nullptr ? &(*extent)[key.block % kExtentBlocks] : nullptr;
}

Block& BlockStore::at(ShardId shard, BlockKey key) {
  if (Block* block = find(shard, key)) return *block;
  const BlockKey start = extent_of(key);
  Extent& extent = extents_.take();
  open(shard).extents->add(start, extent, reclaimer_);
  if (inherit_) inherit_(sharers_of_missing(start), key.region, extent);
  shards_[shard].starts.insert(start);
  auto& shards = regions_[key.region];
  auto* const place = std::ranges::lower_bound(shards, shard);
  if (place == shards.end() || *place != shard) shards.insert(place, shard);
  return extent[key.block % kExtentBlocks];
}

std::span<const ShardId> BlockStore::shards_of(RegionId region) const {
  const auto found = regions_.find(region);
  return found == regions_.end() ? std::span<const ShardId>() : found->second;
}

// A writer touches only sums that the block has, and nobody else can give it any meanwhile.
void BlockStore::offer_sums(BlockKey key, Block& block, BlockState seen, Bytes bytes) {
  const FramePool::Id frame = block.frame;
  if (seen.has_sums != 0 || seen.borrows != 0 || !sums_.claim(frame)) return;
  if (BlockState now = block.state; now.changes == seen.changes && now.has_sums == 0) {
    sums_.derive(frame, key, bytes);
    BlockState next = now;
    next.has_sums = 1;
    block.state.compare_exchange_strong(now, next);
  }
  sums_.unclaim(frame);
}

bool BlockStore::match_sums(BlockKey key, const Block& block, SectorSums::Sectors sectors) const {
  return block.has_sums() && sums_.match(block.frame, key, frames_.at(block.frame), sectors);
}

BlockCopy BlockStore::copy_of(BlockKey key, const Block& block) const {
  const Bytes data = block.written() ? frames_.at(block.frame) : frames_.zeros();
  if (!block.is_lent) block.is_lent = true;  // A write would move its cache line.
  return {.key = key,
          .version = block.version(),
          .crc = block.written() ? block.crc.load() : checksum(key, data),
          .doubtful = block.doubtful,
          .data = data};
}

BlockCopy BlockStore::copy_with_writes(ShardId shard, BlockKey key, const Block& block) const {
  BlockCopy copy = copy_of(key, block);
  copy.writes = log_.writes_in(shard, key);
  std::ranges::transform(debts_.of(key), std::back_inserter(copy.debts),
                         std::to_integer<std::uint8_t>);
  return copy;
}

std::optional<BlockCopy> BlockStore::next(ShardId shard, BlockKey from) const {
  const auto key = next_key(shard, from);
  if (!key) return std::nullopt;
  return copy_with_writes(shard, *key, *find(shard, *key));
}

std::optional<BlockKey> BlockStore::next_key(ShardId shard, BlockKey from) const {
  if (shard >= shards_.size()) return std::nullopt;
  const auto& [extents, starts, blocks] = shards_[shard];
  auto start = starts.lower_bound(extent_of(from));
  while (start != starts.end()) {
    if (!regions_.contains(start->region)) {  // Deleted, and not swept yet.
      start = starts.lower_bound({start->region + 1, 0});
      continue;
    }
    const Extent& extent = *extents->find(*start);
    for (std::uint32_t i = 0; i < kExtentBlocks; ++i) {
      const BlockKey key{start->region, start->block + i};
      if (key >= from && extent[i].written()) return key;
    }
    ++start;
  }
  return std::nullopt;
}

template <typename Write>
bool BlockStore::change(ShardId shard, Block& block, std::size_t bytes, Touched touched,
                        const Write& write, std::optional<FramePool::Id> borrowed) {
  if (!block.written() && room() == 0) {
    if (!is_sweeping()) short_.insert(shard);
    return false;
  }
  const FramePool::Id old = block.frame;
  std::optional frame = borrowed;
  if (borrowed) {
    frames_.share(*borrowed);
  } else {
    frame = block.written() && !block.is_lent ? old : frames_.take();
  }
  if (!frame) return false;
  if (!block.written()) {
    ++size_;
    ++shards_[shard].blocks;
  }
  BlockState state = block.state;
  const bool keeps_sums =
      state.has_sums != 0 && touched.keeps_sums && (frame == old || sums_.move(old, *frame));
  state.is_changing = 1;
  ++state.changes;
  block.state.store(state, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);

  const Bytes before = frames_.at(old);
  const std::span<std::byte> after = frames_.resize(*frame, bytes);
  block.frame.store(*frame, std::memory_order_relaxed);
  block.crc.store(write(before, after), std::memory_order_relaxed);
  if (keeps_sums) sums_.set(*frame, touched.sectors, touched.sums);

  state.is_changing = 0;
  state.has_sums = keeps_sums ? 1 : 0;
  state.borrows = borrowed ? 1 : 0;
  state.is_suspect = block.is_suspect() ? 1 : 0;
  state.unsettled |= touched.sectors;
  block.state.store(state, std::memory_order_release);
  block.is_lent = borrowed.has_value();
  if (frame != old || borrowed) release_replaced(old);
  return true;
}

// A reader that copies from the frame will notice the change. One that has frozen it may have
// looked already, and has yet to hand its page to the kernel.
void BlockStore::release_replaced(FramePool::Id frame) {
  if (frame == FramePool::kZeros) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!frames_.is_frozen(frame)) return frames_.release(frame);
  reclaimer_.retire([this, frame] { frames_.release(frame); });
}

void BlockStore::note_next_version(Block& block, const BlockHead& head, WriteLog::Record& record) {
  FF_ASSERT(head.epoch >= block.epoch);
  block.epoch = head.epoch;
  ++block.sequence;
  log_.note(record, head.shard, head.block);
}

bool BlockStore::revise(Block& block, const Revision& revision, WriteLog::Record& record) {
  const BlockHead& head = revision.patches.head;
  const BlockKey key{record.region, head.block};
  const Bytes present = frames_.at(block.frame);
  const Touched touched = revision.is_whole
                              ? Touched{}
                              : Touched{revision.sectors, revision.sums != nullptr, revision.sums};
  if (!marks_.empty()) {
    const auto sectors = touched.sectors & SectorSums::covering(0, present.size());
    marks_.before_change(head.shard, key, block, present, sectors, room());
  }
  const auto write = [&](Bytes old, std::span<std::byte> bytes) {
    if (bytes.data() != old.data() && !revision.is_whole) {
      if (block.written()) {
        std::memcpy(bytes.data(), old.data(), old.size());
      } else {
        std::ranges::fill(bytes, std::byte{});
      }
    }
    revision.patches.for_each(
        [&](const PatchHead& patch, Bytes made) { copy_patch(&bytes[patch.offset], made); });
    if (block.is_damaged) block.is_damaged = checksum(key, bytes) != revision.crc;
    return revision.crc;
  };
  if (!change(head.shard, block, revision.block_bytes, touched, write)) return false;
  note_next_version(block, head, record);
  return true;
}

BlockStore::FrameHold BlockStore::hold_frame(Block& block) {
  if (holds_ == kMostHolds) return nullptr;
  ++holds_;
  block.is_lent = true;  // So its next write leaves the frame alone.
  frames_.share(block.frame);
  return {this, LetGo{block.frame}};
}

void BlockStore::LetGo::operator()(BlockStore* store) const {
  --store->holds_;
  store->frames_.release(frame);
}

bool BlockStore::borrow(Block& block, const BlockHead& head, const FrameShare& share,
                        WriteLog::Record& record) {
  const BlockKey key{record.region, head.block};
  const auto write = [&](Bytes /*old*/, Bytes bytes) {
    block.is_damaged = false;
    return share.checksum_at(key, bytes.size());
  };
  marks_.before_change(head.shard, key, block, frames_.at(block.frame), kAllSectors, room());
  const std::size_t size = frames_.at(share.frame).size();
  if (!change(head.shard, block, size, {}, write, share.frame)) return false;
  note_next_version(block, head, record);
  return true;
}

void BlockStore::stop_borrowing(ShardId shard, Block& block) {
  const auto write = [&](Bytes old, std::span<std::byte> bytes) {
    std::copy_n(old.data(), old.size(), bytes.data());
    return block.crc.load();
  };
  change(shard, block, frames_.at(block.frame).size(), {0, /*keeps_sums=*/true}, write);
}

bool BlockStore::overwrite(ShardId shard, Block& block, const BlockCopy& copy) {
  const auto write = [&](Bytes /*old*/, std::span<std::byte> bytes) {
    std::memcpy(bytes.data(), copy.data.data(), copy.data.size());
    block.is_damaged = false;
    return copy.crc;
  };
  // A sealed block may be sent again whole, while the kernel has its page.
  if (frames_.is_frozen(block.frame)) block.is_lent = true;
  return change(shard, block, copy.data.size(), {}, write);
}

bool BlockStore::apply(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  if (copy.version == block.version()) {
    if (!copy.doubtful) block.settle();
    repair(shard, copy);
    for (const WriteId& write : copy.writes) log_.claims().note(write, copy.key.region);
  }
  return copy.version <= block.version() || replace(shard, copy);
}

bool BlockStore::load(ShardId shard, const BlockCopy& copy, bool was_kept_for_it) {
  const std::uint64_t kept = std::exchange(kept_, 0);
  const bool is_taken = apply(shard, copy);
  kept_ = kept - (is_taken && was_kept_for_it ? 1 : 0);
  return is_taken;
}

void BlockStore::keep_room(std::uint64_t blocks) {
  const std::uint64_t before = room();
  kept_ = blocks;
  if (room() > before) short_.clear();
}

bool BlockStore::replace(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  FF_ASSERT(block.commit == kNoCommit);
  if (!overwrite(shard, block, copy)) return false;
  block.epoch = copy.version.epoch;
  block.sequence = copy.version.sequence;
  block.doubtful = copy.doubtful;
  if (!block.doubtful) block.settle();
  log_.replace(shard, copy.key, copy.writes);
  debts_.replace(shard, copy.key, std::as_bytes(std::span(copy.debts)));
  return true;
}

void BlockStore::repair(ShardId shard, const BlockCopy& copy) {
  Block& block = at(shard, copy.key);
  if (!block.written() || copy.version != block.version() ||
      (!block.is_damaged && checksum(copy.key, frames_.at(block.frame)) == block.crc) ||
      copy.data.size() != frames_.at(block.frame).size() ||
      checksum(copy.key, copy.data) != copy.crc) {
    return;
  }
  if (overwrite(shard, block, copy) && !block.doubtful) block.settle();
}

void BlockStore::drop_shard(ShardId shard) {
  short_.erase(shard);
  if (shard >= shards_.size() || shards_[shard].starts.empty()) return;
  shards_[shard].extents->close();
  dropped_.push_back(std::exchange(shards_[shard], {}));
  log_.drop_shard(shard);
  debts_.drop_blocks([&](ShardId own, BlockKey /*key*/) { return own == shard; });
}

void BlockStore::drop_regions(std::span<const RegionId> regions) {
  for (const RegionId region : regions) {
    for (const ShardId shard : shards_of(region)) deleted_.emplace_back(shard, region);
    regions_.erase(region);
  }
  debts_.drop_blocks(
      [&](ShardId /*shard*/, BlockKey key) { return !regions_.contains(key.region); });
}

void BlockStore::drop_deleted_regions(const ClusterMap& map) {
  std::vector<RegionId> deleted;
  for (const auto& [region, shards] : regions_) {
    if (map.is_deleted(region)) deleted.push_back(region);
  }
  drop_regions(deleted);
}

void BlockStore::sweep() {
  reclaimer_.collect();
  if (awaits_readers_) return;
  const auto taken = std::make_shared<std::vector<Extent*>>();
  for (int step = 0; step < kSweepExtents && is_sweeping(); ++step) {
    Extent* extent = nullptr;
    if (!deleted_.empty()) {
      const auto [shard, region] = deleted_.back();
      extent = take_extent(shards_[shard], region, region);
      if (extent == nullptr) deleted_.pop_back();
    } else {
      extent = take_extent(dropped_.back(), 0, std::numeric_limits<RegionId>::max());
      if (extent == nullptr) dropped_.pop_back();
    }
    if (extent != nullptr) taken->push_back(extent);
  }
  awaits_readers_ = true;
  reclaimer_.retire([this, taken] {
    for (Extent* extent : *taken) release(*extent);
    awaits_readers_ = false;
  });
}

Extent* BlockStore::take_extent(Shard& shard, RegionId first, RegionId last) {
  const auto start = shard.starts.lower_bound({first, 0});
  if (start == shard.starts.end() || start->region > last) return nullptr;
  Extent* const extent = &shard.extents->extract(*start);
  shard.blocks -= std::ranges::count_if(*extent, &Block::written);
  shard.starts.erase(start);
  FF_ASSERT(!shard.starts.empty() || shard.blocks == 0);
  return extent;
}

void BlockStore::release(Extent& extent) {
  for (const Block& block : extent) {
    if (!block.written()) continue;
    frames_.release(block.frame);
    --size_;
    short_.clear();
  }
  extents_.release(extent);
}

std::vector<Holding> BlockStore::holdings() const {
  std::vector<Holding> all;
  const auto count = static_cast<ShardId>(std::min(shards_.size(), ClusterMap::kMaxShards));
  const bool is_any_short = !short_.empty();
  for (ShardId shard = 0; shard < count; ++shard) {
    const bool is_short = is_any_short && short_.contains(shard);
    if (shards_[shard].blocks == 0 && !is_short) continue;
    all.push_back({shard, shards_[shard].blocks, is_short});
  }
  return all;
}

void BlockStore::keep_books_on_huge_pages() const {
  extents_.memory().advise(MADV_HUGEPAGE);
  sums_.memory().advise(MADV_HUGEPAGE);
}

std::array<std::span<std::byte>, 2> BlockStore::never_used_books() const {
  const std::size_t frames = frames_.never_used().size() / frames_.frame_bytes();
  return {extents_.never_used(), sums_.of_last(frames)};
}

std::size_t BlockStore::bookkeeping_bytes() const {
  constexpr std::size_t kTreeBytesPerKey = 2 * sizeof(BlockKey);  // Nodes are at least half full.
  std::size_t bytes = 0;
  for (const auto& [extents, starts, blocks] : shards_) {
    if (extents)
      bytes += starts.size() * (sizeof(Extent) + kTreeBytesPerKey) + extents->table_bytes();
  }
  return bytes;
}

}  // namespace ff
