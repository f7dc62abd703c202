// Steps that stand for graph, embedding and columnar jobs, on the sealed region. Each computes
// between its reads, so the number that it makes in a phase tells how long the job would take.
#pragma once

#include <map>

#include "rows.h"
#include "workers.h"

namespace promise {

class JobWorker {
 public:
  using Step = void (JobWorker::*)();
  static const std::map<std::string, Step>& steps();

  explicit JobWorker(Session& session) : session_(session), blocks_(session), rows_(session) {}

 private:
  void scan_columns();
  void rank_vertices();
  void sample_neighbours();
  void look_up();
  void look_up_with_hints();

  Ranges draw_rows(std::size_t row_bytes);

  Session& session_;
  Worker blocks_;
  RowWorker rows_;
  Dice dice_;
  std::uint64_t position_ = 0;
  Ranges next_batch_;
};

}  // namespace promise
