// The kernel splices and maps the pages that it has, and asks the mount nothing. So a thread keeps
// checking that the open versions which have pages may still be read, and has it drop the others'.
#pragma once

#include <map>
#include <set>
#include <thread>

#include "daemon/repeat.h"
#include "mount/store.h"

namespace ff::mount {

// Thread-safe.
class PageWatch {
 public:
  explicit PageWatch(std::function<void(std::uint64_t inode)> drop)
      : drop_(std::move(drop)), thread_([this](const std::stop_token& stop) {
          repeat(kGapNs, stop, [this] { check_all(); });
        }) {}

  // The version is watched while the result lasts.
  [[nodiscard]] std::shared_ptr<const Version> note_opening(std::uint64_t inode,
                                                            const Version& version) {
    const std::scoped_lock lock(mutex_);
    auto opening = openings_[inode].lock();
    if (!opening) openings_[inode] = opening = std::make_shared<Version>(version);
    return opening;
  }
  void note_pages(std::uint64_t inode) {
    const std::scoped_lock lock(mutex_);
    with_pages_.insert(inode);
  }
  void forget(std::uint64_t inode) {
    const std::scoped_lock lock(mutex_);
    with_pages_.erase(inode);
  }

 private:
  static constexpr Nanos kGapNs = 500 * kMillisecond;

  void check_all() {
    std::unique_lock lock(mutex_);
    std::erase_if(openings_, [](const auto& each) { return each.second.expired(); });
    auto watched = openings_;
    std::erase_if(watched, [&](const auto& each) { return !with_pages_.contains(each.first); });
    lock.unlock();
    for (const auto& [inode, opening] : watched) {
      const auto version = opening.lock();
      const ff_status status = version ? ff::check_readable(*(*version)->region().get()) : FF_OK;
      if (status == FF_UNAVAILABLE || status == FF_TIMEOUT) return;
      if (status != FF_NOT_FOUND && status != FF_DENIED) continue;
      forget(inode);
      drop_(inode);
    }
  }

  const std::function<void(std::uint64_t inode)> drop_;
  std::mutex mutex_;
  std::map<std::uint64_t, std::weak_ptr<const Version>> openings_;
  std::set<std::uint64_t> with_pages_;
  std::jthread thread_;
};

}  // namespace ff::mount
