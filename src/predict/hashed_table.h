// The predictors' one kind of table: a fixed array, indexed by hash, in which keys may collide.
#pragma once

#include <algorithm>
#include <bit>

#include "base/expect.h"
#include "base/types.h"
#include "base/zeroed_array.h"

namespace ff {

// Combines small values into one key.
template <typename... Parts>
constexpr std::uint64_t hash_of(Parts... parts) {
  std::uint64_t hash = 0x243f6a8885a308d3;
  ((hash = (hash ^ (hash >> 29) ^ static_cast<std::uint64_t>(parts)) * 0x9e3779b97f4a7c15), ...);
  return hash;
}

// The index of one of the bits that are set, chosen by `hash`. There must be one.
template <typename Bits>
constexpr int random_bit(Bits bits, std::uint64_t hash) {
  constexpr int kWidth = std::numeric_limits<Bits>::digits;
  const int turn = static_cast<int>(hash >> 58) % kWidth;
  return (turn + std::countr_zero(std::rotr(bits, turn))) % kWidth;
}

// Entries that must tell their keys apart keep a tag of their own.
template <typename Entry>
class HashedTable {
 public:
  explicit HashedTable(std::size_t max_bytes)
      : entries_(std::max<std::size_t>(max_bytes / sizeof(Entry), 1)) {}

  // Uses the high half of `hash`, which leaves the low half for a tag.
  Entry& operator[](std::uint64_t hash) { return entries_[(hash >> 32) * entries_.size() >> 32]; }
  // Numbers that are less than `size()` apart never collide.
  Entry& wrapped(std::uint32_t number) {
    return entries_[number % static_cast<std::uint32_t>(entries_.size())];
  }
  // Starts loading the entry, so that the waits for several tables overlap.
  void expect(std::uint64_t hash) {
    const auto* entry = reinterpret_cast<const char*>(&(*this)[hash]);
    expect_write(entry);
    if constexpr (sizeof(Entry) > 8) expect_write(entry + sizeof(Entry) - 1);
  }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const { return entries_.size() * sizeof(Entry); }

 private:
  ZeroedArray<Entry> entries_;
};

}  // namespace ff
