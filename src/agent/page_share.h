// Divides a job's pages between whole blocks and pieces.
//
// Either side may take free pages, and a small least share. Beyond that, pages go to the side that
// more often fetches again what it has lately evicted, which is the side that more room would help.
#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace ff {

class PageShare {
 public:
  PageShare(std::size_t pages, std::size_t page_bytes)
      : pages_(pages), page_bytes_(static_cast<std::int64_t>(page_bytes)) {}

  void note_piece_regrets(std::size_t bytes) { add_claim(static_cast<std::int64_t>(bytes)); }
  // Only needed while the job has pieces.
  void note_block_evicted(BlockKey key) { ghost(key) = tag(key); }
  void note_block_fetched(BlockKey key) {
    asks_since_block_ = 0;
    if (ghost(key) != tag(key)) return;
    ghost(key) = 0;
    add_claim(-page_bytes_);
  }

  // Each is asked when no page is free, and true moves one. `blocks_need` is the room that blocks
  // need while they are being fetched.
  bool pieces_take_one(std::size_t piece_pages, std::size_t blocks_need) {
    const bool are_blocks_coming = ++asks_since_block_ <= least(0);
    if (pages_ - piece_pages <= least(are_blocks_coming ? blocks_need : 0)) return false;
    return piece_pages < least(0) || spend(page_bytes_);
  }
  bool blocks_take_one(std::size_t piece_pages, std::size_t blocks_need) {
    if (pages_ - piece_pages < least(blocks_need)) return piece_pages != 0;
    return piece_pages > least(0) && spend(-page_bytes_);
  }

 private:
  // A byte that is regretted claims this many. Few are, so fewer would take too long.
  static constexpr std::int64_t kClaimPerByte = 8;

  [[nodiscard]] std::size_t least(std::size_t need) const {
    return std::max({pages_ / 32, need, std::size_t{2}});
  }
  void add_claim(std::int64_t bytes) {
    const auto most = static_cast<std::int64_t>(least(0)) * page_bytes_;
    claim_bytes_ = std::clamp(claim_bytes_ + kClaimPerByte * bytes, -most, most);
  }
  bool spend(std::int64_t bytes) {
    if (claim_bytes_ / bytes < 1) return false;
    claim_bytes_ -= bytes;
    return true;
  }
  static std::uint16_t tag(BlockKey key) { return mix(key.bits()) >> 48 | 1; }
  // They remember about as much as the log's index does: a quarter of the cache.
  std::uint16_t& ghost(BlockKey key) {
    ghosts_.resize(pages_ / 4 + 1);
    return ghosts_[static_cast<std::uint32_t>(mix(key.bits())) * ghosts_.size() >> 32];
  }

  std::size_t pages_;
  std::int64_t page_bytes_;
  std::int64_t claim_bytes_ = 0;  // Of the pieces. Negative: of the blocks.
  std::size_t asks_since_block_ = 0;
  std::vector<std::uint16_t> ghosts_;
};

}  // namespace ff
