#include "local/launcher.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "local/last_words.h"
#include "local/ports.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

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
  if (placed && take_daemon_lock(plan.lock_file) && chdir(plan.directory) == 0) {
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
