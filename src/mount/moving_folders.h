// The kernel lets programs work in a folder while it is renamed. A request that had taken its path
// just before would miss its file, or make one under the old name. So those wait for each other.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "mount/patience.h"

namespace ff::mount {

// Thread-safe.
class MovingFolders {
 public:
  using Paths = std::vector<std::string>;
  using Hold = std::shared_ptr<const Paths>;

  // No folder above these paths moves while the result lasts. They are asked for after each wait.
  [[nodiscard]] Hold use(const std::function<Paths()>& current_paths) {
    std::unique_lock lock(mutex_);
    while (true) {
      Paths paths = current_paths();
      const auto has_any = [&](const Paths& folders) { return is_any_within(paths, folders); };
      if (std::ranges::none_of(moving_, has_any)) return add(used_, std::move(paths), lock);
      released_.wait_until(lock, Patience::next_check());
    }
  }

  // No path within these folders is in use while the result lasts.
  [[nodiscard]] Hold clear(Paths folders) {
    std::unique_lock adding(mutex_);
    Hold hold = add(moving_, std::move(folders), adding);
    std::unique_lock lock(mutex_);
    const auto is_inside = [&](const Paths& paths) { return is_any_within(paths, *hold); };
    while (std::ranges::any_of(used_, is_inside)) {
      released_.wait_until(lock, Patience::next_check());
    }
    return hold;
  }

 private:
  static bool is_any_within(const Paths& paths, const Paths& folders) {
    return std::ranges::any_of(paths, [&](const std::string& path) {
      return std::ranges::any_of(folders, [&](const auto& each) { return path.starts_with(each); });
    });
  }

  // It releases the lock, which the end of a hold takes.
  Hold add(std::list<Paths>& all, Paths paths, std::unique_lock<std::mutex>& lock) {
    const auto added = all.insert(all.end(), std::move(paths));
    lock.unlock();
    return {&*added, [this, &all, added](const Paths* /*same*/) {
              const std::scoped_lock ending(mutex_);
              all.erase(added);
              released_.notify_all();
            }};
  }

  std::mutex mutex_;
  std::condition_variable released_;
  std::list<Paths> used_;
  std::list<Paths> moving_;
};

}  // namespace ff::mount
