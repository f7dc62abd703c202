// Runs one job's predictor. It reads only the cache's lock-free index, so it needs no agent's lock.
#pragma once

#include "agent/held_guesses.h"
#include "agent/index_follower.h"

namespace ff {

class Planner final : private Residency {
 public:
  Planner(ff_prefetch policy, const CacheLayout& layout, const std::byte* cache_memory)
      : cache_(layout, cache_memory), predictor_(make_predictor(policy, layout.capacity())) {}

  // Takes accesses from Agent::observe. The result lasts until the next call.
  std::span<const BlockKey> plan(std::span<const Access> accesses, const Conditions& conditions) {
    proposals_.clear();
    if (!predictor_) return {};
    for (Access access : accesses) {
      if (access.region_blocks == 0) continue;
      const std::size_t first = proposals_.size();
      access.outcome = held_.on_access(access);
      predictor_->observe(access, conditions, *this, proposals_);
      held_.on_proposals(access, proposals_, first);
    }
    std::erase_if(proposals_, [&](BlockKey key) { return contains(key); });
    return proposals_;
  }

  // Whether to call Agent::fetch_due after each batch of accesses.
  [[nodiscard]] bool wants_due_blocks() const {
    return predictor_ && predictor_->wants_due_blocks();
  }

  // The rows that declared indexes lead to. The result lasts until the next call.
  std::span<const IndexedBlock> follow(std::span<const IndexLink> links,
                                       std::span<const Access> accesses) {
    hints_.clear();
    follower_.follow(links, accesses, cache_, hints_);
    return hints_;
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    return predictor_ ? predictor_->memory_bytes() : 0;
  }

 private:
  [[nodiscard]] bool contains(BlockKey key) const override { return cache_.find(key) != kNoEntry; }

  CacheReader cache_;
  std::unique_ptr<Predictor> predictor_;
  std::vector<BlockKey> proposals_;
  HeldGuesses held_;
  IndexFollower follower_;
  std::vector<IndexedBlock> hints_;
};

}  // namespace ff
