// The kernel sends a file's release once its last descriptor and mapping have gone, and lets the
// program go on meanwhile. A release may publish the file or free a lock. So that the program's
// next request doesn't overtake it on another thread, releases are noted as they are read.
#pragma once

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <set>
#include <shared_mutex>

#include "mount/open_file.h"

namespace ff::mount {

// Thread-safe.
class Releases {
 public:
  // As read(2), for a device that doesn't block.
  ssize_t read_request(int device, void* buffer, std::size_t size) {
    const std::shared_lock reading(reading_);
    const ssize_t got = read(device, buffer, size);
    const auto* header = static_cast<const fuse_in_header*>(buffer);
    if (got > 0 && header->opcode == FUSE_RELEASE) {
      const std::uint64_t handle = reinterpret_cast<const fuse_release_in*>(header + 1)->fh;
      const std::scoped_lock lock(mutex_);
      unfinished_.insert(reinterpret_cast<const OpenFile*>(handle));
    }
    return got;
  }

  // Those who wait know it by its identities until now, and must then find that it holds none.
  void finish(OpenFile* file) {
    const std::scoped_lock lock(mutex_);
    file->identity.reset();
    file->lockable.reset();
    file->unsealed_region.reset();
    unfinished_.erase(file);
    finished_.notify_all();
  }

  // Waits for those that matter, of all that the kernel sent before the caller's request.
  void await(const std::function<bool(const OpenFile*)>& matters) {
    std::unique_lock all_are_noted(reading_);
    std::unique_lock lock(mutex_);
    all_are_noted.unlock();
    while (std::ranges::any_of(unfinished_, matters)) {
      finished_.wait_until(lock, Patience::next_check());
    }
  }

 private:
  std::shared_mutex reading_;  // Shared from the reading of a request until it has been noted.
  std::mutex mutex_;
  std::condition_variable finished_;
  std::set<const OpenFile*> unfinished_;
};

}  // namespace ff::mount
