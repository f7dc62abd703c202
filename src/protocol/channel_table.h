// A job's rings file: its channels, and then a JobRings.
#pragma once

#include "base/stepped_array.h"
#include "protocol/job_rings.h"

namespace ff {

// Thread-safe.
class ChannelTable : public SteppedArray<Channel, kMaxChannels> {
 public:
  static FileDescriptor make_file() {
    return make_shared_file("fairfetch-rings", kBytes + sizeof(JobRings));
  }

  // The descriptor must stay open.
  explicit ChannelTable(int file, Allow allow = {})
      : SteppedArray(file, std::move(allow)),
        rest_(map_shared(file, Sharing::kReadWrite, kBytes)) {}

  [[nodiscard]] JobRings& rings() const { return *reinterpret_cast<JobRings*>(rest_.data()); }

 private:
  MemoryMap rest_;
};

}  // namespace ff
