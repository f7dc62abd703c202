#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/sector_checksums.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace ff {
namespace {

// As CRC32C has them, a polynomial's highest bit is its constant term.
constexpr std::uint32_t kOne = 0x80000000;
constexpr std::uint32_t kModulus = 0x82f63b78;

// What n bytes of zeros multiply a checksum by: x to the power of 8n.
constexpr auto kShifts = [] {
  std::array<std::uint32_t, kBlockBytes + 1> shifts{};
  std::uint32_t power = kOne;
  for (std::uint32_t& shift : shifts) {
    shift = power;
    for (int bit = 0; bit < 8; ++bit) power = power >> 1 ^ (power % 2 * kModulus);
  }
  return shifts;
}();

// Of every fourth bit, an ordinary product keeps its carries in the gaps.
std::uint64_t carryless_product(std::uint32_t left, std::uint32_t right) {
  constexpr std::uint64_t kFourths = 0x1111111111111111;
  std::uint64_t product = 0;
#pragma GCC unroll 4
  for (unsigned place = 0; place < 4; ++place) {
    std::uint64_t sum = 0;
#pragma GCC unroll 4
    for (unsigned i = 0; i < 4; ++i) {
      sum ^= (left & kFourths << i) * (right & kFourths << (place - i) % 4);
    }
    product |= sum & kFourths << place;
  }
  return product;
}

#if defined(__x86_64__)
// ISA-L takes 15 ns to begin and end, and far more for under 16 bytes.
constexpr std::size_t kShortBytes = 256;

[[gnu::target("sse4.2")]] std::uint32_t extend_short(std::uint64_t crc, Bytes data) {
  const auto take = [&]<typename Word>(Word word) {
    std::memcpy(&word, data.data(), sizeof word);
    data = data.subspan(sizeof word);
    return word;
  };
  while (data.size() >= 64) {
#pragma GCC unroll 8
    for (int word = 0; word < 8; ++word) crc = _mm_crc32_u64(crc, take(std::uint64_t{}));
  }
  while (data.size() >= 8) crc = _mm_crc32_u64(crc, take(std::uint64_t{}));
  if (data.size() >= 4) crc = _mm_crc32_u32(crc, take(std::uint32_t{}));
  while (!data.empty()) crc = _mm_crc32_u8(crc, take(std::uint8_t{}));
  return crc;
}

[[gnu::target("pclmul"), gnu::always_inline]] inline __m128i shifted(std::uint32_t crc,
                                                                     std::size_t zeros) {
  return _mm_clmulepi64_si128(_mm_cvtsi64_si128(crc), _mm_cvtsi64_si128(kShifts[zeros]), 0);
}

// Takes any sum of those.
[[gnu::target("sse4.2"), gnu::always_inline]] inline std::uint32_t reduced(__m128i wide) {
  const std::uint64_t product = static_cast<std::uint64_t>(_mm_cvtsi128_si64(wide)) << 1;
  return _mm_crc32_u32(0, product) ^ product >> 32;
}

[[gnu::target("sse4.2,pclmul")]] std::uint32_t shift_quickly(std::uint32_t crc, std::size_t zeros) {
  return reduced(shifted(crc, zeros));
}

// Each instruction waits three cycles for the one before, so four quarters go side by side.
[[gnu::target("sse4.2,pclmul")]] std::uint32_t extend_in_quarters(std::uint32_t crc, Bytes data) {
  const std::size_t quarter = data.size() / 4;
  std::array<std::uint64_t, 4> crcs{crc};
  for (std::size_t at = 0; at < quarter; at += sizeof(std::uint64_t)) {
#pragma GCC unroll 4
    for (std::size_t part = 0; part < 4; ++part) {
      std::uint64_t word = 0;
      std::memcpy(&word, &data[part * quarter + at], sizeof word);
      crcs[part] = _mm_crc32_u64(crcs[part], word);
    }
  }
  return reduced(shifted(crcs[0], 3 * quarter) ^ shifted(crcs[1], 2 * quarter) ^
                 shifted(crcs[2], quarter)) ^
         crcs[3];
}

// One sector's instructions wait for each other, and the next sectors' run meanwhile.
[[gnu::target("sse4.2")]] std::uint32_t checksum_whole_sector(const std::byte* sector) {
  std::uint64_t crc = 0;
#pragma GCC unroll 16
  for (std::size_t at = 0; at < kSummedBytes; at += sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, sector + at, sizeof word);
    crc = _mm_crc32_u64(crc, word);
  }
  return crc;
}

[[gnu::target("sse4.2,pclmul")]] std::uint32_t change_of_whole_sectors(std::uint32_t sectors,
                                                                       const std::uint32_t* before,
                                                                       const std::uint32_t* after) {
  __m128i sum = _mm_setzero_si128();
  for (; sectors != 0; sectors &= sectors - 1) {
    const std::size_t end = (std::countr_zero(sectors) + 1) * kSummedBytes;
    sum ^= shifted(*before++ ^ *after++, kBlockBytes - end);
  }
  return reduced(sum);
}
#endif

}  // namespace

std::uint32_t extend_checksum(std::uint32_t crc, Bytes data) {
#if defined(__x86_64__)
  if (data.size() <= kShortBytes && __builtin_cpu_supports("sse4.2")) {
    const bool has_quarters = data.size() >= kShortBytes / 2 && data.size() % 32 == 0;
    return has_quarters && __builtin_cpu_supports("pclmul") ? extend_in_quarters(crc, data)
                                                            : extend_short(crc, data);
  }
#endif
  // ISA-L takes a mutable pointer, and only reads it.
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(data.data()));
  return crc32_iscsi(bytes, static_cast<int>(data.size()), crc);
}

std::uint32_t shift_checksum(std::uint32_t crc, std::size_t zeros) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("pclmul")) return shift_quickly(crc, zeros);
#endif
  const std::uint64_t product = carryless_product(crc, kShifts[zeros]) << 1;
  const auto high_terms = static_cast<std::uint32_t>(product);
  return extend_checksum(0, std::as_bytes(std::span(&high_terms, 1))) ^ product >> 32;
}

void checksum_sectors(Bytes block, std::uint32_t sectors, std::uint32_t* checksums) {
  for (; sectors != 0; sectors &= sectors - 1) {
    const Bytes rest = block.subspan(std::countr_zero(sectors) * kSummedBytes);
#if defined(__x86_64__)
    if (rest.size() >= kSummedBytes && __builtin_cpu_supports("sse4.2")) {
      *checksums++ = checksum_whole_sector(rest.data());
      continue;
    }
#endif
    *checksums++ = extend_checksum(0, rest.first(std::min(rest.size(), kSummedBytes)));
  }
}

std::uint32_t checksum_change(std::size_t block_bytes, std::uint32_t sectors,
                              const std::uint32_t* before, const std::uint32_t* after) {
#if defined(__x86_64__)
  if (block_bytes == kBlockBytes && __builtin_cpu_supports("pclmul")) {
    return change_of_whole_sectors(sectors, before, after);
  }
#endif
  std::uint32_t change = 0;
  for (; sectors != 0; sectors &= sectors - 1) {
    const std::size_t end = std::min((std::countr_zero(sectors) + 1) * kSummedBytes, block_bytes);
    change ^= shift_checksum(*before++ ^ *after++, block_bytes - end);
  }
  return change;
}

}  // namespace ff
