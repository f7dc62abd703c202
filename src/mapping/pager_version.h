// A job may outlast an upgrade, and its later programs then load another release's library. They
// must not talk to a pager that would misread them.
#pragma once

#include <fmt/format.h>

#include "mapping/exchange.h"
#include "mapping/pager_socket.h"

namespace ff::paging {

// Raise it with any change to the layout or the meaning of what exchange.h declares.
inline constexpr int kPagerVersion = 1;
static_assert(sizeof(Note) == 624 && sizeof(Exchange) == 2113536 &&
                  static_cast<int>(Note::Kind::kFatal) == 8 &&
                  static_cast<int>(Request::kLeave) == 9 && static_cast<int>(Slot::kCancelled) == 4,
              "raise kPagerVersion");

// How the name of the pager's socket ends.
inline std::string version_suffix() { return fmt::format("/{}", kPagerVersion); }

// Pagers up to release 0.2.1 name no version. That of 0.2.1 has the first, and hangs up on a
// kCopyTable that follows no kFork. Older ones ignore it and read on, and all hang up on a short
// packet. Linux tells whether that was left unread.
inline bool has_first_version(std::string_view name) {
  const FileDescriptor link = pager_socket(name, ::connect);
  std::array<std::byte, 1> short_packet{};
  return !send_note(link, {.kind = Note::Kind::kCopyTable}) ||
         !send_packet(link.get(), short_packet, {}) ||
         TEMP_FAILURE_RETRY(::recv(link.get(), short_packet.data(), 1, 0)) != 0;
}

// Throws if there is no such pager to ask.
inline bool has_this_version(std::string_view name) {
  if (name.find('/') != std::string_view::npos) return name.ends_with(version_suffix());
  return kPagerVersion == 1 && has_first_version(name);
}

}  // namespace ff::paging
