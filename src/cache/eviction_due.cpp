// The part of LearnedEviction that trades the blocks which a pass has read for those it has not.
// Each of those is sure to be read, so a cache that is kept full of them hits more often, and
// fetches no more.
#include "cache/eviction_learned.h"

namespace ff {
namespace {

constexpr std::uint32_t kRecallUses = 1024;
constexpr std::size_t kSpentReserve = 16;  // Frames that are left for misses.
constexpr std::size_t kChunk = 8;          // Requests are cheaper several at a time.
constexpr std::size_t kGhostsPerCall = 64;
constexpr std::uint32_t kUsesPerLostRecall = 64;
constexpr int kMaxRun = 16;            // To either side.
constexpr std::uint32_t kRunUses = 8;  // Neighbours that were read this close together are a run.

}  // namespace

void LearnedEviction::follow_passes(UseHistory history) {
  if (is_seldom_used(history) && passes_[history.group].note_use(history, now_, capacity_)) {
    unsearched_ = ghosts_.size();
  }
  if (!is_recalling()) return;
  --recall_uses_left_;
  if (now_ % kUsesPerLostRecall == 0 && on_the_way_ != 0) --on_the_way_;
}

bool LearnedEviction::is_seldom_used(UseHistory history) const {
  return history.gap == 0 || history.gap >= ReuseModel::age_bucket(capacity_ / 8);
}

bool LearnedEviction::is_spent(UseHistory history) const {
  const Passes& passes = passes_[history.group];
  return passes.holds() && passes.is_in_this_pass(history.last_use) && is_seldom_used(history);
}

void LearnedEviction::take_due(std::vector<BlockKey>& keys) {
  recall_uses_left_ = kRecallUses;
  for (std::size_t seen = 0; seen < kGhostsPerCall && unsearched_ != 0; ++seen, --unsearched_) {
    if (queues_.size(kSpent) <= on_the_way_ + burst_ + kSpentReserve + (seen == 0 ? kChunk : 0))
      return;
    GhostTable::Ghost& ghost = ghosts_.next(due_hand_);
    if (ghost.history.state != kEvicted || !is_due(ghost.history)) continue;
    due_score_ += (model_.score(ghost.history, now_) - due_score_) / 32;
    const std::size_t before = keys.size();
    recall_run(ghost, keys);
    on_the_way_ += keys.size() - before;
    unsearched_ = ghosts_.size();
  }
}

// A record of several blocks costs a round trip unless all of it is cached.
void LearnedEviction::recall_run(GhostTable::Ghost& ghost, std::vector<BlockKey>& keys) {
  ghost.history.state = kRecalled;
  keys.push_back(ghost.key);
  for (const int direction : {-1, 1}) {
    BlockKey key = ghost.key;
    std::uint32_t time = ghost.history.last_use;
    for (int length = 0; length < kMaxRun; ++length) {
      key.block += direction;
      UseHistory* next = ghosts_.find(key);
      if (next == nullptr || next->state != kEvicted) break;
      if (next->last_use - std::exchange(time, next->last_use) + kRunUses > 2 * kRunUses) break;
      next->state = kRecalled;
      keys.push_back(key);
    }
  }
}

}  // namespace ff
