// The addresses of one mapping. Nothing can be read there while no pager serves them: before they
// are watched, or in a forked child.
#pragma once

#include "mapping/secluded.h"

namespace ff::paging {

class MappedRange {
 public:
  // They are inaccessible, so Linux fills none, even for a program that locks all its memory.
  MappedRange(const Zone& zone, std::size_t bytes);
  ~MappedRange();
  MappedRange(const MappedRange&) = delete;
  MappedRange& operator=(const MappedRange&) = delete;

  // Once they are watched.
  void open(int protection) const;
  // Drops the pages, which waits for the pager. They are then no longer watched.
  void close() const;

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace ff::paging
