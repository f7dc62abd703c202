#include "mapping/witness.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "base/clock.h"
#include "base/error.h"
#include "mapping/signal_block.h"

namespace ff::paging {
namespace {

// A service manager signals its processes one by one. Paging stands still for such a wait, so after
// one that was in vain there is none for a while.
constexpr timespec kPatience{.tv_nsec = 20 * kMillisecond};
constexpr Nanos kRest = 200 * kMillisecond;

std::size_t command_line_bytes() {
  std::ifstream file("/proc/self/cmdline");
  return std::distance(std::istreambuf_iterator<char>(file), {});
}

// Whoever signals `fairfetch` by name must not hit the witness.
void take_another_name(std::span<char> command_line) {
  constexpr std::string_view kName = "ff-witness";
  ::prctl(PR_SET_NAME, kName.data());  // NOLINT(bugprone-suspicious-stringview-data-usage)
  std::ranges::fill(command_line, 0);
  if (command_line.size() > kName.size()) std::ranges::copy(kName, command_line.begin());
}

// Its first thread may have ended.
bool is_stopped(pid_t process) {
  std::error_code error;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error);
  for (; !error && thread != end(thread); thread.increment(error)) {
    std::string line;
    std::getline(std::ifstream(thread->path() / "stat"), line, '\0');
    const std::size_t state = line.rfind(')') + 2;
    if (state < line.size() && line[state] == 'T') return true;
  }
  return false;
}

void wake_parent_with(pid_t process, int socket) {
  constexpr int kLookPeriodMs = 100;
  for (pollfd question{socket, POLLIN}; ::poll(&question, 1, kLookPeriodMs) <= 0;) {
    if (!is_stopped(process)) ::kill(::getppid(), SIGCONT);
  }
}

[[noreturn]] void answer(int socket) {
  if (socket > 0) ::close_range(0, socket - 1, 0);
  ::close_range(socket + 1, ~0U, 0);
  Nanos next_wait = 0;
  for (signalfd_siginfo asked{}; ::recv(socket, &asked, sizeof asked, 0) > 0;) {
    const auto number = static_cast<int>(asked.ssi_signo);
    if (number == 0) {
      wake_parent_with(static_cast<pid_t>(asked.ssi_pid), socket);
      continue;
    }
    sigset_t only;
    sigemptyset(&only);
    sigaddset(&only, number);
    const bool waits = clock_now() >= next_wait;
    const timespec patience = waits ? kPatience : timespec{};
    siginfo_t got{};
    const bool is_same = TEMP_FAILURE_RETRY(::sigtimedwait(&only, &got, &patience)) == number &&
                         std::cmp_equal(got.si_pid, asked.ssi_pid);
    if (waits && !is_same) next_wait = clock_now() + kRest;
    ::send(socket, &is_same, sizeof is_same, MSG_NOSIGNAL);
  }
  ::syscall(SYS_exit_group, 0);
  __builtin_unreachable();
}

}  // namespace

Witness::Witness() {
  std::array<int, 2> ends{};
  check_system(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
               "can't open a socket");
  socket_ = FileDescriptor(ends[0]);
  const FileDescriptor far_end(ends[1]);
  const std::span command_line(program_invocation_name, command_line_bytes());
  const SignalBlock block;
  pid_ = static_cast<pid_t>(
      check_system(::syscall(SYS_clone, 0L, 0L, 0L, 0L, 0L), "can't start a process", FF_LIMIT));
  if (pid_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // It may be stopped.
  ::close(socket_.get());
  take_another_name(command_line);
  answer(far_end.get());
}

Witness::~Witness() {
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, __WALL);
}

void Witness::wake_with(pid_t process) const {
  const signalfd_siginfo order{.ssi_pid = static_cast<std::uint32_t>(process)};
  ::send(socket_.get(), &order, sizeof order, MSG_NOSIGNAL);
}

void Witness::forget_pending() const {
  sigset_t pending;
  ::sigpending(&pending);
  for (int number = 1; number < NSIG; ++number) {
    if (sigismember(&pending, number) != 1 || number == SIGCHLD) continue;
    std::ignore = also_got({.ssi_signo = static_cast<std::uint32_t>(number)});
  }
}

// It may have been stopped with its group, and this process continued alone.
bool Witness::also_got(const signalfd_siginfo& signal) const {
  constexpr timeval kLookPeriod{.tv_usec = 100'000};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &kLookPeriod, sizeof kLookPeriod);
  ::send(socket_.get(), &signal, sizeof signal, MSG_NOSIGNAL);
  bool is_same = false;
  while (::recv(socket_.get(), &is_same, sizeof is_same, 0) < 0 &&
         (errno == EAGAIN || errno == EINTR)) {
    siginfo_t state{};
    ::waitid(P_PID, pid_, &state, WSTOPPED | WNOHANG | __WALL);
    if (state.si_pid != 0) ::kill(pid_, SIGCONT);
  }
  return is_same;
}

}  // namespace ff::paging
