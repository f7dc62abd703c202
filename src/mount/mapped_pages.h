// Reads pass the kernel's cache by, but mmap can't. This counts the pages that the kernel has been
// given, and has it drop the oldest once they are too many.
//
// A program that advises further ahead than that, as Polars does, would lose each page just before
// its use, and then fault them in one by one. While that happens, the job's cache lends room.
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
    bool is_of_draft = false;
    bool is_empty = false;  // Its read was refused.
  };
  // Sets how much the job's cache lends, and returns how much it does. It never throws.
  using Lender = std::function<std::uint64_t(std::uint64_t bytes)>;

  // `drop` waits for the range's reads, so it runs on a thread that answers none.
  MappedPages(std::uint64_t own_bytes, Lender lend, std::function<void(const Range&)> drop);

  void add(const Range& range);
  // While reads are still answered, since a drop may be waiting for one. It drops drafts' pages,
  // which makes the kernel hand over those that mappings have changed.
  void stop();

 private:
  void run(const std::stop_token& stop);
  // These need the mutex, and release it for their calls.
  void drop_oldest(std::unique_lock<std::mutex>& lock);
  void borrow(std::uint64_t bytes, std::unique_lock<std::mutex>& lock, const std::stop_token& stop);

  const std::uint64_t own_bytes_;
  const Lender lend_;
  const std::function<void(const Range&)> drop_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<Range> ranges_;
  std::uint64_t bytes_ = 0;
  std::uint64_t borrowed_bytes_ = 0;
  std::chrono::steady_clock::time_point last_filled_at_;
  // Since the loan was last reviewed:
  std::deque<Range> dropped_advice_;  // The latest.
  int refaults_ = 0;                  // Of those.
  std::jthread thread_;
};

}  // namespace ff::mount
