#include "mapping/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <fstream>

#include "base/error.h"

namespace ff::paging {
namespace {

constexpr std::array kForwarded{SIGHUP,  SIGINT,  SIGQUIT, SIGTERM, SIGUSR1,   SIGUSR2,
                                SIGALRM, SIGPIPE, SIGPWR,  SIGIO,   SIGVTALRM, SIGPROF};

bool is_ours(pid_t process) {
  while (process > 0 && process != ::getpid()) {
    std::ifstream status(fmt::format("/proc/{}/status", process));
    process = 0;
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("PPid:")) process = std::stoi(line.substr(5));
    }
  }
  return process > 0;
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
  sigemptyset(&watched);
  sigaddset(&watched, SIGCHLD);
  for (const int signal : kForwarded) sigaddset(&watched, signal);
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) sigaddset(&watched, signal);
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
  errno = ::posix_spawnp(&pid_, arguments[0], nullptr, &attributes, arguments.data(), environ);
  check_system(errno == 0 ? 0 : -1, "can't run " + command[0], FF_INVALID);
  let_go_of_inherited_descriptors();
}

bool Child::on_signal() {
  signalfd_siginfo info{};
  check_system(::read(signals_.get(), &info, sizeof info), "can't read a signal");
  if (info.ssi_signo != SIGCHLD) {
    // One from the program itself was meant for its process group, or for whoever started it.
    if (is_ours(static_cast<pid_t>(info.ssi_pid))) return true;
    if (status_) return false;
    // The terminal's signals have reached the program already.
    const auto signal = static_cast<int>(info.ssi_signo);
    const bool is_terminals = signal == SIGHUP || signal == SIGINT || signal == SIGQUIT;
    if (info.ssi_code != SI_KERNEL || !is_terminals) ::kill(pid_, signal);
    return true;
  }
  int status = 0;
  pid_t ended = 0;
  while ((ended = ::waitpid(-1, &status, WNOHANG | __WALL)) > 0) {
    if (ended == pid_) status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return ended == 0;
}

}  // namespace ff::paging
