// Thousands of requests may be under way, and each transfer has a deadline. Begun together, they
// would share the link until all had missed it.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <condition_variable>
#include <list>

#include "mount/patience.h"

namespace ff::mount {

// Thread-safe.
class TransferTurns {
 public:
  // Calls `transfer` once all that came before have begun, and those under way leave room for it.
  void run(std::uint64_t size_bytes, const auto& transfer) {
    const std::uint64_t bytes = std::min(size_bytes, kMostCountedBytes);
    begin(bytes);
    const absl::Cleanup end = [&] {
      const std::scoped_lock lock(mutex_);
      free_bytes_ += bytes;
      wake_first();
    };
    transfer();
  }

 private:
  // A longer transfer goes in parts, each with a deadline of its own.
  static constexpr std::uint64_t kMostCountedBytes = 1 << 20;
  static constexpr std::uint64_t kMostBytesUnderWay = 32 * kMostCountedBytes;

  void begin(std::uint64_t bytes) {
    std::unique_lock lock(mutex_);
    const auto place = line_.emplace(line_.end());
    const absl::Cleanup leave = [&] {
      if (!lock.owns_lock()) lock.lock();
      line_.erase(place);
      wake_first();
    };
    const auto may_begin = [&] { return place == line_.begin() && bytes <= free_bytes_; };
    while (!may_begin()) {
      lock.unlock();
      const auto next_check = Patience::next_check();
      lock.lock();
      place->wait_until(lock, next_check, may_begin);
    }
    free_bytes_ -= bytes;
  }

  void wake_first() {
    if (!line_.empty()) line_.front().notify_one();
  }

  std::mutex mutex_;
  std::uint64_t free_bytes_ = kMostBytesUnderWay;
  std::list<std::condition_variable> line_;
};

}  // namespace ff::mount
