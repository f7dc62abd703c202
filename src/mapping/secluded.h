// Addresses far from where Linux puts mappings unasked. A hole there stays a hole: no other
// thread's mapping lands in one that munmap is still making, and no forked child's in one that it
// was left. All far memory lies in these zones, so that a filter can know it by its address.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace ff::paging {

struct Zone {
  [[nodiscard]] bool overlaps(std::span<std::byte> pages) const {
    const auto start = reinterpret_cast<std::uintptr_t>(pages.data());
    return start >> 40 < end_tib && (start + pages.size()) >> 40 >= first_tib;
  }

  std::uint32_t first_tib = 0;  // Programs ask for rounder addresses.
  std::uint32_t end_tib = 0;
  bool is_sealed = false;
};

inline constexpr Zone kPrivateZone{47, 64};
inline constexpr Zone kArenaZone{65, 75};
// Its filter refuses the most, so it lies above the random addresses that runtimes ask for, and
// between the places that Linux may give to a program's file and to its libraries.
inline constexpr Zone kSealedZone{102, 110, true};

// No mapping begins so near the start of its zone, since the filter ignores an address's low half.
inline constexpr std::size_t kZoneMarginBytes = std::size_t{8} << 30;

// Maps inaccessible pages at a random multiple of 1 GiB in the zone. Throws FF_FULL if it can't.
std::span<std::byte> reserve_in(const Zone& zone, std::size_t bytes);

// Such a one decides for itself where memory may lie.
bool has_sanitizers_allocator();

}  // namespace ff::paging
