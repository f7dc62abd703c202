// mremap wants one mapping. But far memory doesn't merge with local memory beside it, and Linux
// 6.17, which moves several in one call, stops at the first that a userfaultfd watches. So here the
// call is made for each part.
#pragma once

#include <functional>
#include <span>

namespace ff::paging {

struct Remap {
  std::span<std::byte> old;  // Whole pages.
  std::size_t size = 0;
  int flags = 0;
  std::byte* target = nullptr;
};

// `make` makes one system call. Both return what that does.
long remap_in_parts(const Remap& whole, const std::function<long(const Remap&)>& make);

}  // namespace ff::paging
