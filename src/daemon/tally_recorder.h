// Keeps a daemon's tallies over time in a file, while a drill or a benchmark asks for them.
//
//   POST /record {"on": true}    Starts the file anew.
//   POST /record {"on": false}   Ends it.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "config/role.h"
#include "link/tally.h"

namespace ff {

class AdminServer;

// It must outlive the admin server that calls it.
class TallyRecorder {
 public:
  static constexpr Nanos kPeriodNs = 5 * kMillisecond;
  // A recording that nobody ends stops at this size.
  static constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 30;

  // `take` is called on the recorder's own thread.
  TallyRecorder(std::filesystem::path file, std::function<Tally()> take)
      : file_(std::move(file)), take_(std::move(take)) {}

  // Before the admin server starts.
  void serve(AdminServer& admin);

 private:
  void start();

  std::filesystem::path file_;
  std::function<Tally()> take_;
  std::mutex mutex_;
  std::jthread thread_;
};

std::filesystem::path tally_file(const ClusterConfig& config, Role role, std::size_t id);
// Leaves out a last record that was cut short, as a killed daemon's may be.
std::vector<Tally> read_tallies(const std::filesystem::path& file);

}  // namespace ff
