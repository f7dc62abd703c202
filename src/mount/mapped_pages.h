// Reads of files other than Parquet pass the kernel's cache by, but mmap can't. This counts the
// pages that the kernel has been given of those, and has it drop the oldest once they are too many.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "mount/tree.h"

namespace ff::mount {

// Thread-safe.
class MappedPages {
 public:
  struct Range {
    InodeNumber inode = 0;
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;  // 0 is all.
  };

  // `drop` waits for the range's reads, so it runs on a thread that answers none.
  MappedPages(std::uint64_t most_bytes, std::function<void(const Range&)> drop)
      : most_bytes_(most_bytes),
        drop_(std::move(drop)),
        thread_(std::bind_front(&MappedPages::run, this)) {}

  void add(const Range& range) {
    const std::scoped_lock lock(mutex_);
    ranges_.push_back(range);
    bytes_ += range.bytes;
    if (bytes_ > most_bytes_) too_many_.notify_one();
  }
  // What they leave of their room.
  [[nodiscard]] std::uint64_t spare_bytes() const {
    return most_bytes_ - std::min(most_bytes_, bytes_.load());
  }
  // While reads are still answered, since a drop may be waiting for one.
  void stop() { thread_ = {}; }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (too_many_.wait(lock, stop, [&] { return bytes_ > most_bytes_; }) &&
           !stop.stop_requested()) {
      const Range oldest = ranges_.front();
      ranges_.pop_front();
      bytes_ -= oldest.bytes;
      lock.unlock();
      drop_(oldest);
      lock.lock();
    }
  }

  const std::uint64_t most_bytes_;
  const std::function<void(const Range&)> drop_;
  std::mutex mutex_;
  std::condition_variable_any too_many_;
  std::deque<Range> ranges_;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::jthread thread_;
};

}  // namespace ff::mount
