// Finds and stops the daemons on this host.
//
// A running daemon holds a lock on DIRECTORY/run/ROLE-ID. The kernel says who holds a lock and
// drops it when the holder dies, so a pid that is found here is never stale. A local cluster's
// daemon is also found after that file has been deleted.
#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string_view>

#include "base/file_descriptor.h"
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

// Makes only system calls, so a child may call it before exec. The descriptor is never closed.
bool take_daemon_lock(const char* file);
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

  std::string name_;
  std::filesystem::path directory_;
  std::filesystem::path lock_file_;
  std::filesystem::path log_file_;
};

}  // namespace ff
