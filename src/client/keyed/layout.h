// How a keyed table lies in its one region: a header, and then blocks of rows, of buckets and of
// the directory, in the order in which they were needed. Those are counted from after the header.
// Nothing ever moves, and a key keeps its row for as long as the header's generation lasts, so a
// process may remember it.
//
// The index is an extendible hash table. Bucket n, at depth d, has the keys whose hashes end with
// the d bits of n. A split gives those whose next bit is set to a new bucket, n + 2^d.
//
// The header has 4,096 bytes, and begins with the byte 0x93 and `FFKEYS1`. search.h has the rule by
// which the blocks change. The function that gives an id's initial value is a part of the format.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "base/error.h"
#include "base/types.h"
#include "fairfetch/keyed.h"

namespace ff::keyed {

using Key = std::uint64_t;
// Of a row or a bucket, counted as if all blocks held that kind. 0 is none, as the Space is there.
using Place = std::uint32_t;

inline constexpr std::uint32_t kMostDepth = 31;
// The directory gives each bucket's place. Its first segment has so many bits, and each next one
// doubles it.
inline constexpr std::uint32_t kFirstSegmentBits = 8;
inline constexpr std::size_t kSegments = kMostDepth - kFirstSegmentBits + 1;
inline constexpr std::uint32_t kFirstBlocks = 3;  // The Space, that segment, and bucket 0.
inline constexpr std::size_t kLeastBlockBytes = sizeof(Place) << kFirstSegmentBits;
inline constexpr std::uint64_t kHeaderBytes = kBlockBytes;

struct Bucket {
  static constexpr std::uint32_t kKeys = 20;

  std::uint16_t count = 0;
  std::uint16_t depth = 0;
  Place child = 0;  // From its last split. The directory has all earlier ones, but may lack this.
  std::uint32_t swaps = 0;  // So that it never has the same bytes twice.
  // A bit for each key that a restore has taken back. Its row has its initial value again, and it
  // is not listed until it is next written.
  std::uint32_t forgotten = 0;
  std::array<Key, kKeys> keys{};
  std::array<Place, kKeys> rows{};

  [[nodiscard]] bool is_forgotten(std::size_t at) const { return (forgotten >> at & 1) != 0; }
  [[nodiscard]] std::uint32_t number_of_child(std::uint32_t own) const {
    return own | 1U << (depth - 1);
  }
};

// What has been given out. It changes only by a swap.
struct Space {
  std::uint32_t turn = 0;
  std::uint32_t blocks = kFirstBlocks;
  Place next_row = 0;  // At a block's start, these two mean that a new block is needed.
  Place next_bucket = 0;
  std::array<std::uint32_t, kSegments> segments{1};  // The first block of each.
  std::array<std::uint64_t, 32> marks{};             // Of those who won the last turns.
};

struct Header {
  static constexpr std::array kMagic{'\x93', 'F', 'F', 'K', 'E', 'Y', 'S', '1'};
  static constexpr std::uint64_t kBeingRebuilt = UINT64_MAX;

  std::array<char, 8> magic = kMagic;
  ff_keyed_rows rows{};
  std::uint64_t salt = 0;  // Random, so that no set of keys is bad for every table.
  // A table that keeps its optimizer's states in its blocks has less room there for rows.
  std::uint64_t block_bytes = 0;
  // A new random number whenever keys are about to be forgotten, which is an *unsettled* one, and
  // again once they have been. See eras.h.
  std::uint64_t era = 0;
  std::uint64_t generation = 0;  // A new one after lost blocks have come back: see rebuilding.h.

  static constexpr std::uint64_t kUnsettledEra = std::uint64_t{0xffff} << 48;  // Their first bits.
  static bool is_unsettled(std::uint64_t era) { return era >= kUnsettledEra; }
  [[nodiscard]] std::size_t row_bytes() const { return rows.columns * sizeof(float); }
  [[nodiscard]] bool is_sound() const;
};

bool are_sound(const ff_keyed_rows& rows);

static_assert(sizeof(Bucket) == 256 && std::has_unique_object_representations_v<Space> &&
              2 * sizeof(Space) <= kLeastBlockBytes);

// What a process knows of one table. Thread-safe.
class Layout {
 public:
  Layout(std::string name, const Header& header) : name_(std::move(name)), header_(header) {
    learn({});
  }

  static std::size_t segment_of(std::uint32_t bucket) {
    return std::bit_width(bucket >> kFirstSegmentBits);
  }

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::size_t row_bytes() const { return header_.row_bytes(); }
  [[nodiscard]] std::size_t block_bytes() const { return header_.block_bytes; }
  [[nodiscard]] std::uint32_t rows_per_block() const { return block_bytes() / row_bytes(); }
  // A swap needs twice its length within the block.
  [[nodiscard]] std::uint32_t buckets_per_block() const {
    return block_bytes() / sizeof(Bucket) - 1;
  }
  [[nodiscard]] Place first_bucket() const { return (kFirstBlocks - 1) * buckets_per_block(); }
  [[nodiscard]] std::uint64_t offset_of_block(std::uint64_t block) const {
    return kHeaderBytes + block * block_bytes();
  }
  [[nodiscard]] std::uint64_t offset_of_row(Place place) const {
    return kHeaderBytes + place * row_bytes();
  }
  [[nodiscard]] std::uint64_t offset_of_bucket(Place place) const {
    return offset_of_block(place / buckets_per_block()) +
           place % buckets_per_block() * sizeof(Bucket);
  }
  [[nodiscard]] std::uint32_t hash(Key key) const {
    return static_cast<std::uint32_t>(mix(key ^ header_.salt));
  }

  void learn(const Space& space);
  // Bucket numbers of up to so many bits are known to have room in the directory.
  [[nodiscard]] std::uint32_t directory_bits() const;
  [[nodiscard]] std::uint64_t offset_in_directory(std::uint32_t bucket) const;

  void fill_initial(Key key, std::byte* row) const;

  // Both throw FF_CORRUPT.
  void check(const Bucket& bucket, std::uint32_t number) const;
  void require_sound(bool is_sound) const;

 private:
  const std::string name_;
  const Header header_;
  std::array<std::atomic<std::uint32_t>, kSegments> segments_{};
};

}  // namespace ff::keyed
