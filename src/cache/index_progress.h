// How far a program has come in an index, which is a region that holds row numbers of another.
//
// Only the block that was read is known, not which of its ids. So an index is followed only while
// the program reads it in order, when all of them are about to be used.
#pragma once

#include "cache/cache_reader.h"

namespace ff {

class IndexProgress {
 public:
  // True if the program has come to a new block, in order.
  bool note(std::uint32_t block) {
    if (run_ != 0 && block == block_) return false;
    run_ = run_ != 0 && block == block_ + 1 ? run_ + 1 : 1;
    block_ = block;
    return is_due_ = run_ >= kLeastRun;
  }
  // Whether that block's ids have yet to be followed.
  [[nodiscard]] bool is_due() const { return is_due_; }
  // Calls visit(id) for each of them, unless the block has not arrived. The copy is not confirmed:
  // a torn one only hints wrong rows.
  void follow(const CacheReader& cache, RegionId index, std::size_t id_bytes, const auto& visit) {
    std::array<std::byte, kBlockBytes> ids{};
    if (!cache.copy({index, block_}, 0, ids)) return;
    is_due_ = false;
    for (std::size_t at = 0; at < ids.size(); at += id_bytes) {
      std::uint64_t id = 0;
      std::memcpy(&id, &ids[at], id_bytes);
      visit(id);
    }
  }

 private:
  // Two blocks in a row are often just one list that crosses a boundary.
  static constexpr std::uint32_t kLeastRun = 3;

  std::uint32_t block_ = 0;  // That was read last.
  std::uint32_t run_ = 0;    // How many were read in order, up to it.
  bool is_due_ = false;
};

}  // namespace ff
