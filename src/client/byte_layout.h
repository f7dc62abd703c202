#pragma once

#include <algorithm>

#include "base/types.h"

namespace ff {

// Where a region's bytes lie. Each block holds so many of them at its start, and then padding.
class ByteLayout {
 public:
  explicit ByteLayout(std::size_t block_bytes = kBlockBytes) : block_bytes_(block_bytes) {}

  // The fullest in which no row spans blocks, if a row fits in one.
  static ByteLayout for_rows(std::size_t row_bytes) {
    const bool fits = row_bytes != 0 && row_bytes <= kBlockBytes;
    return ByteLayout(fits ? kBlockBytes / row_bytes * row_bytes : kBlockBytes);
  }

  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }
  [[nodiscard]] bool is_padded() const { return block_bytes_ != kBlockBytes; }
  [[nodiscard]] std::uint64_t block_of(std::uint64_t offset) const {
    return is_padded() ? offset / block_bytes_ : offset / kBlockBytes;  // A shift, for most.
  }
  [[nodiscard]] std::size_t within_block(std::uint64_t offset) const {
    return offset - block_of(offset) * block_bytes_;
  }

  // Calls use(block, offset within it, size) for each block's part of a range.
  template <typename Use>
  void for_each_part(std::uint64_t start, std::size_t length, const Use& use) const {
    for (std::uint64_t at = start; at < start + length;) {
      const std::size_t within = within_block(at);
      const std::size_t size = std::min(block_bytes_ - within, start + length - at);
      use(block_of(at), within, size);
      at += size;
    }
  }

 private:
  std::size_t block_bytes_;
};

}  // namespace ff
