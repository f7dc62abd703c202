// Decides how a job's pages are divided between whole blocks and rows.
//
// Either side may take free pages, and a small least share. Beyond that, pages go to the side that
// more often fetches again what it has lately evicted, which is the side that more room would help.
#pragma once

#include <algorithm>
#include <vector>

#include "cache/row_layout.h"

namespace ff {

class PageShare {
 public:
  // In pages. Pinned ones are on neither side.
  struct Sides {
    std::size_t rows = 0;
    std::size_t blocks = 0;
    std::size_t blocks_need = 0;  // While they are being fetched.
  };

  explicit PageShare(const RowLayout& layout)
      : pages_(layout.capacity()),
        step_(layout.segment_pages()),
        page_bytes_(static_cast<std::int64_t>(layout.page_bytes())) {}

  [[nodiscard]] std::size_t least() const { return std::max<std::size_t>(pages_ / 32, 2); }

  void note_row_regrets(std::uint64_t bytes) {
    add_claim(static_cast<std::int64_t>(std::min<std::uint64_t>(bytes, pages_ * page_bytes_)));
  }
  // Only needed while the job has rows.
  void note_block_evicted(BlockKey key) { ghost(key) = tag(key); }
  void note_block_fetched(BlockKey key) {
    asked_since_block_ = 0;
    if (ghost(key) != tag(key)) return;
    ghost(key) = 0;
    add_claim(-page_bytes_);
  }

  // Each is asked when no page is free, and true moves a segment's pages.
  bool rows_take(const Sides& sides) {
    const bool are_blocks_coming = (asked_since_block_ += step_) <= std::max(least(), step_);
    const std::size_t need = are_blocks_coming ? sides.blocks_need : 0;
    if (sides.blocks < std::max(least(), need) + step_) return false;
    return sides.rows < std::max(least(), 2 * step_) || spend(step_bytes());
  }
  bool blocks_take(const Sides& sides) {
    if (sides.blocks < std::max(least(), sides.blocks_need)) return sides.rows != 0;
    return sides.rows >= std::max(least(), 2 * step_) + step_ && spend(-step_bytes());
  }

 private:
  // A byte that is regretted claims this many. Few are, so fewer would take too long.
  static constexpr std::int64_t kClaimPerByte = 8;

  [[nodiscard]] std::int64_t step_bytes() const {
    return static_cast<std::int64_t>(step_) * page_bytes_;
  }
  void add_claim(std::int64_t bytes) {
    const auto most = std::max(static_cast<std::int64_t>(least()) * page_bytes_, step_bytes());
    claim_bytes_ = std::clamp(claim_bytes_ + kClaimPerByte * bytes, -most, most);
  }
  bool spend(std::int64_t bytes) {
    if (claim_bytes_ / bytes < 1) return false;
    claim_bytes_ -= bytes;
    return true;
  }
  static std::uint16_t tag(BlockKey key) { return mix(key.bits()) >> 48 | 1; }
  // They remember about as much as the rows' admission filter does: a quarter of the cache.
  std::uint16_t& ghost(BlockKey key) {
    ghosts_.resize(pages_ / 4 + 1);
    return ghosts_[static_cast<std::uint32_t>(mix(key.bits())) * ghosts_.size() >> 32];
  }

  std::size_t pages_;
  std::size_t step_;
  std::int64_t page_bytes_;
  std::int64_t claim_bytes_ = 0;  // Of the rows. Negative: of the blocks.
  std::size_t asked_since_block_ = 0;
  std::vector<std::uint16_t> ghosts_;
};

}  // namespace ff
