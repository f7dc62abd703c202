#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace ff {

// UTF-8 text with each control character spelt as \u001b is, so that no terminal obeys it.
inline std::string printable(std::string_view text) {
  std::string shown;
  for (const unsigned char byte : text) {
    // U+0080 to U+009F take two bytes.
    const bool ends_c1 = shown.ends_with('\xc2') && byte >= 0x80 && byte < 0xa0;
    if (ends_c1) shown.pop_back();
    if (ends_c1 || byte < ' ' || byte == 0x7f) {
      shown += fmt::format("\\u{:04x}", byte);
    } else {
      shown += static_cast<char>(byte);
    }
  }
  return shown;
}

}  // namespace ff
