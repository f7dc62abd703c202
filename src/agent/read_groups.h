// Reads of several blocks that are answered as one, with no data: the program then copies the
// blocks out of its cache. A long batch is made of these.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/job.h"

namespace ff {

class ReadGroups {
 public:
  [[nodiscard]] bool has_room(const Job& job, std::size_t reads) const {
    const auto awaited = awaited_.find(job.id);
    return (awaited == awaited_.end() ? 0 : awaited->second) + reads <=
           CacheLayout::most_grouped_blocks(job.cache.layout().capacity());
  }
  // Returns the token for its reads, which are marked `is_grouped`.
  std::uint64_t begin(const Job& job, std::uint64_t token, std::size_t reads) {
    awaited_[job.id] += reads;
    groups_[++last_] = {token, reads, reads};
    return last_;
  }

  // Ends any read of a block. The program learns of a grouped read's failure by reading the block
  // again by itself, unless the time for that is up.
  void answer(Job& job, const Operation& read, ff_status status, Bytes data) {
    if (!read.is_grouped) return job.port.complete(read.token, status, data);
    Group& group = groups_.at(read.token);
    if (status == FF_TIMEOUT) group.status = status;
    if (--group.reads_left != 0) return;
    job.port.complete(group.token, group.status, {});
    if ((awaited_[job.id] -= group.reads) == 0) awaited_.erase(job.id);
    groups_.erase(read.token);
  }

 private:
  struct Group {
    std::uint64_t token = 0;
    std::size_t reads = 0;
    std::size_t reads_left = 0;
    ff_status status = FF_OK;
  };

  absl::flat_hash_map<std::uint64_t, Group> groups_;
  absl::flat_hash_map<JobId, std::size_t> awaited_;  // The reads of its groups.
  std::uint64_t last_ = 0;
};

}  // namespace ff
