// The hash table that says where a job's cached rows lie. Any thread of any process may change it.
//
// A change is one compare-and-swap on one cell, and cells never move, so a thread that stops
// leaves nothing half done. Only the holder of a segment adds cells that point into it, and it
// erases them all before the segment is used again. So a cell points to a whole record at the
// moment when it is read. Everything else here is a hint, whose loss costs a miss.
#pragma once

#include <array>
#include <atomic>

#include "base/expect.h"
#include "protocol/pieces.h"

namespace ff {

// Records start at multiples of this.
inline constexpr std::size_t kRowAlignment = 16;

// What the policy knows of a row.
struct RowUsage {
  static constexpr std::uint8_t kMostUses = 3;
  enum Hint : std::uint8_t {
    kNone,
    kKept,    // It was already cached when a hint named it.
    kUnread,  // A hint brought it.
    kSpared,  // The same, and it has waited long.
  };

  std::uint8_t uses = 0;
  Hint hint = kNone;

  [[nodiscard]] bool is_unread() const { return hint >= kUnread; }
};

// From the top: 4 bits of marks, a tag of 23 that is odd, whether the record runs on into a
// page that is not the next in memory, and its address.
struct RowCell {
  static constexpr int kSplitShift = 36;
  static constexpr int kTagShift = 37;
  static constexpr int kMarksShift = 60;
  static constexpr std::uint64_t kInUse = 1ULL << kTagShift;
  static constexpr std::uint64_t kOddSize = 2 * kInUse;  // Part of the tag: see RowIndex.
  static constexpr std::uint64_t kTagMask = (1ULL << kMarksShift) - kInUse;

  std::uint64_t bits = 0;

  static RowCell of(std::uint64_t hash, std::size_t address, bool is_split, RowUsage marks) {
    return RowCell{(hash & kTagMask) | std::uint64_t{is_split} << kSplitShift |
                   address / kRowAlignment}
        .with(marks);
  }
  // A late mark may have changed an empty cell's top byte.
  [[nodiscard]] bool is_empty() const { return (bits & kInUse) == 0; }
  [[nodiscard]] bool has_tag_of(std::uint64_t hash) const {
    return ((bits ^ hash) & kTagMask) == 0;
  }
  // In bytes from the job's first page.
  [[nodiscard]] std::size_t address() const { return bits % (1ULL << kSplitShift) * kRowAlignment; }
  [[nodiscard]] bool is_split() const { return (bits >> kSplitShift & 1) != 0; }
  [[nodiscard]] RowUsage marks() const {
    return {static_cast<std::uint8_t>(bits >> kMarksShift & 3),
            static_cast<RowUsage::Hint>(bits >> (kMarksShift + 2))};
  }
  [[nodiscard]] RowCell with(RowUsage marks) const {
    const std::uint64_t both = std::uint64_t{marks.hint} << 2 | marks.uses;
    return {bits % (1ULL << kMarksShift) | both << kMarksShift};
  }
};

using RowSlot = std::atomic<std::uint64_t>;  // Holds a RowCell.

struct alignas(kCacheLine) RowBucket {
  std::array<RowSlot, 7> slots;
  std::array<std::atomic<std::uint16_t>, 3> refused;  // See admission_filter.h.
  std::atomic<std::uint8_t> passed;  // Rows that found it full, and lie in a later one.
  // No row whose home it is has ever lain more buckets further on. This is no hint.
  std::atomic<std::uint8_t> furthest;
};
static_assert(sizeof(RowBucket) == kCacheLine);

class RowIndex {
 public:
  // A row lies in one of so many buckets, from its own on.
  static constexpr std::size_t kReach = 24;

  // There are kReach more buckets than `homes`. An index that has grown finds none of the cells
  // from before, and takes their slots where it finds no empty one.
  RowIndex(RowBucket* buckets, std::size_t homes, bool is_odd_size)
      : buckets_(buckets), homes_(homes), size_bit_(is_odd_size ? RowCell::kOddSize : 0) {}

