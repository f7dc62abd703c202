// How a transport answers an echo, which its state machine never sees.
#pragma once

#include <optional>

#include "protocol/messages.h"

namespace ff {

inline std::uint32_t echo_stamp_us(Nanos now) {
  return static_cast<std::uint32_t>(now / kMicrosecond);
}

// For the lane on which the message came. Empty unless it is an echo that asks.
inline std::optional<Echo> answer_to_echo(const Message& message, Nanos now) {
  const auto* echo = std::get_if<Echo>(&message);
  if (echo == nullptr || echo->is_answer) return std::nullopt;
  return Echo{echo->id, true, echo_stamp_us(now)};
}

}  // namespace ff
