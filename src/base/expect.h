#pragma once

#include <algorithm>

#include "base/block_copy.h"

namespace ff {

// Starts to fetch these bytes into the processor's cache, or the first kilobyte of them: from there
// on its own prefetcher has caught on.
inline void expect_bytes(Bytes bytes) {
  constexpr std::size_t kMostBytes = 1024;
  const std::size_t size = std::min(bytes.size(), kMostBytes);
  for (std::size_t at = 0; at < size; at += kCacheLine) __builtin_prefetch(&bytes[at]);
  if (size != 0) __builtin_prefetch(&bytes[size - 1]);
  asm volatile("");  // Else g++ takes its callers to have no effect, and removes the calls.
}

}  // namespace ff
