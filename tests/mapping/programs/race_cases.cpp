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

// Calls that drop pages, or move them and leave the mapping, wait for an answer.
int hold_back_evictions() {
  constexpr unsigned kArguments = offsetof(seccomp_data, args);
  auto rules = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_madvise, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArguments + 2 * 8),
      BPF_JUMP(BPF_JMP | BPF_JEQ, MADV_DONTNEED, 3, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_mremap, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArguments + 3 * 8),
      BPF_JUMP(BPF_JMP | BPF_JSET, MREMAP_DONTUNMAP, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  });
  return listen_to(rules);
}

int hold_back(unsigned one_call, unsigned another) {
  auto rules = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, one_call, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, another, 0, 1),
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
std::atomic<std::uintptr_t> held_at;
std::atomic<bool> is_time;

void give_signal() {
  is_time = true;
  is_time.notify_one();
}

void answer_calls(int listener) {
  answer_with(listener, [](const seccomp_data& call) {
    if (call.args[0] - aimed_at >= kLength || aimed_at.exchange(0) == 0) return;
    held_at = call.args[0];
    give_signal();
    ::usleep(20'000);
  });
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
  std::jthread pusher = push_out(old);
  const Words result = change(old, newer);
  const auto is_right = [&] { return wanted == 0 ? is_zero(result) : holds(result, wanted); };
  expect(is_right());
  pusher.join();
  expect(is_right());
  Library::unmap(result);
}

Words move_over(Words target, Words source) {
  return words(Direct::remap(source.data(), kLength, kLength, kOver, target.data()), kLength);
}

void changes_at_eviction() {
  std::thread(answer_calls, hold_back_evictions()).detach();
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

// One page of a batch is moved over another. Every other page is read-only, so each goes by itself.
void moves_within_a_batch() {
  std::thread(answer_calls, hold_back_evictions()).detach();
  for (int round = 0; round < 4; ++round) {
    const Words memory = map_words(kLength);
    for (std::size_t at = 0; at < memory.size(); at += kWordsInPage) {
      fill(memory.subspan(at, kWordsInPage), at + 1);
      if (at / kWordsInPage % 2 == 0) expect(::mprotect(&memory[at], kPage, PROT_READ) == 0);
    }
    held_at = reinterpret_cast<std::uintptr_t>(memory.data());
    const std::jthread pusher = push_out(memory);
    const std::size_t at = (held_at - reinterpret_cast<std::uintptr_t>(memory.data())) / 8;
    const std::size_t from = (at + 2 * kWordsInPage) % memory.size();
    const Words moved =
        words(Direct::remap(&memory[from], kPage, kPage, kOver, &memory[at]), kPage);
    expect(holds(moved, from + 1));
  }
}

// The same bytes take the pages' place, so another thread must never see any others.
void reads_beside_replacement() {
  std::thread(answer_calls, hold_back_evictions()).detach();
  for (int round = 0; round < 10; ++round) {
    const Words same =
        fill(words(Direct::map(nullptr, kLength, kReadWrite, kAnonymous), kLength), 1);
    race(PROT_READ, 1, [&](Words old, Words) {
      const std::jthread reader([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) expect(holds(old, 1));
      });
      return move_over(old, same);
    });
  }
}

// The evictor takes ordinary memory by mistake, and then asks whether that is locked. Just then a
// thread adds to its first word. It prints the sum, at once or when the evictor has dealt with its
// mistake.
template <std::uint64_t kBefore, bool kPrintsAtOnce = false>
void writes_beside_replacement() {
  static std::atomic<std::uint64_t*> word;
  static std::atomic<bool> has_added;
  const Words old = fill(map_words(kLength), 1);
  const Words ordinary = words(Direct::map(nullptr, kLength, kReadWrite, kAnonymous), kLength);
  if (kBefore != 0) std::ranges::fill(ordinary, kBefore);
  expect(::mprotect(old.data(), kLength, PROT_READ) == 0);
  Direct::advise(ordinary, MADV_NORMAL);  // The first call allocates.
  const int listener = hold_back(SYS_mremap, SYS_msync);
  const auto hold = [=](const seccomp_data& call) {
    if (call.nr == SYS_msync && word != nullptr && !has_added.exchange(true)) ++*word;
    if (call.nr != SYS_mremap || call.args[0] - aimed_at >= kLength) return;
    aimed_at = 0;
    give_signal();
    while (direct(SYS_madvise, ordinary.data(), kLength, MADV_NORMAL) == 0) ::sched_yield();
    word = reinterpret_cast<std::uint64_t*>(call.args[0]);
  };
  std::array answerers{std::thread(answer_with, listener, hold),
                       std::thread(answer_with, listener, hold)};
  for (std::thread& each : answerers) each.detach();
  std::jthread pusher = push_out(old);
  move_over(old, ordinary);
  if (!kPrintsAtOnce) {
    pusher.join();
    evict_everything();
  }
  ::dprintf(STDOUT_FILENO, "%lu", *word.load());
}

// Prints how often the call is made for each of many open files.
void count_calls(unsigned call, void (*work)()) {
  constexpr int kFiles = 300;
  static std::atomic<int> calls;
  for (int i = 0; i < kFiles; ++i) expect(::open("/dev/null", O_RDONLY) >= 0);
  const auto count = [](const seccomp_data&) { ++calls; };
  std::thread(answer_with, hold_back(call, call), count).detach();
  work();
  ::dprintf(STDOUT_FILENO, "%d", calls / kFiles);
}

void links_in_eviction() { count_calls(SYS_readlinkat, evict_everything); }

void reads_in_eviction() { count_calls(SYS_pread64, evict_everything); }

void links_in_growth() {
  count_calls(SYS_readlinkat, [] { grow_elsewhere(map_words(kLength)); });
}

// The pager can't know on which side of the fork the drop comes.
void fork_waits_for_a_drop() {
  const Words memory = fill(map_words(kLength), 1);
  evict_everything();
  Direct::advise(memory.first(0), MADV_DONTNEED);  // The first call allocates.
  std::atomic<int> listener = -1;
  std::thread([&] {
    listener.wait(-1);
    answer_with(listener, [&](const seccomp_data&) { Direct::advise(memory, MADV_DONTNEED); });
  }).detach();
  listener = hold_back(SYS_clone, SYS_clone);
  listener.notify_one();
  int status = 0;
  ::waitpid(in_child([&] { expect(is_zero(memory)); }), &status, 0);
  ::_exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
}

// There are more than the C library has room for. Its list of them is evicted at the last moment,
// as the child's link to the pager is made.
void many_fork_handlers() {
  constexpr int kHandlers = 60;
  static int handlers_run = 0;
  const Words memory = fill(map_words(kLength), 1);
  const Words others = map_words(kBytes);
  for (int i = 0; i < kHandlers; ++i) ::pthread_atfork(nullptr, nullptr, [] { ++handlers_run; });
  std::thread(answer_with, hold_back(SYS_connect, SYS_connect), [=](const seccomp_data&) {
    for (int round = 0; round < 8; ++round) fill(others, 2);
  }).detach();
  join(in_child([&] { expect(handlers_run == kHandlers && holds(memory, 1)); }));
}

// The mapping stays locked, which msync tells.
void locks_at_eviction() {
  std::thread(answer_calls, hold_back_evictions()).detach();
  race(kReadWrite, 1, [](Words old, Words) {
    expect(::mlock(old.data(), kLength) == 0);
    ::usleep(50'000);
    for (std::size_t word = 0; word < old.size(); word += kWordsInPage) {
      expect(direct(SYS_msync, &old[word], kPage, MS_INVALIDATE) != 0);
    }
    return old;
  });
}

}  // namespace

Cases race_cases() {
  return {{"changes_at_eviction", changes_at_eviction},
          {"moves_within_a_batch", moves_within_a_batch},
          {"reads_beside_replacement", reads_beside_replacement},
          {"writes_beside_replacement", writes_beside_replacement<1>},
          {"writes_beside_fresh_replacement", writes_beside_replacement<0>},
          {"prints_beside_replacement", writes_beside_replacement<1, true>},
          {"prints_beside_fresh_replacement", writes_beside_replacement<0, true>},
          {"links_in_eviction", links_in_eviction},
          {"reads_in_eviction", reads_in_eviction},
          {"links_in_growth", links_in_growth},
          {"fork_waits_for_a_drop", fork_waits_for_a_drop},
          {"many_fork_handlers", many_fork_handlers},
          {"locks_at_eviction", locks_at_eviction}};
}
