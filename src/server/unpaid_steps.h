// Withholds each block of a state from the moment that a step makes a debt to it, until that step's
// payment has ended. The step's rows can be read as soon as they are committed, and whoever has
// seen one must not find its state a step behind. If the payment fails, OverdueDebts takes over.
#pragma once

#include "server/replica.h"

namespace ff {

// A block of a state, under the epoch in which a step has come to owe to it.
struct OwedBlock {
  Block* block = nullptr;
  std::uint32_t number = 0;
  Epoch epoch = 0;
  ShardId shard = 0;
};

class UnpaidSteps {
 public:
  // Told of a block that is owed nothing any more, if reads or steps have waited for that.
  using Wake = std::function<void(BlockKey, Block&)>;

  UnpaidSteps(Replica& replica, Wake wake) : replica_(replica), wake_(std::move(wake)) {}

  // For the commit that is being made, in rising order. No block may be `is_draining`.
  void withhold(std::span<const OwedBlock> blocks);
  // That commit is complete. Returns its blocks, whose sharers it must yet invalidate.
  std::span<const OwedBlock> close(std::uint64_t commit, RegionId state);
  // The commit's debts are paid, or in arrears.
  void release(std::uint64_t commit);
  // Releases the blocks of changed shards and deleted states, which may be freed from now on.
  void on_map();

 private:
  struct Step {
    RegionId state = 0;
    std::vector<OwedBlock> blocks;
  };

  void count_down(RegionId state, const OwedBlock& owed);

  Replica& replica_;
  Wake wake_;
  std::vector<OwedBlock> making_;
  absl::btree_map<std::uint64_t, Step> steps_;  // By Commit::serial.
};

}  // namespace ff
