#include "mapping/child.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "mapping/terminal.h"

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

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> found;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    pid_t process = 0;
    if (absl::SimpleAtoi(entry.path().filename().native(), &process) &&
        parent_of(process) == parent) {
      found.push_back(process);
    }
  }
  return found;
}

bool is_pending(int signal) {
  sigset_t signals;
  ::sigpending(&signals);
  return sigismember(&signals, signal) == 1;
}

// As the signal would have, unless SIGCONT has come since.
void stop_self(int signal) {
  if (is_pending(SIGCONT)) return;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  std::raise(signal);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// Returns it as it was.
rlimit raise_limit(__rlimit_resource resource) {
  rlimit before{};
  ::getrlimit(resource, &before);
  const rlimit raised{before.rlim_max, before.rlim_max};
  ::setrlimit(resource, &raised);
  return before;
}

// The later commands of a pipeline are in the group too, and need the terminal.
bool writes_to_pipe() {
  struct stat output {};
  ::fstat(STDOUT_FILENO, &output);
  return S_ISFIFO(output.st_mode);
}

// Has room for the program to put its number in.
std::array<char, 64> leader_entry{};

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

Child::Child()
    : child_action_(std::signal(SIGCHLD, SIG_DFL)),
      descriptor_limit_(raise_limit(RLIMIT_NOFILE)),
      size_limit_(raise_limit(RLIMIT_FSIZE)) {
  sigset_t watched;
  sigfillset(&watched);
  for (const int own_fault : {SIGSEGV, SIGBUS}) sigdelset(&watched, own_fault);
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
  const bool leads = ::getpgrp() == ::getpid();
  is_leader_ = leads && !writes_to_pipe();
  fmt::format_to(leader_entry.data(), "{}={} {:d} ", kLeaderVariable, ::getpid(), is_leader_);
  if (leads) ::putenv(leader_entry.data());
  std::array<int, 2> ends{};
  check_system(::pipe2(ends.data(), O_CLOEXEC), "can't open a pipe");
  const FileDescriptor report(ends[0]);
  FileDescriptor far_end(ends[1]);
  witness_.forget_pending();  // The program was not in the group for those.
  pid_ = check_system(::_Fork(), "can't start a process", FF_LIMIT);
  if (pid_ == 0) become_program(arguments.data(), far_end.get());
  far_end = {};
  if (int error = 0; ::read(report.get(), &error, sizeof error) > 0) {
    errno = error;
    check_system(-1, "can't run " + command[0], FF_INVALID);
  }
  let_go_of_inherited_descriptors();
}

// Like a shell, execvp takes a file that Linux can't run for a script.
void Child::become_program(char* const* arguments, int report) const {
  std::to_chars(std::ranges::find(leader_entry, 0), leader_entry.end(), ::getpid());
  ::setrlimit(RLIMIT_NOFILE, &descriptor_limit_);
  ::setrlimit(RLIMIT_FSIZE, &size_limit_);
  std::signal(SIGCHLD, child_action_);
  ::sigprocmask(SIG_SETMASK, &mask_, nullptr);
  ::execvp(arguments[0], arguments);
  std::ignore = ::write(report, &errno, sizeof errno);
  ::_exit(1);
}

// The one that it would have led from the start in a plain run. It is then the job.
bool Child::has_own_group() const {
  return is_leader_ && !status_ && ::getpgid(pid_) == pid_ && ::getsid(pid_) == ::getsid(0);
}

// The signal with which to follow a stop of the program's, or zero.
int Child::stop_for_terminal() const {
  const pid_t owner = foreground_group();
  if (owner == ::getpgrp()) {
    if (stops(stopped_by_)) return stopped_by_;
    // After SIGSTOP its descendants run on and need pages. One may be about to continue it.
    const bool is_alone = children_of(pid_).empty() && children_of(::getpid()).size() <= 2;
    return is_alone ? SIGTSTP : 0;  // The second child is the witness.
  }
  if (!has_own_group()) return 0;
  // Nothing typed could reach this process, so it follows a shell's `suspend` too.
  if (owner == pid_) return SIGTSTP;
  return stopped_by_ == SIGTTIN || stopped_by_ == SIGTTOU ? stopped_by_ : 0;
}

void Child::stop_with_program(int signal) const {
  if (!status_) witness_.wake_with(pid_);  // Somebody may continue or kill it alone.
  stop_self(signal);
  // Linux doesn't stop a group that no shell could continue, and the program's only seems
  // otherwise.
  if (has_own_group() && !is_pending(SIGCONT)) ::kill(-pid_, SIGCONT);
}

bool Child::on_signal() {
  signalfd_siginfo info{};
  check_system(::read(signals_.get(), &info, sizeof info), "can't read a signal");
  const auto number = static_cast<int>(info.ssi_signo);
  if (number == SIGCONT && has_own_group()) pass_terminal(::getpgrp(), pid_);
  if (number != SIGCHLD) pass_on(info);
  if (stops(number) || number == SIGCONT) to_stop_by_ = number == SIGCONT ? 0 : number;
  int status = 0;
  pid_t changed = 0;
  while ((changed = ::waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0) {
    if (changed != pid_) continue;
    stopped_by_ = WIFSTOPPED(status) ? WSTOPSIG(status) : 0;
    // It may have stopped itself alone, and a shell waits for this process.
    if (stopped_by_ != 0 && to_stop_by_ == 0) to_stop_by_ = stop_for_terminal();
    if (WIFEXITED(status)) status_ = WEXITSTATUS(status);
    if (WIFSIGNALED(status)) status_ = 128 + WTERMSIG(status);
    if (status_ && is_leader_) pass_terminal(pid_, ::getpgrp());
    was_interrupted_ = WIFSIGNALED(status) && WTERMSIG(status) == SIGINT;
  }
  if (changed != 0) return false;
  // Until the program has stopped, its handler may need pages. It may also not stop at all.
  if (to_stop_by_ == SIGTSTP ? stopped_by_ != 0 || status_
                             : to_stop_by_ != 0 && stops(stopped_by_)) {
    stop_with_program(std::exchange(to_stop_by_, 0));
  }
  return true;
}

// Once the program has ended, the processes that it has left behind stand for it.
void Child::pass_on(const signalfd_siginfo& signal) const {
  const bool was_for_group = witness_.also_got(signal);
  // One from the program itself was meant for its process group, or for whoever started it.
  if (is_ours(static_cast<pid_t>(signal.ssi_pid))) return;
  const auto number = static_cast<int>(signal.ssi_signo);
  if (was_for_group && has_own_group()) {
    ::kill(-pid_, number);
    return;
  }
  // A daemon has left the group to be spared these.
  const bool is_terminals = number == SIGHUP || number == SIGWINCH || stops(number);
  for (const pid_t child : status_ ? children_of(::getpid()) : std::vector{pid_}) {
    const bool is_spared =
        was_for_group && (::getpgid(child) == ::getpgrp() || (status_ && is_terminals));
    if (child != witness_.pid() && !is_spared) ::kill(child, number);
  }
}

}  // namespace ff::paging
