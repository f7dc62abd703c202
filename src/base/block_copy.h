// Copies that allow for another core being the next to touch the bytes.
#pragma once

#include <cstring>

#include "base/types.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace ff {

inline constexpr std::size_t kCacheLine = 64;

// Writes past this core's caches. That takes half the time of an ordinary copy to lines that
// another core holds, and evicts nothing. `to` is aligned to 16 bytes. No later store may publish
// the bytes until finish_copies, which waits for memory, so several copies should share one.
inline void start_copy_for_other_core(std::byte* to, Bytes from) {
#if defined(__x86_64__)
  if (from.size() == kBlockBytes) {
    auto* target = reinterpret_cast<__m128i*>(to);
    const auto* source = reinterpret_cast<const __m128i*>(from.data());
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kBlockBytes / sizeof(__m128i); ++i) {
      _mm_stream_si128(target + i, _mm_loadu_si128(source + i));
    }
    return;
  }
#endif
  std::memcpy(to, from.data(), from.size());
}

inline void finish_copies() {
#if defined(__x86_64__)
  _mm_sfence();
#endif
}

inline void copy_for_other_core(std::byte* to, Bytes from) {
  start_copy_for_other_core(to, from);
  finish_copies();
}

}  // namespace ff
