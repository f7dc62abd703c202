// What a write carries: for each block, in rising order, a BlockHead and then its patches, each a
// PatchHead and its bytes. A whole-block write is one patch. Nothing here is aligned.
#pragma once

#include <cstring>
#include <optional>
#include <vector>

#include "base/checksum.h"

namespace ff {

// What a patch does to its range. Elements are little-endian, and integers wrap.
enum class PatchOp : std::uint8_t {
  kSet,
  kSwap,  // If the range begins with the first half of the bytes, the second takes its place.
  kAddInt8,
  kAddInt16,
  kAddInt32,
  kAddInt64,
  kAddFloat16,
  kAddBfloat16,
  kAddFloat32,
  kAddFloat64,
  kStep,  // The bytes are a gradient for the row at that offset: see step_terms.h.
};

constexpr std::size_t element_bytes(PatchOp op) {
  using enum PatchOp;
  if (op == kAddInt64 || op == kAddFloat64) return 8;
  if (op == kAddInt32 || op == kAddFloat32) return 4;
  return op == kSet || op == kAddInt8 || op == kStep ? 1 : 2;
}

struct BlockHead {
  std::uint32_t block = 0;
  Epoch epoch = 0;  // Of its shard. The agent fills both in.
  ShardId shard = 0;
  std::uint16_t bytes = 0;  // Of its patches, with their heads.
};

struct PatchHead {
  std::uint16_t offset = 0;
  std::uint16_t length = 0;
  std::uint32_t crc = 0;  // The writer's patch_checksum.
};

// The most that one write may carry, heads included.
inline constexpr std::size_t kMaxWriteBytes = std::size_t{128} << 10;
inline constexpr std::size_t kMaxBlockPatchBytes = 0xffff;

// Covers the bytes, their place and what is done with them. For a patch that sets a whole block, it
// is the block's checksum.
inline std::uint32_t patch_checksum(BlockKey key, PatchOp op, std::size_t offset, Bytes bytes) {
  const auto place = static_cast<std::uint32_t>(offset << 8 | static_cast<std::uint8_t>(op));
  return extend_checksum(checksum_seed(key) ^ place, bytes);
}

template <typename Head>
Head read_head(Bytes bytes) {
  Head head;
  std::memcpy(&head, bytes.data(), sizeof head);
  return head;
}

template <typename Head>
void append_head(std::vector<std::byte>& out, const Head& head) {
  const Bytes bytes = std::as_bytes(std::span(&head, 1));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

// One block's part of a write. It takes effect as a whole.
struct BlockPatches {
  BlockHead head;
  Bytes patches;

  // Whether the patches fill their bytes exactly, lie in such a block and match their checksums.
  [[nodiscard]] bool is_intact(RegionId region, PatchOp op, std::size_t block_bytes) const;
  // Whether the outcome owes nothing to what the block held.
  [[nodiscard]] bool replaces_block(PatchOp op, std::size_t block_bytes) const {
    return op == PatchOp::kSet && read_head<PatchHead>(patches).length == block_bytes;
  }
  // Only if it is intact.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (Bytes rest = patches; !rest.empty();) {
      const auto patch = read_head<PatchHead>(rest);
      visit(patch, rest.subspan(sizeof patch, patch.length));
      rest = rest.subspan(sizeof patch + patch.length);
    }
  }
  void append_to(std::vector<std::byte>& out) const {
    append_head(out, head);
    out.insert(out.end(), patches.begin(), patches.end());
  }
};

// Walks a write's blocks. It reads each head once, so the bytes may be a program's.
class PatchReader {
 public:
  // With `heads`, it takes those in place of the ones in the bytes.
  explicit PatchReader(Bytes write, std::span<const BlockHead> heads = {})
      : rest_(write), heads_(heads), has_heads_(!heads.empty()) {}

  // Empty at the end, and where the write is malformed.
  std::optional<BlockPatches> next() {
    if (rest_.size() < sizeof(BlockHead) || (has_heads_ && heads_.empty())) return std::nullopt;
    const BlockHead head = has_heads_ ? heads_.front() : read_head<BlockHead>(rest_);
    if (head.bytes <= sizeof(PatchHead) || head.bytes > rest_.size() - sizeof head ||
        head.block < lowest_) {
      return std::nullopt;
    }
    const BlockPatches block{head, rest_.subspan(sizeof head, head.bytes)};
    rest_ = rest_.subspan(sizeof head + head.bytes);
    if (has_heads_) heads_ = heads_.subspan(1);
    lowest_ = std::uint64_t{head.block} + 1;
    return block;
  }
  [[nodiscard]] bool has_read_all() const { return rest_.empty(); }
  [[nodiscard]] Bytes rest() const { return rest_; }

 private:
  Bytes rest_;
  std::span<const BlockHead> heads_;
  bool has_heads_;
  std::uint64_t lowest_ = 0;
};

// Puts these heads, if there are any, in place of the write's own. Returns how many blocks it has,
// or 0 if it is malformed.
std::size_t put_heads(std::span<std::byte> write, std::span<const BlockHead> heads);

// Appends a block with one patch.
void append_patch(std::vector<std::byte>& write, std::uint32_t block, std::size_t offset,
                  Bytes bytes, std::uint32_t crc);

// What the write would weigh if its whole blocks, which the simulator shortens, had their length.
std::size_t unshortened_bytes(Bytes write, std::size_t block_bytes);

}  // namespace ff
