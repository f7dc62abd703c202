// What the cases of far_program share. Each uses more memory than `fairfetch run --local 4M` keeps
// local, checks what it reads, and passes in a plain run as well.
#pragma once

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <map>
#include <span>
#include <string_view>

using Cases = std::map<std::string_view, void (*)()>;

Cases memory_cases();
Cases kernel_cases();
Cases process_cases();
Cases race_cases();
Cases reuse_cases();
Cases overlap_cases();
Cases call_cases();

inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;
inline constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

using Words = std::span<std::uint64_t>;

inline constexpr std::size_t kBytes = 8 << 20;
inline constexpr std::size_t kPage = 4096;
inline constexpr std::size_t kWordsInPage = kPage / sizeof(std::uint64_t);

inline void expect(bool held, const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
  if (held) return;
  std::fprintf(stderr, "%s:%d failed\n", file, line);
  ::_exit(1);
}

inline Words words(void* start, std::size_t bytes) {
  expect(start != nullptr && start != MAP_FAILED);
  return {static_cast<std::uint64_t*>(start), bytes / sizeof(std::uint64_t)};
}

inline Words fill(Words memory, std::uint64_t seed) {
  for (std::size_t i = 0; i < memory.size(); ++i) memory[i] = seed << 32 | i;
  return memory;
}

inline bool holds(Words memory, std::uint64_t seed) {
  return std::ranges::all_of(memory, [&](const std::uint64_t& word) {
    return word == (seed << 32 | (&word - memory.data()));
  });
}

inline bool is_zero(Words memory) { return std::ranges::count(memory, 0) == std::ssize(memory); }

inline Words map_words(std::size_t bytes) {
  return words(::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
               bytes);
}

inline Words filled(std::uint64_t seed) { return fill(map_words(kBytes), seed); }

// Doubles a mapping whose last page is left in its way.
inline Words grow_elsewhere(Words memory) {
  const std::size_t bytes = memory.size_bytes() - kPage;
  return words(::mremap(memory.data(), bytes, 2 * bytes, MREMAP_MAYMOVE), 2 * bytes);
}

// Linux fills the new pages of a locked mapping before the call returns. It stays one mapping.
inline void grow_locked(Words memory) {
  const Words old = fill(memory.first(65 * kWordsInPage), 1);
  expect(::mlock(old.data(), old.size_bytes()) == 0);
  const Words grown = grow_elsewhere(grow_elsewhere(old));
  const std::size_t kept = old.size() - kWordsInPage;
  expect(holds(grown.first(kept), 1) && is_zero(grown.subspan(kept)));
}

template <typename Body>
pid_t in_child(Body body) {
  const pid_t child = ::fork();
  expect(child >= 0);
  if (child != 0) return child;
  body();
  ::_exit(0);
}

inline void join(pid_t child) {
  int status = 1;
  expect(::waitpid(child, &status, 0) == child && status == 0);
}

// Pushes out every page that was touched before.
inline void evict_everything() { ::munmap(filled(99).data(), kBytes); }
