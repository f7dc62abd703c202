#include "workload/row_job.h"

#include <absl/container/flat_hash_set.h>

namespace ff {

std::vector<RowJob::Batch> plan_batches(const RowProgram& program, double updates) {
  std::vector<RowJob::Batch> batches;
  absl::flat_hash_set<std::uint32_t> seen;
  double owed = 0;
  for (const RowBatch& rows : row_batches(program)) {
    RowJob::Batch& batch = batches.emplace_back();
    batch.read.assign(rows.begin(), rows.end());
    seen.clear();
    for (const std::uint32_t row : batch.read) {
      if ((owed += updates) < 1) continue;
      --owed;
      if (seen.insert(row).second) batch.updated.push_back(row);
    }
  }
  return batches;
}

}  // namespace ff
