// A map that forgets what has long gone unused.
#pragma once

#include <cstddef>
#include <utility>

namespace ff::mount {

// It keeps at least the last kLeastKept keys that were used, and at most twice as many.
template <typename Map, std::size_t kLeastKept>
class Recent {
 public:
  // A new key gets what `make` returns. The result lasts until the next call.
  Map::mapped_type& at(const Map::key_type& key, const auto& make) {
    if (const auto found = newer_.find(key); found != newer_.end()) return found->second;
    auto old = older_.extract(key);
    if (newer_.size() >= kLeastKept) older_ = std::exchange(newer_, {});
    return newer_.emplace(key, old ? std::move(old.mapped()) : make()).first->second;
  }

  void erase_keys_if(const auto& matches) {
    for (Map* each : {&newer_, &older_}) {
      erase_if(*each, [&](const auto& entry) { return matches(entry.first); });
    }
  }

 private:
  Map newer_;
  Map older_;
};

}  // namespace ff::mount
