// Any bytes from a peer, in any pieces, are refused or give messages that encode again.
#include <cstring>

#include "base/error.h"
#include "net/inbox.h"

namespace ff {
namespace {

std::string frame_of(const Message& message) {
  std::string frame;
  const Bytes block = encode(message, frame);
  return frame.append(reinterpret_cast<const char*>(block.data()), block.size());
}

void check_round_trip(const Message& message) noexcept {
  const std::string frame = frame_of(message);
  if (frame.size() != wire_bytes(message)) std::abort();
  if (frame_of(decode(std::as_bytes(std::span(frame)))) != frame) std::abort();
}

void receive(Bytes stream) {
  net::Inbox inbox;
  while (!stream.empty()) {
    const std::size_t piece =
        std::min(stream.size(), 1 + 16 * std::to_integer<std::size_t>(stream[0]));
    std::memcpy(inbox.room().data(), stream.data(), piece);
    inbox.received(piece);
    stream = stream.subspan(piece);
    while (inbox.scan()) {
      // A copy of its own, so that the sanitizer sees any read past the frame.
      const Bytes frame = inbox.take();
      const std::vector<std::byte> alone(frame.begin(), frame.end());
      check_round_trip(decode(alone));
    }
    inbox.trim();
  }
}

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    ff::receive(std::as_bytes(std::span(data, size)));
  } catch (const ff::Error& error) {
    if (error.status() != FF_INVALID) throw;
  }
  return 0;
}
