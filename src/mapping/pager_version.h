// A job may outlast an upgrade, and its later programs then load another release's library. They
// must not talk to a pager that would misread them.
#pragma once

#include <fmt/format.h>

#include "mapping/exchange.h"
#include "mapping/pager_socket.h"

namespace ff::paging {

// Raise it with any change to the layout or the meaning of what exchange.h declares.
inline constexpr int kPagerVersion = 2;
static_assert(sizeof(Note) == 608 && sizeof(Exchange) == 2113536 &&
                  static_cast<int>(Note::Kind::kFatal) == 8 &&
                  static_cast<int>(Request::kLeave) == 9 && static_cast<int>(Slot::kCancelled) == 2,
              "raise kPagerVersion");

// How the name of the pager's socket ends.
inline std::string version_suffix() { return fmt::format("/{}", kPagerVersion); }

}  // namespace ff::paging
