// What a server's save says in place of the blocks of a segment that its disk already has.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace ff {

struct Omission {
  Segment segment;
  // The rest is for when no sound copy is found, so that these blocks read as damaged, and not as
  // zeros.
  Version latest;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> runs;  // A first block, and how many.

  [[nodiscard]] std::uint32_t blocks() const {
    std::uint32_t sum = 0;
    for (const auto& [first, count] : runs) sum += count;
    return sum;
  }
  FF_FIELDS(segment, latest, runs)
};

class OmittedBlocks {
 public:
  explicit OmittedBlocks(const std::vector<Omission>& omissions) {
    for (const auto& [segment, latest, runs] : omissions) {
      firsts_[{segment.shard, {segment.region, segment.last}}] = {segment.region, segment.first};
    }
  }

  [[nodiscard]] bool contains(ShardId shard, BlockKey key) const {
    const auto next = firsts_.lower_bound({shard, key});
    return next != firsts_.end() && next->first.first == shard && next->second <= key;
  }

 private:
  std::map<std::pair<ShardId, BlockKey>, BlockKey> firsts_;  // Of the segments, by their lasts.
};

}  // namespace ff
