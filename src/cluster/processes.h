// Finds, starts and stops the daemons on this host.
//
// A running daemon holds a lock on DIRECTORY/run/ROLE-ID. The kernel says who holds a lock and
// drops it when the holder dies, so a pid that is found here is never stale. A local cluster's
// daemon is also found after that file has been deleted.
#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <future>
#include <map>
#include <optional>
#include <queue>
#include <string_view>
#include <thread>

#include "base/file_descriptor.h"
#include "config/config.h"
#include "config/role.h"

namespace ff {

std::size_t process_count(const ClusterConfig& config, Role role);
// Not for etcd.
const std::string& admin_address(const ClusterConfig& config, Role role, std::size_t id);

// Every daemon of the cluster, in the order of kRoles.
std::vector<std::pair<Role, std::size_t>> all_daemons(const ClusterConfig& config);

// Of whichever cluster.
bool has_running_daemon(const std::filesystem::path& directory);

// One daemon's place on this host, whether or not it is running.
class Process {
 public:
  Process(const std::filesystem::path& directory, Role role, std::size_t id);

  // Such as "server 2".
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] const std::filesystem::path& lock_file() const { return lock_file_; }
  [[nodiscard]] const std::filesystem::path& log_file() const { return log_file_; }

  // Makes the caller this daemon for as long as it lives. Throws if another process is.
  void become() const;
  // The daemon itself must not call these: that would drop its lock.
  // Throws if it can't tell.
  [[nodiscard]] bool is_running() const;
  // 0 if it is not running, or can't be seen from here.
  [[nodiscard]] pid_t pid() const;
  void require_stopped() const;
  // Returns false if it is not running. After SIGSTOP, it returns once every thread has stopped.
  bool signal(int signal_number) const;
  // Sends the signal, unless it is 0, and waits. Returns false if the process is still there.
  bool end(int signal_number, Nanos timeout_ns) const;

 private:
  // Empty if it is not running.
  [[nodiscard]] std::optional<pid_t> find() const;
  [[nodiscard]] std::optional<pid_t> find_without_lock_file() const;
  // One that a reuse of its pid can't confuse. Empty only if it is known not to be running.
  [[nodiscard]] FileDescriptor open_handle() const;

  Role role_;
  std::string name_;
  std::filesystem::path directory_;
  std::filesystem::path lock_file_;
  std::filesystem::path log_file_;
};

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
