#include "mapping/child.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>

#include "base/error.h"

namespace ff::paging {
namespace {

bool stops(int signal) { return signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU; }

// Zero if it has gone.
pid_t parent_of(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("PPid:")) return std::stoi(line.substr(5));
  }
  return 0;
}

bool is_ours(pid_t process) {
  while (process > 0 && process != ::getpid()) process = parent_of(process);
  return process > 0;
}

std::vector<pid_t> children() {
  std::vector<pid_t> found;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    pid_t process = 0;
    if (absl::SimpleAtoi(entry.path().filename().native(), &process) &&
        parent_of(process) == ::getpid()) {
      found.push_back(process);
    }
  }
  return found;
}

// As the signal would have, unless SIGCONT has come since.
void stop_self(int signal) {
  sigset_t signals;
  ::sigpending(&signals);
  if (sigismember(&signals, SIGCONT) == 1) return;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  std::raise(signal);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool is_in_foreground() {
  const FileDescriptor terminal(::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return ::tcgetpgrp(terminal.get()) == ::getpgrp();
}

// A pipe must see its end when the program closes it.
void let_go_of_inherited_descriptors() {
  const FileDescriptor null(::open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor != STDERR_FILENO && ::fcntl(descriptor, F_GETFD) == 0) {
      ::dup2(null.get(), descriptor);
    }
  }
}

}  // namespace

Child::Child() {
  sigset_t watched;
  sigfillset(&watched);
  for (const int own_fault : {SIGSEGV, SIGBUS}) sigdelset(&watched, own_fault);
  std::signal(SIGCHLD, SIG_DFL);
  ::pthread_sigmask(SIG_BLOCK, &watched, &mask_);
  signals_ = FileDescriptor(check_system(::signalfd(-1, &watched, SFD_CLOEXEC), "signalfd"));
  // A descendant that outlives the program still needs the pager.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

void Child::start(std::vector<std::string> command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &mask_);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  witness_.forget_pending();  // The program was not in the group for those.
  errno = ::posix_spawnp(&pid_, arguments[0], nullptr, &attributes, arguments.data(), environ);
  check_system(errno == 0 ? 0 : -1, "can't run " + command[0], FF_INVALID);
  let_go_of_inherited_descriptors();
}

bool Child::on_signal() {
  signalfd_siginfo info{};
  check_system(::read(signals_.get(), &info, sizeof info), "can't read a signal");
  const auto number = static_cast<int>(info.ssi_signo);
  if (number != SIGCHLD) pass_on(info);
  if (stops(number) || number == SIGCONT) to_stop_by_ = number == SIGCONT ? 0 : number;
  int status = 0;
  pid_t changed = 0;
  while ((changed = ::waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0) {
    if (changed != pid_) continue;
    stopped_by_ = WIFSTOPPED(status) ? WSTOPSIG(status) : 0;
    // It may have stopped itself alone, and a shell waits for this process.
    if (stops(stopped_by_) && to_stop_by_ == 0 && is_in_foreground()) to_stop_by_ = stopped_by_;
    if (WIFEXITED(status)) status_ = WEXITSTATUS(status);
    if (WIFSIGNALED(status)) status_ = 128 + WTERMSIG(status);
    was_interrupted_ = WIFSIGNALED(status) && WTERMSIG(status) == SIGINT;
  }
  if (changed != 0) return false;
  // Until the program has stopped, its handler may need pages. It may also not stop at all.
  if (to_stop_by_ == SIGTSTP ? stopped_by_ != 0 || status_
                             : to_stop_by_ != 0 && stops(stopped_by_)) {
    stop_self(std::exchange(to_stop_by_, 0));
  }
  return true;
}

// Once the program has ended, the processes that it has left behind stand for it.
void Child::pass_on(const signalfd_siginfo& signal) const {
  const bool was_for_group = witness_.also_got(signal);
  // One from the program itself was meant for its process group, or for whoever started it.
  if (is_ours(static_cast<pid_t>(signal.ssi_pid))) return;
  const auto number = static_cast<int>(signal.ssi_signo);
  // A daemon has left the group to be spared these.
  const bool is_terminals = number == SIGHUP || number == SIGWINCH || stops(number);
  for (const pid_t child : status_ ? children() : std::vector{pid_}) {
    const bool is_spared =
        was_for_group && (::getpgid(child) == ::getpgrp() || (status_ && is_terminals));
    if (child != witness_.pid() && !is_spared) ::kill(child, number);
  }
}

}  // namespace ff::paging
