// Finds and copies the rows that a batch shares with earlier ones. _lookahead/row_plans.py calls
// these through ctypes, without the GIL.
#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "base/expect.h"
#include "base/types.h"

namespace {

using Id = std::int64_t;

// As in row_plans.py.
struct EarlierBatch {
  const Id* ids;
  Id count;
  Id room;   // How many rows of it and of those before it may be taken.
  Id taken;  // The result.
};

// Each id's place in a batch, until that has been claimed.
template <bool kIsDense>
class Places {
 public:
  // The first id is left out, so that every batch reads its table, and finds out if that has gone.
  Places(std::span<const Id> ids, std::span<std::uint32_t> cells) : ids_(ids), cells_(cells) {
    for (std::size_t i = 1; i < ids.size(); ++i) {
      expect(ids, i);
      cell_of(ids[i]) = i;
    }
  }

  void expect(std::span<const Id> ids, std::size_t at) const {
    constexpr std::size_t kLookAhead = 24;
    __builtin_prefetch(&cells_[home_of(ids[std::min(at + kLookAhead, ids.size() - 1)])]);
  }
  // 0 if there is none.
  Id claim(Id id) {
    std::uint32_t& cell = cell_of(id);
    const std::uint32_t place = cell;
    if constexpr (kIsDense) {
      cell = 0;
      return place;
    }
    cell |= place != 0 ? kClaimed : 0;
    return place < kClaimed ? place : 0;
  }

 private:
  static constexpr std::uint32_t kClaimed = 1U << 31;

  [[nodiscard]] std::size_t home_of(Id id) const {
    return kIsDense ? id : ff::mix(id) & (cells_.size() - 1);
  }
  std::uint32_t& cell_of(Id id) {
    std::size_t at = home_of(id);
    while (!kIsDense && cells_[at] != 0 && ids_[cells_[at] % kClaimed] != id) {
      at = (at + 1) & (cells_.size() - 1);
    }
    return cells_[at];
  }

  std::span<const Id> ids_;
  std::span<std::uint32_t> cells_;
};

void match(auto places, std::span<EarlierBatch> batches, Id room, Id* from, Id* to) {
  for (EarlierBatch& batch : batches) {
    room = std::min(room, batch.room);
    const std::span ids(batch.ids, batch.count);
    Id taken = 0;
    for (Id i = 0; i < batch.count && taken < room; ++i) {
      places.expect(ids, i);
      from[taken] = i;
      to[taken] = places.claim(ids[i]);
      taken += to[taken] != 0 ? 1 : 0;  // No branch could foresee that.
    }
    batch.taken = taken;
    from += taken;
    to += taken;
    room -= taken;
  }
}

}  // namespace

extern "C" {

// Takes the rows of the latest batches first. Row `from[i]` of an earlier batch is row `to[i]` of
// this one, and both have room for `count`. `cells` is zeroed. If it `is_dense` it has one for each
// row of the table, and else it is a power of two that exceeds `count`.
FF_API void match_rows(const Id* ids, Id count, EarlierBatch* batches, Id batch_count, Id* from,
                       Id* to, std::uint32_t* cells, Id cell_count, bool is_dense) {
  const std::span own(ids, count);
  const std::span earlier(batches, batch_count);
  const std::span all(cells, cell_count);
  is_dense ? match(Places<true>(own, all), earlier, count, from, to)
           : match(Places<false>(own, all), earlier, count, from, to);
}

// target[to] = source[from], where null places mean all rows in order.
FF_API void copy_rows(std::byte* target, const Id* to, const std::byte* source, const Id* from,
                      Id count, Id row_bytes) {
  constexpr Id kLookAhead = 8;
  // So many would push each other out of the processor's caches before the program reads them.
  constexpr Id kLeastStreamedBytes = 16 << 20;
  const bool streams = count * row_bytes >= kLeastStreamedBytes;
  const auto row = [=]<typename Byte>(Byte* rows, const Id* places, Id i) {
    return std::span(rows + (places == nullptr ? i : places[i]) * row_bytes, row_bytes);
  };
  for (Id i = 0; i < count && row_bytes != 0; ++i) {
    const Id coming = std::min(i + kLookAhead, count - 1);
    ff::expect_bytes(row(source, from, coming));
    if (streams) {  // Only the lines that a row shares with its neighbours are read first.
      ff::expect_read(&row(target, to, coming).front());
      ff::expect_read(&row(target, to, coming).back());
      ff::start_copy_for_other_core(row(target, to, i).data(), row(source, from, i));
    } else {
      ff::expect_bytes(row(target, to, coming));
      std::memcpy(row(target, to, i).data(), row(source, from, i).data(), row_bytes);
    }
  }
  ff::finish_copies();
}

}  // extern "C"
