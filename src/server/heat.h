// How many bytes of each shard a server has served, so that controllers can move load.
#pragma once

#include <atomic>
#include <vector>

#include "protocol/cluster_map.h"

namespace ff {

// Any thread may call it.
class Heat {
 public:
  void note(ShardId shard, std::uint64_t bytes) {
    if (shard < bytes_.size()) bytes_[shard].fetch_add(bytes, std::memory_order_relaxed);
  }
  // What was noted since the last call.
  std::uint64_t take(ShardId shard) {
    std::atomic<std::uint64_t>& bytes = bytes_[shard];
    return bytes.load(std::memory_order_relaxed) == 0 ? 0 : bytes.exchange(0);
  }

 private:
  std::vector<std::atomic<std::uint64_t>> bytes_ = decltype(bytes_)(ClusterMap::kMaxShards);
};

}  // namespace ff
