// Ways to copy, confine and end a process.
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <vector>

#include "calls.h"

namespace {

// The last thread runs the exit handlers, which flush this line.
void main_exits_first() {
  static const Words memory = filled(1);
  std::thread([first = ::pthread_self()] {
    ::pthread_join(first, nullptr);
    join(in_child([] { expect(holds(memory, 1)); }));
    std::puts("flushed");
  }).detach();
  ::pthread_exit(nullptr);
}

void exit_system_call() {
  filled(1);
  ::syscall(SYS_exit, 7);
}

// A pending cancellation takes effect in none of these.
void cancelled_thread() {
  std::jthread([] {
    ::pthread_cancel(::pthread_self());
    const Words memory = filled(1);
    ::munmap(::mremap(memory.data(), kBytes, 2 * kBytes, MREMAP_MAYMOVE), 2 * kBytes);
    const pid_t child = in_child([] {});
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    join(child);
    std::puts("not cancelled");
  }).join();
}

void copies_beside_streams() {
  static Words memory = filled(1);
  const auto repeat = [](void (*step)()) {
    return std::jthread([step](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ::usleep(1)) step();
    });
  };
  const auto read = [] {
    FILE* file = std::fopen("/dev/zero", "r");
    expect(std::fgetc(file) == 0 && std::fclose(file) == 0);
  };
  const std::array threads{repeat(read), repeat(read), repeat([] { std::fflush(nullptr); })};
  for (int i = 0; i < 150; ++i) join(in_child([] { expect(memory[1] == (1ULL << 32 | 1)); }));
}

// With another allocator the stream itself is far, and the child resets its lock.
void copies_streams() {
  std::vector<std::pair<FILE*, Words>> all;
  all.reserve(50);
  for (std::uint64_t i = 0; i < 50; ++i) {
    all.emplace_back(std::fopen("/dev/zero", "r"), fill(words(std::malloc(480), 480), i));
  }
  std::jthread(evict_everything).join();
  join(in_child([&] {
    std::uint64_t i = 0;
    for (const auto& [file, object] : all) expect(std::fgetc(file) == 0 && holds(object, i++));
  }));
}

