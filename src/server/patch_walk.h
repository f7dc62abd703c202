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
    for (PatchReader reader(write); auto patches = reader.next();) {
      replica.store.expect(patches->head.shard, {region, patches->head.block});
      targets_.emplace_back().patches = *patches;
    }
    for (auto& [patches, block] : targets_) {
      const BlockHead& head = patches.head;
      if (admits(head)) block = &replica.store.at(head.shard, {region, head.block});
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
  };

  // A prefetch holds the processor up until its page has been looked up, and only those that are a
  // few instructions apart share that wait.
  void expect_pages(const Replica& replica, std::size_t first) const {
    for (std::size_t at = first; at < std::min(first + kGroup, targets_.size()); ++at) {
      const auto& [patches, block] = targets_[at];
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
