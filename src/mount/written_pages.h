// A draft that can't be published stays in $TMPDIR. A program that repeats a small change after
// each conflict would leave a whole copy of its file each time, so only the written pages stay.
#pragma once

#include <fcntl.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/file_descriptor.h"

namespace ff::mount {

// Not thread-safe.
class WrittenPages {
 public:
  void add(std::uint64_t offset, std::size_t bytes) {
    const std::size_t end = (offset + bytes + kPageBytes - 1) / kPageBytes;
    if (is_written_.size() < end) is_written_.resize(end);
    for (std::size_t page = offset / kPageBytes; page < end; ++page) is_written_[page] = true;
  }

  // Makes holes of the other pages in the file's first bytes, if its filesystem can.
  void free_others(const FileDescriptor& file, std::uint64_t first_bytes) {
    is_written_.resize(first_bytes / kPageBytes);
    for (auto end = is_written_.begin(); end != is_written_.end();) {
      const auto begin = std::find(end, is_written_.end(), false);
      end = std::find(begin, is_written_.end(), true);
      fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                (begin - is_written_.begin()) * kPageBytes, (end - begin) * kPageBytes);
    }
  }

 private:
  static constexpr off_t kPageBytes = 4096;

  std::vector<bool> is_written_;
};

}  // namespace ff::mount
