// The loops around a fused table's lookup that PyTorch does by sorting. fused_bags.py calls them.
#include <algorithm>
#include <bit>
#include <vector>

#include "wire.h"

namespace whole_programs {

extern "C" {
#pragma GCC visibility push(default)

// Fills `distinct` with the ids in the order of their first use, and `places` with where each is
// among those. Returns how many there are.
std::size_t bags_distinct(const std::int64_t* ids, std::size_t count, std::int64_t* distinct,
                          std::int64_t* places) {
  struct Cell {
    Id id_plus_1;
    Id place;
  };
  thread_local std::vector<Cell> kept_cells;
  const std::size_t size = std::bit_ceil(count + count / 2 + 1);
  kept_cells.assign(size, {});
  Cell* const cells = kept_cells.data();
  const auto home = [size](Id id) { return Id{id * 0x9E3779B1U} * size >> 32; };
  Id found = 0;
  for (std::size_t i = 0; i < count; ++i) {
    if (i + kPrefetchRows < count) __builtin_prefetch(&cells[home(ids[i + kPrefetchRows])]);
    const Id key = ids[i] + 1;
    std::size_t at = home(ids[i]);
    while (cells[at].id_plus_1 != 0 && cells[at].id_plus_1 != key) at = (at + 1) & (size - 1);
    if (cells[at].id_plus_1 == 0) {
      cells[at] = {key, found};
      distinct[found++] = ids[i];
    }
    places[i] = cells[at].place;
  }
  return found;
}

// Gives each distinct row the sum of the gradients of the bags that it is in. Bag b has
// places[offsets[b]] up to places[offsets[b + 1]], which are as bags_distinct left them.
void bags_backward(const float* bag_gradients, const std::int64_t* offsets, std::size_t bags,
                   const std::int64_t* places, std::size_t width, float* row_gradients) {
  const auto count = static_cast<std::size_t>(offsets[bags]);
  std::int64_t next_new = 0;
  for (std::size_t bag = 0, i = 0; bag < bags; ++bag) {
    const float* gradient = bag_gradients + bag * width;
    for (; i < static_cast<std::size_t>(offsets[bag + 1]); ++i) {
      if (i + kPrefetchRows < count) {
        prefetch(row_gradients + places[i + kPrefetchRows] * width, width * sizeof(float));
      }
      float* sum = row_gradients + places[i] * width;
      if (places[i] == next_new) {
        std::copy_n(gradient, width, sum);
        ++next_new;
      } else {
        for (std::size_t column = 0; column < width; ++column) sum[column] += gradient[column];
      }
    }
  }
}

#pragma GCC visibility pop
}

}  // namespace whole_programs
