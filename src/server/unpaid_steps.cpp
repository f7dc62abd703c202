#include "server/unpaid_steps.h"

namespace ff {

void UnpaidSteps::withhold(std::span<const OwedBlock> blocks) {
  for (const OwedBlock& owed : blocks) {
    Block& block = *owed.block;
    if (!making_.empty() && making_.back().block == &block) continue;
    making_.push_back(owed);
    // The count would overflow.
    if (++block.unpaid_steps == Block::kMostUnpaidSteps) block.is_draining = true;
    block.show_suspicion();
  }
}

std::span<const OwedBlock> UnpaidSteps::close(std::uint64_t commit, RegionId state) {
  if (making_.empty()) return {};
  const Step& step = steps_[commit] = {state, making_};
  making_.clear();
  return step.blocks;
}

void UnpaidSteps::release(std::uint64_t commit) {
  const auto found = steps_.extract(commit);
  if (!found) return;
  const auto& [state, blocks] = found.mapped();
  for (const OwedBlock& owed : blocks) owed.block->expect();
  for (const OwedBlock& owed : blocks) {
    count_down(state, owed);
    owed.block->show_suspicion();
  }
}

// Readers still go by the old map, so the blocks stay suspect until Referrals has a look at them.
void UnpaidSteps::on_map() {
  for (auto& entry : steps_) {
    Step& step = entry.second;
    const bool is_deleted = replica_.map().is_deleted(step.state);
    std::erase_if(step.blocks, [&](const OwedBlock& owed) {
      if (!is_deleted && replica_.config(owed.shard, owed.epoch) != nullptr) return false;
      count_down(step.state, owed);
      return true;
    });
  }
}

void UnpaidSteps::count_down(RegionId state, const OwedBlock& owed) {
  Block& block = *owed.block;
  if (--block.unpaid_steps != 0 || !block.is_draining) return;
  block.is_draining = false;
  wake_({state, owed.number}, block);
}

}  // namespace ff
