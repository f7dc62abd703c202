// What both measurements ask for.
#pragma once

#include "base/random.h"
#include "protocol/pieces.h"

namespace ff {

// The length divides a block.
inline Piece row_piece(std::uint64_t row, std::size_t length) {
  return first_piece({row * length, (row + 1) * length});
}

// With an exponent of 0.9, and the popular rows scattered.
inline std::uint64_t zipf_row(Random& random, std::uint64_t rows) {
  const double top = std::pow(static_cast<double>(rows + 1), 0.1);
  const auto rank = static_cast<std::uint64_t>(std::pow(1 + random.unit() * (top - 1), 10));
  return rank * 2'654'435'761 % rows;
}

void print_hit_times(int threads);
void print_miss_rates(std::size_t cache_bytes);

}  // namespace ff
