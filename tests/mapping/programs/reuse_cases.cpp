// What a program has done to pages goes with them when they move, and ends when they are given up.
#include <linux/mempolicy.h>
#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>

#include <cerrno>
#include <cstdlib>
#include <functional>

#include "calls.h"

namespace {

constexpr std::size_t kPart = 16 * kPage;
constexpr int kOver = MREMAP_MAYMOVE | MREMAP_FIXED;
constexpr int kInstallGuard = 102;

// For blocks from a slab, blocks that are kept when they are freed, and blocks that are not.
void alter_free_and_reuse(const std::function<void(Words)>& alter) {
  ::mallopt(M_MMAP_THRESHOLD, 128 << 10);  // The C library then unmaps each.
  for (const std::size_t bytes : {512 << 10, 2 << 20, 20 << 20}) {
    const Words first = words(std::aligned_alloc(kPage, bytes), bytes);
    alter(fill(first.first(kPart / 8), 1));
    std::free(first.data());
    const Words next = words(std::aligned_alloc(kPage, bytes), bytes);
    const Words part = fill(next.first(kPart / 8), 2);
    join(in_child([&] { expect(holds(part, 2)); }));
    Library::advise(part.last(kWordsInPage), MADV_DONTNEED);  // It fails if they are locked.
    std::free(next.data());
  }
}

template <typename Calls>
void freed_files() {
  const int file = ::memfd_create("records", 0);
  expect(::ftruncate(file, kPart) == 0);
  const Words records = words(Calls::map(nullptr, kPart, kReadWrite, MAP_SHARED, file), kPart);
  // Blocks from slabs are looked at once any call of this kind has been seen.
  Library::advise(words(std::aligned_alloc(kPage, kPart), kPart), MADV_KEEPONFORK);
  alter_free_and_reuse([&](Words part) {
    expect(Calls::map(part.data(), kPart, kReadWrite, MAP_SHARED | MAP_FIXED, file) == part.data());
  });
  expect(is_zero(records));
}

void freed_advice() {
  alter_free_and_reuse([](Words part) { Library::advise(part, MADV_WIPEONFORK); });
  alter_free_and_reuse([](Words part) { Direct::advise(part, MADV_WIPEONFORK); });
  alter_free_and_reuse([](Words part) { ::madvise(part.data(), kPage, kInstallGuard); });
  alter_free_and_reuse([](Words part) { ::mprotect(part.data(), kPage, PROT_NONE); });
  alter_free_and_reuse([](Words part) { ::mlock(part.data(), kPart); });
}

void shared_memory() {
  const auto attach_over = [](Words memory) {
    const int segment = ::shmget(IPC_PRIVATE, kBytes, 0600);
    const long attached = kByNumber(SYS_shmat, segment, memory.data(), SHM_REMAP);
    ::shmctl(segment, IPC_RMID, nullptr);
    expect(attached != -1 && is_zero(memory));
    return memory;
  };
  const Words memory = attach_over(filled(1));
  Library::map(memory.data(), kBytes, kReadWrite, kAnonymous | MAP_FIXED);
  expect(is_zero(memory));

  attach_over(filled(2));
  const pid_t child = ::_Fork();  // Every page is brought back for it.
  if (child == 0) ::_exit(0);
  join(child);
}

template <typename Calls>
void advised_moves() {
  const Words memory = words(
      Library::remap(map_words(kBytes).data(), kBytes, kBytes, kOver, map_words(2 * kBytes).data()),
      kBytes);
  Calls::advise(memory, MADV_SEQUENTIAL);
  expect(::posix_madvise(memory.data(), kBytes / 2, POSIX_MADV_NORMAL) == 0);
  fill(memory, 1);
  join(in_child([&] { expect(holds(memory, 1)); }));
}

void grown_advice() {
  const Words old = filled(1);
  map_words(kBytes);
  Library::advise(old, MADV_WIPEONFORK);
  const Words grown = words(::mremap(old.data(), kBytes, 2 * kBytes, MREMAP_MAYMOVE), kBytes);
  join(in_child([&] { expect(is_zero(grown)); }));
  expect(holds(grown, 1));
}

void grown_policy() {
  const Words old = filled(1);
  const unsigned long nodes = ~0UL;
  if (::syscall(SYS_mbind, old.data(), kBytes, MPOL_BIND, &nodes, 64, 0) != 0) ::_exit(77);
  int policy = MPOL_DEFAULT;
  ::syscall(SYS_get_mempolicy, &policy, nullptr, 0, grow_elsewhere(old).data(), MPOL_F_ADDR);
  expect(policy == MPOL_BIND);
}

void grown_seal() {
  constexpr long kSeal = 462;
  const Words old = filled(1);
  if (::syscall(kSeal, old.data(), kBytes, 0) != 0) ::_exit(77);  // It takes Linux 6.10.
  expect(::mremap(old.data(), kPart, kBytes, MREMAP_MAYMOVE) == MAP_FAILED && errno == EPERM);
}

// The child has nothing there, and may put what it likes.
void withheld_pages() {
  const auto expect_withheld = [](Words part) {
    join(in_child([&] {
      const int flags = kAnonymous | MAP_FIXED_NOREPLACE;
      expect(Direct::map(part.data(), part.size_bytes(), kReadWrite, flags) == part.data());
      fill(part, 2);
      evict_everything();
      expect(holds(part, 2));
    }));
  };
  const Words memory = filled(1);
  const Words part = memory.last(4 * kPart / 8);
  Library::advise(part, MADV_DONTFORK);
  for (int round = 0; round < 2; ++round) expect_withheld(part);
  Library::advise(part, MADV_DOFORK);
  join(in_child([&] { expect(holds(memory, 1)); }));
  Library::advise(memory, MADV_DONTFORK);
  expect_withheld(grow_elsewhere(memory).first(kPart / 8));
}

// The advice covers far pages outside the arena, and ordinary ones beside them. It ends with each.
template <typename Calls>
void withheld_neighbour() {
  constexpr std::size_t kHalf = 1 << 20;
  const Words both = words(Direct::map(nullptr, 2 * kHalf, kReadWrite, kAnonymous), 2 * kHalf);
  const Words neighbour = fill(both.last(kHalf / 8), 1);
  expect(Library::remap(map_words(kHalf).data(), kHalf, kHalf, MREMAP_MAYMOVE | MREMAP_FIXED,
                        both.data()) == both.data());
  Library::advise(both, MADV_DONTFORK);
  Calls::advise(neighbour, MADV_DOFORK);
  join(in_child([&] { expect(holds(neighbour, 1)); }));
  Library::advise(both, MADV_DONTFORK);
  for (const Words part : {neighbour, both.first(kHalf / 8)}) {
    Calls::unmap(part);
    const int flags = kAnonymous | MAP_FIXED_NOREPLACE;
    expect(Direct::map(part.data(), kHalf, kReadWrite, flags) == part.data());
    fill(part, 2);
    join(in_child([&] { expect(holds(part, 2)); }));
  }
}

void secret_locked_growth() {
  expect(::prctl(PR_SET_DUMPABLE, 0) == 0);
  grow_locked(map_words(kBytes));
}

// With no descriptor to spare, nobody can ask the kernel where the pages are.
void grown_and_forked_blindly() {
  const Words old = filled(1);
  const rlimit none{};
  expect(::setrlimit(RLIMIT_NOFILE, &none) == 0);
  const Words grown = grow_elsewhere(old).first(old.size() - kWordsInPage);
  for (int round = 0; round < 2; ++round) join(in_child([&] { expect(holds(grown, 1)); }));
}

// Growing an inherited mapping must not make two of it.
void grown_and_moved() {
  const Words place = map_words(2 * kBytes);
  const Words old = filled(1);
  join(in_child([&] {
    void* grown = ::mremap(old.data(), kBytes, 2 * kBytes, MREMAP_MAYMOVE);
    fill(words(grown, 2 * kBytes), 2);
    expect(::mprotect(grown, 2 * kBytes, PROT_READ) == 0);
    grown = ::mremap(grown, 2 * kBytes, 3 * kBytes, MREMAP_MAYMOVE);
    expect(::mremap(grown, 2 * kBytes, 2 * kBytes, kOver, place.data()) == place.data());
    expect(holds(place, 2));
  }));
}

// The first page is local, and there is a gap.
void mixed_moved() {
  const Words old = map_words(kBytes + 2 * kPage);
  const Words target = fill(map_words(kBytes + 2 * kPage), 2);
  words(Library::map(old.data(), kPage, kReadWrite, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED), kPage);
  const std::size_t gap = fill(old.first(kBytes / 8), 1).size();
  Library::unmap(old.subspan(gap, kWordsInPage));
  old.back() = 3;
  if (::mremap(old.data(), old.size_bytes(), old.size_bytes(), kOver, target.data()) ==
      MAP_FAILED) {
    ::_exit(77);  // It takes Linux 6.17.
  }
  expect(holds(target.first(gap), 1) && target[gap] == (2ULL << 32 | gap) && target.back() == 3);
}

// One mapping in a plain run. Its middle has been unmapped and mapped again, and so is local.
template <typename Calls>
Words refilled(int protection, int placement) {
  const Words all = map_words(2 * kBytes);
  const Words middle = all.subspan(kBytes / 16, kPart / 8);
  Library::unmap(middle);
  expect(Calls::map(middle.data(), kPart, kReadWrite, kAnonymous | placement) == middle.data());
  const Words memory = fill(all.first(kBytes / 8), 1);
  expect(::mprotect(all.data(), 2 * kBytes, protection) == 0);
  return memory;
}

template <typename Calls>
void refilled_remaps() {
  for (const int protection : {kReadWrite, PROT_READ}) {
    const auto remap = [&](int placement, std::size_t bytes, int flags, void* to = nullptr) {
      const Words old = refilled<Calls>(protection, placement);
      if (flags == 0) Library::unmap({old.end(), old.size()});
      const Words now = words(Calls::remap(old.data(), kBytes, bytes, flags, to), bytes);
      const std::size_t kept = std::min(now.size(), old.size());
      expect(holds(now.first(kept), 1) && is_zero(now.subspan(kept)));
      expect(flags == 0 ? now.data() == old.data() : to == nullptr || now.data() == to);
      const bool stays = flags == 0 || (flags & MREMAP_DONTUNMAP) != 0;
      expect((::msync(&old.back() + 1 - kWordsInPage, kPage, MS_ASYNC) == 0) == stays);
      Library::unmap(now);
    };
    remap(MAP_FIXED, kBytes + kPart, 0);
    remap(MAP_FIXED_NOREPLACE, kBytes + kPart, MREMAP_MAYMOVE);
    remap(0, kBytes, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
    remap(MAP_FIXED, kBytes + kPart, kOver, map_words(2 * kBytes).data());
    remap(MAP_FIXED, kBytes - kPart, kOver, map_words(kBytes).data());
  }
  const Words two = refilled<Calls>(kReadWrite, MAP_FIXED);
  expect(::mprotect(two.data(), kPart, PROT_READ) == 0);
  expect(Calls::remap(two.data(), kBytes, 2 * kBytes, MREMAP_MAYMOVE, nullptr) == MAP_FAILED);
  expect(errno == EFAULT && holds(two, 1));
}

// What the preloaded library needs for itself meanwhile must not go into the hole.
void hole_stays_empty() {
  const Words memory = filled(1);
  const Words hole = words(Direct::map(nullptr, kPart, PROT_NONE, kAnonymous), kPart);
  Library::unmap(hole);
  for (std::size_t word = 0; word < memory.size(); word += 2 * kWordsInPage) {
    Library::unmap(memory.subspan(word, kWordsInPage));
  }
  expect(Direct::map(hole.data(), kPart, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE) ==
         hole.data());
}

void several_moved() {
  const Words old = filled(1);
  expect(::mprotect(old.data(), kPart, PROT_READ) == 0);
  void* moved = ::mremap(old.data(), kBytes, kBytes, kOver, map_words(kBytes).data());
  if (moved == MAP_FAILED) ::_exit(77);  // It takes Linux 6.17.
  expect(holds(words(moved, kBytes), 1));
}

// Of the pages in use, some are evicted, some mapped, and some present without the pager's knowing.
void sparse_growth() {
  constexpr std::size_t kTableBytes = 512 << 20;
  const auto check = [](void* start, const auto& grow) {
    const auto part = [&](std::size_t number) {
      return words(start, kTableBytes).subspan(number * (kTableBytes - kPart) / 8 / 2, kPart / 8);
    };
    map_words(kBytes);
    fill(part(0), 1);
    evict_everything();
    Direct::advise(fill(part(1), 2), MADV_FREE);
    fill(part(1), 3);
    fill(part(2), 4);
    start = grow(start);
    expect(holds(part(0), 1) && holds(part(1), 3) && holds(part(2), 4));
  };
  check(map_words(kTableBytes).data(),
        [](void* old) { return ::mremap(old, kTableBytes, 2 * kTableBytes, MREMAP_MAYMOVE); });
  check(std::aligned_alloc(kPage, kTableBytes), [](void* old) {
    static const void* const obstacle = std::malloc(kTableBytes);
    expect(obstacle != nullptr);
    return std::realloc(old, 2 * kTableBytes);
  });
}

}  // namespace

Cases reuse_cases() {
  return {{"freed_files", freed_files<Library>},
          {"direct_freed_files", freed_files<Direct>},
          {"freed_advice", freed_advice},
          {"shared_memory", shared_memory},
          {"advised_moves", advised_moves<Library>},
          {"direct_advised_moves", advised_moves<Direct>},
          {"grown_advice", grown_advice},
          {"grown_policy", grown_policy},
          {"grown_seal", grown_seal},
          {"locked_growth", [] { grow_locked(map_words(kBytes)); }},
          {"secret_locked_growth", secret_locked_growth},
          {"withheld_pages", withheld_pages},
          {"withheld_neighbour", withheld_neighbour<Library>},
          {"direct_withheld_neighbour", withheld_neighbour<Direct>},
          {"grown_and_forked_blindly", grown_and_forked_blindly},
          {"grown_and_moved", grown_and_moved},
          {"mixed_moved", mixed_moved},
          {"refilled_remaps", refilled_remaps<Library>},
          {"numbered_refilled_remaps", refilled_remaps<Numbered>},
          {"hole_stays_empty", hole_stays_empty},
          {"several_moved", several_moved},
          {"sparse_growth", sparse_growth}};
}
