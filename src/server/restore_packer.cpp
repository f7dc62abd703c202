#include "server/restore_packer.h"

#include "protocol/state_layout.h"

namespace ff {
namespace {

bool have_same_bytes(Bytes left, Bytes right) {
  return left.size() == right.size() &&
         (left.data() == right.data() || std::memcmp(left.data(), right.data(), left.size()) == 0);
}

}  // namespace

RestorePacker::Saved RestorePacker::find_saved(ShardId shard, BlockKey key, std::uint64_t end,
                                               Nanos now) const {
  if (key.block >= end) return {key};
  Block* block = replica_.store.find(shard, key);
  if (block != nullptr && block->written()) return {key, block};
  const Reason reason = replica_.why_missing(shard, key, /*is_sealed=*/true, now);
  return {key, nullptr, reason == Reason::kUnwritten ? std::nullopt : std::optional(reason)};
}

Bytes RestorePacker::bytes_of(RegionId region, const Block* block) const {
  const FramePool& frames = replica_.store.frames();
  if (block != nullptr && block->written()) return frames.at(block->frame);
  return frames.zeros().first(replica_.options.block_bytes_of(region));
}

bool RestorePacker::is_usable(ShardId shard, BlockKey key, const Block* block) const {
  return block != nullptr && block->written() ? !block->is_damaged
                                              : !replica_.map().is_lost(shard, key);
}

// An earlier primary may have an unfinished write of any age, even to a block that is unwritten
// here. Only a version of this epoch outranks that.
bool RestorePacker::is_final(ShardId shard, const Block* block) const {
  if (block == nullptr || !block->written() || block->is_damaged || block->doubtful) return false;
  return block->epoch == replica_.map().shards[shard].epoch;
}

// The checksums spare it a look at most blocks that differ, and the frames at most that don't.
bool RestorePacker::are_equal(const Saved& saved, BlockKey key, const Block* block,
                              CopyBatch& batch) const {
  const Bytes wanted = bytes_of(key.region, saved.block);
  const Bytes present = bytes_of(key.region, block);
  if (saved.block != nullptr && block != nullptr && block->written()) {
    const FrameShare original{.crc = saved.block->crc, .source = saved.key.region};
    if (original.checksum_at(key, wanted.size()) != block->crc) return false;
  }
  if (wanted.data() != present.data()) ++batch.compared_blocks;
  return have_same_bytes(wanted, present);
}

std::optional<Reason> RestorePacker::pack(const RegionCopy& copy, ShardId shard,
                                          std::uint32_t number, CopyBatch& batch, Nanos now) {
  const RestorePass& pass = *copy.restore;
  const auto [first, saved_end, first_zeros] = pass.blocks;
  if (number < first || (number >= saved_end && number < first_zeros)) return std::nullopt;
  const BlockKey key{copy.target.id, number};
  const Block* block = replica_.store.find(shard, key);
  if (pass.kind == RestorePass::Kind::kUnusableBlocks && is_usable(shard, key, block)) {
    return std::nullopt;
  }
  const Saved saved = find_saved(shard, {copy.source, number}, saved_end, now);
  if (saved.refusal) return saved.refusal;
  const BlockHead head{number, replica_.map().shards[shard].epoch, shard};
  if (pass.kind == RestorePass::Kind::kRows) return pack_rows(copy, head, saved, batch, now);
  if (is_final(shard, block) && are_equal(saved, key, block, batch)) return std::nullopt;
  if (saved.block == nullptr) {
    const BlockCopy zeros = replica_.blank(key);
    batch.add_copy(key.region, head, zeros.data, zeros.crc);
    return std::nullopt;
  }
  const auto objection = repairer_.objection_to(shard, saved.key, *saved.block);
  if (!objection) batch.add_block(replica_, copy.source, head, *saved.block, /*may_share=*/true);
  return objection;
}

// A state's block may be doubtful. It is right even so for each row that is not owed to it.
std::optional<Reason> RestorePacker::read_states(const RestorePass& pass, ShardId shard,
                                                 std::uint64_t offset, bool are_zeros, Nanos now) {
  std::optional<Reason> refusal;
  std::size_t done = 0;
  unchecked_.clear();
  are_states_usable_ = true;
  const auto read = [&](std::uint32_t number, std::size_t start, std::size_t length) {
    const Saved saved = find_saved(shard, {pass.source_state, number},
                                   are_zeros ? 0 : pass.source_state_blocks, now);
    const BlockKey key{pass.state.id, number};
    const Block* block = replica_.store.find(shard, key);
    if (!refusal) refusal = saved.refusal;
    if (saved.block != nullptr) unchecked_.push_back(saved);
    are_states_usable_ = are_states_usable_ && is_usable(shard, key, block);
    std::memcpy(&saved_states_[done], &bytes_of(key.region, saved.block)[start], length);
    std::memcpy(&present_states_[done], &bytes_of(key.region, block)[start], length);
    done += length;
  };
  pass.state.layout().for_each_part(offset, saved_states_.size(), read);
  return refusal;
}

std::optional<Reason> RestorePacker::pack_rows(const RegionCopy& copy, BlockHead head,
                                               const Saved& saved, CopyBatch& batch, Nanos now) {
  const RestorePass& pass = *copy.restore;
  const std::size_t row_bytes = pass.terms.row_bytes();
  const std::size_t state_bytes = pass.terms.state_bytes();
  const std::size_t stride = state_stride(pass.terms);
  const std::size_t rows = batch.shape.bytes_in(head.block) / row_bytes;
  if (rows == 0) return std::nullopt;
  const BlockStates states(batch.shape, batch.stepping.front(), head.block);
  const auto offset = states.find(0);
  if (!offset || !states.find((rows - 1) * row_bytes)) return Reason::kInvalid;
  saved_states_.resize(rows * stride);
  present_states_.resize(rows * stride);
  const bool are_zeros = head.block >= pass.blocks.saved_end;
  if (const auto refusal = read_states(pass, head.shard, *offset, are_zeros, now)) return refusal;

  const BlockKey key{copy.target.id, head.block};
  const Block* block = replica_.store.find(head.shard, key);
  const Bytes wanted = bytes_of(key.region, saved.block);
  const Bytes present = bytes_of(key.region, block);
  const bool may_leave =
      is_final(head.shard, block) && are_states_usable_ && replica_.store.debts().of(key).empty();
  if (wanted.data() != present.data()) ++batch.compared_blocks;
  std::vector<std::byte>& patches = batch.patches;
  const std::size_t start = patches.size();
  for (std::size_t row = 0; row < rows; ++row) {
    const Bytes values = wanted.subspan(row * row_bytes, row_bytes);
    const Bytes state = Bytes(saved_states_).subspan(row * stride, state_bytes);
    if (may_leave && have_same_bytes(values, present.subspan(row * row_bytes, row_bytes)) &&
        have_same_bytes(state, Bytes(present_states_).subspan(row * stride, state_bytes))) {
      continue;
    }
    if (patches.size() == start) append_head(patches, head);
    const std::uint32_t crc = patch_checksum(key, PatchOp::kStep, row * row_bytes, values);
    append_head(patches, PatchHead{static_cast<std::uint16_t>(row * row_bytes),
                                   static_cast<std::uint16_t>(row_bytes + state_bytes),
                                   extend_checksum(crc, state)});
    patches.insert(patches.end(), values.begin(), values.end());
    patches.insert(patches.end(), state.begin(), state.end());
  }
  if (patches.size() == start) return std::nullopt;
  head.bytes = static_cast<std::uint16_t>(patches.size() - start - sizeof head);
  std::memcpy(&patches[start], &head, sizeof head);
  // Only now, so that no damage can come between the check and the copy.
  if (saved.block != nullptr) unchecked_.push_back(saved);
  for (const Saved& each : unchecked_) {
    if (const auto objection = repairer_.objection_to(head.shard, each.key, *each.block)) {
      patches.resize(start);
      return objection;
    }
  }
  return std::nullopt;
}

}  // namespace ff
