// A process's mappings, as the kernel lists them. A program can change them by system calls that
// no library sees.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ff::paging {

struct Area {
  [[nodiscard]] std::span<std::byte> pages() const {
    return {reinterpret_cast<std::byte*>(start), end - start};
  }

  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  std::array<char, 3> protection{};  // Such as "rw-".
  bool is_anonymous = false;         // And private.
  bool is_plain = false;             // The same, readable and writable.
  // Only with the flags:
  bool is_watched = false;   // By some userfaultfd.
  bool is_wiped = false;     // MADV_WIPEONFORK
  bool is_withheld = false;  // MADV_DONTFORK
  bool is_guarded = false;   // By a protection key or, as far as Linux says, guard pages.
};

// In order of address, or empty if /proc can't be read. The flags cost a walk over the page tables.
// Those of /proc/self are empty once the first thread has ended, so it takes a thread.
std::vector<Area> read_areas(bool with_flags, std::string_view thread = "thread-self");

// By mlock.
bool is_locked(std::span<std::byte> pages);

}  // namespace ff::paging
