// The calls that change memory: through the C library, and behind its back.
#pragma once

#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <sys/syscall.h>

#include "cases.h"

// The C library's own, which nothing replaces.
template <typename... Arguments>
long direct(long call, Arguments... arguments) {
  static auto* const function =
      reinterpret_cast<long (*)(long, ...)>(::dlsym(::dlopen(LIBC_SO, RTLD_LAZY), "syscall"));
  return function(call, (long)arguments...);  // NOLINT(*-casting): pointers and integers.
}

template <auto kCall>
struct SystemCalls {
  static void* map(void* at, std::size_t bytes, int protection, int flags, int file = -1) {
    return reinterpret_cast<void*>(kCall(SYS_mmap, at, bytes, protection, flags, file, 0));
  }
  static void* remap(void* at, std::size_t before, std::size_t bytes, int flags, void* to) {
    return reinterpret_cast<void*>(kCall(SYS_mremap, at, before, bytes, flags, to));
  }
  static void unmap(Words memory) {
    expect(kCall(SYS_munmap, memory.data(), memory.size_bytes()) == 0);
  }
  static void advise(Words memory, int advice) {
    expect(kCall(SYS_madvise, memory.data(), memory.size_bytes(), advice) == 0);
  }
};

inline constexpr auto kUnseen = [](auto... words) { return direct(words...); };
// NOLINTNEXTLINE(*-casting): pointers and integers.
inline constexpr auto kByNumber = [](auto... words) { return ::syscall((long)words...); };
using Direct = SystemCalls<kUnseen>;
using Numbered = SystemCalls<kByNumber>;

struct Library {
  static void* map(void* at, std::size_t bytes, int protection, int flags, int file = -1) {
    return ::mmap(at, bytes, protection, flags, file, 0);
  }
  static void* remap(void* at, std::size_t before, std::size_t bytes, int flags, void* to) {
    return ::mremap(at, before, bytes, flags, to);
  }
  static void unmap(Words memory) { expect(::munmap(memory.data(), memory.size_bytes()) == 0); }
  static void advise(Words memory, int advice) {
    expect(::madvise(memory.data(), memory.size_bytes(), advice) == 0);
  }
};

// A device fills the pages while they are being evicted. `open` would lose its flag under `run`.
inline void read_directly(Words to) {
  const auto file =
      static_cast<int>(direct(SYS_openat, AT_FDCWD, ".", O_TMPFILE | O_RDWR | O_DIRECT, 0600));
  if (file < 0) ::_exit(77);
  expect(::write(file, filled(1).data(), kBytes) == kBytes);
  for (int round = 0; round < 4; ++round) {
    expect(::pread(file, fill(to, 2).data(), kBytes, 0) == kBytes && holds(to, 1));
  }
}
