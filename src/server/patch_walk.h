// Visits the blocks of a write with their memory already on its way. Rows lie far apart, so each
// would otherwise wait for three cache misses in a row.
#pragma once

#include "base/expect.h"
#include "server/replica.h"

namespace ff {

class PatchWalk {
 public:
  // Calls visit(patches, block) for each in order. The block is null unless admits(head), which
  // must depend on the shard and its epoch alone.
  template <typename Admits, typename Visit>
  void run(Replica& replica, WriteLog::Record& record, Bytes write, Admits admits, Visit visit) {
    const RegionId region = record.region;
    targets_.clear();
    for (PatchReader reader(write); auto patches = reader.next();) {
      const BlockHead& head = patches->head;
      const bool follows = !targets_.empty() && are_neighbours(targets_.back().patches.head, head);
      if (!follows) replica.store.expect(head.shard, {region, head.block});
      Target& target = targets_.emplace_back();
      target.patches = *patches;
      target.follows = follows;
    }
    record.blocks.reserve(targets_.size());
    Extent* extent = nullptr;
    for (auto& [patches, block, follows] : targets_) {
      const BlockHead& head = patches.head;
      if (!follows) {
        extent =
            admits(head) ? &replica.store.extent_at(head.shard, {region, head.block}) : nullptr;
      }
      if (extent != nullptr) block = &(*extent)[head.block % kExtentBlocks];
    }
    for (const Target& target : targets_) {
      if (target.block != nullptr) target.block->expect();
    }
    for (std::size_t at = 0; at < targets_.size() + kAhead; ++at) {
      if (at % kGroup == 0) expect_pages(replica, at);
      if (at < targets_.size()) expect(replica, targets_[at]);
      if (at >= kAhead) visit(targets_[at - kAhead].patches, targets_[at - kAhead].block);
    }
  }

 private:
  static constexpr std::size_t kGroup = 32;
  static constexpr std::size_t kAhead = 4;
  static constexpr int kExpectedPatches = 16;  // Of one block.

  struct Target {
    BlockPatches patches;
    Block* block = nullptr;
    bool follows = false;  // It is a neighbour of the one before.
  };

  static bool are_neighbours(const BlockHead& one, const BlockHead& other) {
    return one.block / kExtentBlocks == other.block / kExtentBlocks && one.shard == other.shard &&
           one.epoch == other.epoch;
  }

  // A prefetch holds the processor up until its page has been looked up, and only those that are a
  // few instructions apart share that wait.
  void expect_pages(const Replica& replica, std::size_t first) const {
    for (std::size_t at = first; at < std::min(first + kGroup, targets_.size()); ++at) {
      const auto& [patches, block, follows] = targets_[at];
      if (block == nullptr) continue;
      expect_read(replica.store.frames().at(block->frame).data() +
                  read_head<PatchHead>(patches.patches).offset);
    }
  }

  // The patches have not been checked yet.
  static void expect(const Replica& replica, const Target& target) {
    if (target.block == nullptr) return;
    const Bytes frame = replica.store.frames().at(target.block->frame);
    Bytes rest = target.patches.patches;
    for (int count = 0; count < kExpectedPatches && rest.size() > sizeof(PatchHead); ++count) {
      const auto [offset, length, crc] = read_head<PatchHead>(rest);
      if (std::size_t{offset} + length > frame.size()) return;
      expect_bytes(frame.subspan(offset, length));
      if (target.block->has_sums()) replica.sums.expect(target.block->frame, {.offset = offset});
      rest = rest.subspan(std::min(sizeof(PatchHead) + length, rest.size()));
    }
  }

  std::vector<Target> targets_;
};

}  // namespace ff
