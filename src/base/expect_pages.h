#pragma once

#include <span>

#include "base/expect.h"

namespace ff {

// A prefetch holds the processor up until its page has been looked up, and only those that are a
// few instructions apart share that wait. So scattered addresses are best worked out first.
inline void expect_pages(std::span<const void* const> addresses) {
#pragma GCC unroll 4
  for (const void* address : addresses) expect_read(address);
}

}  // namespace ff
