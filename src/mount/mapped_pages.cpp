#include "mount/mapped_pages.h"

#include <unistd.h>

#include <set>

namespace ff::mount {
namespace {

constexpr std::size_t kRememberedDrops = 64;
constexpr int kRefaultsToBorrow = 32;
// A loan changes by half of the pages' own bytes at a time, and so ends at half of the local bytes.
constexpr std::uint64_t kMostSteps = 6;
constexpr std::chrono::seconds kReviewPeriod{1};
// All other reads pay for a loan in misses, so it ends soon after the mappings' reads do.
constexpr std::chrono::milliseconds kMostIdleLoan{200};

bool is_advice(const MappedPages::Range& range) {
  return std::cmp_greater(range.bytes, getpagesize());
}

}  // namespace

MappedPages::MappedPages(std::uint64_t own_bytes, Lender lend,
                         std::function<void(const Range&)> drop)
    : own_bytes_(own_bytes),
      lend_(std::move(lend)),
      drop_(std::move(drop)),
      thread_(std::bind_front(&MappedPages::run, this)) {}

void MappedPages::add(const Range& range) {
  const auto has_it = [&](const Range& dropped) {
    return dropped.inode == range.inode && range.offset - dropped.offset < dropped.bytes;
  };
  const std::scoped_lock lock(mutex_);
  if (!is_advice(range) && std::ranges::any_of(dropped_advice_, has_it)) ++refaults_;
  ranges_.push_back(range);
  bytes_ += range.bytes;
  if (!range.is_empty) last_filled_at_ = std::chrono::steady_clock::now();
  if (bytes_ > own_bytes_ + borrowed_bytes_) has_work_.notify_one();
}

void MappedPages::stop() {
  thread_ = {};
  std::set<InodeNumber> drafts;
  std::unique_lock lock(mutex_);
  for (const Range& range : ranges_) {
    if (range.is_of_draft) drafts.insert(range.inode);
  }
  lock.unlock();
  for (const InodeNumber inode : drafts) drop_({inode});
}

void MappedPages::run(const std::stop_token& stop) {
  const std::uint64_t step_bytes = own_bytes_ / 2;
  const auto has_too_many = [&] { return bytes_ > own_bytes_ + borrowed_bytes_; };
  auto review_at = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const auto now = std::chrono::steady_clock::now();
    const std::uint64_t most_bytes = kMostSteps * step_bytes;
    if (refaults_ >= kRefaultsToBorrow && (borrowed_bytes_ < most_bytes || now >= review_at)) {
      borrow(std::min(borrowed_bytes_ + step_bytes, most_bytes), lock, stop);
      review_at = now + kReviewPeriod;
    } else if (borrowed_bytes_ != 0 && now >= last_filled_at_ + kMostIdleLoan) {
      borrow(0, lock, stop);
    } else if (borrowed_bytes_ != 0 && now >= review_at) {
      borrow(borrowed_bytes_ - std::min(borrowed_bytes_, step_bytes), lock, stop);
      review_at = now + kReviewPeriod;
    }
    if (has_too_many()) {
      drop_oldest(lock);
    } else if (borrowed_bytes_ != 0) {
      const auto until = std::min(review_at, last_filled_at_ + kMostIdleLoan);
      has_work_.wait_until(lock, stop, until, has_too_many);
    } else {
      has_work_.wait(lock, stop, has_too_many);
    }
  }
}

void MappedPages::drop_oldest(std::unique_lock<std::mutex>& lock) {
  const Range oldest = ranges_.front();
  ranges_.pop_front();
  bytes_ -= oldest.bytes;
  if (is_advice(oldest)) dropped_advice_.push_back(oldest);
  if (dropped_advice_.size() > kRememberedDrops) dropped_advice_.pop_front();
  lock.unlock();
  drop_(oldest);
  lock.lock();
}

// The pages go before their room does.
void MappedPages::borrow(std::uint64_t bytes, std::unique_lock<std::mutex>& lock,
                         const std::stop_token& stop) {
  borrowed_bytes_ = std::min(borrowed_bytes_, bytes);
  while (bytes_ > own_bytes_ + bytes && !stop.stop_requested()) drop_oldest(lock);
  lock.unlock();
  const std::uint64_t lent_bytes = lend_(bytes);
  lock.lock();
  borrowed_bytes_ = std::min(lent_bytes, bytes);
  dropped_advice_.clear();
  refaults_ = 0;
}

}  // namespace ff::mount
