#pragma once

#include <cstdint>
#include <string_view>

namespace ff {

// How much of a file npy_row_bytes may need. The Python package takes no longer header.
inline constexpr std::size_t kMaxNpyHeaderBytes = (1 << 20) + 12;

// The size of each row, if this is the start of a .npy file in C order that ends with its last row.
// Otherwise 0.
std::size_t npy_row_bytes(std::string_view start, std::uint64_t file_bytes);

}  // namespace ff
