// Reads of several blocks that are answered as one, with no data: the program then copies the
// blocks out of its cache. A long batch is made of these.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/job.h"

namespace ff {

class ReadGroups {
 public:
  // Returns the token for its reads, which are marked `is_grouped`.
  std::uint64_t begin(std::uint64_t token, std::size_t reads) {
    groups_[++last_] = {token, reads};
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
    groups_.erase(read.token);
  }

 private:
  struct Group {
    std::uint64_t token = 0;
    std::size_t reads_left = 0;
    ff_status status = FF_OK;
  };

  absl::flat_hash_map<std::uint64_t, Group> groups_;
  std::uint64_t last_ = 0;
};

}  // namespace ff
