// Programs that read a table's rows in batches, as embedding and graph jobs do.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"

namespace ff {

struct RowProgram {
  // serve: lookups with uneven popularity, whose popular items change as it runs.
  // train: shuffled epochs over samples, each of which names a row in eight features' tables.
  // sample: random seeds in a power-law graph, then 10 neighbours of each, then 5 of each of those.
  // walk: walkers in such a graph, which start again now and then.
  // scan: all rows in order.
  std::string name = "serve";
  std::uint64_t rows = 0;
  std::uint64_t reads = 0;  // It ends with the batch that reaches this many.
  std::size_t batch = 0;    // For sample, the last hop's.
  double skew = 0.9;        // Zipf's exponent. 0 is uniform.
  std::uint64_t seed = 1;
  std::uint64_t query_seed = 0;  // Other reads, of rows that are as popular.

  // Whether it knows each batch before it has read the one before.
  [[nodiscard]] bool can_look_ahead() const { return name != "sample" && name != "walk"; }
};

using RowBatch = std::vector<std::uint64_t>;

// Throws FF_INVALID if no program has that name.
std::vector<RowBatch> row_batches(const RowProgram& program);

}  // namespace ff
