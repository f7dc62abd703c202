// Replaces and moves pages at the worst moment: the evictor has made its last check, and a seccomp
// filter holds back the call with which it takes them.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <array>
#include <atomic>
#include <functional>
#include <thread>

#include "calls.h"

namespace {

constexpr std::size_t kLength = 1 << 20;
constexpr unsigned kMove = 0xc028aa05;  // UFFDIO_MOVE
constexpr int kOver = MREMAP_MAYMOVE | MREMAP_FIXED;

// For every thread.
int listen_to(std::span<sock_filter> rules) {
  const sock_fprog filter{static_cast<unsigned short>(rules.size()), rules.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const long listener = ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                  SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_TSYNC |
                                      SECCOMP_FILTER_FLAG_TSYNC_ESRCH,
                                  &filter);
  expect(listener >= 0);
  return static_cast<int>(listener);
}

// The two ways to take pages away: UFFDIO_MOVE, and an mremap that leaves the mapping. The
// program's own mremap must not wait behind them, or it would race with nothing.
int hold_back_takers() {
  constexpr unsigned kArguments = offsetof(seccomp_data, args);
  auto rules = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ioctl, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArguments + 8),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kMove, 3, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_mremap, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArguments + 3 * 8),
      BPF_JUMP(BPF_JMP | BPF_JSET, MREMAP_DONTUNMAP, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  });
  return listen_to(rules);
}

int hold_back(unsigned call) {
  auto rules = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  });
  return listen_to(rules);
}

// Each call goes on when `hold` has returned.
void answer_with(int listener, const std::function<void(const seccomp_data&)>& hold) {
  while (true) {
    seccomp_notif call{};
    if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
    hold(call.data);
    seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
  }
}

std::atomic<std::uintptr_t> aimed_at;  // The first call about these pages is held for a while.
std::atomic<int> aimed_protection;
std::atomic<bool> is_time;

void give_signal() {
  is_time = true;
  is_time.notify_one();
}

// The pages that a call would take, by either way to move them, or zero. UFFDIO_MOVE takes no
// read-only ones.
std::uintptr_t taken_by(const seccomp_data& call, int protection) {
  if (call.nr == SYS_mremap) return call.args[0];
  if (protection != kReadWrite) return 0;
  return reinterpret_cast<const std::uint64_t*>(call.args[2])[1];
}

void hold_back_evictions() {
  std::thread(answer_with, hold_back_takers(), [](const seccomp_data& call) {
    const std::uintptr_t taken = taken_by(call, aimed_protection);
    if (taken == 0 || taken - aimed_at >= kLength || aimed_at.exchange(0) == 0) return;
    give_signal();
    ::usleep(20'000);
  }).detach();
}

// Returns when the first call about the pages is being held.
std::jthread push_out(Words pages) {
  is_time = false;
  aimed_at = reinterpret_cast<std::uintptr_t>(pages.data());
  std::jthread pusher([] {
    Library::unmap(fill(map_words(4 * kLength), 9));
    give_signal();  // A plain run evicts nothing.
  });
  is_time.wait(false);
  return pusher;
}

// `change` is given the pages and newer far ones, and returns those that must then hold `wanted`.
void race(int protection, std::uint64_t wanted, const std::function<Words(Words, Words)>& change) {
  const Words old = fill(map_words(kLength), 1);
  expect(::mprotect(old.data(), kLength, protection) == 0);
  const Words newer = map_words(kLength);
  if (wanted != 0) fill(newer, wanted);
  aimed_protection = protection;
  std::jthread pusher = push_out(old);
  const Words result = change(old, newer);
  const auto is_right = [&] { return wanted == 0 ? is_zero(result) : holds(result, wanted); };
  expect(is_right());
  pusher.join();
  expect(is_right());
  Library::unmap(result);
}

Words move_over(Words target, Words source) {
  return words(Library::remap(source.data(), kLength, kLength, kOver, target.data()), kLength);
}

void changes_at_eviction() {
  hold_back_evictions();
  for (const int protection : {kReadWrite, PROT_READ}) {
    for (const std::uint64_t wanted : {0, 1, 2}) race(protection, wanted, move_over);
    const Words ordinary = words(Direct::map(nullptr, kLength, kReadWrite, kAnonymous), kLength);
    fill(ordinary, 3);
    race(protection, 3, [&](Words old, Words) { return move_over(old, ordinary); });
    race(protection, 1, [](Words old, Words newer) { return move_over(newer, old); });
    for (const int placement : {MAP_FIXED, MAP_FIXED_NOREPLACE}) {
      race(protection, 4, [&](Words old, Words) {
        if (placement != MAP_FIXED) Direct::unmap(old);
        void* fresh = Direct::map(old.data(), kLength, kReadWrite, kAnonymous | placement);
        return fill(words(fresh, kLength), 4);
      });
    }
  }
}

// The same bytes take the pages' place, so another thread must never see any others.
void reads_beside_replacement() {
  hold_back_evictions();
  const int file = ::memfd_create("same", 0);
  expect(::write(file, fill(map_words(kLength), 1).data(), kLength) == kLength);
  for (int round = 0; round < 20; ++round) {
    const Words same =
        fill(words(Direct::map(nullptr, kLength, kReadWrite, kAnonymous), kLength), 1);
    race(round % 2 == 0 ? kReadWrite : PROT_READ, 1, [&](Words old, Words) {
      const std::jthread reader([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) expect(holds(old, 1));
      });
      if (Direct::remap(same.data(), kLength, kLength, kOver, old.data()) == old.data()) return old;
      expect(errno == ENOMEM);  // The fence has refused it.
      return words(Direct::map(old.data(), kLength, kReadWrite, MAP_PRIVATE | MAP_FIXED, file),
                   kLength);
    });
  }
}

