// Runs one case, by name. Those here make ordinary C library calls.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <numeric>
#include <random>
#include <span>
#include <string_view>
#include <thread>
#include <vector>

#include "cases.h"

namespace {

// Threads add to the same words while those are being evicted. No addition may be lost.
void threads() {
  constexpr int kThreads = 4;
  constexpr int kAdditions = 1000;
  const Words memory = filled(0);
  std::ranges::fill(memory, 1);
  std::vector<std::jthread> adders(kThreads);
  for (std::jthread& adder : adders) {
    adder = std::jthread([memory, seed = &adder - adders.data() + 1] {
      std::minstd_rand random(seed);
      for (int i = 0; i < kAdditions; ++i) {
        ++std::atomic_ref(memory[random() % memory.size()]);
        for (int hot = 0; hot < 99; ++hot) ++std::atomic_ref(memory[hot % 9 * kWordsInPage]);
      }
    });
  }
  adders.clear();
  expect(std::reduce(memory.begin(), memory.end()) == memory.size() + 100L * kThreads * kAdditions);
}

// Each of three generations rewrites the memory, and sees nothing of what the others write.
void forks() {
  const Words memory = filled(1);
  const pid_t child = in_child([&] {
    const pid_t grandchild =
        in_child([&] { expect(holds(memory, 1) && holds(fill(memory, 4), 4)); });
    expect(holds(memory, 1) && holds(fill(memory, 3), 3));
    join(grandchild);
    expect(holds(memory, 3));
  });
  fill(memory, 2);
  join(child);
  expect(holds(memory, 2));
}

void fork_while_paging() {
  const Words still = fill(map_words(kBytes / 8), 1);
  const std::jthread churn([](const std::stop_token& stop) {
    for (std::uint64_t seed = 2; !stop.stop_requested(); ++seed) {
      const Words memory = fill(words(std::malloc(kBytes / 2), kBytes / 2), seed);
      expect(holds(memory, seed));
      std::free(memory.data());
    }
  });
  for (int i = 0; i < 20; ++i) join(in_child([&] { expect(holds(still, 1)); }));
}

// The parent ends first, as when a program becomes a daemon and closes every descriptor.
void orphan() {
  const Words memory = filled(1);
  const pid_t parent = ::getpid();
  in_child([&] {
    ::close_range(3, ~0U, 0);
    while (::getppid() == parent) ::usleep(1000);
    expect(holds(memory, 1));
    std::puts("the orphan read its memory");
    std::fflush(stdout);
  });
}

void reallocs() {
  Words memory = fill(words(std::malloc(64), 64), 1);
  std::vector<void*> obstacles;
  for (std::size_t bytes = 96; bytes < kBytes; bytes = bytes / 8 * 12) {
    const Words grown = words(std::realloc(memory.data(), bytes), bytes);
    expect(holds(grown.first(memory.size()), 1));
    memory = fill(grown, 1);
    if (bytes % 3 == 0) obstacles.push_back(std::aligned_alloc(kPage, 2 << 20));
  }
  for (std::size_t bytes = memory.size_bytes() / 3; bytes > 8; bytes /= 3) {
    memory = words(std::realloc(memory.data(), bytes), bytes);
    expect(holds(memory, 1));
  }
  std::free(memory.data());
  for (void* obstacle : obstacles) {
    expect(reinterpret_cast<std::uintptr_t>(obstacle) % kPage == 0);
    std::free(obstacle);
  }
}

// Objects of every size come and go. None overlaps or abuts another, and calloc's are zeros.
void heap() {
  std::minstd_rand random;
  std::vector<Words> objects(64);
  for (std::size_t step = 0; step < 600; ++step) {
    const std::size_t slot = random() % objects.size();
    expect(holds(objects[slot], slot));
    std::free(objects[slot].data());
    const std::size_t bytes = 8 + random() % (std::size_t{512} << random() % 13);
    objects[slot] = words(std::calloc(bytes, 1), bytes);
    expect(is_zero(objects[slot]));
    fill(objects[slot], slot);
  }
  for (const std::size_t bytes : {kPage, kBytes}) {
    const Words first = words(std::malloc(bytes), bytes);
    const Words second = words(std::calloc(bytes, 1), bytes);
    expect(first.data() + first.size() != second.data());
    expect(second.data() + second.size() != first.data());
    std::free(first.data());
    std::free(second.data());
  }
}

// Temporary arrays, as an expression on large operands makes them. Their pages are used again.
void temporaries() {
  const auto faults = [] {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt + usage.ru_majflt;
  };
  long settled = 0;
  for (std::size_t round = 0; round < 200; ++round) {
    if (round == 100) settled = faults();
    const std::size_t bytes = (2 << 20) + round % 5 * 3 * kPage;
    const Words first = fill(words(std::malloc(bytes), bytes), 1);
    Words second = words(std::calloc(bytes, 1), bytes);
    expect(is_zero(second));
    second = words(std::realloc(fill(second, 2).data(), 2 * bytes), 2 * bytes);
    expect(holds(second.first(first.size()), 2));
    fill(second, 3);
    expect(holds(first, 1));
    std::free(first.data());
    std::free(second.data());
  }
  std::printf("%ld\n", faults() - settled);
}

// The kernel reads and writes evicted pages, with and without O_DIRECT.
void system_calls() {
  const Words from = filled(1);
  const Words to = filled(2);
  for (const int flags : {0, O_DIRECT}) {
    const int file = ::open(".", O_TMPFILE | O_RDWR | flags, 0600);
    expect(::write(file, from.data(), kBytes) == kBytes);
    expect(::pread(file, to.data(), kBytes, 0) == kBytes && holds(to, 1));
    ::close(file);
    fill(to, 2);
  }
}

void mappings() {
  Words memory = filled(1);
  const Words obstacle = filled(2);
  memory = words(::mremap(memory.data(), kBytes, 2 * kBytes, MREMAP_MAYMOVE), 2 * kBytes);
  expect(holds(memory.first(memory.size() / 2), 1) && is_zero(memory.last(memory.size() / 2)));

  expect(holds(obstacle, 2));
  expect(::madvise(obstacle.data(), kBytes, MADV_DONTNEED) == 0 && is_zero(obstacle));
  expect(::munmap(memory.data(), 2 * kBytes) == 0 && is_zero(map_words(2 * kBytes)));
}

// Pages that are locked, unreadable or dropped in a system call of the program's own.
void awkward_pages() {
  const Words memory = map_words(kBytes);
  const Words start = fill(memory.first(64 * kWordsInPage), 1);
  const auto page = [&](std::size_t number) { return &start[number * kWordsInPage]; };
  expect(::mlock(page(10), 2 * kPage) == 0 && ::mprotect(page(20), kPage, PROT_NONE) == 0);
  expect(::mprotect(page(30), kPage, PROT_READ) == 0);
  expect(::syscall(SYS_madvise, page(63), kPage, MADV_DONTNEED) == 0);
  fill(memory.subspan(start.size()), 2);
  expect(::mprotect(page(20), kPage, PROT_READ) == 0);
  expect(holds(start.first(63 * kWordsInPage), 1) && is_zero(start.last(kWordsInPage)));
}

// Says when its memory is filled, and reads it again at each line of its input.
void wait_and_read() {
  const Words memory = filled(1);
  std::puts("filled");
  std::fflush(stdout);
  while (std::getchar() != EOF) expect(holds(memory, 1));
}

}  // namespace

int main(int argc, char** argv) {
  Cases cases{{"threads", threads},
              {"forks", forks},
              {"fork_while_paging", fork_while_paging},
              {"orphan", orphan},
              {"reallocs", reallocs},
              {"heap", heap},
              {"temporaries", temporaries},
              {"system_calls", system_calls},
              {"mappings", mappings},
              {"awkward_pages", awkward_pages},
              {"wait_and_read", wait_and_read}};
  for (Cases more : {memory_cases(), kernel_cases(), process_cases(), race_cases(), reuse_cases(),
                     overlap_cases(), call_cases()})
    cases.merge(more);
  expect(argc == 2 && cases.contains(argv[1]));
  cases.at(argv[1])();
}
