#include "agent/index_follower.h"

#include "protocol/region.h"

namespace ff {
namespace {

// Two blocks in a row are often just one list that crosses a boundary.
constexpr std::uint32_t kLeastRun = 3;

}  // namespace

void IndexFollower::follow(std::span<const IndexLink> links, std::span<const Access> accesses,
                           const CacheReader& cache, std::vector<IndexedBlock>& hints) {
  for (std::size_t at = 0; at < links.size(); ++at) {
    Progress& progress = progress_[at];
    for (const Access& access : accesses) {
      if (access.key.region == links[at].index && !access.write) note(progress, access.key, hints);
    }
    if (progress.run >= kLeastRun && progress.followed == progress.reading &&
        hint_rows(links[at], progress.reading, cache, hints)) {
      ++progress.followed;
    }
  }
}

void IndexFollower::note(Progress& progress, BlockKey key, std::vector<IndexedBlock>& hints) {
  if (progress.run != 0 && key.block == progress.reading) return;
  const bool is_next = progress.run != 0 && key.block == progress.reading + 1;
  progress = {key.block, is_next ? progress.run + 1 : 1, key.block};
  if (progress.run >= kLeastRun) hints.push_back({key.region, {key.block + 1}});
}

// False if the block has not arrived. The copy is not confirmed: a torn one only hints wrong rows.
bool IndexFollower::hint_rows(const IndexLink& link, std::uint32_t block, const CacheReader& cache,
                              std::vector<IndexedBlock>& hints) {
  std::array<std::byte, kBlockBytes> ids{};
  if (!cache.copy({link.index, block}, 0, ids)) return false;
  for (std::size_t at = 0; at < ids.size(); at += link.id_bytes) {
    std::uint64_t row = 0;
    std::memcpy(&row, &ids[at], link.id_bytes);
    if (row >= kMaxRegionBlocks * kBlockBytes / link.row_bytes) continue;
    for_each_piece(covering(row * link.row_bytes, link.row_bytes), [&](Piece piece) {
      hints.push_back({link.target, link.row_bytes < kBlockBytes ? piece : Piece{piece.block}});
    });
  }
  return true;
}

}  // namespace ff
