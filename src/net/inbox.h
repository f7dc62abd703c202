// Cuts what one socket receives into frames, and keeps them until they are delivered.
#pragma once

#include <memory>
#include <optional>

#include "protocol/codec.h"

namespace ff::net {

// For one thread. Bytes pass three marks in order: received, scanned and taken.
class Inbox {
 public:
  static constexpr std::size_t kMaxBytes = std::size_t{256} << 20;

  // Room to receive into. Invalidates frames taken earlier. Throws FF_LIMIT past kMaxBytes.
  std::span<std::byte> room();
  void received(std::size_t bytes) { received_ += bytes; }
  // Passes over the next frame, if it is whole. Throws FF_INVALID on an impossible length.
  std::optional<FrameHeader> scan();
  // The oldest frame that was scanned and not yet taken.
  Bytes take();
  // Gives up the buffer if all is taken. Invalidates frames taken earlier.
  void trim();

 private:
  struct Buffer {
    std::size_t size = std::size_t{256} << 10;
    // Left uninitialised, so that pages which are never used take no memory.
    std::unique_ptr<std::byte[]> bytes =                    // NOLINT(modernize-avoid-c-arrays)
        std::make_unique_for_overwrite<std::byte[]>(size);  // NOLINT(modernize-avoid-c-arrays)

    [[nodiscard]] std::size_t capacity() const { return size; }
  };

  [[nodiscard]] Bytes from(std::size_t at) const {
    return {buffer_->bytes.get() + at, received_ - at};
  }

  std::unique_ptr<Buffer> buffer_;
  std::size_t taken_ = 0;
  std::size_t scanned_ = 0;
  std::size_t received_ = 0;
};

}  // namespace ff::net
