// The part of LearnedEviction that trades the blocks which a pass has read for those it has not.
// Each of those is sure to be read, so a cache that is kept full of them hits more often, and
// fetches no more.
#include "cache/eviction_learned.h"
#include <cmath>

#include "base/knobs.h"
namespace ff {
namespace {

constexpr std::uint32_t kRecallUses = 1024;
constexpr std::size_t kSpentReserve = 16;  // Frames that are left for misses.
constexpr std::size_t kChunk = 8;          // Requests are cheaper several at a time.
constexpr std::size_t kGhostsPerCall = 64;
constexpr std::uint32_t kUsesOnTheWay = 32;
constexpr std::uint32_t kMaxCaches = 12;  // The largest region for a first pass, in caches.
constexpr int kMaxRun = 16;               // To either side.
constexpr std::uint32_t kRunUses = 8;  // Neighbours that were read this close together are a run.

}  // namespace

void LearnedEviction::follow_passes(Frame frame) {
  const UseHistory history = histories_[frame];
  Group& group = groups_[history.group];
  if (history.state != kUsed)
    group.foreseen += ((history.state == kProbation ? 1.0F : 0.0F) - group.foreseen) / 64;
  group.worth = KF("GW",0.6) * std::log((1 - group.foreseen + KF("GP",0.2)) / (1 + KF("GP",0.2)));
  if (is_seldom_used(history)) {
    if (group.passes.note_use(history, now_, capacity_)) unsearched_ = ghosts_.size();
    group.first_pass.note_use(arrivals_[frame].key, history.uses != 0,
                              std::size_t{capacity_} * kMaxCaches);
    if (group.first_pass.holds() && group.is_hard_to_predict()) first_pass_group_ = history.group;
  }
  if (!is_recalling()) return;
  --recall_uses_left_;
  // Some are never fetched, being cached already, or dropped.
  if (now_ % kUsesOnTheWay == 0) on_the_way_ /= 2;
}

bool LearnedEviction::is_seldom_used(UseHistory history) const {
  return history.gap == 0 || history.gap >= ReuseModel::age_bucket(capacity_ / 8);
}

bool LearnedEviction::is_spent(UseHistory history) const {
  const Group& group = groups_[history.group];
  if (history.state != kUsed || !group.is_hard_to_predict()) return false;
  const bool in_pass = group.passes.holds() && group.passes.is_in_this_pass(history.last_use);
  return (in_pass || group.first_pass.holds()) && is_seldom_used(history);
}

bool LearnedEviction::is_due(UseHistory history) const {
  if (history.uses != 0) return groups_[history.group].passes.is_due(history.last_use);
  return history.state == kUnused && groups_[history.group].first_pass.holds();
}

std::size_t LearnedEviction::room_for_due() const {
  const std::size_t frames = capacity_ - filled_ + queues_.size(kSpent);
  return frames - std::min(frames, on_the_way_ + burst_ + kSpentReserve);
}

void LearnedEviction::take_due(std::vector<BlockKey>& keys) {
  recall_uses_left_ = kRecallUses;
  if (room_for_due() < kChunk) return;
  if (Group& group = groups_[first_pass_group_]; group.is_hard_to_predict())
    take_unread(group.first_pass, keys);
  for (std::size_t seen = 0; seen < kGhostsPerCall && unsearched_ != 0; ++seen, --unsearched_) {
    if (room_for_due() == 0) return;
    GhostTable::Ghost& ghost = ghosts_.next(due_hand_);
    if (ghost.history.state != kEvicted || !is_due(ghost.history) ||
        !groups_[ghost.history.group].is_hard_to_predict())
      continue;
    due_score_ += (model_.score(ghost.history, now_) - due_score_) / 32;
    const std::size_t before = keys.size();
    recall_run(ghost, keys);
    on_the_way_ += keys.size() - before;
    unsearched_ = ghosts_.size();
  }
}

void LearnedEviction::take_unread(FirstPass& pass, std::vector<BlockKey>& keys) {
  // Beyond that it would take blocks whose ghosts are gone for unread.
  if (pass.blocks_read() > ghosts_.size()) return;
  for (std::size_t left = 2 * kChunk; left > 0 && room_for_due() != 0; --left) {
    const std::optional<BlockKey> key = pass.next_block();
    if (!key) return;
    if (ghosts_.find(*key) != nullptr) continue;
    keys.push_back(*key);
    ++on_the_way_;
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
