// Addresses far from where Linux puts mappings unasked. A hole there stays a hole: no other
// thread's mapping lands in one that munmap is still making, and no forked child's in one that it
// was left.
#pragma once

#include <sys/random.h>

#include <cstdint>
#include <tuple>

namespace ff::paging {

// Where each begins, in TiB. Programs ask for rounder addresses.
enum class Zone : std::uint8_t { kMappings = 47, kArenas = 65 };

inline bool is_among_mappings(std::uintptr_t address) {
  return address >> 40 >= static_cast<std::uintptr_t>(Zone::kMappings) &&
         address >> 40 < static_cast<std::uintptr_t>(Zone::kArenas);
}

// A hint for mmap, aligned to 1 GiB.
inline void* secluded_address(Zone zone) {
  constexpr std::uintptr_t kPlaces = 8192;
  std::uintptr_t random = 0;
  std::ignore = ::getrandom(&random, sizeof random, GRND_NONBLOCK);
  return reinterpret_cast<void*>((static_cast<std::uintptr_t>(zone) << 40) +
                                 (random % kPlaces << 30));
}

}  // namespace ff::paging
