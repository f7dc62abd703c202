// Keeps a few of the buffers that long writes have used. The allocator would have to find and join
// such long pieces under the machine's lock, and for other threads' heaps too. The last to be given
// back is the first to be taken, so it is often still in the processor's cache.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <vector>

namespace ff {

class SpareBuffers {
 public:
  // It may have any size and bytes. If those are many, it has room for them and at most as many
  // again, since a short write that waits must not hold a long buffer.
  std::vector<std::byte> take(std::size_t bytes) {
    std::vector<std::byte> buffer;
    const std::size_t capacity = std::bit_ceil(bytes);
    auto* const spare = with_capacity(capacity);
    if (spare == nullptr) return buffer;
    if (spare->empty()) {
      buffer.reserve(capacity);
    } else {
      buffer = std::move(spare->back());
      spare->pop_back();
    }
    return buffer;
  }
  void give(std::vector<std::byte> buffer) {
    auto* const spare = with_capacity(buffer.capacity());
    if (spare == nullptr || spare->size() * buffer.capacity() >= kBytesOfEachCapacity) return;
    spare->push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t kLeastBytes = 2 << 10;
  static constexpr std::size_t kBytesOfEachCapacity = 512 << 10;

  // Null if none such are kept.
  std::vector<std::vector<std::byte>>* with_capacity(std::size_t bytes) {
    if (!std::has_single_bit(bytes) || bytes < kLeastBytes || bytes > kBytesOfEachCapacity) {
      return nullptr;
    }
    return &spare_[std::countr_zero(bytes)];
  }

  std::array<std::vector<std::vector<std::byte>>, std::countr_zero(kBytesOfEachCapacity) + 1> spare_;
};

}  // namespace ff
