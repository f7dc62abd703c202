// Calls that the preloaded library, or the evictor's thread, could disturb.
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include "calls.h"

namespace {

constexpr uid_t kNobody = 65534;

void packet_pipe() {
  std::array<int, 2> ends{};
  std::array<char, 16> message{};
  expect(::pipe(ends.data()) == 0 && ::fcntl(ends[1], F_SETFL, O_DIRECT | O_NONBLOCK) == 0);
  expect(::write(ends[1], "one", 3) == 3 && ::write(ends[1], "two", 3) == 3);
  expect(::read(ends[0], message.data(), message.size()) == 3);
}

void no_descriptors() {
  const rlimit none{};
  expect(::setrlimit(RLIMIT_NOFILE, &none) == 0 && holds(filled(1), 1));
}

// These need root.
void own_rights() {
  const Words memory = filled(1);
  join(in_child([&] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> sets{};
    expect(::prctl(PR_SET_KEEPCAPS, 1) == 0 && direct(SYS_capget, &header, sets.data()) == 0);
    expect(::setuid(kNobody) == 0 && direct(SYS_capset, &header, sets.data()) == 0);
    expect(::setgid(kNobody) == 0 && holds(memory, 1));
  }));
  join(in_child([&] {
    expect(direct(SYS_setresuid, kNobody, kNobody, kNobody) == 0);
    expect(::setuid(0) != 0 && holds(memory, 1));
  }));
}

// Whether no other thread has any capability but these.
bool others_have_only(std::uint32_t allowed) {
  const std::filesystem::directory_iterator tasks("/proc/self/task");
  return std::ranges::all_of(tasks, [&](const auto& task) {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, std::stoi(task.path().filename())};
    std::array<__user_cap_data_struct, 2> sets{};
    expect(direct(SYS_capget, &header, sets.data()) == 0);
    return header.pid == ::gettid() || ((sets[0].permitted & ~allowed) | sets[1].permitted) == 0;
  });
}

void dropped_capabilities() {
  const Words memory = filled(1);
  expect(others_have_only(CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID)));
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, 2> none{};
  expect(direct(SYS_capset, &header, none.data()) == 0);
  ::alarm(100);
  while (!others_have_only(0)) ::usleep(1000);
  expect(holds(memory, 1));
}

// All its paging comes after the change.
void changed_user() {
  expect(::setgid(kNobody) == 0 && ::setuid(kNobody) == 0 && holds(filled(1), 1));
}

// Returns once the thread sleeps.
void await_sleep(const std::atomic<pid_t>& thread) {
  for (std::string line; line.find(") S ") == std::string::npos; ::usleep(1000)) {
    std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat"), line);
  }
}

// A signal makes the kernel look at the mutex again.
void priority_mutex() {
  auto* mutex = static_cast<pthread_mutex_t*>(std::malloc(kPage));
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  expect(::pthread_mutex_init(mutex, &attributes) == 0 && ::pthread_mutex_lock(mutex) == 0);
  static std::atomic<pid_t> waiter;
  std::signal(SIGUSR1, [](int) { waiter = ::gettid(); });
  std::jthread thread([&] {
    waiter = ::gettid();
    expect(::pthread_mutex_lock(mutex) == 0 && ::pthread_mutex_unlock(mutex) == 0);
  });
  await_sleep(waiter);
  for (int i = 0; i < 3; ++i) evict_everything();
  waiter = 0;
  ::pthread_kill(thread.native_handle(), SIGUSR1);
  await_sleep(waiter);
  expect(::pthread_mutex_unlock(mutex) == 0);
}

void futex_operations() {
  const Words memory = filled(1);
  evict_everything();
  expect(::syscall(SYS_futex, &memory[1], FUTEX_WAKE_OP_PRIVATE, 1, 1L, &memory[kWordsInPage],
                   FUTEX_OP(FUTEX_OP_SET, 5, FUTEX_OP_CMP_EQ, 0)) == 0);
  expect(::syscall(SYS_futex, memory.data(), FUTEX_LOCK_PI_PRIVATE, 0, nullptr) == 0);
}

// The signal comes inside the far heap, or inside the C library's.
void calls_in_handlers() {
  static std::atomic<int> forks;
  static constexpr itimerval kSoon{.it_value{.tv_usec = 500}};
  std::signal(SIGALRM, [](int) {
    join(in_child([] {}));
    Library::unmap(map_words(kBytes));
    if (++forks < 60) ::setitimer(ITIMER_REAL, &kSoon, nullptr);
  });
  ::setitimer(ITIMER_REAL, &kSoon, nullptr);
  std::array<void*, 32> objects{};
  while (forks < 60) {
    for (void*& object : objects) object = std::malloc(forks % 2 == 0 ? 500 : 2000);
    for (void* object : objects) std::free(object);
  }
}

void cancelled_in_call() {
  static std::atomic<pid_t> waiter;
  const auto wait = [](void*) -> void* {
    static int word;
    ::pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, nullptr);  // NOLINT(*-asynchronous,cert-*)
    waiter = ::gettid();
    while (true) ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, nullptr);
  };
  pthread_t thread{};
  void* result = nullptr;
  expect(::pthread_create(&thread, nullptr, wait, nullptr) == 0);
  await_sleep(waiter);
  expect(::pthread_cancel(thread) == 0 && ::pthread_join(thread, &result) == 0);
  expect(result == PTHREAD_CANCELED);
}

