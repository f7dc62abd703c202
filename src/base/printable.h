#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <string>
#include <string_view>

namespace ff {

// UTF-8 text with each control character spelt as \u001b is, so that no terminal obeys it. So is a
// byte that continues no character, since a terminal of 8 bits takes some of those for controls.
inline std::string printable(std::string_view text) {
  std::string shown;
  int due = 0;  // The bytes that the present character still lacks.
  for (const unsigned char byte : text) {
    // U+0080 to U+009F take two bytes.
    const bool ends_c1 = shown.ends_with('\xc2') && byte >= 0x80 && byte < 0xa0;
    const int ones = std::countl_one(byte);
    const bool is_stray = ones == 1 && due == 0;
    due = std::max((ones == 1 ? due : ones) - 1, 0);
    if (ends_c1) shown.pop_back();
    if (ends_c1 || is_stray || byte < ' ' || byte == 0x7f) {
      shown += fmt::format("\\u{:04x}", byte);
    } else {
      shown += static_cast<char>(byte);
    }
  }
  return shown;
}

}  // namespace ff
