// The wire format of messages. docs/design/formats.md lays it out.
#pragma once

#include <string>

#include "protocol/messages.h"

namespace ff {

// Raise it whenever a message's layout changes. Peers with different versions refuse each other.
inline constexpr std::uint16_t kWireVersion = 11;

inline constexpr std::size_t kFrameHeaderBytes = 12;
inline constexpr std::size_t kMaxFrameBytes = (std::size_t{1} << 24) - 1;

struct FrameHeader {
  std::size_t frame_bytes = 0;  // With the header. Unchecked.
  std::size_t type = 0;
  Nanos wait_ns = 0;          // How long the sender's emulated wire would have kept the frame.
  std::uint32_t sent_us = 0;  // When it was handed to that wire, on the sender's clock. It wraps.
};

// Replaces `head` with the frame up to its block or payload, and returns that, which may be empty.
// Throws FF_LIMIT past kMaxFrameBytes.
Bytes encode(const Message& message, std::string& head);
// Lengthens a frame that was encoded without its payload.
void stamp_payload(std::string& head, std::size_t bytes);
void stamp_times(std::string& head, Nanos sent_at, Nanos wait_ns);

// `bytes` holds at least kFrameHeaderBytes.
FrameHeader read_header(Bytes bytes);
// Takes exactly one frame, and throws FF_INVALID on anything else. Blocks point into it.
Message decode(Bytes frame);

// The length of the message's frame. A shortened block counts as a whole one.
std::size_t wire_bytes(const Message& message);
// Null if it has none.
Payload* payload_of(Message& message);

}  // namespace ff
