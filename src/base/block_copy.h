// Copies that allow for another core being the next to touch the bytes.
#pragma once

#include <cstdint>
#include <cstring>

#include "base/types.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace ff {

inline constexpr std::size_t kCacheLine = 64;

// Writes whole cache lines past this core's caches. That takes half the time of an ordinary copy to
// lines that another core holds, and evicts nothing. No later store may publish the bytes until
// finish_copies, which waits for memory, so several copies should share one.
// The thread sanitizer can't judge it: another process orders the copies, and readers check theirs.
[[gnu::no_sanitize_thread]] inline void start_copy_for_other_core(std::byte* to, Bytes from) {
#if defined(__x86_64__)
  const std::size_t head = -reinterpret_cast<std::uintptr_t>(to) % kCacheLine;
  if (from.size() >= head + kCacheLine) {
    if (head != 0) std::memcpy(to, from.data(), head);
    std::size_t at = head;
    for (; at + kCacheLine <= from.size(); at += kCacheLine) {
      auto* target = reinterpret_cast<__m128i*>(to + at);
      const auto* source = reinterpret_cast<const __m128i*>(&from[at]);
#pragma GCC unroll 4
      for (std::size_t i = 0; i < kCacheLine / sizeof(__m128i); ++i) {
        _mm_stream_si128(target + i, _mm_loadu_si128(source + i));
      }
    }
    if (at != from.size()) std::memcpy(to + at, &from[at], from.size() - at);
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
