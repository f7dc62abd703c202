#pragma once

#include <algorithm>

#include "base/types.h"

namespace ff {

// Where a region's bytes lie. Its first block holds `first_block_bytes` of them, and each of the
// others `block_bytes`. The rest of a block is padding.
class ByteLayout {
 public:
  ByteLayout() = default;
  ByteLayout(std::size_t block_bytes, std::size_t first_block_bytes)
      : block_bytes_(block_bytes), first_block_bytes_(first_block_bytes) {}

  // The fullest in which no row spans blocks, if a row fits in one. The last row ends the region,
  // so a header may have any length.
  static ByteLayout for_rows(std::size_t row_bytes, std::uint64_t size_bytes) {
    if (row_bytes == 0 || row_bytes > kBlockBytes) return {};
    return {kBlockBytes - kBlockBytes % row_bytes,
            kBlockBytes - (kBlockBytes - size_bytes % row_bytes) % row_bytes};
  }

  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }
  [[nodiscard]] std::size_t first_block_bytes() const { return first_block_bytes_; }
  [[nodiscard]] bool is_padded() const {
    return block_bytes_ != kBlockBytes || first_block_bytes_ != kBlockBytes;
  }
  [[nodiscard]] std::uint64_t block_of(std::uint64_t offset) const {
    if (!is_padded()) return offset / kBlockBytes;
    return offset < first_block_bytes_ ? 0 : 1 + (offset - first_block_bytes_) / block_bytes_;
  }
  [[nodiscard]] std::uint64_t start_of(std::uint64_t block) const {
    return block == 0 ? 0 : first_block_bytes_ + (block - 1) * block_bytes_;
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
  std::size_t block_bytes_ = kBlockBytes;
  std::size_t first_block_bytes_ = kBlockBytes;
};

}  // namespace ff
