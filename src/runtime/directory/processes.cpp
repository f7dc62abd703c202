#include "runtime/directory/processes.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// The pid is 0 for a process that can't be seen from here.
std::optional<pid_t> find_holder(const FileDescriptor& file) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  check_system(fcntl(file.get(), F_GETLK, &lock), "can't test a lock");
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

bool send_signal(const FileDescriptor& handle, int signal_number) {
  return syscall(SYS_pidfd_send_signal, handle.get(), signal_number, nullptr, 0) == 0;
}

// Whether no thread of the process can run. True too once it has ended.
bool is_paused(pid_t pid) {
  std::error_code ended;
  for (const auto& thread : fs::directory_iterator(fmt::format("/proc/{}/task", pid), ended)) {
    std::string status;
    std::getline(std::ifstream(thread.path() / "stat"), status);
    const std::size_t name_end = status.rfind(") ");
    if (name_end != std::string::npos && status.find_first_of("TtZX", name_end) != name_end + 2) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string_view role_name(Role role) {
  constexpr std::array kNames{"etcd", "controller", "server", "agent"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::size_t process_count(const ClusterConfig& config, Role role) {
  const std::array counts{config.etcd.size(), config.controllers.size(), config.servers.size(),
                          config.nodes.size()};
  return counts.at(static_cast<std::size_t>(role));
}

const std::string& admin_address(const ClusterConfig& config, Role role, std::size_t id) {
  if (role == Role::kServer) return config.servers.at(id).admin;
  return role == Role::kAgent ? config.nodes.at(id).admin : config.controllers.at(id).admin;
}

std::vector<std::pair<Role, std::size_t>> all_daemons(const ClusterConfig& config) {
  std::vector<std::pair<Role, std::size_t>> all;
  for (const Role role : kRoles) {
    for (std::size_t id = 0; id < process_count(config, role); ++id) all.emplace_back(role, id);
  }
  return all;
}

bool take_daemon_lock(const char* file) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  return fcntl(open(file, O_RDWR | O_CREAT, 0600), F_SETLK, &lock) == 0;
}

bool has_running_daemon(const fs::path& directory) {
  if (!fs::exists(directory / "run")) return false;
  return std::any_of(fs::directory_iterator(directory / "run"), {}, [](const auto& entry) {
    if (!entry.is_regular_file()) return false;
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    return file.get() >= 0 && find_holder(file).has_value();
  });
}

Process::Process(const fs::path& directory, Role role, std::size_t id)
    : name_(fmt::format("{} {}", role_name(role), id)),
      directory_(directory),
      lock_file_(directory / "run" / fmt::format("{}-{}", role_name(role), id)),
      log_file_(directory / "logs" / fmt::format("{}-{}.log", role_name(role), id)) {}

void Process::become() const {
  std::error_code error;
  fs::create_directories(lock_file_.parent_path(), error);
  if (error) fail(FF_INVALID, "{}: {}", lock_file_.parent_path().string(), error.message());
  if (take_daemon_lock(lock_file_.c_str())) return;
  require_stopped();
  fail(FF_DENIED, "can't lock {}", lock_file_.string());
}

std::optional<pid_t> Process::find() const {
  const FileDescriptor file(open(lock_file_.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return find_without_lock_file();
  check_system(file.get(), lock_file_.native());
  return find_holder(file);
}

// It still has the deleted file open, and its log, and works in the folder.
std::optional<pid_t> Process::find_without_lock_file() const {
  constexpr std::string_view kDeleted = " (deleted)";
  std::error_code error;
  if (!fs::exists(directory_ / "etcd", error)) return std::nullopt;
  const std::string log = fs::weakly_canonical(log_file_);
  const std::string lock = fs::weakly_canonical(lock_file_).concat(kDeleted);
  const auto target = [&](const fs::path& link) { return fs::read_symlink(link, error).string(); };
  for (const fs::path& process : fs::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(process.filename().native(), &pid)) continue;
    if (!target(process / "fd/1").starts_with(log)) continue;
    if (target(process / "cwd").ends_with(kDeleted)) continue;  // Its whole cluster was deleted.
    for (fs::directory_iterator file(process / "fd", error), end; file != end;
         file.increment(error)) {
      if (target(*file) == lock) return pid;
    }
  }
  return std::nullopt;
}

bool Process::is_running() const { return find().has_value(); }

pid_t Process::pid() const {
  try {
    return find().value_or(0);
  } catch (const std::exception&) {
    return 0;
  }
}

void Process::require_stopped() const {
  if (is_running()) fail(FF_EXISTS, "{} is already running, as pid {}", name_, pid());
}

FileDescriptor Process::open_handle() const {
  const std::optional<pid_t> pid = find();
  if (!pid) return {};
  if (pid == 0) fail(FF_DENIED, "{} runs in another PID namespace: stop it from there", name_);
  FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (find() != pid) return {};
  check_system(handle.get(), "can't reach " + name_);
  return handle;
}

bool Process::signal(int signal_number) const {
  if (!send_signal(open_handle(), signal_number)) return false;
  // The other threads run on until the one that takes the signal has had a turn on a core.
  while (signal_number == SIGSTOP && !is_paused(pid())) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  return true;
}

bool Process::end(int signal_number, Nanos timeout_ns) const {
  const FileDescriptor handle = open_handle();
  if (handle.get() < 0) return true;
  if (signal_number != 0) {
    send_signal(handle, signal_number);
    send_signal(handle, SIGCONT);
  }
  pollfd ended{handle.get(), POLLIN, 0};
  return TEMP_FAILURE_RETRY(poll(&ended, 1, static_cast<int>(timeout_ns / kMillisecond))) > 0;
}

}  // namespace ff
