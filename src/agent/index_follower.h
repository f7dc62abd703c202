// Runs ahead through a region that holds row numbers of another, as the program has declared.
#pragma once

#include <vector>

#include "cache/index_progress.h"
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

class IndexFollower {
 public:
  static constexpr std::size_t kMaxLinks = 16;
  static constexpr std::uint32_t kMaxRowBytes = 8 * kBlockBytes;

  // Needs no lock. Appends hints, in the order of their use.
  void follow(std::span<const IndexLink> links, std::span<const Access> accesses,
              const CacheReader& cache, std::vector<IndexedBlock>& hints);

 private:
  std::array<IndexProgress, kMaxLinks> progress_{};
};

}  // namespace ff
