// Visits the blocks of a write with their memory already on its way. Rows lie far apart, so each
// would otherwise wait for three cache misses in a row.
#pragma once

#include "base/expect.h"
#include "server/replica.h"

namespace ff {

class PatchWalk {
 public:
  // What the visits will touch. By default that is only the bytes that the patches cover.
  struct Needs {
    RegionId region = 0;
    bool sums = false;
    std::uint32_t row_bytes = 0;  // Nonzero: each patch stands for a row of this length.
    std::uint32_t rows_end = 0;
    InlineStates states;

    // At its primary.
    static Needs of(const Write& write) {
      if (write.stepping.empty()) return {write.region, true};
      const Stepping& stepping = write.stepping.front();
      return {write.region, true, static_cast<std::uint32_t>(stepping.terms.row_bytes()),
              write.shape.block_bytes, stepping.inline_states};
    }
  };

  // Calls visit(patches, block) for each in order. The block is null unless admits(head).
  template <typename Admits, typename Visit>
  void run(Replica& replica, const Needs& needs, Bytes write, WriteLog::Record& record,
           Admits admits, Visit visit) {
    targets_.clear();
    for (PatchReader reader(write); auto patches = reader.next();) {
      replica.store.expect(patches->head.shard, {needs.region, patches->head.block});
      targets_.emplace_back().patches = *patches;
    }
    if (record.blocks.empty()) record.blocks.reserve(targets_.size());
    for (auto& [patches, block] : targets_) {
      const BlockHead& head = patches.head;
      if (admits(head)) block = &replica.store.at(head.shard, {needs.region, head.block});
    }
    for (const Target& target : targets_) {
      if (target.block != nullptr) target.block->expect();
    }
    for (std::size_t at = 0; at < targets_.size() + kAhead; ++at) {
      if (at % kGroup == 0) expect_pages(replica, needs, at);
      if (at < targets_.size()) expect_lines(replica, needs, targets_[at]);
      if (at >= kAhead) visit(targets_[at - kAhead].patches, targets_[at - kAhead].block);
    }
  }

 private:
  static constexpr std::size_t kGroup = 32;
  static constexpr std::size_t kAhead = 4;

  struct Target {
    BlockPatches patches;
    Block* block = nullptr;
  };

  // Neither counts on the patches, which have not been checked yet.
  void expect_pages(const Replica& replica, const Needs& needs, std::size_t first) const;
  static void expect_lines(const Replica& replica, const Needs& needs, const Target& target);

  std::vector<Target> targets_;
};

}  // namespace ff
