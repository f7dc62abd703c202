// Finds, starts and stops the daemons on this host.
//
// A running daemon holds a lock on DIRECTORY/run/ROLE-ID. The kernel says who holds a lock and
// drops it when the holder dies, so a pid that is found here is never stale.
#pragma once

#include <sys/types.h>

#include <array>
#include <condition_variable>
#include <future>
#include <queue>
#include <string_view>
#include <thread>

#include "runtime/config.h"

namespace ff {

enum class Role : std::uint8_t { kEtcd, kController, kServer, kAgent };
inline constexpr std::array kRoles{Role::kEtcd, Role::kController, Role::kServer, Role::kAgent};

std::string_view role_name(Role role);
std::size_t process_count(const ClusterConfig& config, Role role);
// Not for etcd.
const std::string& admin_address(const ClusterConfig& config, Role role, std::size_t id);

// Every daemon of the cluster, in the order of kRoles.
std::vector<std::pair<Role, std::size_t>> all_daemons(const ClusterConfig& config);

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
  // 0 if it is not running. The daemon itself must not ask: that would drop its lock.
  [[nodiscard]] pid_t pid() const;
  void require_stopped() const;
  // Returns false if it is not running. After SIGSTOP, it returns once every thread has stopped.
  bool signal(int signal_number) const;
  // Sends the signal and waits. Returns false if the process is still there.
  bool end(int signal_number, Nanos timeout_ns) const;
  // The last line of its log.
  [[nodiscard]] std::string last_words() const;

 private:
  std::string name_;
  std::filesystem::path lock_file_;
  std::filesystem::path log_file_;
};

// Starts daemons. Thread-safe.
class Launcher {
 public:
  // Unless `detached`, they are killed when the launcher or this process ends.
  explicit Launcher(bool detached);
  ~Launcher();
  Launcher(const Launcher&) = delete;
  Launcher& operator=(const Launcher&) = delete;

  // Returns once the process holds its lock and has begun to run `command`.
  void launch(const Process& process, const std::vector<std::string>& command,
              const std::filesystem::path& working_directory);

 private:
  void serve(const std::stop_token& stop);

  const bool detached_;
  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::queue<std::packaged_task<void()>> tasks_;
  std::vector<pid_t> children_;
  // The kernel ties a child's life to the thread that made it, so one thread makes them all.
  std::jthread thread_;
};

}  // namespace ff
