#include "client/scatter.h"

#include <numeric>

#include "base/expect.h"
#include "client/window.h"

namespace ff {
namespace {

// So many pieces are sorted at a time.
constexpr std::size_t kSegmentPieces = 1 << 17;

// The part of one range that lies in one block.
struct Cut {
  std::uint32_t range;
  std::uint32_t block;
};
using Cuts = std::span<Cut>;

// Keeps the order within a block. A comparison sort would take longer than all the rest.
void sort_by_block(std::vector<Cut>& cuts, std::uint64_t blocks) {
  constexpr std::size_t kFew = 48;
  if (cuts.size() <= kFew) {
    std::ranges::sort(cuts, {}, [](Cut cut) { return std::pair(cut.block, cut.range); });
    return;
  }
  if (std::ranges::is_sorted(cuts, {}, &Cut::block)) return;
  constexpr int kMostBits = 11;
  const int key_bits = std::bit_width(blocks - 1);
  const int most_bits = std::min<int>(kMostBits, std::bit_width(cuts.size()));
  const int passes = (key_bits + most_bits - 1) / most_bits;
  const int bits = (key_bits + passes - 1) / passes;
  std::vector<Cut> sorted(cuts.size());
  std::array<std::uint32_t, 1 << kMostBits> all_starts;
  const auto starts = std::span(all_starts).first(std::size_t{1} << bits);
  for (int shift = 0; shift < key_bits; shift += bits) {
    const auto digit = [&](Cut cut) { return cut.block >> shift & (starts.size() - 1); };
    std::ranges::fill(starts, 0);
    for (const Cut cut : cuts) ++starts[digit(cut)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const Cut cut : cuts) sorted[starts[digit(cut)]++] = cut;
    cuts.swap(sorted);
  }
}

// Writes that are in flight together have no order. So all that a batch does to one block goes in
// one write, and whatever doesn't fit there waits for the next round.
class Scatter {
 public:
  Scatter(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Window& window,
          std::size_t length, PatchOp op, bool is_blocks = false)
      : cursor_(cursor),
        region_(region),
        window_(window),
        layout_(is_blocks ? ByteLayout() : region->layout),
        length_(length),
        op_(op),
        is_blocks_(is_blocks) {}

  void run(Numbers offsets, const std::byte* data) {
    offsets_ = offsets;
    data_ = data;
    std::vector<Cut> cuts;
    cuts.reserve(offsets.size());
    for (std::uint32_t range = 0; range < offsets.size(); ++range) {
      const std::uint64_t last = layout_.block_of(offsets[range] + length_ - 1);
      for (std::uint64_t block = layout_.block_of(offsets[range]); block <= last; ++block) {
        cuts.push_back({range, static_cast<std::uint32_t>(block)});
      }
    }
    sort_by_block(cuts, region_->blocks);
    if (op_ == PatchOp::kSet) drop_overwritten(cuts);
    for (; !cuts.empty(); cuts = std::exchange(next_round_, {})) {
      for (Cuts rest = cuts; !rest.empty();) send_some(rest);
      window_.finish();
    }
  }

 private:
  // Where a cut lies in its block, and in the caller's data.
  struct Place {
    std::size_t offset;
    Bytes bytes;
  };

  [[nodiscard]] Place place_of(Cut cut) const {
    const std::uint64_t start = offsets_[cut.range];
    const std::uint64_t block_start = layout_.start_of(cut.block);
    const std::uint64_t from = std::max(start, block_start);
    const std::uint64_t to =
        std::min(start + length_, layout_.start_of(cut.block + std::uint64_t{1}));
    return {from - block_start, {data_ + cut.range * length_ + (from - start), to - from}};
  }

  static Cuts first_block(Cuts cuts) {
    std::size_t count = 1;
    while (count < cuts.size() && cuts[count].block == cuts[0].block) ++count;
    return cuts.first(count);
  }

  void drop_overwritten(std::vector<Cut>& cuts) const {
    std::array<std::uint32_t, kBlockBytes> last_range_at;
    auto kept = cuts.begin();
    for (Cuts rest = cuts; !rest.empty();) {
      const Cuts block = first_block(rest);
      rest = rest.subspan(block.size());
      if (block.size() == 1) {
        *kept++ = block[0];
        continue;
      }
      for (const Cut cut : block)
        last_range_at[layout_.within_block(offsets_[cut.range])] = cut.range;
      for (const Cut cut : block) {
        const std::uint32_t last = last_range_at[layout_.within_block(offsets_[cut.range])];
        if (last == cut.range || offsets_[last] != offsets_[cut.range]) *kept++ = cut;
      }
    }
    cuts.erase(kept, cuts.end());
  }

  void send_some(Cuts& cuts) {
    window_.keep_within_timeout();
    window_.make_room_in_slots();
    const BlockKey first = region_->key(cuts[0].block);
    const ff_ticket ticket =
        cursor_.start_patches(region_, first, op_, is_blocks_,
                              [&](std::span<std::byte> room) { return pack(cuts, room); });
    window_.add(ticket, first);
  }

