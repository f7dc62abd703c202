// A write with RWF_NOAPPEND comes with its descriptor's O_APPEND all the same. Only its offset
// tells it from an append, which the kernel puts at the end of the file as it last heard of it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>

namespace ff::mount {

// The sizes that the kernel may have for one inode. It drops a reply that a write has overtaken, so
// there can be several. Thread-safe.
class KnownEnds {
 public:
  void note_reply(std::uint64_t size_bytes) {
    const std::scoped_lock lock(mutex_);
    ends_.insert(size_bytes);
  }

  // A creation or O_TRUNC sets the size even if a write has overtaken it.
  void note_opening(const void* handle, std::uint64_t size_bytes) {
    const std::scoped_lock lock(mutex_);
    of_openings_.emplace(handle, size_bytes);
  }

  // A request has come through the handle, so its opening has returned.
  void note_use(const void* handle) {
    const std::scoped_lock lock(mutex_);
    while (const auto opening = of_openings_.extract(handle)) ends_.insert(opening.mapped());
  }

  void note_write(std::uint64_t end) {
    const std::scoped_lock lock(mutex_);
    const auto beyond = ends_.lower_bound(end);
    const auto is_before = [&](const auto& each) { return each.second < end; };
    if (beyond == ends_.begin() && std::ranges::none_of(of_openings_, is_before)) return;
    ends_.erase(ends_.begin(), beyond);
    ends_.insert(end);
  }

  bool contains(std::uint64_t offset) {
    const std::scoped_lock lock(mutex_);
    return ends_.contains(offset) || std::ranges::any_of(of_openings_, [&](const auto& each) {
             return each.second == offset;
           });
  }

 private:
  std::mutex mutex_;
  std::set<std::uint64_t> ends_;
  std::multimap<const void*, std::uint64_t> of_openings_;
};

}  // namespace ff::mount
