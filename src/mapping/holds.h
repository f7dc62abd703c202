// Signs that the kernel or a device may write to some page of the calling process, unseen by its
// page tables. Linux doesn't say which page.
#pragma once

#include <bitset>
#include <string>

#include "base/file_descriptor.h"

namespace ff::paging {

class Holds {
 public:
  // In the thread that will ask, which may have a table of descriptors that is not the program's.
  void open(bool has_own_descriptors);

  // Whether the kernel keeps hold of any page for long, as for io_uring or RDMA.
  [[nodiscard]] bool has_pinned_pages() const;
  // Whether the program uses io_uring, whose holds Linux doesn't always count.
  [[nodiscard]] bool has_ring() const;
  // Whether the program can read a file with O_DIRECT, or there is no telling. It looks at each
  // descriptor.
  [[nodiscard]] bool has_direct_file();

 private:
  [[nodiscard]] bool has_direct_file_here() const;
  [[nodiscard]] bool has_ring_here() const;
  // Also true if there is no telling.
  template <typename Test>
  [[nodiscard]] bool any_file_elsewhere(const Test& test) const;
  [[nodiscard]] bool may_be_direct(const FileDescriptor& files, const char* file);

  bool has_own_descriptors_ = false;
  FileDescriptor status_;
  FileDescriptor threads_;
  std::string own_thread_;  // Its name among those.
  // The program's descriptors whose fdinfo stays open, until this thread's own table ends with it.
  std::bitset<2048> has_info_;
};

}  // namespace ff::paging
