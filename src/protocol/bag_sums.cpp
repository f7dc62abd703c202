#include "protocol/bag_sums.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>

#include "base/expect.h"

// Everything here is inlined, so no vector is passed in a call.
#pragma GCC diagnostic ignored "-Wpsabi"

#if defined(__x86_64__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif
#define INLINED __attribute__((always_inline))

namespace ff {
namespace {
namespace bag_loops {
// NOLINTBEGIN(readability-redundant-typename): Clang 14, which builds the fuzzers, needs it.

constexpr std::size_t kVectorBytes = 32;
constexpr std::size_t kSumsAhead = 4;
constexpr std::size_t kMostVectors = 8;  // Half of the registers.

template <typename Item, std::size_t kLanes>
struct VectorOf {
  // NOLINTNEXTLINE(modernize-use-using): g++ ignores the attribute there.
  typedef Item Type __attribute__((vector_size(kLanes * sizeof(Item))));
};
template <typename Item, std::size_t kLanes>
using Vector = typename VectorOf<Item, kLanes>::Type;

template <typename Item, std::size_t kLanes>
INLINED inline Vector<Item, kLanes> load(const std::byte* from) {
  Vector<Item, kLanes> items;
  std::memcpy(&items, from, sizeof items);
  return items;
}

template <typename Float>
struct Plain {
  using Stored = Float;
  using Sum = Float;
  template <std::size_t kLanes>
  INLINED static Vector<Sum, kLanes> widen(const std::byte* from) {
    return load<Float, kLanes>(from);
  }
};

template <bool kIsBfloat>
struct Half {
  using Stored = std::uint16_t;
  using Sum = float;
  template <std::size_t kLanes>
  INLINED static Vector<Sum, kLanes> widen(const std::byte* from) {
    using Bits = Vector<std::uint32_t, kLanes>;
    using Signed = Vector<std::int32_t, kLanes>;
    using Floats = Vector<float, kLanes>;
    const Bits half = __builtin_convertvector((load<Stored, kLanes>(from)), Bits);
    if constexpr (kIsBfloat) return reinterpret_cast<Floats>(half << 16);
    const auto size = reinterpret_cast<Signed>(half & 0x7fff);
    const Signed normal = ((size << 13) + ((127 - 15) << 23)) | ((size >= 0x7c00) & 0x7f800000);
    const auto small = reinterpret_cast<Signed>(__builtin_convertvector(size, Floats) * 0x1p-24F);
    const auto bits = reinterpret_cast<Bits>(size < 0x400 ? small : normal);
    return reinterpret_cast<Floats>(bits | (half & 0x8000) << 16);
  }
};

// Calls work.operator()<lanes, vectors>(column) for runs of columns that fit in registers.
template <typename Sum, typename Work>
INLINED inline void for_columns(std::size_t width, const Work& work) {
  constexpr std::size_t kLanes = kVectorBytes / sizeof(Sum);
  std::size_t column = 0;
  const auto in_runs_of = [&]<std::size_t kRunLanes, std::size_t kVectors>() INLINED {
    for (; column + kRunLanes * kVectors <= width; column += kRunLanes * kVectors) {
      work.template operator()<kRunLanes, kVectors>(column);
    }
  };
  in_runs_of.template operator()<kLanes, kMostVectors>();
  if (column == width) return;
  in_runs_of.template operator()<kLanes, kMostVectors / 2>();
  in_runs_of.template operator()<kLanes, kMostVectors / 4>();
  in_runs_of.template operator()<kLanes / 2, 1>();
  in_runs_of.template operator()<1, 1>();
}

template <std::size_t kBytes>
INLINED inline void expect(const std::byte* bytes) {
#pragma GCC unroll 8
  for (std::size_t at = 0; at < kBytes; at += kCacheLine) expect_read(bytes + at);
  expect_read(bytes + kBytes - 1);
}

struct LabelledRows : ScatteredRows {};

// Gives kBytes of one row from `skip` on, and starts to load the same of a later one.
template <std::size_t kBytes, typename Rows>
INLINED inline const std::byte* take(const Rows rows, std::size_t row, std::size_t later,
                                     std::size_t skip) {
  if constexpr (std::is_same_v<Rows, LabelledRows>) {
    constexpr std::size_t kLabelBytes = ScatteredRows::kLabelBytes;
    const std::byte* const label = rows[later] + skip - kLabelBytes;
#pragma GCC unroll 8
    for (std::size_t at = 0; at < kBytes; at += kCacheLine) expect_read(label + at);
    expect_read(label + kLabelBytes + kBytes - 1);
    const std::byte* const own = rows[row];
    std::memcpy(rows.labels + row * kLabelBytes, own - kLabelBytes, kLabelBytes);
    return own + skip;
  } else {
    expect<kBytes>(rows[later] + skip);
    return rows[row] + skip;
  }
}

template <typename Format, bool kIsWeighted, typename Rows>
INLINED inline void sum_rows_as(const BagLists lists, const Rows rows, const Matrix out) {
  using Sum = typename Format::Sum;
  constexpr std::size_t kBytes = sizeof(typename Format::Stored);
  for (std::size_t bag = 0; bag < lists.bags; ++bag) {
    const std::size_t begin = lists.starts[bag];
    const std::size_t end = lists.starts[bag + 1];
    const auto add = [&]<std::size_t kLanes, std::size_t kVectors>(std::size_t column) INLINED {
      // Sums that stand beside other tables' lie too far apart for the processor to foresee.
      expect<kVectors * kLanes * sizeof(Sum)>(out[std::min(bag + kSumsAhead, lists.bags - 1)] +
                                              column * sizeof(Sum));
      std::array<Vector<Sum, kLanes>, kVectors> sums{};
      for (std::size_t at = begin; at < end; ++at) {
        const std::byte* const row = take<kVectors * kLanes * kBytes>(
            rows, lists.places[at], lists.places[at + kRowsAhead], column * kBytes);
        const Sum weight = kIsWeighted ? static_cast<Sum>(lists.weights[at]) : 1;
#pragma GCC unroll 8
        for (std::size_t each = 0; each < kVectors; ++each) {
          sums[each] += weight * Format::template widen<kLanes>(row + each * kLanes * kBytes);
        }
      }
      const bool divides = lists.is_mean && end - begin > 1;
#pragma GCC unroll 8
      for (std::size_t each = 0; each < kVectors; ++each) {
        const auto sum = divides ? sums[each] / static_cast<Sum>(end - begin) : sums[each];
        std::memcpy(out[bag] + (column + each * kLanes) * sizeof(Sum), &sum, sizeof sum);
      }
    };
    for_columns<Sum>(lists.width, add);
  }
}

template <typename Format>
INLINED inline void sum_rows_as(const BagLists& lists, Matrix rows, Matrix out) {
  if (lists.weights != nullptr) return sum_rows_as<Format, true>(lists, rows, out);
  sum_rows_as<Format, false>(lists, rows, out);
}

template <typename Format>
INLINED inline void add_row_as(std::size_t width, const std::byte* row, std::byte* sums) {
  using Sum = typename Format::Sum;
  constexpr std::size_t kBytes = sizeof(typename Format::Stored);
  const auto add = [&]<std::size_t kLanes, std::size_t kVectors>(std::size_t column) INLINED {
#pragma GCC unroll 8
    for (std::size_t each = 0; each < kVectors; ++each) {
      const std::size_t at = column + each * kLanes;
      const auto sum = load<Sum, kLanes>(sums + at * sizeof(Sum)) +
                       Format::template widen<kLanes>(row + at * kBytes);
      std::memcpy(sums + at * sizeof(Sum), &sum, sizeof sum);
    }
  };
  for_columns<Sum>(width, add);
}

// Only a number that is too large, or NaN, gives infinity or NaN when it is scaled up.
template <typename Sum>
INLINED inline bool have_finite_sums_as(Matrix vectors, std::size_t count, std::size_t width) {
  constexpr Sum kScale = 0x1p33;
  bool are_small = true;
  const auto check = [&]<std::size_t kLanes, std::size_t kVectors>(std::size_t column) INLINED {
    std::array<Vector<Sum, kLanes>, kVectors> zeros{};
    for (std::size_t at = 0; at < count; ++at) {
#pragma GCC unroll 8
      for (std::size_t each = 0; each < kVectors; ++each) {
        const auto numbers =
            load<Sum, kLanes>(vectors[at] + (column + each * kLanes) * sizeof(Sum));
        zeros[each] += numbers * kScale * 0;
      }
    }
    for (const auto& each : zeros) {
      for (std::size_t lane = 0; lane < kLanes; ++lane) are_small = are_small && each[lane] == 0;
    }
  };
  for_columns<Sum>(width, check);
  return are_small;
}

// A row's first use adds to these in place of the row, so that needs no zeroing and no branch.
alignas(kCacheLine) constexpr std::array<std::byte, kMostVectors * kVectorBytes> kZeros{};

template <typename Sum, bool kIsWeighted>
INLINED inline void sum_gradients_as(const BagLists lists, const Matrix of_bags,
                                     const Matrix of_rows) {
  std::uint32_t used_rows = 0;
  for (std::size_t bag = 0; bag < lists.bags; ++bag) {
    const std::size_t begin = lists.starts[bag];
    const std::size_t end = lists.starts[bag + 1];
    const std::uint32_t used_before = used_rows;
    const auto add = [&]<std::size_t kLanes, std::size_t kVectors>(std::size_t column) INLINED {
      constexpr std::size_t kBytes = kLanes * sizeof(Sum);
      const std::size_t skip = column * sizeof(Sum);
      const bool divides = lists.is_mean && end - begin > 1;
      expect<kVectors * kBytes>(of_bags[std::min(bag + kRowsAhead, lists.bags - 1)] + skip);
      std::array<Vector<Sum, kLanes>, kVectors> gradient;
#pragma GCC unroll 8
      for (std::size_t each = 0; each < kVectors; ++each) {
        gradient[each] = load<Sum, kLanes>(of_bags[bag] + skip + each * kBytes);
        if (divides) gradient[each] /= static_cast<Sum>(end - begin);
      }
      used_rows = used_before;
      for (std::size_t at = begin; at < end; ++at) {
        expect<kVectors * kBytes>(of_rows[lists.places[at + kRowsAhead]] + skip);
        std::byte* const row = of_rows[lists.places[at]] + skip;
        const std::uint32_t is_new = lists.places[at] == used_rows ? 1 : 0;
        const std::byte* const so_far = std::array<const std::byte*, 2>{row, kZeros.data()}[is_new];
        const Sum weight = kIsWeighted ? static_cast<Sum>(lists.weights[at]) : 1;
        used_rows += is_new;
#pragma GCC unroll 8
        for (std::size_t each = 0; each < kVectors; ++each) {
          const auto sum = load<Sum, kLanes>(so_far + each * kBytes) + weight * gradient[each];
          std::memcpy(row + each * kBytes, &sum, sizeof sum);
        }
      }
    };
    for_columns<Sum>(lists.width, add);
  }
}

template <typename Sum>
INLINED inline void sum_gradients_as(const BagLists& lists, Matrix of_bags, Matrix of_rows) {
  if (lists.weights != nullptr) return sum_gradients_as<Sum, true>(lists, of_bags, of_rows);
  sum_gradients_as<Sum, false>(lists, of_bags, of_rows);
}

// Calls work.operator()<Format>().
template <typename Work>
INLINED inline void in_format_of(ff_element element, const Work& work) {
  if (element == FF_FLOAT32) return work.template operator()<Plain<float>>();
  if (element == FF_FLOAT16) return work.template operator()<Half<false>>();
  if (element == FF_BFLOAT16) return work.template operator()<Half<true>>();
  work.template operator()<Plain<double>>();
}

FOR_EACH_PROCESSOR void sum_any_rows(const BagLists& lists, ff_element element, Matrix rows,
                                     Matrix out) {
  in_format_of(element, [&]<typename Format>() INLINED { sum_rows_as<Format>(lists, rows, out); });
}

FOR_EACH_PROCESSOR void sum_scattered_rows(const BagLists& lists, ff_element element,
                                           ScatteredRows rows, Matrix out) {
  in_format_of(element, [&]<typename Format>() INLINED {
    if (rows.labels == nullptr) return sum_rows_as<Format, false>(lists, rows, out);
    sum_rows_as<Format, false>(lists, LabelledRows{rows}, out);
  });
}

FOR_EACH_PROCESSOR void add_any_row(ff_element element, std::size_t width, const std::byte* row,
                                    std::byte* sum) {
  in_format_of(element, [&]<typename Format>() INLINED { add_row_as<Format>(width, row, sum); });
}

FOR_EACH_PROCESSOR bool have_any_finite_sums(Matrix vectors, std::size_t count, std::size_t width,
                                             bool are_doubles) {
  return are_doubles ? have_finite_sums_as<double>(vectors, count, width)
                     : have_finite_sums_as<float>(vectors, count, width);
}

FOR_EACH_PROCESSOR void sum_any_gradients(const BagLists& lists, bool are_doubles, Matrix of_bags,
                                          Matrix of_rows) {
  if (are_doubles) return sum_gradients_as<double>(lists, of_bags, of_rows);
  sum_gradients_as<float>(lists, of_bags, of_rows);
}

// NOLINTEND(readability-redundant-typename)
}  // namespace bag_loops
}  // namespace

void sum_rows(const BagLists& lists, ff_element element, Matrix rows, Matrix out) {
  bag_loops::sum_any_rows(lists, element, rows, out);
}

void sum_rows(const BagLists& lists, ff_element element, ScatteredRows rows, Matrix out) {
  bag_loops::sum_scattered_rows(lists, element, rows, out);
}

void add_row(ff_element element, std::size_t width, const std::byte* row, std::byte* sum) {
  bag_loops::add_any_row(element, width, row, sum);
}

void sum_row_gradients(const BagLists& lists, bool are_doubles, Matrix of_bags, Matrix of_rows) {
  bag_loops::sum_any_gradients(lists, are_doubles, of_bags, of_rows);
}

bool have_finite_sums(Matrix vectors, std::size_t count, std::size_t width, bool are_doubles) {
  return bag_loops::have_any_finite_sums(vectors, count, width, are_doubles);
}

}  // namespace ff

#undef FOR_EACH_PROCESSOR
#undef INLINED
