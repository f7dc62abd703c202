// Each job learns how soon its blocks are used again, and evicts the least promising of a small
// sample. A block counts for less in a region whose fetches are mostly prefetched in time. These
// rules come first:
// - A prefetched block waits on probation for its first use. Probation takes from 1/64 to 1/8 of a
//   large cache, and up to a third of a small one, as it pays. Wrong guesses don't flush the cache.
// - While almost every new block is one that was never seen, the newest that was used once goes. A
//   scan leaves the hot set in place, and a loop keeps a fixed part of itself.
// - A block that keeps coming back soon goes last. A small hot set survives an incast.
// - While due blocks are being fetched, those that the pass has read go first. They are not needed
//   before the next pass.
//
// It takes 100 bytes for each cached block, and 20 KB a job.
#include "cache/eviction_learned.h"

#include "base/expect.h"

namespace ff {
namespace {

constexpr std::uint32_t kBurst = 16;  // A scan reads a block once for each row in it.
constexpr float kMemory = 128;        // For each frame: the time in which a count fades by half.
constexpr std::uint32_t kGhostsPerFrame = 4;
constexpr std::uint32_t kUsesPerLesson = 2;
// The blocks of a run all have one history. Taken as so many examples, each run would have the
// model forget all others, and keep what is being read now in place of what is read often. So a
// cache's worth of them teaches this often, which is still enough to learn a loop in one pass.
constexpr std::uint32_t kLessonsOfRunsPerCache = 1000;

constexpr std::uint32_t kFirstProbation = 256;
constexpr int kProbationForLoss = 32;  // Added when a block is read just after it was pushed out.
// One is earned by each use. So a flood of wrong guesses can't outrun the model's learning.
constexpr std::uint32_t kMaxReprieves = 64;

constexpr std::uint32_t kCreditForSecondUse = 16;
constexpr std::uint32_t kCreditForReturn = 2;

constexpr std::uint32_t kSampleFrames = 8;  // In a row, which makes them cheap to read.
constexpr std::uint64_t kMaxBacklog = 32;   // Of a review.
constexpr int kSecondLooks = 4;
constexpr float kUsualScoreStep = 0.01F;
// A hot set that rests during a long scan still counts for more than the scan.
constexpr float kLeastProvenScore = -3;
// For a block that comes back so soon that even LRU would keep it, and is not overdue.
constexpr float kLeastHotScore = 3;
constexpr float kInUseScore = 1000;  // Above any that the model gives.
// A spent frame is worth the due block that will fill it, less this.
constexpr float kSpentDiscount = 0.5F;

}  // namespace

LearnedEviction::LearnedEviction(std::size_t capacity)
    : capacity_(static_cast<std::uint32_t>(capacity)),
      burst_(std::min(capacity_ / 8, kBurst)),
      hot_gap_(ReuseModel::age_bucket(capacity_ * 3 / 4)),
      histories_(capacity),
      arrivals_(capacity),
      queues_(capacity),
      ghosts_(capacity * kGhostsPerFrame),
      probation_least_(std::max({capacity_ / 64, std::min(capacity_ / 8, 64U), 1U})),
      probation_most_(std::max({capacity_ / 8, std::min(capacity_ / 3, 1024U), 1U})),
      probation_limit_(std::clamp(kFirstProbation, probation_least_, probation_most_)),
      pushed_out_(std::max(probation_most_ / 8, 64U)),
      newcomers_(std::bit_ceil(capacity / 16 + kBurst + kMaxBacklog + 2)),
      reviews_{{{burst_}, {burst_ + capacity_ / 64}, {burst_ + capacity_ / 16}}} {}

void LearnedEviction::admit(Frame frame, BlockKey key, Origin origin) {
  file_ghost();
  UseHistory history{.last_use = now_, .group = key.region % UseHistory::kGroups};
  if (UseHistory* ghost = ghosts_.find(key)) history = std::exchange(*ghost, {});
  const bool was_recalled = history.state == kRecalled ||
                            (history.uses == 0 && groups_[history.group].first_pass.has_named(key));
  if (was_recalled && on_the_way_ != 0) --on_the_way_;
  const bool waits = origin == Origin::kPrefetch && !was_recalled;
  history.state = waits ? kProbation : kUnused;
  ++filled_;
  histories_[frame] = history;
  arrivals_[frame] = {key, now_};
  if (waits) queues_.push(kWaiting, frame);
  if (origin != Origin::kDemand) return;
  if (exchange_pushed_out(key, false)) adjust_probation(kProbationForLoss);
  use(frame);
}

void LearnedEviction::touch(Frame frame) {
  if (histories_[frame].state == kProbation && 2 * queues_.size(kWaiting) > probation_limit_) {
    adjust_probation(1);
  }
  use(frame);
}

void LearnedEviction::use(Frame frame) {
  UseHistory& history = histories_[frame];
  const bool is_new = history.state != kUsed;
  if (is_new || now_ - history.last_use > burst_) count_use(frame);
  history.last_use = now_;
  history.state = kUsed;
  if (is_recalling() && is_spent(history)) queues_.push(kSpent, frame);
  if (!is_new) return;
  newcomer(newcomer_count_++) = frame;
  const Frame earlier = newcomer(newcomer_count_ - 1 - burst_);
  if (histories_[earlier].state == kUsed && histories_[earlier].uses <= UseHistory::kOneUse &&
      queues_.queue_of(earlier) != kSpent) {
    queues_.push(kUsedOnce, earlier);
  }
}

void LearnedEviction::count_use(Frame frame) {
  UseHistory& history = histories_[frame];
  const bool is_proven = history.state == kUsed && history.uses > UseHistory::kOneUse;
  if (!is_proven || queues_.size(kSpent) != 0) queues_.erase(frame);
  const std::uint32_t age = now_ - history.last_use;
  const std::uint64_t draw = random_();
  const BlockKey key = arrivals_[frame].key;
  const bool is_in_run = key.bits() == std::exchange(last_used_, key).bits() + 1;
  if (draw % std::max(is_in_run ? capacity_ / kLessonsOfRunsPerCache : 0, kUsesPerLesson) == 0) {
    if (age > burst_) model_.learn(history, now_, true);
    learn_from_idle_block();
  }
  follow_passes(frame);

  if (history.uses == 0) {
    credit_ -= credit_ != 0 ? 1 : 0;
  } else if (history.uses <= UseHistory::kOneUse) {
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
      std::min(static_cast<std::uint32_t>(faded + static_cast<float>(draw >> 48) / (1 << 16)) +
                   UseHistory::kOneUse,
               255U);
  ++now_;
}

// Every block that has a history is drawn at the same rate.
void LearnedEviction::learn_from_idle_block() {
  UseHistory history;
  if (++idle_count_ % (kGhostsPerFrame + 1) == 0) {
    idle_frame_ = idle_frame_ + 1 < capacity_ ? idle_frame_ + 1 : 0;
    history = histories_[idle_frame_];
  } else {
    history = ghosts_.next(idle_ghost_).history;
  }
  if (history.state != kFree && now_ - history.last_use > burst_) {
    model_.learn(history, now_, false);
  }
}

void LearnedEviction::remove(Frame frame) { bury(frame, kNotDue); }

void LearnedEviction::bury(Frame frame, State state) {
  queues_.erase(frame);
  file_ghost();
  unfiled_ = {arrivals_[frame].key, std::exchange(histories_[frame], {})};
  unfiled_.history.state = state;
  --filled_;
  ghosts_.expect(unfiled_.key);
}

void LearnedEviction::file_ghost() {
  if (unfiled_.history.uses == 0) return;
  const float least_age = 2 * static_cast<float>(capacity_);
  ghosts_.add(std::exchange(unfiled_, {}), [&](UseHistory other) {
    const auto uses = static_cast<float>(other.uses);
    if (has_spent_frames() && is_due(other)) return uses;
    return uses / (static_cast<float>(now_ - other.last_use) + least_age);
  });
}

Frame LearnedEviction::evict(Origin incoming) {
  const Frame victim = probation_gives_way(incoming) ? end_probation() : choose_victim();
  bury(victim, kEvicted);
  return victim;
}

// Behind a wanted block there may be a whole probation's worth that came later and are needed
// sooner, and as many again that were asked for as those were used.
Frame LearnedEviction::evict_sparing(Origin incoming, absl::FunctionRef<bool(Frame)> is_wanted) {
  if (!probation_gives_way(incoming) || queues_.size(kWaiting) >= 2 * probation_most_ ||
      !is_wanted(queues_.oldest(kWaiting))) {
    return evict(incoming);
  }
  const Frame victim = choose_victim();
  bury(victim, kEvicted);
  return victim;
}

void LearnedEviction::adjust_probation(int change) {
  probation_limit_ = std::clamp(probation_limit_ + change, probation_least_, probation_most_);
}

bool LearnedEviction::probation_gives_way(Origin incoming) const {
  if (queues_.size(kWaiting) == 0) return false;
  return queues_.size(kWaiting) + (incoming == Origin::kPrefetch ? 1 : 0) > probation_limit_ ||
         now_ - arrivals_[queues_.oldest(kWaiting)].time > 3 * probation_most_;
}

// The oldest block on probation goes, unless the model has found such blocks worth the wait. Even
// then, one that was never used takes no frame from one that was used twice.
Frame LearnedEviction::end_probation() {
  adjust_probation(-1);
  const Frame oldest = queues_.pop(kWaiting);
  exchange_pushed_out(arrivals_[oldest].key, true);
  if (reprieves_ == 0 || is_scanning()) return oldest;
  const Candidate other = weakest();
  if (other.score >= std::min(model_.score(histories_[oldest], now_), kLeastHotScore))
    return oldest;
  if (histories_[oldest].uses == 0 && histories_[other.frame].uses > UseHistory::kOneUse)
    return oldest;
  --reprieves_;
  histories_[oldest].state = kUnused;
  return other.frame;
}

// Returns whether the block was on record as pushed out.
bool LearnedEviction::exchange_pushed_out(BlockKey key, bool is_pushed_out) {
  const std::uint64_t hash = mix(key.bits());
  const auto tag = static_cast<std::uint32_t>(hash) | 1;
  std::uint32_t& entry = pushed_out_[(hash >> 32) * pushed_out_.size() >> 32];
  const bool was = entry == tag;
  if (was || is_pushed_out) entry = is_pushed_out ? tag : 0;
  return was;
}

// One second use is no proof that the scan is over.
bool LearnedEviction::is_scanning() const { return credit_ <= kCreditForSecondUse; }

Frame LearnedEviction::choose_victim() {
  // A new pass makes all of them due at once. They leave the queue over several calls.
  for (std::uint32_t left = 2 * kSampleFrames; left > 0 && queues_.size(kSpent) != 0; --left) {
    if (is_recalling() && is_spent(histories_[queues_.oldest(kSpent)])) break;
    queues_.pop(kSpent);
  }
  if (has_spent_frames()) {
    const Candidate other = weakest();
    return other.score < due_score_ - kSpentDiscount ? other.frame : queues_.oldest(kSpent);
  }
  if (is_scanning() && queues_.size(kUsedOnce) != 0) return queues_.newest(kUsedOnce);
  Candidate victim = weakest();
  // A hot set that was loaded in order can fill whole samples.
  for (int left = kSecondLooks; left > 0 && victim.score >= kLeastHotScore; --left) {
    victim = std::ranges::min(victim, weakest(), {}, &Candidate::score);
  }
  // A sample may hold only frames that are free or on probation.
  while (victim.score == Candidate{}.score) {
    if (queues_.size(kWaiting) != 0) return queues_.oldest(kWaiting);
    victim = weakest();
  }
  return victim.frame;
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
  const float good_enough = std::min(usual_score_, kLeastHotScore - 1);
  for (Review& review : reviews_) {
    if (&review != reviews_.data() && first.score <= good_enough) break;
    if (const std::optional<Frame> frame = next_of(review)) consider(*frame);
  }
  for (Frame& start : samples_) {
    if (first.score <= good_enough) break;
    const Frame end = std::min(start + kSampleFrames, capacity_);
    for (Frame frame = start; frame < end; ++frame) consider(frame);
    start = static_cast<Frame>((random_() >> 32) * capacity_ >> 32) / kSampleFrames * kSampleFrames;
    expect_read(&histories_[start]);
    expect_read(&histories_[std::min(start + kSampleFrames, capacity_) - 1]);
  }
  usual_score_ += first.score > usual_score_ ? kUsualScoreStep : -kUsualScoreStep;
  runner_up_ = second.frame;
  return first;
}

std::optional<Frame> LearnedEviction::next_of(Review& review) {
  if (review.next + review.lag >= newcomer_count_) return std::nullopt;
  const std::uint64_t due = newcomer_count_ - review.lag;
  review.next = std::max(review.next, due - std::min(due, kMaxBacklog));
  return newcomer(review.next++);
}

inline LearnedEviction::Candidate LearnedEviction::judge(Frame frame) const {
  const UseHistory history = histories_[frame];
  if (history.state < kUnused) return {frame};
  const std::uint32_t age = now_ - history.last_use;
  if (age < burst_ && history.state == kUsed) return {frame, kInUseScore - static_cast<float>(age)};
  if (has_spent_frames() && (is_due(history) || is_spent(history))) return {frame, kInUseScore};
  const float score = model_.score(history, now_) - groups_[history.group].discount();
  if (history.uses <= UseHistory::kOneUse) return {frame, score};
  const bool is_hot = history.uses > 2 * UseHistory::kOneUse && history.gap <= hot_gap_ &&
                      ReuseModel::age_bucket(age) <= history.gap + 1U;
  return {frame, std::max(score, is_hot ? kLeastHotScore : kLeastProvenScore)};
}

}  // namespace ff
