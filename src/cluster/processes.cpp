#include "cluster/processes.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "cluster/last_words.h"
#include "cluster/ports.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// The descriptor is never closed.
bool take_lock(const char* file) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  const int opened = open(file, O_RDWR | O_CREAT, 0600);
  return opened >= 0 && fcntl(opened, F_SETLK, &lock) == 0;
}

// The pid is 0 for a process that can't be seen from here.
std::optional<pid_t> find_holder(const FileDescriptor& file) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  check_system(fcntl(file.get(), F_GETLK, &lock), "can't test a lock");
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

// A file that can't be written takes only a shared lock, which must then be the only one.
bool take_lock_to_read(const char* file) {
  FileDescriptor shared(open(file, O_RDONLY));
  struct flock lock {
    .l_type = F_RDLCK
  };
  if (fcntl(shared.get(), F_SETLK, &lock) != 0 || find_holder(shared)) return false;
  std::ignore = shared.release();
  return true;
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

struct ChildPlan {
  char* const* arguments;
  char* const* environment;
  const std::set<std::uint16_t>& guards;
  const char* directory;
  const char* lock_file;
  int input;
  int log;
  int report;    // Gets errno if the child can't run the program.
  pid_t parent;  // 0: detach.
};

// Shares the parent's memory, so it makes only system calls.
[[noreturn, gnu::noinline]] void run_child(const ChildPlan& plan) {
  constexpr int kReport = 3;
  dup2(plan.input, STDIN_FILENO);
  dup2(plan.log, STDOUT_FILENO);
  dup2(plan.log, STDERR_FILENO);
  dup2(plan.report, kReport);
  fcntl(kReport, F_SETFD, FD_CLOEXEC);
  closefrom(kReport + 1);
  for (const std::uint16_t port : plan.guards) share_guard(port);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  const bool placed =
      plan.parent == 0
          ? setsid() >= 0
          : setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == plan.parent;
  if (placed && take_lock(plan.lock_file) && chdir(plan.directory) == 0) {
    execvpe(plan.arguments[0], plan.arguments, plan.environment);
  }
  const int cause = errno;
  std::ignore = write(kReport, &cause, sizeof cause);
  _exit(1);
}

// A benchmark that holds gigabytes starts hundreds of daemons, and fork() would copy its page
// tables for each. posix_spawn can't take a lock or set a death signal.
[[gnu::noinline]] pid_t spawn(const ChildPlan& plan) {
  const pid_t pid = vfork();      // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) run_child(plan);  // NOLINT(clang-analyzer-unix.Vfork)
  return pid;
}

}  // namespace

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

bool has_running_daemon(const fs::path& directory) {
  if (!fs::exists(directory / "run")) return false;
  return std::any_of(fs::directory_iterator(directory / "run"), {}, [](const auto& entry) {
    if (!entry.is_regular_file()) return false;
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    return file.get() >= 0 && find_holder(file).has_value();
  });
}

Process::Process(const fs::path& directory, Role role, std::size_t id)
    : role_(role),
      name_(fmt::format("{} {}", role_name(role), id)),
      directory_(directory),
      lock_file_(directory / "run" / fmt::format("{}-{}", role_name(role), id)),
      log_file_(directory / "logs" / fmt::format("{}-{}.log", role_name(role), id)) {}

void Process::become() const {
  std::error_code error;
  fs::create_directories(lock_file_.parent_path(), error);
  if (error) fail(FF_INVALID, "{}: {}", lock_file_.parent_path().string(), error.message());
  if (take_lock(lock_file_.c_str())) return;
  // A server's disk may have gone read-only with the last copies on it. The others must write.
  if (errno == EROFS && role_ == Role::kServer && take_lock_to_read(lock_file_.c_str())) return;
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

Launcher::Launcher(const ClusterConfig& config, bool detached)
    : config_(config),
      detached_(detached),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

Launcher::~Launcher() {
  thread_ = {};
  if (detached_) return;
  for (const auto& [name, child] : launches_) ::kill(child.pid, SIGKILL);
  for (const auto& [name, child] : launches_) waitpid(child.pid, nullptr, 0);
}

void Launcher::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (wakeup_.wait(lock, stop, [this] { return !tasks_.empty(); })) {
    tasks_.front()();
    tasks_.pop();
  }
}

std::string Launcher::explain(const Process& process) const {
  std::unique_lock lock(mutex_);
  const auto found = launches_.find(process.name());
  const Launch launch = found == launches_.end() ? Launch{} : found->second;
  siginfo_t end{};
  if (launch.pid != 0 && !process.is_running()) waitid(P_PID, launch.pid, &end, WEXITED | WNOWAIT);
  lock.unlock();

  std::ifstream log(process.log_file());
  std::string cause = last_words(log.seekg(launch.log_start));
  if (end.si_code == CLD_KILLED || end.si_code == CLD_DUMPED) {
    cause = fmt::format("it died of a signal ({}){}", sigdescr_np(end.si_status),
                        cause.empty() ? "" : ", after: " + cause);
  }
  if (cause.empty()) cause = "it has logged nothing";
  std::error_code unknown;
  if (fs::space(process.log_file(), unknown).available == 0) cause += ", and the disk is full";
  return cause;
}

void Launcher::launch(const Process& process, const std::vector<std::string>& command,
                      const fs::path& working_directory, char* const* environment) {
  process.require_stopped();
  fs::create_directories(process.lock_file().parent_path());
  fs::create_directories(process.log_file().parent_path());
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  const FileDescriptor input(check_system(open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
  const FileDescriptor log(check_system(
      open(process.log_file().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600),
      process.log_file().string()));
  std::array<int, 2> pipe_ends{};
  check_system(pipe2(pipe_ends.data(), O_CLOEXEC), "pipe");
  const FileDescriptor outcome(pipe_ends[0]);

  const std::set<std::uint16_t> guards = guard_ports(config_);
  const off_t log_start = lseek(log.get(), 0, SEEK_END);

  std::packaged_task<void()> task([&] {
    const FileDescriptor report(pipe_ends[1]);
    // It has dropped its lock, but may not have closed its ports yet.
    if (const auto last = launches_.extract(process.name())) waitpid(last.mapped().pid, nullptr, 0);
    const pid_t child =
        check_system(spawn({arguments.data(), environment, guards, working_directory.c_str(),
                            process.lock_file().c_str(), input.get(), log.get(), report.get(),
                            detached_ ? 0 : getpid()}),
                     "can't start " + process.name());
    launches_[process.name()] = {child, log_start};
  });
  std::future<void> spawned = task.get_future();
  {
    const std::lock_guard lock(mutex_);
    tasks_.push(std::move(task));
  }
  wakeup_.notify_one();
  spawned.get();
  if (int cause = 0; TEMP_FAILURE_RETRY(read(outcome.get(), &cause, sizeof cause)) > 0) {
    fail(FF_UNAVAILABLE, "can't run {}: {}{}", command[0], std::generic_category().message(cause),
         command[0] == "etcd" ? " (Debian's package is etcd-server)" : "");
  }
}

}  // namespace ff
