// When each region was last opened, for operators who look for unused ones.
//
// Opening commits nothing, and an agent answers most openings by itself. So agents note the times,
// controllers collect them once a minute, and `region list` asks both. Each keeps a file of its
// own.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "protocol/region.h"
#include "runtime/config.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Thread-safe. A file that can't be read or written costs only these times, and a line in the log.
class OpenTimes {
 public:
  using Times = std::map<FullRegionId, std::int64_t>;  // In seconds since 1970.
  static constexpr std::chrono::seconds kCollectionPeriod{60};

  explicit OpenTimes(std::filesystem::path file);
  OpenTimes(const OpenTimes&) = delete;
  OpenTimes& operator=(const OpenTimes&) = delete;
  ~OpenTimes() { save(); }

  void note(FullRegionId region) { add({{region, std::time(nullptr)}}); }
  void add(const Times& times);
  // The test runs without the lock.
  void forget_if(const std::function<bool(FullRegionId)>& is_gone);
  // An agent `is_forgetful`: it drops what all controllers have had many chances to collect.
  void serve(AdminServer& admin, bool is_forgetful);
  void save();

 private:
  const std::filesystem::path file_;
  std::mutex mutex_;
  Times times_;
  bool is_saved_ = true;
};

// The latest that any of them knows. Those that don't answer are left out.
OpenTimes::Times ask_open_times(const ClusterConfig& config, bool asks_controllers_too);

}  // namespace ff
