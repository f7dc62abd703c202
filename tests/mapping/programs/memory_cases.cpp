// Ways to reserve, drop, replace and move memory: through the C library, and behind its back.
#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <sys/shm.h>

#include <cstdlib>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "refusals.h"

namespace {

Words first_half(Words memory) { return memory.first(memory.size() / 2); }
Words second_half(Words memory) { return memory.last(memory.size() / 2); }

template <typename Calls>
void drops() {
  const Words memory = filled(1);
  Calls::advise(second_half(memory), MADV_DONTNEED);
  expect(holds(first_half(memory), 1) && is_zero(second_half(memory)));
  Calls::advise(memory, MADV_FREE);
  expect(holds(fill(memory, 2), 2));

  const Words object = fill(words(std::aligned_alloc(kPage, kBytes), kBytes), 3);
  Calls::advise(object, MADV_DONTNEED_LOCKED);
  expect(is_zero(object));

  Calls::advise(second_half(memory), MADV_WIPEONFORK);
  join(in_child([&] { expect(holds(first_half(memory), 2) && is_zero(second_half(memory))); }));
  expect(holds(memory, 2));
}

template <typename Calls>
void replacements() {
  const Words memory = filled(1);
  const Words half = second_half(memory);
  const std::size_t bytes = half.size_bytes();
  evict_everything();
  expect(Calls::map(half.data(), bytes, kReadWrite, kAnonymous | MAP_FIXED) == half.data());
  expect(is_zero(half) && holds(fill(half, 2), 2));

  const int file = ::memfd_create("ring", 0);
  expect(::ftruncate(file, static_cast<off_t>(bytes)) == 0);
  expect(Calls::map(half.data(), bytes, kReadWrite, MAP_SHARED | MAP_FIXED, file) == half.data());
  join(in_child(
      [&] { expect(is_zero(half) && holds(first_half(memory), 1) && holds(fill(half, 3), 3)); }));
  expect(holds(half, 3));

  Calls::unmap(memory);
  expect(::msync(memory.data(), kPage, MS_ASYNC) != 0);
  expect(Calls::map(half.data(), bytes, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE) ==
         half.data());
  const int segment = ::shmget(IPC_PRIVATE, kPage, 0600);
  void* attached = ::shmat(segment, memory.data(), 0);
  ::shmctl(segment, IPC_RMID, nullptr);
  expect(attached == memory.data() && is_zero(half));
  fill(half, 4);

  // The kernel may put these in the hole, and the next mapping must not land on them.
  std::jthread([] { std::free(std::malloc(100)); }).join();
  const Words small = fill(map_words(8 * kPage), 5);
  expect(holds(filled(6), 6) && holds(fill(map_words(bytes / 2), 7), 7) && holds(small, 5) &&
         holds(half, 4));
}

void moves() {
  Words memory = filled(1);
  const Words obstacle = filled(2);
  const auto remap = [&](std::size_t bytes, int flags, void* to = nullptr) {
    memory = words(Library::remap(memory.data(), memory.size_bytes(), bytes, flags, to), bytes);
  };
  remap(2 * kBytes, MREMAP_MAYMOVE);
  remap(kBytes + kBytes / 2, MREMAP_MAYMOVE | MREMAP_FIXED, map_words(2 * kBytes).data());
  const Words old = memory.first(obstacle.size());
  Direct::advise(second_half(old), MADV_DONTNEED);
  join(in_child([&] { expect(holds(first_half(old), 1)); }));
  expect(holds(first_half(old), 1) && is_zero(memory.subspan(old.size() / 2)));

  memory = obstacle;
  remap(kBytes, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
  expect(is_zero(obstacle) && holds(memory, 2));
  remap(kBytes, MREMAP_MAYMOVE | MREMAP_FIXED, filled(3).data());
  expect(holds(memory, 2));

  memory = filled(4);
  expect(::mprotect(memory.data(), kBytes, PROT_NONE) == 0);
  remap(2 * kBytes, MREMAP_MAYMOVE);
  expect(::mprotect(memory.data(), 2 * kBytes, PROT_READ) == 0 && holds(first_half(memory), 4));
}

void refusals() {
  const Words memory = filled(1);
  evict_everything();
  expect_refusals(memory);
  // The library's mark must not stay in its register, which the second call leaves as it is.
  Library::advise(memory.first(kWordsInPage), MADV_KEEPONFORK);
  expect(::posix_madvise(memory.data(), kBytes, MADV_DOFORK) == EINVAL);
}

// No filter guards the place that they are moved to.
void moved_and_changed_unseen() {
  const Words old = filled(1);
  void* place = Direct::map(nullptr, kBytes, PROT_NONE, kAnonymous);
  if (direct(SYS_madvise, place, 0, kInstallGuard) != 0) ::_exit(77);
  evict_everything();
  const Words moved = words(Library::remap(old.data(), kBytes, kBytes, kOver, place), kBytes);
  Direct::advise(second_half(moved), kInstallGuard);
  Direct::advise(second_half(moved), kRemoveGuard);
  expect(holds(first_half(moved), 1) && is_zero(second_half(moved)));
}

// Each thread drops, frees and moves its own pages while those are being evicted and prefetched.
void churn(unsigned seed) {
  constexpr std::size_t kPages = 512;
  constexpr std::uint64_t kFreed = ~0ULL;
  std::minstd_rand random(seed);
  Words memory = map_words(kPages * kPage);
  std::vector<std::uint64_t> wanted(kPages);
  for (std::uint64_t step = 1; step <= 300; ++step) {
    const std::size_t first = random() % kPages;
    const std::size_t end = first + 1 + random() % (kPages - first);
    const Words part = memory.subspan(first * kWordsInPage, (end - first) * kWordsInPage);
    const auto kind = random() % 16;
    if (kind < 3) {
      Direct::advise(part, kind == 0 ? MADV_FREE : MADV_DONTNEED);
      std::fill(&wanted[first], wanted.data() + end, kind == 0 ? kFreed : 0);
    } else if (kind == 3) {
      memory =
          words(Library::remap(memory.data(), kPages * kPage, kPages * kPage,
                               MREMAP_MAYMOVE | MREMAP_FIXED, map_words(kPages * kPage).data()),
                kPages * kPage);
    }
    for (std::size_t page = first; page < end; ++page) {
      std::uint64_t& word = memory[page * kWordsInPage + page];
      expect(wanted[page] == kFreed || word == wanted[page]);
      if (kind % 2 == 0) word = wanted[page] = step;
    }
    if (kind == 3) {  // What is moved stays local, so go on with new memory.
      const Words fresh = map_words(kPages * kPage);
      std::ranges::copy(memory, fresh.begin());
      Library::unmap(std::exchange(memory, fresh));
    }
  }
}

void changes_while_paging() {
  std::vector<std::jthread> threads;
  for (unsigned seed = 1; seed <= 4; ++seed) threads.emplace_back(churn, seed);
}

void reservations() {
  constexpr std::size_t kVast = std::size_t{3} << 40;
  for (const std::size_t bytes : {8 * kBytes, kVast}) {
    const Words all =
        words(::mmap(nullptr, bytes, PROT_NONE, kAnonymous | MAP_NORESERVE, -1, 0), bytes);
    const Words part = all.last(kBytes / 8);
    expect(::mprotect(part.data(), kBytes, kReadWrite) == 0 && holds(fill(part, 1), 1));
    expect(::mmap(part.data(), kBytes, PROT_NONE, kAnonymous | MAP_FIXED, -1, 0) == part.data());
    expect(::mprotect(part.data(), kBytes, kReadWrite) == 0 && is_zero(part));
    Library::unmap(all);
  }
  auto* const low = reinterpret_cast<void*>(0x2'0000'0000);
  expect(::mmap(low, kBytes, kReadWrite, kAnonymous, -1, 0) == low);
}

// They look in the C library first, and so past anything that is preloaded.
void plugins() {
  void* plugin = ::dlopen(PLUGIN, RTLD_NOW | RTLD_DEEPBIND);
  expect(plugin != nullptr);
  auto* grow = reinterpret_cast<void* (*)(void*, std::size_t)>(::dlsym(plugin, "grow"));
  void* object = fill(words(std::malloc(kBytes), kBytes), 1).data();
  std::jthread([&] { object = grow(object, 2 * kBytes); }).join();
  // The child's first thread inherits the stack, and the thread-local array, of the one that ended.
  std::jthread([&] { std::jthread([&] { std::free(grow(nullptr, 9)); }).join(); }).join();
  join(in_child([&] { expect(holds(words(object, kBytes), 1)); }));
  reinterpret_cast<void (*)(void*)>(::dlsym(::dlopen(LIBC_SO, RTLD_LAZY), "free"))(object);
}

}  // namespace

Cases memory_cases() {
  return {{"drops", drops<Library>},
          {"direct_drops", drops<Direct>},
          {"replacements", replacements<Library>},
          {"direct_replacements", replacements<Direct>},
          {"moves", moves},
          {"refusals", refusals},
          {"moved_and_changed_unseen", moved_and_changed_unseen},
          {"changes_while_paging", changes_while_paging},
          {"reservations", reservations},
          {"plugins", plugins}};
}
