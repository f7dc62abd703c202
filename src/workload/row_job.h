// What a job that reads a table's rows does, batch by batch.
#pragma once

#include "workload/policy.h"
#include "workload/row_programs.h"
#include "workload/trace.h"

namespace ff {

inline constexpr std::size_t kLeastRowBytes = 64;
// Longer rows are read as whole blocks, which is what traces do.
inline constexpr std::size_t kMostRowBytes = 2048;

using Rows = std::vector<std::uint32_t>;

// For each batch it reads the rows, hints the next batch's, computes, and writes the updated ones.
struct RowJob {
  struct Batch {
    Rows read;
    Rows updated;  // Some of those, each once.
  };

  std::size_t region = 0;  // An index into the scenario's regions.
  double think_ns = 0;     // For each row.
  bool has_hints = false;
  std::vector<Batch> batches;

  // With prefetching off it gives none. The oracle knows even what the program can't.
  [[nodiscard]] bool hints_under(const PrefetchPolicy& policy) const {
    return policy.oracle || (has_hints && policy.prefetch != FF_PREFETCH_OFF);
  }
  [[nodiscard]] Nanos think_ns_for(const Batch& batch) const {
    return static_cast<Nanos>(think_ns * static_cast<double>(batch.read.size()));
  }
  // Names a row as Step::key names a block.
  [[nodiscard]] BlockKey key(std::uint32_t row) const {
    return {static_cast<RegionId>(region) + 1, row};
  }
};

// `updates` is the part of each batch that is written back.
std::vector<RowJob::Batch> plan_batches(const RowProgram& program, double updates);

}  // namespace ff
