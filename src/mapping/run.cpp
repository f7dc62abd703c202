#include "mapping/run.h"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "mapping/pager.h"
#include "mapping/pager_socket.h"
#include "mapping/preloadable.h"

namespace ff::paging {
namespace {

constexpr std::array kForwarded{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};

// The program, and the signals that concern it.
class Child {
 public:
  Child() {
    sigset_t watched;
    sigemptyset(&watched);
    sigaddset(&watched, SIGCHLD);
    for (const int signal : kForwarded) sigaddset(&watched, signal);
    std::signal(SIGCHLD, SIG_DFL);
    ::pthread_sigmask(SIG_BLOCK, &watched, &mask_);
    signals_ = FileDescriptor(check_system(::signalfd(-1, &watched, SFD_CLOEXEC), "signalfd"));
    // A descendant that outlives the program still needs the pager.
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  }

  void start(std::vector<std::string> command) {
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
  }

  // Handles one signal. Returns whether there is still something to wait for.
  bool on_signal() {
    signalfd_siginfo info{};
    check_system(::read(signals_.get(), &info, sizeof info), "can't read a signal");
    if (info.ssi_signo != SIGCHLD) {
      if (status_) return false;
      // The terminal's signals have reached the program already.
      if (info.ssi_code != SI_KERNEL) ::kill(pid_, static_cast<int>(info.ssi_signo));
      return true;
    }
    int status = 0;
    pid_t ended = 0;
    while ((ended = ::waitpid(-1, &status, WNOHANG)) > 0) {
      if (ended == pid_) status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    }
    return ended == 0;
  }

  [[nodiscard]] int signals() const { return signals_.get(); }
  [[nodiscard]] int status() const { return status_.value_or(1); }

 private:
  sigset_t mask_{};
  FileDescriptor signals_;
  pid_t pid_ = 0;
  std::optional<int> status_;
};

void add_preload(const std::string& library) {
  const char* others = std::getenv("LD_PRELOAD");
  ::setenv("LD_PRELOAD", (others == nullptr ? library : library + ":" + others).c_str(), 1);
}

// The pager holds two descriptors for each process.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// Anyone on the host can connect to an abstract socket. Others are turned away.
void admit(const FileDescriptor& listener, Pager& pager) {
  FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  ucred peer{};
  socklen_t size = sizeof peer;
  check_system(socket.get(), "the pager can't take another process", FF_LIMIT);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.uid == ::geteuid()) pager.add(std::move(socket));
}

}  // namespace

RunResult run_in_far_memory(const std::vector<std::string>& command,
                            const ff_job_options& options) {
  const Budget budget(options.cache_blocks);
  Userfault::open(Userfault::Scope::kSystemCalls);
  check_preloadable(command.at(0));
  const std::string library = preload_library();

  Child child;
  Pager pager(Swap(attach_for_paging(options, budget)), {budget, options.prefetch});
  const std::string name = fmt::format("fairfetch-{}-{:x}", ::getpid(), std::random_device()());
  const FileDescriptor listener = pager_socket(name, ::bind);
  check_system(::listen(listener.get(), SOMAXCONN), "can't listen");

  ::setenv(kPagerVariable, name.c_str(), 1);
  add_preload(library);
  child.start(command);
  raise_descriptor_limit();
  while (true) {
    if (pager.serve_until(std::array{listener.get(), child.signals()}) == listener.get()) {
      admit(listener, pager);
    } else if (!child.on_signal()) {
      return {child.status(), pager.stats()};
    }
  }
}

}  // namespace ff::paging
