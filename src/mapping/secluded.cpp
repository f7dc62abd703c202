#include "mapping/secluded.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>

#include "base/clock.h"
#include "base/error.h"
#include "mapping/fence.h"

namespace ff::paging {

std::span<std::byte> reserve_in(const Zone& zone, std::size_t bytes) {
  constexpr int kTries = 256;
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  const std::uintptr_t first = (std::uintptr_t{zone.first_tib} << 40) + kZoneMarginBytes;
  const std::size_t room = (std::uintptr_t{zone.end_tib} << 40) - first;
  if (bytes > room) fail(FF_FULL, "can't map {} bytes: the most is {} GiB", bytes, room >> 30);
  for (int tries = 1;; ++tries) {
    auto random = static_cast<std::uintptr_t>(clock_now());
    std::ignore = ::getrandom(&random, sizeof random, GRND_NONBLOCK);
    auto* wanted = reinterpret_cast<void*>(first + (random % (room - bytes + 1) >> 30 << 30));
    const long start =
        has_sanitizers_allocator()
            ? reinterpret_cast<long>(::mmap(wanted, bytes, PROT_NONE, kFlags, -1, 0))
            : own_call(SYS_mmap, wanted, bytes, PROT_NONE, kFlags | MAP_FIXED_NOREPLACE, -1);
    if (start != -1) return {reinterpret_cast<std::byte*>(start), bytes};
    if (errno != EEXIST || tries == kTries) {
      check_system(-1, fmt::format("can't find addresses for {} bytes", bytes), FF_FULL);
    }
  }
}

bool has_sanitizers_allocator() {
  const bool is_found = ::dlsym(RTLD_DEFAULT, "__sanitizer_get_allocated_size") != nullptr;
  ::dlerror();
  return is_found;
}

}  // namespace ff::paging
