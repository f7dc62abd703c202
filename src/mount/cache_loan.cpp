#include "mount/cache_loan.h"

#include <algorithm>
#include <cmath>

namespace ff::mount {
namespace {

// A loan is of so many parts of the local bytes. The cache has 14, and keeps one for prefetches.
constexpr std::uint64_t kParts = 16;
constexpr std::uint64_t kMostLentParts = 13;
// An agent that has started again knows of no loan.
constexpr std::chrono::seconds kRenewalPeriod{1};

}  // namespace

CacheLoan::CacheLoan(std::uint64_t local_bytes, Lender lender, Borrower borrower)
    : local_bytes_(local_bytes),
      lender_(std::move(lender)),
      borrower_(std::move(borrower)),
      thread_(std::bind_front(&CacheLoan::run, this)) {}

void CacheLoan::note_borrowers_use(std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  note_use(borrowers_use_, bytes);
}

void CacheLoan::note_lenders_use(std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  note_use(lenders_use_, bytes);
}

void CacheLoan::note_use(double& use, std::size_t bytes) {
  const double part = static_cast<double>(bytes) / static_cast<double>(local_bytes_);
  const double fading = std::exp2(-part);
  borrowers_use_ *= fading;
  lenders_use_ *= fading;
  use += part;
  if (wanted_bytes() != asked_bytes_) has_changed_.notify_one();
}

// It stays two parts ahead of what is held, and a change of one part isn't worth taking back.
std::uint64_t CacheLoan::wanted_bytes() const {
  const std::uint64_t part_bytes = local_bytes_ / kParts;
  const std::uint64_t held = borrower_.held_bytes();
  if (held == 0) return 0;
  const double share = borrowers_use_ / (borrowers_use_ + lenders_use_ + 1e-9);
  const auto by_use = static_cast<std::uint64_t>(std::max(std::ceil(share * kMostLentParts), 1.0));
  const std::uint64_t parts = std::min(held / part_bytes + 2, by_use);
  return (parts + 1) * part_bytes == asked_bytes_ ? asked_bytes_ : parts * part_bytes;
}

// The pages go before their room does.
void CacheLoan::run(const std::stop_token& stop) {
  const auto is_outdated = [&] { return wanted_bytes() != asked_bytes_; };
  std::unique_lock lock(mutex_);
  for (bool has_no_loan = true;;) {
    has_no_loan ? has_changed_.wait(lock, stop, is_outdated)
                : has_changed_.wait_for(lock, stop, kRenewalPeriod, is_outdated);
    if (stop.stop_requested()) return;
    const std::uint64_t asked = asked_bytes_ = wanted_bytes();
    lock.unlock();
    if (asked < bytes_) borrower_.shrink(bytes_ = asked);
    const auto lent = lender_(asked);
    if (lent) borrower_.shrink(bytes_ = std::min(*lent, asked));
    has_no_loan = lent && asked == 0;
    lock.lock();
  }
}

}  // namespace ff::mount
