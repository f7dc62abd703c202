// Bounds the bytes of writes that a node has on their way to each server, far below what would make
// the link close. Each tenant has its own window on each lane, so none waits for another's writes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/machine.h"

namespace ff {

class WriteWindows {
 public:
  struct Key {
    ServerId server = kNoServer;
    TenantId tenant = 0;
    Lane lane = Lane::kDemand;

    bool operator==(const Key&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.server, key.tenant, key.lane);
    }
  };

  // False, and the write is queued, unless a part of it may be sent now.
  bool admit(const Key& key, std::uint64_t write) {
    Window& window = windows_[key];
    if (window.queue.empty() && has_room(key, window)) return true;
    window.queue.push_back(write);
    return false;
  }
  void take(const Key& key, std::size_t bytes) {
    windows_[key].bytes += bytes;
    server_bytes_[key.server] += bytes;
  }
  void give_back(const Key& key, std::size_t bytes) {
    Window& window = windows_[key];
    window.bytes -= bytes;
    server_bytes_[key.server] -= bytes;
    if (!window.queue.empty()) opened_.push_back(key);
  }

  [[nodiscard]] bool may_have_turn() const { return !opened_.empty(); }
  // Takes a write out of a queue that has room for it. It may have ended since.
  std::optional<std::pair<Key, std::uint64_t>> next_turn() {
    for (; !opened_.empty(); opened_.pop_front()) {
      Window& window = windows_[opened_.front()];
      if (window.queue.empty() || !has_room(opened_.front(), window)) continue;
      const std::uint64_t write = window.queue.front();
      window.queue.pop_front();
      return std::pair(opened_.front(), write);
    }
    return std::nullopt;
  }

 private:
  // Fills 25 Gb/s at a round trip of 2.7 ms.
  static constexpr std::size_t kWindowBytes = std::size_t{8} << 20;
  // Beyond this, each window has room for one message.
  static constexpr std::size_t kServerBytes = std::size_t{32} << 20;

  struct Window {
    std::size_t bytes = 0;
    std::deque<std::uint64_t> queue;
  };

  [[nodiscard]] bool has_room(const Key& key, const Window& window) const {
    return window.bytes == 0 ||
           (window.bytes < kWindowBytes && server_bytes_[key.server] < kServerBytes);
  }

  absl::flat_hash_map<Key, Window> windows_;
  std::vector<std::size_t> server_bytes_ = std::vector<std::size_t>(kMaxServers);
  std::deque<Key> opened_;
};

}  // namespace ff
