// Keeps a few of the buffers that long writes have used. The allocator would have to find and join
// such long pieces under the machine's lock, and for other threads' heaps too.
#pragma once

#include <cstddef>
#include <vector>

namespace ff {

class SpareBuffers {
 public:
  // It may have any size and bytes. A short write that waits must not hold a long one.
  std::vector<std::byte> take(std::size_t bytes) {
    if (bytes < kLeastBytes || spare_.empty() || spare_.back().capacity() > 4 * bytes) return {};
    std::vector<std::byte> buffer = std::move(spare_.back());
    spare_.pop_back();
    return buffer;
  }
  void give(std::vector<std::byte> buffer) {
    if (buffer.capacity() < kLeastBytes) return;
    if (spare_.size() == kMostBuffers) spare_.erase(spare_.begin());
    spare_.push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t kLeastBytes = 16 << 10;
  static constexpr std::size_t kMostBuffers = 32;

  std::vector<std::vector<std::byte>> spare_;
};

}  // namespace ff