void memory_file_by_other_names() {
  const auto read_by = [](const auto& open) {
    join(in_child([&] {
      const Words memory = filled(1);
      std::uint64_t word = 0;
      const auto address = reinterpret_cast<off_t>(&memory[1]);
      expect(::pread(static_cast<int>(open()), &word, 8, address) == 8 && word == memory[1]);
    }));
  };
  read_by([] { return ::fileno(std::fopen("/proc/self/mem", "r")); });
  read_by([] { return ::openat(::open("/proc/self", O_PATH), "mem", O_RDONLY); });
  read_by([] {
    const std::string path = "/proc/self/task/" + std::to_string(::gettid()) + "/mem";
    return ::syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY);
  });
}

// A page that Linux doesn't have can't be soft-dirty.
void soft_dirty_pages() {
  const Words memory = map_words(kBytes);
  const std::string clear_refs = "/proc/" + std::to_string(::getpid()) + "/clear_refs";
  expect(::write(::open(clear_refs.c_str(), O_WRONLY), "4", 1) == 1);
  fill(memory, 1);
  evict_everything();
  constexpr std::uint64_t kPresentOrSwapped = 3ULL << 62;
  const int page_map = ::open("/proc/self/pagemap", O_RDONLY);
  for (std::size_t word = 0; word < memory.size(); word += kWordsInPage) {
    std::uint64_t entry = 0;
    const off_t at = reinterpret_cast<off_t>(&memory[word]) / off_t{kWordsInPage};
    expect(::pread(page_map, &entry, sizeof entry, at) == 8 && (entry & kPresentOrSwapped) != 0);
  }
}

void load_java() {
  expect(::symlink(PLUGIN, "libjvm.so") == 0 && ::dlopen("./libjvm.so", RTLD_NOW) != nullptr);
}

void* reserve_for_java(std::uintptr_t address) {
  return Library::map(reinterpret_cast<void*>(address), 4 * kBytes, PROT_NONE, kAnonymous);
}

// As Java's virtual machine does: it tries for an address, takes any, and then commits pages.
void fill_java_heap(std::uintptr_t address) {
  void* start = reserve_for_java(address);
  const Words heap = words(Library::map(start, kBytes, kReadWrite, kAnonymous | MAP_FIXED), kBytes);
  expect(holds(fill(heap, 1), 1));
}

void java_heap() {
  load_java();
  fill_java_heap(0xc000'0000);
}

// ZGC must get its addresses if they are free. The other collectors' last tries are higher still.
void java_high_addresses() {
  load_java();
  for (const int bit : {42, 43, 44, 45, 46}) {
    const std::uintptr_t address = std::uintptr_t{1} << bit;
    void* plain = Direct::map(reinterpret_cast<void*>(address), 4 * kBytes, PROT_NONE, kAnonymous);
    Direct::unmap(words(plain, 4 * kBytes));
    if (plain == reinterpret_cast<void*>(address)) expect(reserve_for_java(address) == plain);
  }
  fill_java_heap(std::uintptr_t{1} << 51);
}

void forks_beside_closed_stream() {
  const Words memory = filled(1);
  ::close(STDERR_FILENO);
  const std::jthread printer([](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ::usleep(10)) expect(::write(STDERR_FILENO, "warning", 7) < 0);
  });
  for (int i = 0; i < 20; ++i) join(in_child([&] { expect(memory[0] == 1ULL << 32); }));
}

// Prints each signal that it gets, until SIGTERM.
void print_signals() {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_BLOCK, &all, nullptr);
  const Words memory = filled(1);
  for (int number = 0; number != SIGTERM;
       number = TEMP_FAILURE_RETRY(::sigwaitinfo(&all, nullptr))) {
    ::dprintf(STDOUT_FILENO, "%d\n", number);
    if (number == SIGTSTP && holds(memory, 1)) std::raise(SIGSTOP);
  }
  expect(holds(memory, 1));
  std::puts("saved");
}

// The first line gives its id.
void daemon_prints_signals() {
  expect(::daemon(1, 1) == 0);
  ::dprintf(STDOUT_FILENO, "%d\n", ::getpid());
  print_signals();
}

}  // namespace

Cases call_cases() {
  return {{"packet_pipe", packet_pipe},
          {"no_descriptors", no_descriptors},
          {"own_rights", own_rights},
          {"dropped_capabilities", dropped_capabilities},
          {"changed_user", changed_user},
          {"priority_mutex", priority_mutex},
          {"futex_operations", futex_operations},
          {"calls_in_handlers", calls_in_handlers},
          {"cancelled_in_call", cancelled_in_call},
          {"memory_file_by_other_names", memory_file_by_other_names},
          {"soft_dirty_pages", soft_dirty_pages},
          {"java_heap", java_heap},
          {"java_high_addresses", java_high_addresses},
          {"forks_beside_closed_stream", forks_beside_closed_stream},
          {"print_signals", print_signals},
          {"daemon_prints_signals", daemon_prints_signals}};
}
