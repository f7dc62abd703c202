#pragma once

#include <sys/mman.h>

#include <algorithm>

#include "base/memory_map.h"
#include "base/types.h"

namespace ff {

// Has the kernel provide the pages that a growing store will need next. Otherwise the write that
// first touches a huge page waits for it to be zeroed, under the lock that every read needs.
class PageWarmer {
 public:
  explicit PageWarmer(std::size_t most_reserve_bytes) : most_reserve_bytes_(most_reserve_bytes) {}

  // `unused` is the end of the store's memory that it has never used. Returns when to call again.
  Nanos warm(std::span<std::byte> unused, Nanos now) {
    if (start_ == nullptr) start_ = warm_end_ = last_seen_ = unused.data();
    if (std::exchange(last_seen_, unused.data()) != unused.data()) grew_at_ = now;
    const std::byte* wanted_end = unused.data() + reserve_bytes(unused);
    warm_end_ = std::max(warm_end_, unused.data());
    if (warm_end_ >= wanted_end) return now - grew_at_ < kRestNs ? kMillisecond : kRestNs;
    const std::size_t bytes = std::min<std::size_t>(wanted_end - warm_end_, kStepBytes);
    const std::size_t skew = reinterpret_cast<std::uintptr_t>(warm_end_) % MemoryMap::page_bytes();
    // If it fails, the write faults as usual.
    madvise(warm_end_ - skew, bytes + skew, MADV_POPULATE_WRITE);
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
    return std::min({used_bytes, most_reserve_bytes_, unused.size()});
  }

  static constexpr std::size_t kStepBytes = std::size_t{2} << 20;
  static constexpr Nanos kRestNs = 25 * kMillisecond;

  std::size_t most_reserve_bytes_;
  std::byte* start_ = nullptr;
  std::byte* last_seen_ = nullptr;
  std::byte* warm_end_ = nullptr;
  Nanos grew_at_ = 0;
};

}  // namespace ff
