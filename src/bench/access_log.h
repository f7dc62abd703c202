#pragma once

#include <filesystem>
#include <fstream>

#include "bench/job_replay.h"

namespace ff {

// Writes operations.csv for --record, as scenarios/README.md describes it.
class AccessLog {
 public:
  AccessLog(const std::filesystem::path& directory, const Scenario& scenario);

  void add(const JobSpec& job, const std::vector<RecordedAccess>& accesses);

 private:
  std::filesystem::path file_;
  std::ofstream out_;
  std::vector<std::string> region_fields_;
};

}  // namespace ff
