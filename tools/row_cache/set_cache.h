// The alternative to the log, built far enough to be measured: sets of eight slots of one size. A
// row's place follows from its way, so it has no header, and lies on whole cache lines. Each size
// gets an equal part of the bytes, and the first alone gets all. It has no stamps or hints' marks.
#pragma once

#include <map>

#include "base/expect.h"
#include "base/memory_map.h"
#include "cache/row_layout.h"

namespace ff {

class LoneCache {
  static constexpr std::uint64_t kUsed = 1ULL << 63, kBusy = 1ULL << 62;
  struct Sets {
    Sets(std::size_t bytes, std::size_t length)
        : count(bytes / length / 8), keys(count * 64), rows(count * 8 * length) {
      keys.advise(MADV_HUGEPAGE);
      rows.advise(MADV_HUGEPAGE);
    }
    std::size_t count;
    MemoryMap keys, rows;
  };

 public:
  explicit LoneCache(std::size_t bytes) : bytes_(bytes) {}
  void pin(RegionId, std::uint32_t) const {}
  void invalidate(BlockKey) {}

  class Thread {
   public:
    Thread(const LoneCache& cache, Seat) : cache_(cache) {}
    std::size_t hint(RegionId region, std::span<const Piece> pieces) {
      return read(region, false, pieces, nullptr);
    }
    std::size_t read(RegionId region, bool, std::span<const Piece> pieces, std::byte* out) {
      const std::size_t length = pieces[0].length, count = pieces.size();
      const Sets& sets = cache_.sets_for(length);
      auto* const keys = reinterpret_cast<std::atomic<std::uint64_t>*>(sets.keys.data());
      const auto key_of = [&](std::size_t at) {
        return pieces[at].bits() % (1ULL << 48) | std::uint64_t{region} << 48;
      };
      const auto first = [&](std::uint64_t key) {
        return ((mix(key) >> 32) * sets.count >> 32) * 8;
      };
      slots_.resize(count);
      missed_.clear();
      for (std::size_t at = 0; at < count + 16; ++at) {
        if (at < count) expect_read(&keys[slots_[at] = first(key_of(at))]);
        if (at < 16) continue;
        const std::uint64_t key = key_of(at - 16);
        std::size_t found = ~0ULL;
#pragma GCC unroll 8
        for (std::size_t way = 0; way < 8; ++way) {
          const std::size_t slot = slots_[at - 16] + way;
          found &= slot | -std::size_t{(keys[slot].load() & ~kUsed) != key};
        }
        if ((slots_[at - 16] = found) == ~0ULL) missed_.push_back(key);
      }
      const std::size_t ahead = std::clamp<std::size_t>(4096 / length, 4, 24);
      for (std::size_t at = 0, expected = 0; out != nullptr && at < count; ++at) {
        for (; expected < std::min(at + ahead, count); ++expected) {
          if (slots_[expected] != ~0ULL)
            expect_bytes({sets.rows.data() + slots_[expected] * length, length});
        }
        if (slots_[at] == ~0ULL) continue;
        std::memcpy(out + at * length, sets.rows.data() + slots_[at] * length, length);
        if (keys[slots_[at]] == key_of(at))
          keys[slots_[at]].store(key_of(at) | kUsed, std::memory_order_relaxed);
      }
      std::ranges::sort(missed_);
      missed_.erase(std::ranges::unique(missed_).begin(), missed_.end());
      for (const std::uint64_t key : missed_) {
        auto* const ways = keys + first(key);
        const bool is_full = ways[7] != 0;
        const std::uint64_t luck = mix(++draws_);
        for (std::size_t step = 0; step < 16 && (!is_full || out == nullptr || luck % 8 == 0);
             ++step) {
          auto& way = ways[(is_full ? luck / 8 + step : step) % 8];
          if ((!is_full && way != 0) || (way.fetch_and(~kUsed) & kUsed) != 0) continue;
          way = kBusy;
          std::memset(sets.rows.data() + (&way - keys) * length, 1, length);
          way = key;
          break;
        }
      }
      return missed_.size();
    }

   private:
    const LoneCache& cache_;
    std::vector<std::uint64_t> slots_, missed_;
    std::uint64_t draws_ = 0;
  };

 private:
  const Sets& sets_for(std::size_t length) const {
    if (const auto found = sets_.find(length); found != sets_.end()) return *found->second;
    sets_[length];
    for (auto& [each, sets] : sets_) sets = std::make_unique<Sets>(bytes_ / sets_.size(), each);
    return *sets_[length];
  }

  std::size_t bytes_;
  mutable std::map<std::size_t, std::unique_ptr<Sets>> sets_;
};

}  // namespace ff
