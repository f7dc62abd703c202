#include "admin/message.h"

#include <charconv>

#include "protocol/codec.h"

namespace ff {

std::string version_mark() { return fmt::format("v{}-", kWireVersion); }

int version_in(std::string_view challenge) {
  int version = 0;
  if (challenge.starts_with('v')) std::from_chars(challenge.begin() + 1, challenge.end(), version);
  return version;
}

}  // namespace ff
