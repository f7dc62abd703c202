// Where a thread puts what it reads for the kernel.
#pragma once

#include <absl/container/fixed_array.h>

#include <optional>
#include <span>

namespace ff::mount {

// It is left unwritten, so that a read takes no memory while it waits for its turn.
inline std::span<std::byte> read_buffer(std::size_t size) {
  constexpr std::size_t kStepBytes = 1 << 20;  // A new buffer costs a fault for each page.
  thread_local std::optional<absl::FixedArray<std::byte, 0>> buffer;
  if (!buffer || buffer->size() < size) buffer.emplace((size / kStepBytes + 1) * kStepBytes);
  return {buffer->data(), size};
}

}  // namespace ff::mount
