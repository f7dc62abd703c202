// Visits the blocks of a write with their memory already on its way. Rows lie far apart, so each
// would otherwise wait for three cache misses in a row.
#pragma once

#include "base/expect.h"
#include "server/replica.h"

namespace ff {

class PatchWalk {
 public:
  // Calls visit(patches, block) for each in order. The block is null unless admits(head).
  template <typename Admits, typename Visit>
  void run(Replica& replica, RegionId region, Bytes write, Admits admits, Visit visit) {
    targets_.clear();
    for (PatchReader reader(write); const auto patches = reader.next();) {
      const BlockHead& head = patches->head;
      Block* block = admits(head) ? &replica.store.at(head.shard, {region, head.block}) : nullptr;
      expect_write(block);
      targets_.push_back({*patches, block});
    }
    for (std::size_t at = 0; at < targets_.size() + kAhead; ++at) {
      if (at < targets_.size()) expect(replica, targets_[at]);
      if (at >= kAhead) visit(targets_[at - kAhead].patches, targets_[at - kAhead].block);
    }
  }

 private:
  static constexpr std::size_t kAhead = 8;
  static constexpr int kExpectedPatches = 16;  // Of one block.

  struct Target {
    BlockPatches patches;
    Block* block;
  };

  // The patches have not been checked yet.
  static void expect(const Replica& replica, const Target& target) {
    if (target.block == nullptr) return;
    const Bytes frame = replica.store.frames().at(target.block->frame);
    Bytes rest = target.patches.patches;
    for (int count = 0; count < kExpectedPatches && rest.size() > sizeof(PatchHead); ++count) {
      const auto [offset, length, crc] = read_head<PatchHead>(rest);
      if (std::size_t{offset} + length > frame.size()) return;
      expect_bytes(frame.subspan(offset, length));
      if (target.block->has_sums) replica.sums.expect(target.block->frame, {.offset = offset});
      rest = rest.subspan(std::min(sizeof(PatchHead) + length, rest.size()));
    }
  }

  std::vector<Target> targets_;
};

}  // namespace ff
