#include "bench/drills/actors.h"

#include <algorithm>
#include <numeric>

#include "base/clock.h"
#include "link/link.h"

namespace ff {
namespace {

constexpr std::size_t kHintBatch = 32;
constexpr std::size_t kLeastWaiting = 256;
// Nothing tells a program that a hint was dropped. It looks for overtaken ones this often, and
// gives one up at this age.
constexpr Nanos kSweepNs = 5 * kMillisecond;
constexpr Nanos kOvertakenNs = 20 * kMillisecond;

}  // namespace

Actor::Actor(ReaderSpec spec)
    : reader_(std::move(spec)), random_(std::hash<std::string>{}(reader_.spec().name)) {}

std::uint32_t Actor::random_block() {
  return static_cast<std::uint32_t>(random_.below(reader_.spec().blocks));
}

void Probe::step(Nanos now) {
  const double rate = rate_;
  reader().poll();
  if (rate == 0 || rate == kFlatOut || due_ == 0) due_ = now;
  while (rate > 0 && due_ <= now && reader().pending() < most_under_way_) {
    reader().start(random_block(), due_);
    due_ += static_cast<Nanos>(-std::log1p(-random().unit()) * kSecond / rate);
  }
}

Prefetcher::Prefetcher(ReaderSpec spec)
    : Actor(std::move(spec)), depth_(reader().spec().cache_blocks / 8), cursor_(random_block()) {}

void Prefetcher::step(Nanos now) {
  if (reader().is_away()) {
    reader().come_back();
    now = absences_.back().until = clock_now();
  } else if (reader().poll() == 0 && is_due_to_leave(now)) {
    reader().leave();
    waiting_.clear();
    absences_.push_back({now, kNever});
    return;
  }
  if (take_arrivals(now) >= depth_) dry_periods_.push_back({stepped_at_, now});
  offer(now);
  stepped_at_ = now;
}

bool Prefetcher::is_due_to_leave(Nanos now) const {
  const Nanos period = reconnect_ns_;
  const Nanos came_at = absences_.empty() ? 0 : absences_.back().until;
  return rate_ > 0 && period != kNever && now / period != came_at / period;
}

std::size_t Prefetcher::take_arrivals(Nanos now) {
  std::size_t arrived = 0;
  for (; !waiting_.empty() && reader().is_cached(waiting_.front().block); ++arrived) {
    use(waiting_.front().block, now);
    waiting_.pop_front();
  }
  if (arrived > 0 || waiting_.empty()) swept_at_ = now;
  if (now - swept_at_ >= kSweepNs) arrived += sweep(now);
  if (arrived == 0 && now - arrival_at_ > 2 * kUseWindow) waiting_.clear();  // All were dropped.
  if (arrived > 0 || waiting_.empty()) arrival_at_ = now;
  return arrived;
}

std::size_t Prefetcher::sweep(Nanos now) {
  swept_at_ = now;
  std::size_t arrived = 0;
  std::size_t overtaken = 0;  // Of those that are kept.
  std::size_t kept = 0;
  for (const Hinted hinted : waiting_) {
    if (reader().is_cached(hinted.block)) {
      use(hinted.block, now);
      ++arrived;
      overtaken = kept;
    } else {
      waiting_[kept++] = hinted;
    }
  }
  waiting_.resize(kept);
  for (; overtaken > 0 && now - waiting_.front().at > kOvertakenNs; --overtaken) {
    waiting_.pop_front();
  }
  return arrived;
}

void Prefetcher::use(std::uint32_t block, Nanos now) {
  uses_owed_ += accuracy_;
  if (uses_owed_ < 1 || reader().pending() == FF_MAX_PENDING) return;
  uses_owed_ -= 1;
  reader().start(block, now);
}

void Prefetcher::offer(Nanos now) {
  const std::size_t limit = std::max(depth_, kLeastWaiting);
  const double elapsed = static_cast<double>(now - stepped_at_ + 1) / kSecond;
  hints_owed_ = rate_ == 0 ? 0 : std::min<double>(hints_owed_ + rate_ * elapsed, 8 * kHintBatch);
  for (; hints_owed_ >= kHintBatch && waiting_.size() + kHintBatch <= limit;
       hints_owed_ -= kHintBatch) {
    batch_.clear();
    while (batch_.size() < kHintBatch) {
      cursor_ = (cursor_ + 1) % reader().spec().blocks;
      if (reader().is_cached(cursor_)) continue;
      batch_.push_back(cursor_);
      waiting_.push_back({cursor_, now});
    }
    reader().hint(batch_);
  }
}

void SerialJob::step(Nanos now) {
  if (reader().pending() == 0) {
    if (now < thinking_until_) return;
    const auto block = next_block(now);
    if (!block) return;
    reader().start(*block, clock_now());
  }
  if (reader().poll() > 0) return;
  ++progress_;
  thinking_until_ = now + think_ns_;
}

void SerialJob::hint_run(std::uint32_t first, std::uint32_t count) {
  if (!hinting_) return;
  std::vector<std::uint64_t> blocks(count);
  std::iota(blocks.begin(), blocks.end(), first);
  reader().hint(blocks);
}

}  // namespace ff
