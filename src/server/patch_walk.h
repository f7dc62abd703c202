// Visits the blocks of a write with their memory already on its way. Rows lie far apart, so each
// would otherwise wait for three cache misses in a row.
#pragma once

#include "base/expect.h"
#include "server/block_store.h"

namespace ff {

class PatchWalk {
 public:
  // Calls visit(patches, block) for each in order. The block is null unless admits(head).
  template <typename Admits, typename Visit>
  void run(BlockStore& store, RegionId region, Bytes write, Admits admits, Visit visit) {
    targets_.clear();
    for (PatchReader reader(write); const auto patches = reader.next();) {
      const BlockHead& head = patches->head;
      Block* block = admits(head) ? &store.at(head.shard, {region, head.block}) : nullptr;
      expect_write(block);
      targets_.push_back({*patches, block});
    }
    for (std::size_t at = 0; at < targets_.size() + kAhead; ++at) {
      if (at < targets_.size()) expect(store, targets_[at]);
      if (at >= kAhead) visit(targets_[at - kAhead].patches, targets_[at - kAhead].block);
    }
  }

 private:
  static constexpr std::size_t kAhead = 8;

  struct Target {
    BlockPatches patches;
    Block* block;
  };

  // The patch has not been checked yet.
  static void expect(const BlockStore& store, const Target& target) {
    if (target.block == nullptr) return;
    const Bytes frame = store.frames().at(target.block->frame);
    const auto patch = read_head<PatchHead>(target.patches.patches);
    const Bytes rest = frame.subspan(std::min<std::size_t>(patch.offset, frame.size()));
    expect_bytes(rest.first(std::min<std::size_t>(patch.length, rest.size())));
  }

  std::vector<Target> targets_;
};

}  // namespace ff
