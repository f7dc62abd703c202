// The kernel writes a mapped page back whole, though a program may have changed one byte of it. It
// drops the pages that a write(2) overlaps, but a fault at that moment can keep one that lacks the
// write. So before such a write the page is copied, and only what differs from the copy counts as
// the mapping's change.
#pragma once

#include <vector>

#include "mount/local_file.h"

namespace ff::mount {

// The pages of one draft that the kernel may have. Not thread-safe.
class GivenPages {
 public:
  void note_given(std::uint64_t offset, std::size_t bytes);
  // Comes before the file's bytes change in any way that the kernel's pages might miss.
  void copy_before_write(const FileDescriptor& file, std::uint64_t offset, std::size_t bytes);
  // The bytes that the file is to have where the kernel has written these pages back.
  std::vector<std::byte> merge(const FileDescriptor& file, std::uint64_t offset, Bytes pages);
  // The kernel cuts its pages too.
  void cut(std::uint64_t size_bytes);

 private:
  enum class State : std::uint8_t { kNotGiven, kGiven, kCopied };

  std::vector<State> states_;  // By page.
  FileDescriptor copies_;      // Each is at its page's offset.
};

}  // namespace ff::mount
