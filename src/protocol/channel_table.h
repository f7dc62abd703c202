// A job's rings file: its channels, and then a JobRings.
//
// All the channels would take tens of GiB of address space, so they are mapped in three steps.
#pragma once

#include <algorithm>
#include <mutex>

#include "base/shared_memory.h"
#include "protocol/job_rings.h"

namespace ff {

// Thread-safe.
class ChannelTable {
 public:
  static FileDescriptor make_file() {
    return make_shared_file("fairfetch-rings", kRingsOffset + sizeof(JobRings));
  }

  // The descriptor must stay open.
  explicit ChannelTable(int file)
      : file_(file), rest_(map_shared(file, Sharing::kReadWrite, kRingsOffset)) {
    cover(1);
  }

  [[nodiscard]] JobRings& rings() const { return *reinterpret_cast<JobRings*>(rest_.data()); }
  // How many of the first channels can be used.
  [[nodiscard]] std::uint32_t size() const { return size_.load(std::memory_order_acquire); }
  // Throws if there is no address space for so many.
  void cover(std::uint32_t count) {
    const std::lock_guard lock(mutex_);
    for (std::size_t step = 0; size() < std::min(count, kMaxChannels); ++step) {
      if (size() != kStarts[step]) continue;
      steps_[step] = map_shared(file_, Sharing::kReadWrite, kStarts[step] * sizeof(Channel),
                                (kStarts[step + 1] - kStarts[step]) * sizeof(Channel));
      size_ = kStarts[step + 1];
    }
  }
  Channel& operator[](std::uint32_t channel) const {
    std::size_t step = 0;
    while (channel >= kStarts[step + 1]) ++step;
    return reinterpret_cast<Channel*>(steps_[step].data())[channel - kStarts[step]];
  }

 private:
  // Multiples of 16, so that each starts at a page of any size.
  static constexpr std::array<std::uint32_t, 4> kStarts{0, 16, 256, kMaxChannels};
  static constexpr std::size_t kRingsOffset = kMaxChannels * sizeof(Channel);

  int file_;
  MemoryMap rest_;
  std::array<MemoryMap, 3> steps_;
  std::atomic<std::uint32_t> size_ = 0;
  std::mutex mutex_;
};

}  // namespace ff
