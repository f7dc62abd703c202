// Runs one job's predictor. It reads only the cache's lock-free index, so it needs no agent's lock.
#pragma once

#include "agent/held_guesses.h"
#include "agent/index_follower.h"

namespace ff {

class Planner final : private Residency {
 public:
  Planner(ff_prefetch policy, const CacheLayout& layout, std::byte* cache_memory)
      : cache_(layout, cache_memory), predictor_(make_predictor(policy, layout.capacity())) {}

  // Takes accesses from Agent::observe. The result lasts until the next call.
  std::span<const BlockKey> plan(std::span<const Access> accesses, const Conditions& conditions) {
    proposals_.clear();
    if (!predictor_) return {};
    while (!accesses.empty()) {
      const std::span<const Access> run = first_run(accesses);
      accesses = accesses.subspan(run.size());
      if (run.front().region_blocks == 0) continue;
      const bool is_passed = run.size() > 2 && predictor_->pass(run.first(run.size() - 1));
      for (const Access& each : run) {
        Access access = each;
        access.outcome = held_.on_access(access);
        if (is_passed && &each != &run.back()) continue;
        const std::size_t first = proposals_.size();
        predictor_->observe(access, conditions, *this, proposals_);
        held_.on_proposals(access, proposals_, first);
      }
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
  // The first access, and the reads of the next blocks that follow it.
  static std::span<const Access> first_run(std::span<const Access> accesses) {
    const auto last =
        std::ranges::adjacent_find(accesses, [](const Access& one, const Access& next) {
          return next.key.bits() != one.key.bits() + 1 || one.write || next.write ||
                 next.region_blocks != one.region_blocks;
        });
    return {accesses.begin(), last == accesses.end() ? last : last + 1};
  }

  [[nodiscard]] bool contains(BlockKey key) const override { return cache_.find(key) != kNoEntry; }

  CacheReader cache_;
  std::unique_ptr<Predictor> predictor_;
  std::vector<BlockKey> proposals_;
  HeldGuesses held_;
  IndexFollower follower_;
  std::vector<IndexedBlock> hints_;
};

}  // namespace ff
