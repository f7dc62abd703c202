#pragma once

#include "base/types.h"

namespace ff {

inline std::uint32_t checksum_seed(BlockKey key) {
  return static_cast<std::uint32_t>(mix(key.bits()));
}

// Goes on with a CRC32C, with no inversion at either end. So it is linear: the checksums of two
// texts of one length differ by that of their difference, whatever seed they share.
std::uint32_t extend_checksum(std::uint32_t crc, Bytes data);
// The same as extending it by up to a block of zeros, in constant time.
std::uint32_t shift_checksum(std::uint32_t crc, std::size_t zeros);

// CRC32C of a block, seeded with its key so that a block in the wrong place fails too.
inline std::uint32_t checksum(BlockKey key, Bytes data) {
  return extend_checksum(checksum_seed(key), data);
}

}  // namespace ff
