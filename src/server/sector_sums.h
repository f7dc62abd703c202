// The sums that let a reader check a piece of a block. See protocol/pieces.h.
#pragma once

#include <numeric>

#include "base/expect.h"
#include "base/memory_map.h"
#include "protocol/pieces.h"
#include "server/frame_pool.h"

namespace ff {

// A frame's sums take 3% of it.
class SectorSums {
 public:
  SectorSums(std::uint64_t frames, std::size_t block_bytes);

  // A bit for each sector of a block.
  using Sectors = std::uint32_t;
  static Sectors covering(std::size_t offset, std::size_t length) {
    static_assert(kBlockBytes / kSectorBytes <= std::numeric_limits<Sectors>::digits);
    const std::size_t end = (offset + length + kSectorBytes - 1) / kSectorBytes;
    return (std::uint64_t{1} << end) - (std::uint64_t{1} << offset / kSectorBytes);
  }

  // Of some sectors, as checksum_sectors gives them.
  using Checksums = std::array<std::uint32_t, std::numeric_limits<Sectors>::digits>;
  static void from_checksums(BlockKey key, Sectors sectors, const Checksums& checksums,
                             std::uint32_t* sums);

  // The bytes have just been checked against their writer's checksum.
  void derive(FramePool::Id frame, BlockKey key, Bytes block);
  // Takes them back to back.
  void set(FramePool::Id frame, Sectors sectors, const std::uint32_t* sums) {
    for (; sectors != 0; sectors &= sectors - 1) of(frame)[std::countr_zero(sectors)] = *sums++;
  }
  [[nodiscard]] bool match(FramePool::Id frame, BlockKey key, Bytes block, Sectors sectors) const;
  [[nodiscard]] bool match(FramePool::Id frame, BlockKey key, Sectors sectors,
                           const Checksums& checksums) const;

  // Readers derive sums too, so only the holder of a frame's claim may. Nobody waits for one.
  [[nodiscard]] bool claim(FramePool::Id frame) {
    return !claims_[frame % claims_.size()].exchange(true, std::memory_order_acquire);
  }
  void unclaim(FramePool::Id frame) {
    claims_[frame % claims_.size()].store(false, std::memory_order_release);
  }

  // For a block that moves to a frame that it has just taken. False if they are lost.
  [[nodiscard]] bool move(FramePool::Id from, FramePool::Id to);

  [[nodiscard]] const void* place_of(FramePool::Id frame, Piece piece) const {
    return of(frame) + piece.offset / kSectorBytes;
  }
  void expect(FramePool::Id frame, Piece piece) const { expect_read(place_of(frame, piece)); }
  void expect_change(FramePool::Id frame, std::size_t offset) const {
    expect_write(of(frame) + offset / kSectorBytes);
  }
  // What the piece's sum was when the frame's were derived. Empty if a sector that the piece only
  // partly covers, and that must therefore be read, has changed since.
  [[nodiscard]] std::optional<std::uint32_t> sum(FramePool::Id frame, BlockKey key, Bytes block,
                                                 Piece piece) const {
    if ((piece.offset | piece.length) % kSectorBytes != 0)
      return sum_parts(frame, key, block, piece);
    const std::uint32_t* first = of(frame) + piece.offset / kSectorBytes;
    return std::accumulate(first, first + piece.length / kSectorBytes, 0U);
  }

  [[nodiscard]] const MemoryMap& memory() const { return memory_; }
  [[nodiscard]] std::span<std::byte> of_last(std::size_t frames) const {
    return memory_.bytes().last(frames * sectors_ * sizeof(std::uint32_t));
  }

 private:
  [[nodiscard]] std::optional<std::uint32_t> sum_parts(FramePool::Id frame, BlockKey key,
                                                       Bytes block, Piece piece) const;
  [[nodiscard]] std::uint32_t* of(FramePool::Id frame) const {
    return reinterpret_cast<std::uint32_t*>(memory_.data()) + frame * sectors_;
  }

  std::size_t sectors_;  // Of a block.
  MemoryMap memory_;
  alignas(64) std::array<std::atomic<bool>, 4096> claims_{};
};

}  // namespace ff
