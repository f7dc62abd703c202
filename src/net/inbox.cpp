#include "net/inbox.h"

#include <cstring>

#include "base/error.h"
#include "net/pool.h"

namespace ff::net {
namespace {

// One read's worth: about 16 blocks, so that no connection keeps its thread from the others.
constexpr std::size_t kReadBytes = std::size_t{68} << 10;

}  // namespace

std::span<std::byte> Inbox::room() {
  if (!buffer_) buffer_ = Pool<Buffer>::take();
  if (received_ + kReadBytes > buffer_->size) {
    const Bytes kept = from(taken_);
    if (kept.size() > kMaxBytes) fail(FF_LIMIT, "{} received bytes are waiting", kept.size());
    std::unique_ptr<Buffer> old;
    if (kept.size() > buffer_->size / 2) {
      old = std::exchange(buffer_, std::make_unique<Buffer>(Buffer{buffer_->size * 2}));
    }
    std::memmove(buffer_->bytes.get(), kept.data(), kept.size());
    scanned_ -= taken_;
    received_ -= std::exchange(taken_, 0);
  }
  return {buffer_->bytes.get() + received_, kReadBytes};
}

std::optional<FrameHeader> Inbox::scan() {
  if (received_ - scanned_ < kFrameHeaderBytes) return std::nullopt;
  const FrameHeader header = read_header(from(scanned_));
  if (header.frame_bytes < kFrameHeaderBytes) fail(FF_INVALID, "malformed message: too short");
  if (received_ - scanned_ < header.frame_bytes) return std::nullopt;
  scanned_ += header.frame_bytes;
  return header;
}

Bytes Inbox::take() {
  const Bytes frame = from(taken_).first(read_header(from(taken_)).frame_bytes);
  taken_ += frame.size();
  return frame;
}

void Inbox::trim() {
  if (!buffer_ || taken_ < received_) return;
  Pool<Buffer>::give(std::move(buffer_));
  taken_ = scanned_ = received_ = 0;
}

}  // namespace ff::net