  static std::uint64_t hash(RegionId region, Piece piece) {
    return mix(piece.bits() + region * 0x9e3779b97f4a7c15) | RowCell::kInUse;
  }
  [[nodiscard]] RowBucket& home(std::uint64_t hash) const {
    return buckets_[static_cast<std::uint32_t>(hash) * homes_ >> 32];
  }

  // The bucket's slot that probably has the hash's tag, or else any of its slots. It takes no
  // branch.
  [[nodiscard]] RowSlot& likeliest(RowBucket& bucket, std::uint64_t hash) const {
    return bucket.slots[std::countr_zero(matches(bucket, tagged(hash)) | kLastSlotBit)];
  }
  [[nodiscard]] bool has_tag(RowCell cell, std::uint64_t hash) const {
    return cell.has_tag_of(tagged(hash));
  }
  // The slot that probably has the hash's tag, or null.
  [[nodiscard]] RowSlot* find(std::uint64_t hash) const {
    RowBucket* bucket = &home(hash);
    for (const RowBucket* last = bucket + kReach - 1;; ++bucket) {
      if (const unsigned found = matches(*bucket, tagged(hash)); found != 0) [[likely]] {
        return &bucket->slots[std::countr_zero(found)];
      }
      if (bucket->passed.load(std::memory_order_relaxed) == 0 || bucket == last) return nullptr;
    }
  }
  // The slot that points to the address, or null. It relies on no hint.
  [[nodiscard]] RowSlot* find(std::uint64_t hash, std::size_t address) const;

  // Takes the place of a cell with the same tag, which it returns, or else an empty one. If there
  // is neither, it returns `cell`.
  [[nodiscard]] RowCell put(std::uint64_t hash, RowCell cell) const;
  // Does nothing if the slot no longer points to the address.
  void erase(std::uint64_t hash, RowSlot& slot, std::size_t address) const;

  // A locked instruction would double the cost of a hit, so this stores the cell's top byte. If
  // the slot has changed hands meanwhile, that spoils another row's tag, but not its address.
  static void mark(RowSlot& slot, RowCell marked) {
    static_assert(std::endian::native == std::endian::little);
    __atomic_store_n(reinterpret_cast<std::uint8_t*>(&slot) + 7, marked.bits >> 56,
                     __ATOMIC_RELAXED);
  }

 private:
  static constexpr unsigned kLastSlotBit = 1U
                                           << (std::tuple_size_v<decltype(RowBucket::slots)> - 1);

  [[nodiscard]] std::uint64_t tagged(std::uint64_t bits) const {
    return (bits & ~RowCell::kOddSize) | size_bit_;
  }
  // A bit for each slot that agrees with `hash` in `kBits`. They are read loosely, to be compared
  // four at a time.
  template <std::uint64_t kBits = RowCell::kTagMask>
  __attribute__((no_sanitize("thread"))) static unsigned matches(const RowBucket& bucket,
                                                                 std::uint64_t hash) {
#if defined(__x86_64__)
    using Words [[gnu::vector_size(16), gnu::may_alias]] = std::uint32_t;
    const auto* pairs = reinterpret_cast<const Words*>(&bucket);
    const auto tag = static_cast<std::uint32_t>(hash >> 32);
    constexpr std::uint32_t kMask = kBits >> 32;
    const auto low = ((__builtin_shufflevector(pairs[0], pairs[1], 1, 3, 5, 7) ^ tag) & kMask) == 0;
    const auto top = ((__builtin_shufflevector(pairs[2], pairs[3], 1, 3, 5, 5) ^ tag) & kMask) == 0;
    return _mm_movemask_ps(reinterpret_cast<__m128>(low)) |
           _mm_movemask_ps(reinterpret_cast<__m128>(top)) << 4;
#else
    unsigned found = 0;
    for (std::size_t at = 0; at < bucket.slots.size(); ++at) {
      const std::uint64_t cell = bucket.slots[at].load(std::memory_order_relaxed);
      found |= unsigned{((cell ^ hash) & kBits) == 0} << at;
    }
    return found;
#endif
  }

  RowBucket* buckets_;
  std::uint64_t homes_;
  std::uint64_t size_bit_;
};

}  // namespace ff
