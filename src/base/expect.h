// Starts to fetch memory into the processor's cache. Use these in place of __builtin_prefetch: g++
// takes a function that does only that to have no effect, and removes the calls to it.
#pragma once

#include <algorithm>

#include "base/block_copy.h"

namespace ff {

inline void expect_read(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Also takes the line from other cores.
inline void expect_write(const void* address) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(address));  // The builtin needs a newer -march for this.
#else
  __builtin_prefetch(address, 1);
  asm volatile("");
#endif
}

// Only the first kilobyte: from there on the processor's own prefetcher has caught on.
inline void expect_bytes(Bytes bytes) {
  constexpr std::size_t kMostBytes = 1024;
  const std::size_t size = std::min(bytes.size(), kMostBytes);
  for (std::size_t at = 0; at < size; at += kCacheLine) expect_read(&bytes[at]);
  if (size != 0) expect_read(&bytes[size - 1]);
}

}  // namespace ff
