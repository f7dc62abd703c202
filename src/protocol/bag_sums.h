// The vector loops over bags of rows, for programs and servers alike. Each sum is added up in the
// order of its list, with no fused multiply-add on x86, so its bits don't depend on the
// instructions that the processor has. Sums are of doubles for FF_FLOAT64, and else of floats.
#pragma once

#include <fairfetch/fairfetch.h>

#include <cstddef>
#include <cstdint>

namespace ff {

// So many places ahead, a row is fetched into the processor's cache.
inline constexpr std::size_t kRowsAhead = 16;

// Rows that need not follow each other directly.
struct Matrix {
  std::byte* data = nullptr;
  std::ptrdiff_t stride_bytes = 0;

  std::byte* operator[](std::size_t row) const {
    return data + static_cast<std::ptrdiff_t>(row) * stride_bytes;
  }
};

// Rows that lie anywhere. If there are `labels`, each row follows a label at a multiple of that
// length, which is copied there when the row is added, since it comes from memory with the row.
struct ScatteredRows {
  static constexpr std::size_t kLabelBytes = 16;

  const std::byte* const* addresses = nullptr;
  std::byte* labels = nullptr;

  const std::byte* operator[](std::size_t row) const { return addresses[row]; }
};

struct BagLists {
  const std::uint32_t* places = nullptr;  // Of each id's row. kRowsAhead more follow.
  const std::uint32_t* starts = nullptr;  // Of each bag among those, and the end of the last.
  const double* weights = nullptr;        // Or null.
  std::size_t bags = 0;
  std::size_t width = 0;
  bool is_mean = false;

  // If not, a bag's vector saves nothing over its row's.
  [[nodiscard]] bool has_long_bags() const { return starts[bags] > bags; }
};

constexpr bool is_float(int element) { return element >= FF_FLOAT16 && element <= FF_FLOAT64; }
// Each `element` from here on is one of those.
constexpr std::size_t stored_bytes(ff_element element) {
  return element == FF_FLOAT64 ? 8 : element == FF_FLOAT32 ? 4 : 2;
}
constexpr ff_element sum_element(ff_element element) {
  return element == FF_FLOAT64 ? FF_FLOAT64 : FF_FLOAT32;
}
constexpr std::size_t sum_bytes(ff_element element, std::size_t row_bytes) {
  return stored_bytes(element) == 2 ? 2 * row_bytes : row_bytes;
}

void sum_rows(const BagLists& lists, ff_element element, Matrix rows, Matrix out);
// These have no weights.
void sum_rows(const BagLists& lists, ff_element element, ScatteredRows rows, Matrix out);
void add_row(ff_element element, std::size_t width, const std::byte* row, std::byte* sum);
// The places must be numbered in the order of their first use.
void sum_row_gradients(const BagLists& lists, bool are_doubles, Matrix of_bags, Matrix of_rows);
// Whether each number is so small that no sum of 2^32 of them can overflow. NaN is not.
bool have_finite_sums(Matrix vectors, std::size_t count, std::size_t width, bool are_doubles);

}  // namespace ff
