#pragma once

#include <string>
#include <string_view>

namespace ff {

// Raw DEFLATE, as in RFC 1951.
std::string deflate(std::string_view text);
// Throws FF_CORRUPT unless that gives exactly `size` bytes.
std::string inflate(std::string_view deflated, std::size_t size);

}  // namespace ff
