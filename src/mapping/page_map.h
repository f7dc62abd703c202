// What the kernel has of the calling process's pages, from /proc.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <span>
#include <utility>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff::paging {

class PageMap {
 public:
  struct Entry {
    // Neither present nor swapped out.
    [[nodiscard]] bool is_missing() const { return bits >> 62 == 0; }

    std::uint64_t bits = 0;
  };

  static PageMap open() {
    PageMap map;
    map.file_ = FileDescriptor(::open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC));
    return map;
  }

  [[nodiscard]] bool read(std::uintptr_t address, std::span<Entry> entries) const {
    const auto offset = static_cast<off_t>(address / kBlockBytes * sizeof(Entry));
    return std::cmp_equal(::pread(file_.get(), entries.data(), entries.size_bytes(), offset),
                          entries.size_bytes());
  }

 private:
  FileDescriptor file_;
};

}  // namespace ff::paging
