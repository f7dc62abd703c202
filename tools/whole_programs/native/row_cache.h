// A cache of rows that never change, in memory that a program's processes share.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <span>

#include "wire.h"

namespace whole_programs {

// Each id has a set of 8 ways, whose tags fill one line of the processor's cache. Hits take no
// lock: a reader checks the tag again after its copy. A new row displaces only one that has had no
// hit since it came, or since its set was last full of rows with hits.
class RowCache {
 public:
  static constexpr std::size_t kAbsent = -1;

  // `memory` starts as zeros, and holds the tags too. Too little for one set gives no cache.
  RowCache(std::span<char> memory, std::size_t row_bytes)
      : row_bytes_(row_bytes),
        sets_(memory.size() / (kWays * (sizeof(Tag) + row_bytes))),
        tags_(reinterpret_cast<Tag*>(memory.data())),
        rows_(memory.data() + sets_ * kWays * sizeof(Tag)) {}

  bool is_empty() const { return sets_ == 0; }
  void expect(Id id) const { __builtin_prefetch(&tags_[first_way(id)]); }

  // The way that has the row just now.
  std::size_t find(Id id) const {
    const std::size_t first = first_way(id);
    for (std::size_t way = first; way < first + kWays; ++way) {
      if (holds(tags_[way].load(std::memory_order_relaxed), id)) return way;
    }
    return kAbsent;
  }

  void expect_way(std::size_t way) const {
    __builtin_prefetch(&tags_[way]);
    prefetch(row(way), row_bytes_);
  }

  // False if the row has left that way meanwhile.
  bool copy(std::size_t way, Id id, char* out) {
    const std::uint64_t tag = tags_[way].load(std::memory_order_acquire);
    if (!holds(tag, id)) return false;
    std::memcpy(out, row(way), row_bytes_);
    std::atomic_thread_fence(std::memory_order_acquire);
    if ((tags_[way].load(std::memory_order_relaxed) | kHit) != (tag | kHit)) return false;
    if ((tag & kHit) == 0) tags_[way].fetch_or(kHit, std::memory_order_relaxed);
    return true;
  }

  void offer(Id id, const char* content) {
    const std::size_t first = first_way(id);
    std::size_t victim = kAbsent;
    ++turn_;
    for (std::size_t i = 0; i < kWays; ++i) {
      const std::size_t way = first + (turn_ + i) % kWays;
      const std::uint64_t tag = tags_[way].load(std::memory_order_relaxed);
      if (tag == 0) return fill(way, id, content);
      if ((tag & kHit) == 0) victim = way;
    }
    if (turn_ % kAdmitOneIn != 0) return;
    if (victim != kAbsent) return fill(victim, id, content);
    for (Tag& tag : std::span(tags_ + first, kWays)) tag.fetch_and(~kHit);
  }

 private:
  // The low half is the id plus 1. Above the two flags is a count of the way's fills.
  using Tag = std::atomic<std::uint64_t>;
  static constexpr std::uint64_t kBusy = 1ULL << 32;
  static constexpr std::uint64_t kHit = 1ULL << 33;
  static constexpr std::uint64_t kOneFill = 1ULL << 34;
  static constexpr std::size_t kWays = 8;
  // Into a full set. Most misses are of rows that won't come again, and each fill costs a copy.
  static constexpr std::size_t kAdmitOneIn = 5;

  static bool holds(std::uint64_t tag, Id id) { return tag % kHit == id + 1ULL; }
  char* row(std::size_t way) const { return rows_ + way * row_bytes_; }
  std::size_t first_way(Id id) const { return (Id{id * 0x9E3779B1U} * sets_ >> 32) * kWays; }

  void fill(std::size_t way, Id id, const char* content) {
    const std::uint64_t old = tags_[way].fetch_or(kBusy, std::memory_order_acquire);
    if ((old & kBusy) != 0) return;
    std::memcpy(row(way), content, row_bytes_);
    tags_[way].store((old / kOneFill + 1) * kOneFill + id + 1, std::memory_order_release);
  }

  std::size_t row_bytes_;
  std::size_t sets_;
  Tag* tags_;
  char* rows_;
  std::size_t turn_ = 0;
};

}  // namespace whole_programs
