// Threads that change their own pages while others change theirs, or fork.
#include <elf.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/user.h>

#include <atomic>
#include <barrier>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <utility>
#include <vector>

#include "calls.h"

namespace {

constexpr std::size_t kStep = 1 << 20;

// Read-only pages are moved by the kernel, often to where another thread's have just been.
template <typename Calls>
void moves_together() {
  constexpr int kThreads = 8;
  std::barrier together(kThreads);
  const auto work = [&](std::uint64_t seed) {
    for (int round = 0; round < 6; ++round) {
      void* start = fill(map_words(kStep), seed).data();
      expect(::mprotect(start, kStep, PROT_READ) == 0);
      together.arrive_and_wait();
      std::size_t bytes = kStep;
      for (; bytes < 24 * kStep; bytes += kStep) {
        start = Calls::remap(start, bytes, bytes + kStep, MREMAP_MAYMOVE, nullptr);
      }
      expect(holds(words(start, kStep), seed));
      Calls::unmap(words(start, bytes));
    }
  };
  std::vector<std::jthread> threads;
  for (std::uint64_t seed = 1; seed <= kThreads; ++seed) threads.emplace_back(work, seed);
}

template <typename Calls>
void forks_beside_unmapping() {
  const auto churn = [](const std::stop_token& stop) {
    for (std::size_t turn = 0; !stop.stop_requested(); ::usleep(turn++ % 200)) {
      const Words memory = map_words(2 * kStep);
      memory[0] = 1;
      ::usleep(turn % 100);
      Calls::unmap(memory);
    }
  };
  const std::array threads{std::jthread(churn), std::jthread(churn), std::jthread(churn)};
  for (int i = 0; i < 200; ++i) join(in_child([] {}));
}

// Each child finds zeros wherever the call had returned before it was made.
template <typename Calls>
void forks_beside_dropping() {
  const Words memory = filled(1);
  evict_everything();
  std::atomic<std::size_t> dropped = 0;
  const std::jthread dropper([&] {
    for (; dropped < memory.size(); dropped += kWordsInPage, ::usleep(50)) {
      Calls::advise(memory.subspan(dropped, kWordsInPage), MADV_DONTNEED);
    }
  });
  for (int i = 0; i < 100 && dropped < memory.size(); ++i) {
    join(in_child([&] {
      expect(is_zero(memory.first(dropped).last(std::min(dropped.load(), 64 * kWordsInPage))));
    }));
  }
}

// Once a fork has copied the memory, it waits for this userfaultfd, and only then tells the pager.
// Of two, it waits first for the one with the lower address.
int hold_back_forks(std::uintptr_t address = 1UL << 32) {
  void* low = Direct::map(reinterpret_cast<void*>(address), kPage, kReadWrite, kAnonymous);
  const auto own = static_cast<int>(direct(SYS_userfaultfd, O_NONBLOCK));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_EVENT_FORK};
  uffdio_register watch{.range = {reinterpret_cast<std::uintptr_t>(low), kPage},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (direct(SYS_ioctl, own, UFFDIO_API, &api) != 0) ::_exit(77);
  expect(direct(SYS_ioctl, own, UFFDIO_REGISTER, &watch) == 0);
  return own;
}

void await_fork(int own) {
  pollfd reported{own, POLLIN};
  expect(::poll(&reported, 1, -1) == 1);
}

void let_fork_go(int own) {
  await_fork(own);
  uffd_msg report{};
  expect(::read(own, &report, sizeof report) == sizeof report);
  ::close(static_cast<int>(report.arg.fork.ufd));
}

// The child's memory has been copied. Only then does another thread drop or replace the pages.
template <bool kReplaces, bool kForksDirectly = false>
void change_overtakes_a_fork() {
  const Words memory = filled(1);
  evict_everything();
  const int own = hold_back_forks();
  const std::jthread changer([&] {
    await_fork(own);
    if (kReplaces) Direct::map(memory.data(), kBytes, kReadWrite, kAnonymous | MAP_FIXED);
    if (!kReplaces) Direct::advise(memory, MADV_DONTNEED);
    let_fork_go(own);
  });
  const long child = kForksDirectly ? direct(SYS_clone, SIGCHLD, 0, 0, 0, 0) : ::fork();
  if (child == 0) ::_exit(holds(memory, 1) ? 0 : 1);
  join(static_cast<pid_t>(child));
  expect(is_zero(memory));
}

// 0 in a plain run.
pid_t find_pager() {
  const char* name = std::getenv("FAIRFETCH_PAGER");
  if (name == nullptr) return 0;
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string_view(name).copy(&address.sun_path[1], sizeof address.sun_path - 1);
  const int link = ::socket(AF_UNIX, SOCK_SEQPACKET, 0);
  ucred peer{};
  socklen_t size = sizeof peer;
  expect(::connect(link, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
         ::getsockopt(link, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0);
  ::close(link);
  return peer.pid;
}

void seize(pid_t pager) {
  if (::ptrace(PTRACE_SEIZE, pager, 0, PTRACE_O_TRACESYSGOOD) != 0) ::_exit(77);
  expect(::ptrace(PTRACE_INTERRUPT, pager, 0, 0) == 0 && ::waitpid(pager, nullptr, 0) == pager);
}

void step_once(pid_t pager) {
  expect(::ptrace(PTRACE_SYSCALL, pager, 0, 0) == 0 && ::waitpid(pager, nullptr, 0) == pager);
}

// Lets a stopped tracee run until it is about to read one report, or to make that other call.
// True for the first.
bool step_to_a_read(pid_t pager, std::uint64_t other = -1) {
  __ptrace_syscall_info call{};
  const auto reads = [&] {
    return call.entry.nr == SYS_read && call.entry.args[2] == sizeof(uffd_msg);
  };
  while (call.op != PTRACE_SYSCALL_INFO_ENTRY || !(reads() || call.entry.nr == other)) {
    step_once(pager);
    ::ptrace(PTRACE_GET_SYSCALL_INFO, pager, sizeof call, &call);
  }
  return reads();
}

// Gives the call that a stopped tracee has just made another result.
void set_result(pid_t pager, long result) {
  user_regs_struct registers{};
  iovec place{&registers, sizeof registers};
  expect(::ptrace(PTRACE_GETREGSET, pager, NT_PRSTATUS, &place) == 0);
#ifdef __x86_64__
  registers.rax = result;
#else
  registers.regs[0] = result;
#endif
  expect(::ptrace(PTRACE_SETREGSET, pager, NT_PRSTATUS, &place) == 0);
}

// The pager has seen that a fault waits, and loses its core. A signal withdraws the fault, a fork
// copies the memory, and a drop takes the fault's place. Nothing here may allocate meanwhile.
void drop_takes_a_faults_place() {
  const pid_t pager = find_pager();
  if (pager == 0) return change_overtakes_a_fork<false, true>();
  const Words memory = filled(1);
  const int own = hold_back_forks();
  static std::atomic<int> step = 0;
  static constexpr auto kAwait = [](int awaited) {
    while (step < awaited) ::usleep(100);
  };
  std::signal(SIGUSR1, [](int) {
    step = 2;
    kAwait(4);
  });
  std::jthread toucher([&] {
    kAwait(1);
    *static_cast<volatile std::uint64_t*>(&memory[memory.size() / 2]) = 0;
  });
  const std::jthread forker([&] {
    kAwait(2);
    const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (child == 0) expect(holds(memory, 1)), ::_exit(0);
    join(static_cast<pid_t>(child));
  });
  std::atomic<int> droppers_call = -1;
  const std::jthread dropper([&] {
    droppers_call = ::open("/proc/thread-self/syscall", O_RDONLY);
    kAwait(3);
    Direct::advise(memory, MADV_DONTNEED);
    let_fork_go(own);
    step = 4;
  });
  while (droppers_call < 0) ::usleep(100);
  evict_everything();

  seize(pager);
  step = 1;
  step_to_a_read(pager);
  ::pthread_kill(toucher.native_handle(), SIGUSR1);
  await_fork(own);
  step = 3;
  for (std::array<char, 16> call{}; std::strtol(call.data(), nullptr, 10) != SYS_madvise;) {
    expect(::pread(droppers_call, call.data(), call.size() - 1, 0) > 0);
  }
  ::ptrace(PTRACE_DETACH, pager, 0, 0);
}

// A thread that is made now, and acts when it is told to.
class Actor {
 public:
  explicit Actor(const auto& act)
      : thread_([this, act] {
          call_ = ::open("/proc/thread-self/syscall", O_RDONLY);
          while (!may_act_) ::usleep(100);
          act();
        }) {
    while (call_ < 0) ::usleep(100);
  }

  void start() { may_act_ = true; }
  // Returns once it sleeps in that system call, or with -1 in a fault.
  void start_until(long number) {
    start();
    while (!is_in(number)) continue;
  }
  [[nodiscard]] bool is_in(long number) const {
    std::array<char, 16> call{};
    expect(::pread(call_, call.data(), call.size() - 1, 0) > 0);
    return std::strtol(call.data(), nullptr, 10) == number;
  }
  void signal(int number) { ::pthread_kill(thread_.native_handle(), number); }

 private:
  std::atomic<int> call_ = -1;
  std::atomic<bool> may_act_ = false;
  std::jthread thread_;
};

// As above, but an earlier fork keeps the memory changing. The pager finds no fault where it counts
// them, and one that is soon withdrawn where it then asks whether anything waits.
//
// Or it finds one of each thread in turn, whose page has just been filled. No test can hold a
// thread there, so the tracer gives the answers that Linux then would.
template <bool kWasJustFilled>
void fault_passes_for_a_drop() {
  const pid_t pager = find_pager();
  if (pager == 0) return change_overtakes_a_fork<false, true>();
  const Words memory = filled(1);
  const int own = hold_back_forks();
  static std::atomic<int> withdrawn = 0;
  std::signal(SIGUSR1, [](int) {
    for (++withdrawn; withdrawn != 0;) ::usleep(100);
  });
  const auto withdraw = [](Actor& toucher) {
    const int before = withdrawn;
    for (toucher.signal(SIGUSR1); withdrawn == before;) ::usleep(100);
  };
  const Words untouched = map_words(kBytes);
  const auto touch = [&] {
    *static_cast<volatile std::uint64_t*>(&untouched[untouched.size() / 2]) = 0;
  };
  const auto fork_and_check = [&] {
    const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (child == 0) expect(holds(memory, 1)), ::_exit(0);
    join(static_cast<pid_t>(child));
  };
  std::array touchers{Actor(touch), Actor(touch)};
  std::array forkers{Actor(fork_and_check), Actor(fork_and_check)};
  int second = -1;
  Actor dropper([&] {
    Direct::advise(memory, MADV_DONTNEED);
    for (const int each : {second, own, own}) let_fork_go(each);
    withdrawn = 0;
  });
  evict_everything();

  seize(pager);
  forkers[0].start();
  await_fork(own);
  second = hold_back_forks(1UL << 31);
  touchers[0].start_until(-1);
  step_to_a_read(pager, SYS_openat);
  withdraw(touchers[0]);
  step_to_a_read(pager, SYS_pselect6);
  if (kWasJustFilled) {
    constexpr int kThreads = 6;
    for (int answers = 0; answers < kThreads; ++answers) {
      step_once(pager);
      set_result(pager, 1);
      if (step_to_a_read(pager, SYS_pselect6)) break;
    }
  } else {
    touchers[1].start_until(-1);
    step_once(pager);
    withdraw(touchers[1]);
    step_to_a_read(pager, SYS_pselect6);
  }
  forkers[1].start();
  await_fork(second);
  dropper.start_until(SYS_madvise);
  ::ptrace(PTRACE_DETACH, pager, 0, 0);
  touchers[1].start();
}

// The pager loses its core just as it has read of a drop. The thread that made the drop then forks
// as soon as it can.
template <typename Calls>
void fork_follows_a_drop() {
  const pid_t pager = find_pager();
  const Words memory = filled(1);
  Actor dropper([&] {
    Calls::advise(memory, MADV_DONTNEED);
    const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (child == 0) ::_exit(is_zero(memory) ? 0 : 1);
    join(static_cast<pid_t>(child));
  });
  Calls::advise(memory.first(0), MADV_DONTNEED);  // The first call allocates.
  evict_everything();
  if (pager == 0) return dropper.start();

  seize(pager);
  dropper.start_until(SYS_madvise);
  do {
    step_to_a_read(pager);
    step_once(pager);
  } while (dropper.is_in(SYS_madvise));
  while (!dropper.is_in(SYS_futex) && !dropper.is_in(SYS_clone)) continue;
  ::ptrace(PTRACE_DETACH, pager, 0, 0);
}

void drop_directly(Words memory) {
  ::prctl(PR_SET_DUMPABLE, 0);
  direct(SYS_madvise, memory.data(), memory.size_bytes(), MADV_DONTNEED);
  expect(is_zero(memory));
}

// A filter that trapped a direct drop would end each of these, or leave it the old bytes.
void direct_drop_with_signals_blocked() {
  sigset_t all;
  sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  drop_directly(filled(1));
}

void direct_drop_with_sigsys_ignored() {
  std::signal(SIGSYS, SIG_IGN);
  drop_directly(filled(1));
}

void direct_drop_with_own_sigsys_handler() {
  ::sysv_signal(SIGSYS, [](int) {});  // As `signal` is in strict ISO C.
  drop_directly(filled(1));
}

void direct_drop_of_local_memory_at_a_far_address() {
  void* start = Direct::map(reinterpret_cast<void*>(70UL << 40), kPage, kReadWrite, kAnonymous);
  drop_directly(fill(words(start, kPage), 1));
}

// Two threads fork past the C library while a third drops the pages in order. A child has zeros
// where the call had returned, and the old bytes where it had not begun.
void direct_forks_beside_dropping() {
  const Words memory = fill(map_words(4 * kStep), 1);
  evict_everything();
  std::atomic<std::size_t> dropped = 0;
  const auto is_right = [&] {
    for (std::size_t at = 0; at < memory.size(); at += kWordsInPage) {
      if (at != dropped && memory[at] != (at < dropped ? 0 : 1ULL << 32 | at)) return false;
    }
    return true;
  };
  const auto fork_often = [&] {
    while (dropped < memory.size()) {
      const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
      if (child == 0) ::_exit(is_right() ? 0 : 1);
      join(static_cast<pid_t>(child));
    }
  };
  const std::array forkers{std::jthread(fork_often), std::jthread(fork_often)};
  for (; dropped < memory.size(); dropped += kWordsInPage) {
    Direct::advise(memory.subspan(dropped, kWordsInPage), MADV_DONTNEED);
  }
}

// The first fork waits for the program's own userfaultfd. Another thread drops the pages, and then
// forks too. Only the second child may see the drop.
void drop_between_two_forks() {
  const Words memory = filled(1);
  evict_everything();
  const int own = hold_back_forks();
  const auto fork_and_check = [&](bool is_dropped) {
    const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (child == 0) ::_exit((is_dropped ? is_zero(memory) : holds(memory, 1)) ? 0 : 1);
    join(static_cast<pid_t>(child));
  };
  const std::jthread first(fork_and_check, false);
  await_fork(own);
  Direct::advise(memory, MADV_DONTNEED);
  const std::jthread second(fork_and_check, true);
  ::usleep(100'000);  // So that both are usually waiting.
  for (int i = 0; i < 2; ++i) let_fork_go(own);
}

// One thread forks by the C library, and another past it. Where Linux reports no fork, the second's
// child may lack the memory.
template <bool kMayLack>
void forks_of_both_kinds() {
  const Words memory = fill(map_words(kStep), 1);
  evict_everything();
  const auto check = [&] { expect(holds(memory, 1)); };
  const std::jthread unseen([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
      if (child == 0) ::_exit(holds(memory, 1) ? 0 : 1);
      int status = 1;
      ::waitpid(static_cast<pid_t>(child), &status, 0);
      expect(status == 0 || (kMayLack && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV));
    }
  });
  for (int i = 0; i < 40; ++i) join(in_child(check));
}

// Each child finds the pages that had been moved before it was made.
void forks_beside_moves() {
  constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  constexpr std::size_t kPages = 1024;
  const Words from = fill(map_words(kPages * kPage), 1);
  const Words to = map_words(kPages * kPage);
  evict_everything();
  std::atomic<std::size_t> moved = 0;
  const std::jthread mover([&] {
    for (; moved < from.size(); moved += kWordsInPage, ::usleep(200)) {
      expect(Numbered::remap(&from[moved], kPage, kPage, kFlags, &to[moved]) == &to[moved]);
    }
  });
  for (int i = 0; i < 40 && moved < from.size(); ++i) {
    join(in_child([&] {
      for (std::size_t at = 0; at < moved; at += kWordsInPage) expect(to[at] == (1ULL << 32 | at));
    }));
  }
}

// Each worker ends while its pages are being evicted, and the parent then changes its own.
void short_workers() {
  const Words memory = map_words(kBytes);
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    fill(memory, seed);
    join(in_child([&] { expect(holds(memory.first(64 * kWordsInPage), seed)); }));
  }
}

// All have their own bytes at the same addresses, at the same time.
void small_workers(std::uint64_t count = 32) {
  static const Words memory = map_words(2 * kStep);
  fill(memory, count);
  evict_everything();
  if (count > 1) join(in_child([&] { small_workers(count - 1); }));
  expect(holds(memory, count));
}

// They are found in the C library first, as by a plug-in with RTLD_DEEPBIND.
struct LookedUp {
  static void advise(Words memory, int advice) {
    static auto* const function =
        reinterpret_cast<decltype(&::madvise)>(::dlsym(::dlopen(LIBC_SO, RTLD_LAZY), "madvise"));
    expect(function(memory.data(), memory.size_bytes(), advice) == 0);
  }
};

struct ByProcess {
  static void advise(Words memory, int advice) {
    const iovec range{memory.data(), memory.size_bytes()};
    const auto process = static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0));
    expect(std::cmp_equal(::process_madvise(process, &range, 1, advice, 0), range.iov_len));
  }
};

