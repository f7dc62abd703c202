#include "agent_daemon/read_connection.h"

#include <sys/socket.h>

#include "base/clock.h"

namespace ff {
namespace {

// Receiving in place takes a system call for each fragment. Shorter ones are cheaper to copy.
constexpr std::size_t kLeastBytesInPlace = 3 * kBlockBytes;

// As the codec would read the whole frame.
Fragment decode_fragment_head(Bytes head) {
  constexpr std::size_t kFieldBytes = kFragmentHeadBytes - kFrameHeaderBytes;
  static_assert(offsetof(Fragment, data) == kFieldBytes);
  Fragment fragment;
  std::memcpy(static_cast<void*>(&fragment), &head[kFrameHeaderBytes], kFieldBytes);
  if (fragment.range.bytes == 0 ||
      read_header(head).frame_bytes != head.size() + fragment.range.bytes) {
    fail(FF_INVALID, "malformed message: a fragment is not as long as it says");
  }
  return fragment;
}

}  // namespace

// The I/O worker may have given the answer up since the last call, and the room is then another's.
FragmentRoom ReadConnection::rest_of_room(Nanos now) {
  std::size_t passed = fragment_.range.bytes - missing_bytes_;
  FragmentRoom rest;
  for (const auto part :
       io_worker_.room_for(link, fragment_, !std::exchange(has_asked_for_room_, true), now)) {
    if (passed < part.size()) rest.push_back(part.subspan(passed));
    passed -= std::min(passed, part.size());
  }
  return rest;
}

ReadConnection::Received ReadConnection::receive(std::span<std::byte> scratch, Nanos looked_at) {
  lag.note_readable(looked_at);
  absl::InlinedVector<iovec, kMostFragmentBytes / kBlockBytes + 1> parts;
  std::size_t in_place = 0;
  if (missing_bytes_ != 0) {
    for (const auto part : rest_of_room(clock_now())) {
      parts.push_back({part.data(), part.size()});
      in_place += part.size();
    }
  }
  // The next fragment is probably as long as the last.
  const std::size_t kept = partial_head_.size();
  const bool wants_only_head = lane == Lane::kBulk && fragment_.range.bytes >= kLeastBytesInPlace;
  const std::size_t beyond = wants_only_head ? kLongestHead : scratch.size() - kept;
  parts.push_back({&scratch[kept], beyond});
  msghdr request{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t result = in_place == 0 ? recv(socket.get(), &scratch[kept], beyond, 0)
                                       : recvmsg(socket.get(), &request, 0);
  const bool is_drained = std::cmp_less(result, in_place + beyond);
  if (is_drained) lag.note_drained();
  if (result < 0 && errno == EAGAIN) return Received::kNothing;
  if (result <= 0) fail(FF_UNAVAILABLE, "the server hung up");

  const auto count = static_cast<std::size_t>(result);
  const Nanos now = clock_now();
  if (in_place != 0) note_landed(std::min(count, in_place), now);
  std::ranges::copy(partial_head_, scratch.begin());
  Bytes rest = scratch.first(kept + count - std::min(count, in_place));
  for (std::size_t before = 0;
       !rest.empty() && std::exchange(before, rest.size()) != rest.size();) {
    rest = missing_bytes_ != 0 ? take_data(rest, now) : take_head(rest, now);
  }
  partial_head_.assign(rest.begin(), rest.end());
  return is_drained ? Received::kAll : Received::kSome;
}

Bytes ReadConnection::take_head(Bytes bytes, Nanos now) {
  if (bytes.size() < kFrameHeaderBytes) return bytes;
  header_ = read_header(bytes);
  const bool is_fragment = header_.type == Message(Fragment{}).index();
  const std::size_t length = is_fragment ? kFragmentHeadBytes : header_.frame_bytes;
  if (length < kFrameHeaderBytes || length > kLongestHead) fail(FF_INVALID, "it sent no answer");
  if (bytes.size() < length) return bytes;
  if (is_fragment) {
    fragment_ = decode_fragment_head(bytes.first(length));
    missing_bytes_ = fragment_.range.bytes;
    has_asked_for_room_ = false;
  } else {
    finish(decode(bytes.first(length)), now);
  }
  return bytes.subspan(length);
}

Bytes ReadConnection::take_data(Bytes bytes, Nanos now) {
  const std::size_t count = std::min(bytes.size(), missing_bytes_);
  Bytes data = bytes.first(count);
  for (const auto part : rest_of_room(now)) {
    const std::size_t length = std::min(part.size(), data.size());
    std::memcpy(part.data(), data.data(), length);
    data = data.subspan(length);
  }
  note_landed(count, now);
  return bytes.subspan(count);
}

void ReadConnection::note_landed(std::size_t bytes, Nanos now) {
  if ((missing_bytes_ -= bytes) == 0) finish(fragment_, now);
}

void ReadConnection::finish(Message message, Nanos now) {
  messages_.emplace_back(std::move(message), lag.receipt(header_.sent_us, now));
  if (!delay_line_.hold(*this, header_, now)) ++ready_;
}

std::optional<ReadConnection::Arrival> ReadConnection::take(Nanos now) {
  if (ready_ == 0) return std::nullopt;
  --ready_;
  auto [message, receipt] = std::move(messages_.front());
  messages_.pop_front();
  return Arrival{std::move(message), lag.divide(receipt, now)};
}

}  // namespace ff
