#pragma once

#include <algorithm>

#include "base/types.h"

namespace ff {

// Where a region's bytes lie. Its first block is full, for a header's sake. Each of the others
// holds `block_bytes` of them, and then padding.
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
    if (!is_padded() || offset < kBlockBytes) return offset / kBlockBytes;
    return 1 + (offset - kBlockBytes) / block_bytes_;
  }
  [[nodiscard]] std::uint64_t start_of(std::uint64_t block) const {
    return block == 0 ? 0 : kBlockBytes + (block - 1) * block_bytes_;
  }
  [[nodiscard]] std::size_t within_block(std::uint64_t offset) const {
    return offset - start_of(block_of(offset));
  }
  [[nodiscard]] std::uint64_t blocks_for(std::uint64_t size_bytes) const {
    return size_bytes == 0 ? 0 : block_of(size_bytes - 1) + 1;
  }

  // Calls use(block, offset within it, size) for each block's part of a range.
  template <typename Use>
  void for_each_part(std::uint64_t start, std::size_t length, const Use& use) const {
    for (std::uint64_t at = start, block = block_of(start); at < start + length; ++block) {
      const std::uint64_t end = std::min(start_of(block + 1), start + length);
      use(block, at - start_of(block), end - at);
      at = end;
    }
  }

 private:
  std::size_t block_bytes_;
};

}  // namespace ff
