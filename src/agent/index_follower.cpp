#include "agent/index_follower.h"

#include "protocol/region.h"

namespace ff {

void IndexFollower::follow(std::span<const IndexLink> links, std::span<const Access> accesses,
                           const CacheReader& cache, std::vector<IndexedBlock>& hints) {
  for (std::size_t at = 0; at < links.size(); ++at) {
    const IndexLink& link = links[at];
    for (const Access& access : accesses) {
      if (access.key.region == link.index && !access.write &&
          progress_[at].note(access.key.block)) {
        hints.push_back({link.index, {access.key.block + 1}});
      }
    }
    if (!progress_[at].is_due()) continue;
    progress_[at].follow(cache, link.index, link.id_bytes, [&](std::uint64_t row) {
      if (row >= kMaxRegionBlocks * kBlockBytes / link.row_bytes) return;
      for_each_piece(covering(row * link.row_bytes, link.row_bytes), [&](Piece piece) {
        hints.push_back({link.target, link.row_bytes < kBlockBytes ? piece : Piece{piece.block}});
      });
    });
  }
}

}  // namespace ff