template <typename Calls>
void guards() {
  constexpr int kInstallGuard = 102;
  constexpr int kRemoveGuard = 103;
  const Words memory = filled(1);
  if (direct(SYS_madvise, 0, 0, kInstallGuard) != 0) ::_exit(77);
  Calls::advise(memory, kInstallGuard);
  Calls::advise(memory, kRemoveGuard);
  expect(is_zero(memory));
}

}  // namespace

Cases overlap_cases() {
  return {{"moves_together", moves_together<Library>},
          {"numbered_moves_together", moves_together<Numbered>},
          {"forks_beside_unmapping", forks_beside_unmapping<Library>},
          {"forks_beside_direct_unmapping", forks_beside_unmapping<Direct>},
          {"forks_beside_numbered_dropping", forks_beside_dropping<Numbered>},
          {"forks_beside_looked_up_dropping", forks_beside_dropping<LookedUp>},
          {"forks_beside_direct_dropping", forks_beside_dropping<Direct>},
          {"drop_overtakes_a_fork", change_overtakes_a_fork<false>},
          {"replacement_overtakes_a_fork", change_overtakes_a_fork<true>},
          {"drop_overtakes_a_direct_fork", change_overtakes_a_fork<false, true>},
          {"replacement_overtakes_a_direct_fork", change_overtakes_a_fork<true, true>},
          {"drop_takes_a_faults_place", drop_takes_a_faults_place},
          {"fault_passes_for_a_drop", fault_passes_for_a_drop<false>},
          {"filled_faults_pass_for_a_drop", fault_passes_for_a_drop<true>},
          {"fork_follows_a_drop", fork_follows_a_drop<Library>},
          {"fork_follows_a_direct_drop", fork_follows_a_drop<Direct>},
          {"direct_drop_with_signals_blocked", direct_drop_with_signals_blocked},
          {"direct_drop_with_sigsys_ignored", direct_drop_with_sigsys_ignored},
          {"direct_drop_with_own_sigsys_handler", direct_drop_with_own_sigsys_handler},
          {"direct_drop_of_local_memory_at_a_far_address",
           direct_drop_of_local_memory_at_a_far_address},
          {"drop_between_two_forks", drop_between_two_forks},
          {"direct_forks_beside_dropping", direct_forks_beside_dropping},
          {"forks_of_both_kinds", forks_of_both_kinds<false>},
          {"unreported_forks_of_both_kinds", forks_of_both_kinds<true>},
          {"forks_beside_moves", forks_beside_moves},
          {"direct_reads", [] { read_directly(map_words(kBytes)); }},
          {"short_workers", short_workers},
          {"small_workers", [] { small_workers(); }},
          {"numbered_guards", guards<Numbered>},
          {"guards_by_process", guards<ByProcess>}};
}
