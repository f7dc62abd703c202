#include "bag_sums.h"

#include <array>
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

namespace {

constexpr std::size_t kVectorBytes = 32;
constexpr std::size_t kMostVectors = 8;  // Half of the registers.

template <typename Item, std::size_t kLanes>
struct VectorOf {
  // NOLINTNEXTLINE(modernize-use-using): g++ ignores the attribute there.
  typedef Item Type __attribute__((vector_size(kLanes * sizeof(Item))));
};
template <typename Item, std::size_t kLanes>
using Vector = VectorOf<Item, kLanes>::Type;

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
  for (std::size_t at = 0; at < kBytes; at += ff::kCacheLine) ff::expect_read(bytes + at);
  ff::expect_read(bytes + kBytes - 1);
}

template <typename Format, bool kIsWeighted>
INLINED inline void sum_rows_as(const Bags::Lists lists, const Matrix rows, const Matrix out) {
  using Sum = Format::Sum;
  constexpr std::size_t kBytes = sizeof(typename Format::Stored);
  for (std::size_t bag = 0; bag < lists.bags; ++bag) {
    const std::size_t begin = lists.starts[bag];
    const std::size_t end = lists.starts[bag + 1];
    const auto add = [&]<std::size_t kLanes, std::size_t kVectors>(std::size_t column) INLINED {
      std::array<Vector<Sum, kLanes>, kVectors> sums{};
      for (std::size_t at = begin; at < end; ++at) {
        expect<kVectors * kLanes * kBytes>(rows[lists.places[at + kRowsAhead]] + column * kBytes);
        const std::byte* const row = rows[lists.places[at]] + column * kBytes;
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
INLINED inline void sum_rows_as(const Bags::Lists& lists, Matrix rows, Matrix out) {
  if (lists.weights != nullptr) return sum_rows_as<Format, true>(lists, rows, out);
  sum_rows_as<Format, false>(lists, rows, out);
}

// A row's first use adds to these in place of the row, so that needs no zeroing and no branch.
alignas(ff::kCacheLine) constexpr std::array<std::byte, kMostVectors * kVectorBytes> kZeros{};

template <typename Sum, bool kIsWeighted>
INLINED inline void sum_gradients_as(const Bags::Lists lists, const Matrix of_bags,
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
INLINED inline void sum_gradients_as(const Bags::Lists& lists, Matrix of_bags, Matrix of_rows) {
  if (lists.weights != nullptr) return sum_gradients_as<Sum, true>(lists, of_bags, of_rows);
  sum_gradients_as<Sum, false>(lists, of_bags, of_rows);
}

FOR_EACH_PROCESSOR void sum_any_rows(const Bags::Lists& lists, ff_element element, Matrix rows,
                                     Matrix out) {
  if (element == FF_FLOAT16) return sum_rows_as<Half<false>>(lists, rows, out);
  if (element == FF_BFLOAT16) return sum_rows_as<Half<true>>(lists, rows, out);
  if (element == FF_FLOAT32) return sum_rows_as<Plain<float>>(lists, rows, out);
  sum_rows_as<Plain<double>>(lists, rows, out);
}

FOR_EACH_PROCESSOR void sum_any_gradients(const Bags::Lists& lists, bool are_doubles,
                                          Matrix of_bags, Matrix of_rows) {
  if (are_doubles) return sum_gradients_as<double>(lists, of_bags, of_rows);
  sum_gradients_as<float>(lists, of_bags, of_rows);
}

}  // namespace

void sum_rows(const Bags::Lists& lists, ff_element element, Matrix rows, Matrix out) {
  sum_any_rows(lists, element, rows, out);
}

void sum_row_gradients(const Bags::Lists& lists, bool are_doubles, Matrix of_bags, Matrix of_rows) {
  sum_any_gradients(lists, are_doubles, of_bags, of_rows);
}
