#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace ff {

struct Address {
  std::string host;  // With no brackets.
  std::uint16_t port = 0;

  // Takes "HOST:PORT", "[IPV6]:PORT", or "PORT" for loopback. Throws FF_INVALID.
  static Address parse(std::string_view text);
  [[nodiscard]] std::string text() const;
};

}  // namespace ff
