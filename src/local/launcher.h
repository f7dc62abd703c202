#pragma once

#include <condition_variable>
#include <future>
#include <map>
#include <queue>
#include <thread>

#include "runtime/directory/processes.h"

namespace ff {

// Starts daemons. Thread-safe.
class Launcher {
 public:
  // Unless `detached`, they are killed when the launcher or this process ends. `config` must
  // outlive it.
  Launcher(const ClusterConfig& config, bool detached);
  ~Launcher();
  Launcher(const Launcher&) = delete;
  Launcher& operator=(const Launcher&) = delete;

  // Returns once the process holds its lock and has begun to run `command`.
  void launch(const Process& process, const std::vector<std::string>& command,
              const std::filesystem::path& working_directory, char* const* environment = environ);
  // Why the process has ended or is stuck, from its log and its exit status.
  [[nodiscard]] std::string explain(const Process& process) const;

 private:
  struct Launch {
    pid_t pid = 0;
    std::streamoff log_start = 0;
  };

  void serve(const std::stop_token& stop);

  const ClusterConfig& config_;
  const bool detached_;
  mutable std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::queue<std::packaged_task<void()>> tasks_;
  std::map<std::string, Launch> launches_;  // The last of each name, which is not reaped yet.
  // The kernel ties a child's life to the thread that made it, so one thread makes them all.
  std::jthread thread_;
};

}  // namespace ff
