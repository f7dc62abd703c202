#include "server/copy_batch.h"

namespace ff {
namespace {

constexpr std::size_t kPackedBlockBytes = sizeof(BlockHead) + sizeof(PatchHead) + kBlockBytes;
// Each is read whole under the lock, and a shared one at the backup too.
constexpr std::size_t kCheckedBlocksPerBatch = 64;

RegionShape whole_shape(const RegionInfo& region) {
  return {region.size_bytes, region.block_bytes, region.first_block_bytes};
}

void append_block(std::vector<std::byte>& patches, BlockHead head, std::size_t offset, Bytes bytes,
                  std::uint32_t crc) {
  const std::size_t start = patches.size();
  append_patch(patches, head.block, offset, bytes, crc);
  head.bytes = static_cast<std::uint16_t>(sizeof(PatchHead) + bytes.size());
  std::memcpy(&patches[start], &head, sizeof head);
}

}  // namespace

CopyBatch::CopyBatch(const RegionCopy& copy) : target(copy.target.id) {
  if (!copy.restore || copy.restore->kind != RestorePass::Kind::kRows) return;
  const RegionInfo& state = copy.restore->state;
  shape = whole_shape(copy.target);
  stepping = {{copy.restore->terms, state.id, whole_shape(state), state.extents}};
}

bool CopyBatch::has_room() const {
  const std::size_t most_bytes =
      stepping.empty() ? kPackedBlockBytes : sizeof(BlockHead) + kMaxBlockPatchBytes;
  return patches.size() + most_bytes <= kMaxWriteBytes &&
         std::max(holds.size(), compared_blocks) < kCheckedBlocksPerBatch;
}

void CopyBatch::add_copy(RegionId source, const BlockHead& head, Bytes data, std::uint32_t crc) {
  const FrameShare original{.crc = crc, .source = source};
  patches.reserve(kMaxWriteBytes);
  append_block(patches, head, 0, data, original.checksum_at({target, head.block}, data.size()));
}

// A backup that is filling may lack the source, and would be sent the block outside its turn.
void CopyBatch::add_block(Replica& replica, RegionId source, const BlockHead& head, Block& block,
                          bool may_share) {
  const Bytes data = replica.store.frames().at(block.frame);
  const bool shares = may_share && !replica.map().shards[head.shard].filling &&
                      data.size() == replica.options.block_bytes_of(target);
  BlockStore::FrameHold hold = shares ? replica.store.hold_frame(block) : nullptr;
  if (!hold) return add_copy(source, head, data, block.crc);
  holds.push_back(std::move(hold));
  const FrameShare share{block.sequence, block.epoch, block.crc, source, block.frame};
  const Bytes bytes = std::as_bytes(std::span(&share, 1));
  append_block(patches, head, FrameShare::kOffset, bytes,
               patch_checksum({target, head.block}, PatchOp::kSet, FrameShare::kOffset, bytes));
}

}  // namespace ff