// A thread counts in the new pages as soon as they are there, before the call has returned.
void writes_beside_replacement() {
  hold_back_evictions();
  for (int round = 0; round < 10; ++round) {
    race(round % 2 == 0 ? PROT_READ : kReadWrite, 4, [](Words old, Words) {
      const std::jthread writer([&](const std::stop_token& stop) {
        while (std::atomic_ref(old.back()) != 0) ::sched_yield();
        for (std::uint64_t count = 0; !stop.stop_requested(); ++count) {
          for (std::size_t at = 0; at < old.size(); at += kWordsInPage) {
            expect(std::atomic_ref(old[at])++ == count);
          }
        }
        fill(old, 4);
      });
      return words(Direct::map(old.data(), kLength, kReadWrite, kAnonymous | MAP_FIXED), kLength);
    });
  }
}

// The advice comes once the library has made ready for the fork.
template <int kAdvice>
void fork_waits_for_advice() {
  const Words memory = fill(map_words(kLength), 1);
  evict_everything();
  Direct::advise(memory.first(0), MADV_DONTNEED);  // The first call allocates.
  std::atomic<int> listener = -1;
  std::thread([&] {
    listener.wait(-1);
    answer_with(listener, [&](const seccomp_data&) { Direct::advise(memory, kAdvice); });
  }).detach();
  listener = hold_back(SYS_clone);
  listener.notify_one();
  join(in_child([&] { expect(is_zero(memory)); }));
}

// Each child has the new pages of the calls that had returned, and the old of those yet to begin.
void forks_beside_replacements() {
  const Words memory = filled(1);
  evict_everything();
  std::atomic<std::size_t> replaced = 0;
  const std::jthread replacer([&] {
    for (; replaced < memory.size(); replaced += kWordsInPage, ::usleep(20)) {
      words(Direct::map(&memory[replaced], kPage, kReadWrite, kAnonymous | MAP_FIXED), kPage)[1] =
          2;
    }
  });
  for (int i = 0; i < 100 && replaced + 2 * kWordsInPage < memory.size(); ++i) {
    join(in_child([&] {
      const std::size_t next = replaced + kWordsInPage;
      expect(next >= memory.size() || memory[next] == (1ULL << 32 | next));
      expect(replaced == 0 ||
             (memory[replaced - 1] == 0 && memory[replaced - kWordsInPage + 1] == 2));
    }));
  }
}

// There are more than the C library has room for. Its list of them is evicted at the last moment,
// as the child's link to the pager is made.
void many_fork_handlers() {
  constexpr int kHandlers = 60;
  static int handlers_run = 0;
  const Words memory = fill(map_words(kLength), 1);
  const Words others = map_words(kBytes);
  for (int i = 0; i < kHandlers; ++i) ::pthread_atfork(nullptr, nullptr, [] { ++handlers_run; });
  std::thread(answer_with, hold_back(SYS_connect), [=](const seccomp_data&) {
    for (int round = 0; round < 8; ++round) fill(others, 2);
  }).detach();
  join(in_child([&] { expect(handlers_run == kHandlers && holds(memory, 1)); }));
}

// The mapping stays locked, which msync tells.
void locks_at_eviction() {
  hold_back_evictions();
  race(kReadWrite, 1, [](Words old, Words) {
    expect(::mlock(old.data(), kLength) == 0);
    ::usleep(50'000);
    for (std::size_t word = 0; word < old.size(); word += kWordsInPage) {
      expect(direct(SYS_msync, &old[word], kPage, MS_INVALIDATE) != 0);
    }
    return old;
  });
}

// Each parent ends as soon as it has forked, with a read under way. Its child has nothing to do but
// start. This needs a slow link, and a pager that shares the program's core.
void daemons_beside_reads() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  const Words memory = filled(1);
  for (int round = 0; round < 60; ++round) {
    join(in_child([&] {
      std::thread([&] {
        for (std::size_t at = 1;; at = at * 48271 % INT32_MAX)
          expect(std::atomic_ref(memory[at % memory.size()]) != 0);
      }).detach();
      ::usleep(2000);
      in_child([] {});
    }));
    int status = 1;
    expect(::wait(&status) > 0 && status == 0);
  }
}

}  // namespace

Cases race_cases() {
  return {{"changes_at_eviction", changes_at_eviction},
          {"reads_beside_replacement", reads_beside_replacement},
          {"writes_beside_replacement", writes_beside_replacement},
          {"fork_waits_for_a_drop", fork_waits_for_advice<MADV_DONTNEED>},
          {"fork_waits_for_a_wipe", fork_waits_for_advice<MADV_WIPEONFORK>},
          {"forks_beside_replacements", forks_beside_replacements},
          {"many_fork_handlers", many_fork_handlers},
          {"daemons_beside_reads", daemons_beside_reads},
          {"locks_at_eviction", locks_at_eviction}};
}