void bare_copies() {
  static Words memory = filled(1);
  const auto check = [](void*) -> int {
    expect(holds(memory, 1) && holds(fill(words(std::malloc(kBytes), kBytes), 2), 2));
    ::_exit(0);
  };
  const auto in_copy = [&](long child) {
    if (child == 0) check(nullptr);
    join(static_cast<pid_t>(child));
    evict_everything();
  };
  in_copy(::_Fork());
  in_copy(::syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  const Words stack = map_words(kBytes);
  in_copy(::clone(check, stack.data() + stack.size(), SIGCHLD, nullptr));
}

// By the C library's own `syscall`, which is as good as an instruction of the program's.
void unseen_copies() {
  const auto in_copy = [](const auto& body) {
    const long child = direct(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (child != 0) return join(static_cast<pid_t>(child));
    body();
    ::_exit(0);
  };
  const auto part = [](std::uint64_t seed) { return fill(map_words(kBytes / 4), seed); };
  const Words object = fill(words(std::malloc(kBytes / 4), kBytes / 4), 1);
  const Words wiped = part(2);
  const Words absent = part(3);
  const Words old = part(4);
  Direct::advise(wiped, MADV_WIPEONFORK);
  Library::advise(absent, MADV_DONTFORK);
  evict_everything();
  const Words moved = words(Library::remap(old.data(), old.size_bytes(), old.size_bytes(),
                                           MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr),
                            old.size_bytes());
  const auto check = [&] { expect(holds(object, 1) && holds(moved, 4) && is_zero(wiped)); };
  in_copy([&] {
    in_copy(check);
    join(in_child(check));
    check();
    expect(::msync(absent.data(), kPage, MS_ASYNC) != 0);
    fill(object, 5);
    std::free(object.data());
    expect(holds(fill(words(std::malloc(kBytes), kBytes), 6), 6));
  });
  join(in_child([&] { in_copy(check); }));
  for (std::uint64_t seed = 7; seed < 10; ++seed) {  // Pages are leaving meanwhile.
    const Words leaving = filled(seed);
    in_copy([&] { expect(holds(leaving, seed)); });
    Library::unmap(leaving);
  }
  expect(holds(object, 1) && holds(wiped, 2) && holds(absent, 3) && holds(moved, 4));
}

// One clone is a thread whose end the kernel marks in far memory, and one outlives its parent.
void shared_memory_clones() {
  static const Words memory = filled(1);
  static std::array<int, 2> release;
  alignas(16) static std::array<std::uint64_t, 1 << 13> stack;
  static constexpr auto await = [](void*) {
    char byte = 0;
    return static_cast<int>(::syscall(SYS_read, release[0], &byte, 1));
  };
  expect(::pipe(release.data()) == 0);
  auto* const is_running = new (map_words(kBytes).data()) pid_t(1);
  constexpr int kThread = CLONE_VM | CLONE_SIGHAND | CLONE_THREAD | CLONE_CHILD_CLEARTID;
  expect(::clone(await, stack.end(), kThread, nullptr, nullptr, nullptr, is_running) > 0);
  evict_everything();
  expect(::write(release[1], "", 1) == 1);
  ::usleep(100'000);
  while (std::atomic_ref(*is_running) != 0) ::usleep(1000);

  const auto outlive = [](void*) {
    ::close(release[1]);
    await(nullptr);
    ::usleep(100'000);
    return holds(memory, 1) && ::write(STDOUT_FILENO, "read\n", 5) == 5 ? 0 : 1;
  };
  expect(::clone(outlive, stack.end(), CLONE_VM | SIGCHLD, nullptr) > 0);
}

// The child has most of the local memory, and can give up none. The parent has the rest.
void stopped_child() {
  const pid_t child = in_child([] {
    fill(map_words(kBytes), 1);
    while (true) ::pause();
  });
  ::usleep(300'000);
  const Words some = fill(map_words(kBytes / 8), 2);
  expect(::kill(child, SIGSTOP) == 0 && ::waitpid(child, nullptr, WUNTRACED) == child);
  expect(holds(fill(map_words(kBytes / 4), 3), 3) && holds(some, 2));
  expect(::kill(child, SIGKILL) == 0 && ::waitpid(child, nullptr, 0) == child);
}

void limit(int resource, rlim_t most) {
  const rlimit both{most, most};
  expect(::setrlimit(resource, &both) == 0);
}

// After the change, a process, its child and a program that it starts all work.
void after(void (*change)()) {
  const Words memory = filled(1);
  join(in_child([&] {
    change();
    join(in_child([&] { expect(holds(memory, 1) && holds(filled(2), 2)); }));
    join(in_child([] { ::execl("/bin/true", "true", nullptr); }));
    expect(holds(memory, 1) && holds(fill(words(std::malloc(kBytes), kBytes), 3), 3));
  }));
}

void limits() {
  after([] { limit(RLIMIT_AS, 1 << 30); });
  after([] { limit(RLIMIT_NOFILE, 5); });
  after([] { limit(RLIMIT_FSIZE, 0); });
  after([] {
    const auto take_every_size = [](std::size_t least, std::size_t most) {
      for (std::size_t size = least; size < most; size += size / 32) {
        void* object = std::malloc(size);
        expect(object != nullptr && holds(fill(words(object, size), 4), 4));
      }
    };
    take_every_size(1024, 20'000);
    limit(RLIMIT_DATA, 200 << 20);
    take_every_size(1024, 200'000);
  });
  const Words memory = filled(1);
  limit(RLIMIT_DATA, kPage);  // It is past that already, and a fork needs nothing more.
  join(in_child([&] { expect(holds(memory, 1)); }));
}

// These need root.
void confinements() {
  after([] { expect(::setuid(65534) == 0); });
  after([] { expect(::unshare(CLONE_NEWNET) == 0); });
  after([] { expect(::unshare(CLONE_NEWUSER) == 0); });
  after([] { expect(::setns(::open("/proc/self/ns/mnt", O_RDONLY), CLONE_NEWNS) == 0); });
  after([] { expect(::chroot(".") == 0 && ::chdir("/") == 0); });
  after([] { expect(::mlockall(MCL_CURRENT | MCL_FUTURE) == 0); });
  const Words memory = filled(1);
  expect(::unshare(CLONE_NEWPID) == 0);
  join(in_child([&] { expect(::getpid() == 1 && holds(memory, 1)); }));
}

// The pipe ends when the daemon lets go of it, which is before the daemon ends.
void daemon_lets_go() {
  const Words memory = filled(1);
  std::array<int, 2> output{};
  std::array<int, 2> release{};
  expect(::pipe(output.data()) == 0 && ::pipe(release.data()) == 0);
  char byte = 0;
  join(in_child([&] {
    ::dup2(output[1], STDERR_FILENO);
    for (const int end : {output[1], release[1]}) ::close(end);
    expect(::daemon(1, 0) == 0 && ::read(release[0], &byte, 1) == 0 && holds(memory, 1));
  }));
  ::close(output[1]);
  expect(::read(output[0], &byte, 1) == 0);
}

// Four children hold the same pages, and touch none.
void idle_children() {
  const Words memory = fill(map_words(2 * kBytes), 1);
  std::array<int, 2> release{};
  expect(::pipe(release.data()) == 0);
  for (int i = 0; i < 4; ++i) {
    in_child([&] {
      char byte = 0;
      ::close(release[1]);
      expect(::read(release[0], &byte, 1) == 0 &&
             memory.back() == (1ULL << 32 | (memory.size() - 1)));
    });
  }
  expect(holds(memory, 1));
  ::close(release[1]);
  for (int status = 0; ::wait(&status) > 0;) expect(status == 0);
}

// Workers keep coming, and together keep more than a small cluster has room for.
void greedy_workers() {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    in_child([&] {
      for (int i = 0; i < 40; ++i) {
        in_child([&] {
          fill(map_words(kBytes), seed * 100 + i);
          ::pause();  // Its room would go to the next.
        });
      }
      while (::wait(nullptr) > 0) continue;
    });
  }
  while (::wait(nullptr) > 0) continue;
}

}  // namespace

Cases process_cases() {
  return {{"main_exits_first", main_exits_first}, {"exit_system_call", exit_system_call},
          {"cancelled_thread", cancelled_thread}, {"copies_beside_streams", copies_beside_streams},
          {"copies_streams", copies_streams},     {"bare_copies", bare_copies},
          {"unseen_copies", unseen_copies},       {"shared_memory_clones", shared_memory_clones},
          {"stopped_child", stopped_child},       {"limits", limits},
          {"confinements", confinements},         {"daemon_lets_go", daemon_lets_go},
          {"idle_children", idle_children},       {"greedy_workers", greedy_workers}};
}
