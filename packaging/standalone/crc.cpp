// The one function of ISA-L that the client library calls. Debian has no archive of ISA-L.
#include <isa-l/crc.h>

#include "base/checksum.h"

#if defined(__x86_64__)
#include <nmmintrin.h>

#include <cstring>

namespace {

// The instruction takes three cycles and can begin in each, so three thirds of a block go at once.
[[gnu::target("sse4.2")]] unsigned extend_quickly(unsigned char* buffer, int len,
                                                  unsigned init_crc) {
  constexpr int kLaneBytes = ff::kBlockBytes / 3 / 8 * 8;
  const auto word_at = [&](int offset) {
    std::uint64_t word = 0;
    std::memcpy(&word, buffer + offset, sizeof word);
    return word;
  };
  std::uint64_t crc = init_crc;
  int done = 0;
  for (; len - done >= 3 * kLaneBytes; done += 3 * kLaneBytes) {
    std::uint64_t second = 0;
    std::uint64_t third = 0;
    for (int i = done; i < done + kLaneBytes; i += 8) {
      crc = _mm_crc32_u64(crc, word_at(i));
      second = _mm_crc32_u64(second, word_at(i + kLaneBytes));
      third = _mm_crc32_u64(third, word_at(i + 2 * kLaneBytes));
    }
    crc = ff::shift_checksum(ff::shift_checksum(crc, kLaneBytes) ^ second, kLaneBytes) ^ third;
  }
  for (; len - done >= 8; done += 8) crc = _mm_crc32_u64(crc, word_at(done));
  for (; done < len; ++done) crc = _mm_crc32_u8(crc, buffer[done]);
  return crc;
}

}  // namespace

unsigned crc32_iscsi(unsigned char* buffer, int len, unsigned init_crc) {
  if (__builtin_cpu_supports("sse4.2")) return extend_quickly(buffer, len, init_crc);
  constexpr unsigned kPolynomial = 0x82f63b78;
  unsigned crc = init_crc;
  for (int done = 0; done < len; ++done) {
    crc ^= buffer[done];
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * kPolynomial;
  }
  return crc;
}
#endif