  // Takes whole blocks from the front of `cuts`, and returns the bytes used.
  std::size_t pack(Cuts& cuts, std::span<std::byte> room) {
    const std::size_t most_cut_bytes = sizeof(PatchHead) + std::min(length_, kBlockBytes);
    const std::size_t most_cuts = kMaxBlockPatchBytes / most_cut_bytes;
    const Cut* const end = cuts.data() + cuts.size();
    std::size_t used = 0;
    while (!cuts.empty()) {
      const Cuts block = first_block(cuts);
      const Cuts now = block.first(std::min(block.size(), most_cuts));
      if (used + sizeof(BlockHead) + now.size() * most_cut_bytes > room.size()) break;
      used += pack_block(now, end, &room[used]);
      is_blocks_ ? cursor_.observe(EventKind::kWrite, *region_, region_->key(now[0].block))
                 : cursor_.count_write(*region_, now[0].block);
      next_round_.insert(next_round_.end(), block.begin() + now.size(), block.end());
      cuts = cuts.subspan(block.size());
    }
    return used;
  }

  // Ranges that follow each other become one patch. Checksums are of the copy, so that they fit
  // even if another thread is changing the data.
  std::size_t pack_block(Cuts cuts, const Cut* end_of_all, std::byte* out) const {
    const BlockKey key{region_->id, cuts[0].block};
    std::byte* next = out + sizeof(BlockHead);
    for (const Cut *cut = cuts.data(), *end = cut + cuts.size(); cut != end;) {
      Place place = place_of(*cut);
      const std::size_t offset = place.offset;
      std::byte* const bytes = next + sizeof(PatchHead);
      std::size_t length = 0;
      do {
        expect(cut, end_of_all);
        std::memcpy(bytes + length, place.bytes.data(), place.bytes.size());
        length += place.bytes.size();
      } while (++cut != end && (place = place_of(*cut)).offset == offset + length);
      const PatchHead head{static_cast<std::uint16_t>(offset), static_cast<std::uint16_t>(length),
                           patch_checksum(key, op_, offset, {bytes, length})};
      std::memcpy(std::exchange(next, bytes + length), &head, sizeof head);
    }
    const auto bytes = static_cast<std::uint16_t>(next - out - sizeof(BlockHead));
    const BlockHead head{.block = key.block, .bytes = bytes};
    std::memcpy(out, &head, sizeof head);
    return next - out;
  }

  // Sorted, the rows lie all over the caller's data.
  void expect(const Cut* cut, const Cut* end) const {
    constexpr std::ptrdiff_t kAhead = 8;
    if (end - cut <= kAhead) return;
    const std::uint32_t range = cut[kAhead].range;
    __builtin_prefetch(&offsets_[range]);
    expect_bytes({data_ + range * length_, length_});
  }

  Cursor& cursor_;
  const std::shared_ptr<RegionHandle>& region_;
  Window& window_;
  ByteLayout layout_;
  std::size_t length_;
  PatchOp op_;
  bool is_blocks_;
  Numbers offsets_;
  const std::byte* data_ = nullptr;
  std::vector<Cut> next_round_;
};

// Each block is changed by itself, so no server could carry from one to the next.
void check_elements(ByteLayout layout, Numbers offsets, std::size_t length, std::size_t size) {
  if (length % size != 0) {
    fail(FF_INVALID, "{} bytes are no whole number of {}-byte elements", length, size);
  }
  for (const std::uint64_t offset : offsets) {
    const std::size_t first = layout.start_of(layout.block_of(offset) + 1) - offset;
    const auto splits = [&](std::size_t at) { return at < length && (at & (size - 1)) != 0; };
    if (splits(first) || splits(first + layout.block_bytes())) {
      fail(FF_INVALID, "can't add at offset {}: an element of {} bytes would lie in two blocks",
           offset, size);
    }
  }
}

}  // namespace

void scatter(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
             std::size_t length, const std::byte* data, PatchOp op) {
  region->check_writable();
  region->check(offsets, length);
  if (op != PatchOp::kSet) check_elements(region->layout, offsets, length, element_bytes(op));
  const std::size_t step = std::max<std::size_t>(kSegmentPieces / (length / kBlockBytes + 1), 1);
  write_together(cursor, *region, kMaxWriteBytes, [&](Window& window) {
    Scatter scatter(cursor, region, window, length, op);
    for (std::size_t done = 0; done < offsets.size(); done += step) {
      scatter.run(offsets.subspan(done, std::min(step, offsets.size() - done)),
                  data + done * length);
    }
  });
}

void scatter_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                    const std::byte* data) {
  region->check_writable();
  write_together(cursor, *region, kMaxWriteBytes, [&](Window& window) {
    Scatter scatter(cursor, region, window, kBlockBytes, PatchOp::kSet, /*is_blocks=*/true);
    for (std::size_t done = 0; done < blocks.size(); done += kSegmentPieces) {
      const Numbers some = blocks.subspan(done, std::min(kSegmentPieces, blocks.size() - done));
      std::vector<std::uint64_t> offsets(some.begin(), some.end());
      for (std::uint64_t& offset : offsets) offset *= kBlockBytes;
      scatter.run(offsets, data + done * kBlockBytes);
    }
  });
}

}  // namespace ff
