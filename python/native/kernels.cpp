// Loops that NumPy has no fast form of. kernels.py calls them through ctypes, without the GIL.
// They work on arrays alone, and Python fetches the rows.
#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>

#include "base/types.h"

namespace {

using Id = std::int64_t;

// A stable radix sort by each record's first word, which skips the bits that all of those share.
template <std::size_t kWords>
void sort_by_first_word(void* data, void* spare, std::size_t count) {
  constexpr int kDigitBits = 11;
  constexpr std::uint64_t kDigits = 1 << kDigitBits;
  using Record = std::array<std::uint64_t, kWords>;
  std::span from(static_cast<Record*>(data), count);
  std::span to(static_cast<Record*>(spare), count);
  std::uint64_t varying = 0;
  for (const Record& record : from) varying |= record[0] ^ from[0][0];
  while (varying != 0) {
    const int shift = std::countr_zero(varying);
    varying &= ~((kDigits - 1) << shift);
    std::array<std::size_t, kDigits> places{};
    for (const Record& record : from) ++places[(record[0] >> shift) % kDigits];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), std::size_t{0});
    for (const Record& record : from) to[places[(record[0] >> shift) % kDigits]++] = record;
    std::swap(from, to);
  }
  if (from.data() != data) std::ranges::copy(from, to.begin());
}

}  // namespace

extern "C" {

// `distinct` starts with `known` ids, and has room for `count` more. Appends those of `ids` that it
// lacks, gives each one's first place in it, and returns its new length. `cells` is zeroed, and is
// a power of two that exceeds known + count.
FF_API std::size_t number_ids(const Id* ids, std::size_t count, Id* distinct, std::size_t known,
                              Id* places, std::uint32_t* cells, std::size_t cell_count) {
  constexpr std::size_t kLookAhead = 16;
  const auto cell_of = [&](Id id) -> std::uint32_t& {
    std::size_t at = ff::mix(id) & (cell_count - 1);
    while (cells[at] != 0 && distinct[cells[at] - 1] != id) at = (at + 1) & (cell_count - 1);
    return cells[at];
  };
  for (std::size_t i = known; i > 0; --i) cell_of(distinct[i - 1]) = i;
  for (std::size_t i = 0; i < count; ++i) {
    __builtin_prefetch(
        &cells[ff::mix(ids[std::min(i + kLookAhead, count - 1)]) & (cell_count - 1)]);
    std::uint32_t& cell = cell_of(ids[i]);
    if (cell == 0) {
      distinct[known] = ids[i];
      cell = ++known;
    }
    places[i] = cell - 1;
  }
  return known;
}

// The same for ids from 0 up to a bound that is not far above their number. `cells` is zeroed, and
// has one for each id below the bound, so no search is needed.
FF_API std::size_t number_dense_ids(const Id* ids, std::size_t count, Id* distinct,
                                    std::size_t known, Id* places, std::uint32_t* cells) {
  constexpr std::size_t kLookAhead = 32;
  for (std::size_t i = known; i > 0; --i) cells[distinct[i - 1]] = i;
  for (std::size_t i = 0; i < count; ++i) {
    __builtin_prefetch(&cells[ids[std::min(i + kLookAhead, count - 1)]]);
    // No branch could foresee which ids are new.
    const Id id = distinct[known] = ids[i];
    const std::uint32_t is_new = cells[id] == 0 ? 1 : 0;
    known += is_new;
    places[i] = (cells[id] |= known * is_new) - 1;
  }
  return known;
}

// Sorts records of one or two 64-bit words by the first. `spare` is as large as `records`.
FF_API void sort_records(void* records, void* spare, std::size_t count, std::size_t words) {
  (words == 1 ? sort_by_first_word<1> : sort_by_first_word<2>)(records, spare, count);
}

}  // extern "C"
