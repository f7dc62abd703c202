// A bounded, bit-packed record of the addresses that each lane read, for replay.
#pragma once

#include <array>
#include <cstring>

#include "base/index_queues.h"
#include "predict/source.h"

namespace ff {

// When it is full it keeps a fixed part of the past, not the newest: a ring would hold nothing
// useful of a loop that is longer than itself. Positions may go stale, and then read as some other
// entry or as none, which costs a wrong guess at worst.
class History {
 public:
  using Position = std::uint32_t;  // Zero is none.

  struct Entry {
    Address address = 0;
    bool foreseen = false;  // Replay expected it, when it was recorded.
  };

  explicit History(Budget budget);

  // The address is below `address_end`, which never falls.
  Position append(std::uint32_t lane, Entry entry, Address address_end);

  [[nodiscard]] Entry at(Position position) const {
    const Chunk& chunk = chunks_[position >> kOffsetBits];
    const std::uint32_t offset = position & kOffsetMask;
    if (offset >= chunk.count) return {};
    const std::uint64_t word = chunk.word(offset);
    return {static_cast<Address>(word >> 1), (word & 1) != 0};
  }

  // The next entry of the same lane, if it is on record.
  [[nodiscard]] Position after(Position position) const {
    const Chunk& chunk = chunks_[position >> kOffsetBits];
    if ((position & kOffsetMask) + 1 < chunk.count) return position + 1;
    return chunks_[chunk.next].serial == chunk.next_serial ? chunk.next << kOffsetBits : 0;
  }

  // Moves on to the next entry with this address, and returns how many steps that took. Zero if it
  // is not within `window` steps.
  std::uint32_t seek(Position& position, Address address, std::uint32_t window) const;

  [[nodiscard]] static bool same_chunk(Position a, Position b) { return (a ^ b) <= kOffsetMask; }
  // So many entries of the position's chunk were read again, and recorded anew. If that is a good
  // part of it, it becomes the first to be reused.
  void supersede(Position position, std::uint32_t entries);
  // Whether it has had to forget something that was not superseded.
  [[nodiscard]] bool overflowed() const { return overflowed_; }
  // All positions are below this.
  [[nodiscard]] Position end() const { return static_cast<Position>(max_chunks_ << kOffsetBits); }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr int kOffsetBits = 8;
  static constexpr std::uint32_t kOffsetMask = (1 << kOffsetBits) - 1;
  enum Queue : std::uint8_t { kRecent, kKept, kSuperseded, kQueueCount };

  struct Chunk {
    std::uint32_t serial = 0;
    std::uint32_t next = 0;
    std::uint32_t next_serial = 0;
    std::uint8_t count = 0;
    std::uint8_t foreseen = 0;
    std::uint8_t entry_bits = 0;
    std::array<std::byte, 241> packed{};

    [[nodiscard]] std::uint64_t word(std::uint32_t offset) const {
      const std::uint32_t bit = offset * entry_bits;
      std::uint64_t bytes = 0;
      std::memcpy(&bytes, &packed[bit / 8], sizeof bytes);
      return (bytes >> bit % 8) & ((std::uint64_t{1} << entry_bits) - 1);
    }
  };

  void close(std::uint32_t index);
  std::uint32_t allocate();
  [[nodiscard]] std::size_t max_kept() const;

  std::size_t max_chunks_;
  std::vector<Chunk> chunks_;        // The first stays empty, for position zero.
  std::vector<std::uint32_t> open_;  // By lane.
  IndexQueues<kQueueCount> queues_;
  std::uint32_t serial_ = 0;
  bool overflowed_ = false;
};

}  // namespace ff
