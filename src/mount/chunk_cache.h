// Which parts of Parquet files the kernel's page cache holds, and which of them it is to drop.
//
// A file is cut into *extents*: a column chunk, a part of a long one, or the footer. Each begins
// with the page in which the one before it ends. Engines read whole chunks, so a miss brings the
// rest of its extent.
//
// The mount never sees a hit. So once an extent is no longer recent, the kernel drops one page of
// it, its *sentinel*, of which the mount has a copy. A miss there counts as a use of the extent.
// Those that have been used least often go first, and the newest among equals, so that a scan of
// more than fits keeps a part. journal/kernel-page-cache.md compares other rules.
#pragma once

#include <atomic>
#include <limits>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/types.h"

namespace ff::mount {

// Thread-safe, and does no I/O.
class ChunkCache {
 public:
  using FileId = std::uint64_t;
  // It begins at a page.
  struct Range {
    FileId file = 0;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;

    bool operator==(const Range&) const = default;
  };

 private:
  struct File;

 public:
  // How one of the kernel's reads is answered.
  struct Fill {
    Range range;                  // It begins with what was asked for. The rest is to be pushed.
    std::vector<std::byte> copy;  // All of that, or empty if it must be fetched.
    std::shared_ptr<File> file;
    std::size_t first_extent = 0;
    std::size_t end_extent = 0;
  };

  // `local_bytes` sets the length of extents, and how long uses are remembered.
  ChunkCache(std::uint64_t local_bytes, std::uint64_t page_bytes);

  // `cuts` are where its chunks and its footer begin, in order. A file that it has stays as it is.
  void add_file(FileId id, std::uint64_t size_bytes, std::span<const std::uint64_t> cuts);
  // The kernel has dropped all its pages.
  void remove_file(FileId id);

  // Empty if the file has to be added first. A miss of one page goes on to further extents until it
  // has `least_bytes`. None of the fill's extents is dropped until it has ended.
  std::optional<Fill> begin_fill(Range asked, std::uint64_t least_bytes);
  // `bytes` are the first of its range, as far as they could be read.
  void end_fill(const Fill& fill, Bytes bytes);

  // What the kernel must drop so that no more than this is held, but for fills under way.
  std::vector<Range> shrink_to(std::uint64_t most_bytes);

  // With the copies of sentinels.
  [[nodiscard]] std::uint64_t held_bytes() const { return held_bytes_; }

 private:
  enum class State : std::uint8_t { kAbsent, kRecent, kWatched };
  using Rank = std::pair<double, std::int64_t>;  // The lowest goes first.

  struct Extent {
    File* file = nullptr;
    std::uint64_t first_page = 0;
    std::uint64_t end_page = 0;
    std::uint64_t first_held_page = 0;
    // The logarithm of its uses, each of which weighs twice what one of the period before does.
    double uses = -std::numeric_limits<double>::infinity();
    State state = State::kAbsent;
    std::uint32_t fills = 0;  // Under way.
    std::vector<std::byte> sentinel;
    std::list<Extent*>::iterator among_recent;
    Rank rank;  // If it is watched.

    [[nodiscard]] std::uint64_t sentinel_page() const { return first_page + 1; }
  };
  struct File {
    FileId id = 0;
    std::uint64_t size_bytes = 0;
    std::vector<Extent> extents;
  };

  // All these need the mutex.
  void plan_miss(Fill& fill, std::uint64_t page, std::uint64_t least_bytes);
  void use(Extent& extent, std::uint64_t first_page);
  void watch(Extent& extent);
  void evict(Extent& extent);
  void unlist(Extent& extent);
  [[nodiscard]] std::uint64_t bytes_of(const Extent& extent) const;
  // Leaves out the pages that it shares with extents which stay.
  [[nodiscard]] Range pages_to_drop(const Extent& extent) const;
  void forget_absent_files();

  const std::uint64_t page_bytes_;
  const std::uint64_t most_extent_pages_;
  const std::uint64_t period_bytes_;

  std::mutex mutex_;
  std::unordered_map<FileId, std::shared_ptr<File>> files_;
  std::size_t extents_ = 0;  // Of those.
  std::size_t extents_after_forgetting_ = 0;
  std::list<Extent*> recent_;  // The oldest comes first.
  std::map<Rank, Extent*> watched_;
  std::int64_t watchings_ = 0;
  std::uint64_t used_bytes_ = 0;  // Ever.
  std::uint64_t recent_bytes_ = 0;
  std::atomic<std::uint64_t> held_bytes_ = 0;
};

}  // namespace ff::mount
