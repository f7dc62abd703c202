#include "client/batch.h"

#include "client/block_reads.h"
#include "client/scatter.h"

namespace ff {
namespace {

// Ranges of one length, into one buffer. Those that follow each other within a block are one read,
// which is staged and then cut up: each would otherwise take a lookup, and on a miss a request.
class BlockGather {
 public:
  BlockGather(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, std::size_t length,
              Nanos deadline)
      : reads_(cursor, region, deadline), length_(length) {}

  void run(Numbers offsets, std::byte* out) {
    stage_bytes_ = std::min(offsets.size() / 2 * kBlockBytes, kMaxStagedBytes);
    while (!offsets.empty()) {
      const std::size_t count = count_neighbours(offsets);
      count > 1 ? stage(offsets.first(count), out) : read(offsets[0], out);
      offsets = offsets.subspan(count);
      out += count * length_;
    }
    finish();
  }

 private:
  static constexpr std::size_t kMaxStagedBytes = 1024 * kBlockBytes;

  struct Staged {
    Numbers offsets;
    std::uint64_t lowest;
    const std::byte* bytes;
    std::byte* out;
  };

  [[nodiscard]] std::size_t count_neighbours(Numbers offsets) const {
    const std::uint64_t block = offsets[0] / kBlockBytes;
    const auto is_outside = [&](std::uint64_t start) {
      return start / kBlockBytes != block || start % kBlockBytes + length_ > kBlockBytes;
    };
    return std::max<std::size_t>(std::ranges::find_if(offsets, is_outside) - offsets.begin(), 1);
  }

  void read(std::uint64_t start, std::byte* out) {
    ByteLayout().for_each_part(start, length_, [&](auto block, auto within, auto size) {
      reads_.add(block, within, size, std::exchange(out, out + size));
    });
  }

  void stage(Numbers offsets, std::byte* out) {
    const auto [lowest, highest] = std::ranges::minmax(offsets);
    const std::size_t size = highest + length_ - lowest;
    if (!stage_) stage_ = std::make_unique_for_overwrite<std::byte[]>(stage_bytes_);
    if (used_bytes_ + size > stage_bytes_) finish();
    std::byte* bytes = &stage_[std::exchange(used_bytes_, used_bytes_ + size)];
    staged_.push_back({offsets, lowest, bytes, out});
    reads_.add(lowest / kBlockBytes, lowest % kBlockBytes, size, bytes);
  }

  void finish() {
    reads_.finish();
    for (auto [offsets, lowest, bytes, out] : staged_) {
      for (const std::uint64_t start : offsets) {
        out = std::copy_n(bytes + (start - lowest), length_, out);
      }
    }
    staged_.clear();
    used_bytes_ = 0;
  }

  BlockReads reads_;
  std::size_t length_;
  std::size_t stage_bytes_ = 0;
  std::unique_ptr<std::byte[]> stage_;
  std::size_t used_bytes_ = 0;
  std::vector<Staged> staged_;
};

}  // namespace

void read_batch(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                std::byte* out) {
  region->check(blocks);
  cursor.call_counts().count_read(*region, blocks.size() * kBlockBytes);
  BlockReads reads(cursor, region);
  for (const std::uint64_t block : blocks) {
    reads.add(block, 0, kBlockBytes, std::exchange(out, out + kBlockBytes));
  }
  reads.finish();
}

void write_batch(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                 const std::byte* data) {
  region->check(blocks);
  // A few are quicker one by one, on the demand lane.
  constexpr std::size_t kFewBlocks = 4;
  if (blocks.size() > kFewBlocks) return scatter_blocks(cursor, region, blocks, data);
  write_together(cursor, {&region, 1}, [&](Window& window) {
    for (const std::uint64_t& block : blocks) {
      const BlockKey key = region->key(block);
      window.wait_for(key);  // Writes in flight together have no order.
      window.make_room();
      if (&block == &blocks.back()) cursor.call().note_next_is_last();
      window.add(cursor.start_write(region, key, {data, kBlockBytes}), key);
      data += kBlockBytes;
    }
  });
}

void gather_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                   std::size_t length, std::byte* out, Nanos deadline) {
  BlockGather(cursor, region, length, deadline).run(offsets, out);
}

}  // namespace ff
