#include "cache/eviction_learned.h"

namespace ff {
namespace {

constexpr std::uint32_t kFirstProbation = 256;
// One is earned by each use. So a flood of wrong guesses can't outrun the model's learning.
constexpr std::uint32_t kMaxReprieves = 64;
constexpr std::uint32_t kBurst = 16;  // A scan reads a block once for each row in it.
constexpr float kMemory = 128;        // For each frame: the time in which a count fades by half.
constexpr std::uint32_t kGhostsPerFrame = 4;
constexpr std::uint32_t kCreditForSecondUse = 16;
constexpr std::uint32_t kCreditForReturn = 2;
constexpr std::uint64_t kMaxBacklog = 32;  // Of a review.
// A hot set that rests during a long scan still counts for more than the scan.
constexpr float kLeastProvenScore = -3;
constexpr float kNeverScore = 1000;  // Above any that the model gives.

}  // namespace

LearnedEviction::LearnedEviction(std::size_t capacity)
    : capacity_(static_cast<std::uint32_t>(capacity)),
      burst_(std::min(capacity_ / 8, kBurst)),
      histories_(capacity),
      arrivals_(capacity),
      ghosts_(capacity * kGhostsPerFrame / kWays + 1),
      queues_(capacity),
      probation_least_(std::max({capacity_ / 64, std::min(capacity_ / 8, 64U), 1U})),
      probation_most_(std::max({capacity_ / 8, std::min(capacity_ / 3, 1024U), 1U})),
      probation_limit_(std::clamp(kFirstProbation, probation_least_, probation_most_)),
      newcomers_(std::bit_ceil(capacity / 16 + kBurst + kMaxBacklog + 2)),
      reviews_{{{burst_}, {burst_ + capacity_ / 64}, {burst_ + capacity_ / 16}}} {}

void LearnedEviction::admit(Frame frame, BlockKey key, Origin origin) {
  file_ghost();
  const std::uint32_t set = ghost_set_of(key);
  UseHistory history{.last_use = now_, .tag = static_cast<std::uint32_t>(mix(key.bits()) & 4095)};
  for (UseHistory& ghost : ghosts_[set].ghosts) {
    if (ghost.tag == history.tag && ghost.uses != 0) history = std::exchange(ghost, {});
  }
  history.group = key.region % UseHistory::kGroups;
  history.state = origin == Origin::kDemand ? kUnused : kProbation;
  histories_[frame] = history;
  arrivals_[frame] = {set, now_};
  if (origin == Origin::kPrefetch) return queues_.push(kWaiting, frame);
  use(frame);
}

void LearnedEviction::touch(Frame frame) {
  if (histories_[frame].state == kProbation) {
    if (2 * queues_.size(kWaiting) > probation_limit_) adjust_probation(1);
    queues_.erase(frame);
  }
  use(frame);
}

void LearnedEviction::use(Frame frame) {
  UseHistory& history = histories_[frame];
  const bool is_new = history.state != kUsed;
  if (history.uses == 0 || now_ - history.last_use > burst_ || is_new) count_use(frame);
  history.last_use = now_;
  history.state = kUsed;
  if (!is_new) return;
  newcomer(newcomer_count_++) = frame;
  const Frame earlier = newcomer(newcomer_count_ - 1 - burst_);
  if (histories_[earlier].state == kUsed && histories_[earlier].uses <= UseHistory::kOneUse) {
    queues_.push(kUsedOnce, earlier);
  }
}

void LearnedEviction::count_use(Frame frame) {
  UseHistory& history = histories_[frame];
  const std::uint32_t age = now_ - history.last_use;
  if (age > burst_) model_.learn(history, now_, true);
  learn_from_idle_blocks();

  if (history.uses == 0) {
    credit_ -= credit_ != 0 ? 1 : 0;
  } else if (history.uses <= UseHistory::kOneUse) {
    queues_.erase(frame);
    credit_ += kCreditForSecondUse;
  } else if (history.state != kUsed) {
    credit_ += kCreditForReturn;
  }
  credit_ = std::min(credit_, kCreditForSecondUse + capacity_ / 128 + 8);
  reprieves_ = std::min(reprieves_ + 1, kMaxReprieves);

  const float memory = kMemory * static_cast<float>(capacity_);
  const float faded =
      static_cast<float>(history.uses) * memory / (memory + static_cast<float>(age));
  history.gap = history.uses == 0 ? 0 : std::max(ReuseModel::age_bucket(age), 1U);
  history.uses =
      std::min(static_cast<std::uint32_t>(faded + random_.unit()) + UseHistory::kOneUse, 255U);
  ++now_;
}

// Every block that has a history is drawn at the same rate.
void LearnedEviction::learn_from_idle_blocks() {
  UseHistory history;
  if (random_.below(kGhostsPerFrame + 1) == 0) {
    history = histories_[idle_frame_ = idle_frame_ + 1 < capacity_ ? idle_frame_ + 1 : 0];
  } else {
    idle_ghost_ = idle_ghost_ + 1 < ghosts_.size() * kWays ? idle_ghost_ + 1 : 0;
    history = ghosts_[idle_ghost_ / kWays].ghosts[idle_ghost_ % kWays];
  }
  if (history.state != kFree && now_ - history.last_use > burst_) {
    model_.learn(history, now_, false);
  }
}

void LearnedEviction::remove(Frame frame) {
  queues_.erase(frame);
  file_ghost();
  unfiled_ = histories_[frame];
  unfiled_set_ = arrivals_[frame].ghost_set;
  __builtin_prefetch(&ghosts_[unfiled_set_], 1);
  histories_[frame].state = kFree;
}

Frame LearnedEviction::evict(Origin incoming) {
  const Frame victim = probation_gives_way(incoming) ? end_probation() : choose_victim();
  remove(victim);
  return victim;
}

// The oldest block on probation goes, unless the model has found such blocks worth the wait.
Frame LearnedEviction::end_probation() {
  adjust_probation(-1);
  const Frame oldest = queues_.pop(kWaiting);
  if (reprieves_ == 0 || is_scanning()) return oldest;
  const Candidate other = weakest();
  if (other.score >= model_.score(histories_[oldest], now_)) return oldest;
  --reprieves_;

  histories_[oldest].state = kUnused;
  return other.frame;
}

Frame LearnedEviction::choose_victim() {
  if (is_scanning() && queues_.size(kUsedOnce) != 0) return queues_.newest(kUsedOnce);
  Candidate victim = weakest();
  // A sample may hold only frames that are free or on probation.
  while (victim.score == Candidate{}.score) {
    if (queues_.size(kWaiting) != 0) return queues_.oldest(kWaiting);
    victim = weakest();
  }
  return victim.frame;
}

// One second use is no proof, since a new block may share its tag with a ghost.
bool LearnedEviction::is_scanning() const { return credit_ <= kCreditForSecondUse; }

void LearnedEviction::adjust_probation(int change) {
  probation_limit_ = std::clamp(probation_limit_ + change, probation_least_, probation_most_);
}

bool LearnedEviction::probation_gives_way(Origin incoming) const {
  if (queues_.size(kWaiting) == 0) return false;
  return queues_.size(kWaiting) + (incoming == Origin::kPrefetch ? 1 : 0) > probation_limit_ ||
         now_ - arrivals_[queues_.oldest(kWaiting)].time > 3 * probation_most_;
}

LearnedEviction::Candidate LearnedEviction::weakest() {
  Candidate first = judge(runner_up_);
  Candidate second;
  const auto consider = [&](Frame frame) {
    const Candidate candidate = judge(frame);
    if (candidate.score >= second.score || frame == first.frame) return;
    second = candidate;
    if (second.score < first.score) std::swap(first, second);
  };
  for (Review& review : reviews_) {
    if (const std::optional<Frame> frame = next_of(review)) consider(*frame);
  }
  for (Frame& first_frame : samples_) {
    const Frame end = std::min(first_frame + kWays, capacity_);
    for (Frame frame = first_frame; frame < end; ++frame) consider(frame);
    first_frame = static_cast<Frame>((random_() >> 32) * capacity_ >> 32) / kWays * kWays;
    __builtin_prefetch(&histories_[first_frame]);
    __builtin_prefetch(&histories_[std::min(first_frame + kWays, capacity_) - 1]);
  }
  runner_up_ = second.frame;
  return first;
}

std::optional<Frame> LearnedEviction::next_of(Review& review) {
  if (review.next + review.lag >= newcomer_count_) return std::nullopt;

  const std::uint64_t due = newcomer_count_ - review.lag;
  review.next = std::max(review.next, due - std::min<std::uint64_t>(due, kMaxBacklog));
  return newcomer(review.next++);
}

LearnedEviction::Candidate LearnedEviction::judge(Frame frame) const {
  const UseHistory history = histories_[frame];
  if (history.state < kUnused) return {frame};
  const std::uint32_t age = now_ - history.last_use;
  if (age < burst_ && history.state == kUsed) return {frame, kNeverScore - static_cast<float>(age)};
  const float score = model_.score(history, now_);
  return {frame, history.uses > UseHistory::kOneUse ? std::max(score, kLeastProvenScore) : score};
}

void LearnedEviction::file_ghost() {
  if (unfiled_.uses == 0) return;
  UseHistory* dimmest = ghosts_[unfiled_set_].ghosts.data();
  float least = std::numeric_limits<float>::infinity();
  for (UseHistory& ghost : ghosts_[unfiled_set_].ghosts) {
    const float promise =
        static_cast<float>(ghost.uses) /
        (static_cast<float>(now_ - ghost.last_use) + 2 * static_cast<float>(capacity_));
    dimmest = promise < least ? &ghost : dimmest;
    least = std::min(least, promise);
  }
  *dimmest = std::exchange(unfiled_, {});
}

std::uint32_t LearnedEviction::ghost_set_of(BlockKey key) const {
  return static_cast<std::uint32_t>((mix(key.bits()) >> 32) * ghosts_.size() >> 32);
}

}  // namespace ff
