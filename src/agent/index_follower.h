// Runs ahead through a region that holds row numbers of another, as the program has declared.
#pragma once

#include <vector>

#include "cache/cache_reader.h"
#include "predict/predictor.h"
#include "protocol/pieces.h"

namespace ff {

struct IndexLink {
  RegionId index = 0;
  RegionId target = 0;
  std::uint32_t id_bytes = 0;  // 4 or 8.
  std::uint32_t row_bytes = 0;
};

// A block that an index leads to.
struct IndexedBlock {
  RegionId region = 0;
  Piece piece;  // The part that is a row. Its length is 0 if the whole block is wanted.
};

// The agent sees only which block was read, not which of its ids. So it follows an index only
// while the program reads that in order, when all of them are about to be used.
class IndexFollower {
 public:
  static constexpr std::size_t kMaxLinks = 16;
  static constexpr std::uint32_t kMaxRowBytes = 8 * kBlockBytes;

  // Needs no lock. Appends hints, in the order of their use.
  void follow(std::span<const IndexLink> links, std::span<const Access> accesses,
              const CacheReader& cache, std::vector<IndexedBlock>& hints);

 private:
  struct Progress {
    std::uint32_t reading = 0;   // The block that was read last.
    std::uint32_t run = 0;       // How many were read in order, up to it.
    std::uint32_t followed = 0;  // The first block whose ids have not been hinted.
  };

  static void note(Progress& progress, BlockKey key, std::vector<IndexedBlock>& hints);
  static bool hint_rows(const IndexLink& link, std::uint32_t block, const CacheReader& cache,
                        std::vector<IndexedBlock>& hints);

  std::array<Progress, kMaxLinks> progress_{};
};

}  // namespace ff
