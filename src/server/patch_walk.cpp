#include "server/patch_walk.h"

namespace ff {
namespace {

constexpr int kExpectedPatches = 16;  // Of one block.
// From there on the processor's own prefetcher has caught on.
constexpr std::size_t kExpectedBytes = 1024;

}  // namespace

// A prefetch holds the processor up until its page has been looked up, and only those that are a
// few instructions apart share that wait.
void PatchWalk::expect_pages(const Replica& replica, const Needs& needs, std::size_t first) const {
  for (std::size_t at = first; at < std::min(first + kGroup, targets_.size()); ++at) {
    const auto& [patches, block] = targets_[at];
    if (block == nullptr) continue;
    const FramePool::Id frame = block->frame;
    const std::size_t offset = read_head<PatchHead>(patches.patches).offset % kBlockBytes;
    if (frame != FramePool::kZeros) expect_write(replica.store.frames().at(frame).data() + offset);
    if (needs.sums && block->has_sums()) replica.sums.expect_change(frame, offset);
  }
}

void PatchWalk::expect_lines(const Replica& replica, const Needs& needs, const Target& target) {
  if (target.block == nullptr || target.block->frame == FramePool::kZeros) return;
  const FramePool::Id id = target.block->frame;
  const Bytes frame = replica.store.frames().at(id);
  const bool has_sums = needs.sums && target.block->has_sums();
  const std::size_t unit = has_sums ? kSectorBytes : kCacheLine;  // Sums are of whole sectors.
  const auto expect = [&](std::size_t offset, std::size_t length) {
    if (offset + length > frame.size()) return;
    const std::size_t end = (offset + std::min(length, kExpectedBytes) + unit - 1) & ~(unit - 1);
    for (std::size_t at = offset & ~(unit - 1); at < end; at += kCacheLine)
      expect_write(frame.data() + at);
    if (has_sums) replica.sums.expect_change(id, offset);
  };
  Bytes rest = target.patches.patches;
  for (int count = 0; count < kExpectedPatches && rest.size() > sizeof(PatchHead); ++count) {
    const auto [offset, length, crc] = read_head<PatchHead>(rest);
    expect(offset, needs.row_bytes != 0 ? needs.row_bytes : length);
    if (needs.states)
      expect(needs.states.offset_for(offset, needs.rows_end), needs.states.state_bytes);
    rest = rest.subspan(std::min(sizeof(PatchHead) + length, rest.size()));
  }
}

}  // namespace ff
