#pragma once

#include <sys/mman.h>

#include <algorithm>

#include "base/shared_memory.h"
#include "base/types.h"

namespace ff {

// Has the kernel provide the pages that a growing store will need next. Otherwise the write that
// first touches a huge page waits for it to be zeroed, under the lock that every read needs.
class PageWarmer {
 public:
  // `unused` is the end of the store's memory that it has never used. Returns when to call again.
  Nanos warm(std::span<std::byte> unused, Nanos now) {
    if (start_ == nullptr) start_ = warm_end_ = last_seen_ = unused.data();
    if (std::exchange(last_seen_, unused.data()) != unused.data()) grew_at_ = now;
    const std::byte* wanted_end = unused.data() + reserve_bytes(unused);
    warm_end_ = std::max(warm_end_, unused.data());
    if (warm_end_ >= wanted_end) return now - grew_at_ < kRestNs ? kMillisecond : kRestNs;
    const std::size_t bytes = std::min<std::size_t>(wanted_end - warm_end_, kStepBytes);
    madvise(warm_end_, bytes, MADV_POPULATE_WRITE);  // If it fails, the write faults as usual.
    warm_end_ += bytes;
    return 0;
  }

  // Whether the store has used up half of its reserve.
  [[nodiscard]] bool is_behind(std::span<const std::byte> unused) const {
    return start_ != nullptr && warm_end_ < unused.data() + reserve_bytes(unused) / 2;
  }

 private:
  // A small store gets a small reserve.
  [[nodiscard]] std::size_t reserve_bytes(std::span<const std::byte> unused) const {
    const auto used_bytes = static_cast<std::size_t>(unused.data() - start_);
    return std::min({used_bytes, kReserveBytes, unused.size()});
  }

  static constexpr std::size_t kReserveBytes = std::size_t{32} << 20;
  static constexpr std::size_t kStepBytes = std::size_t{2} << 20;
  static constexpr Nanos kRestNs = 25 * kMillisecond;

  std::byte* start_ = nullptr;
  std::byte* last_seen_ = nullptr;
  std::byte* warm_end_ = nullptr;
  Nanos grew_at_ = 0;
};

// Puts a growing store's sums on huge pages, which spares each row's read or write a miss in the
// TLB. A page is asked for only as it is filled in, so that no read waits while one is zeroed.
class SumsWarmer {
 public:
  // Two huge pages' worth, so that a page is there before its first frame is used.
  static constexpr std::uint64_t kFramesAhead = 2 * kHugePage / (kBlockBytes / 32);

  // `wanted` has the sums of all frames that have been used, and of kFramesAhead more. It leaves
  // the first pages small, which are all that a small store needs.
  void warm(std::span<std::byte> wanted) {
    const std::size_t skew = reinterpret_cast<std::uintptr_t>(wanted.data()) % kHugePage;
    if (wanted.size() < 3 * kHugePage || (pages_ + 1) * kHugePage - skew > wanted.size()) return;
    std::byte* const page = &wanted[pages_++ * kHugePage - skew];
    madvise(page, kHugePage, MADV_HUGEPAGE);
    madvise(page, kHugePage, MADV_POPULATE_WRITE);
  }

 private:
  std::size_t pages_ = 1;
};

}  // namespace ff
