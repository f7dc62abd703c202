// A long array in a sparse shared file. All of it would take tens of GiB of address space, and most
// jobs use only its first few items, so it is mapped in three steps.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>

#include "base/shared_memory.h"

namespace ff {

// In place of a descriptor: the memory is this process's alone, as in the simulator.
inline constexpr int kNoFile = -1;

inline MemoryMap map_part(int file, std::size_t offset, std::size_t bytes) {
  return file == kNoFile ? MemoryMap(bytes) : map_shared(file, Sharing::kReadWrite, offset, bytes);
}

// Thread-safe, and takes no lock. The items start as zeros.
template <typename Item, std::uint32_t kItems>
class SteppedArray {
 public:
  static constexpr std::size_t kBytes = kItems * sizeof(Item);

  // Gives how many of so many items may be touched.
  using Allow = std::function<std::uint32_t(std::uint32_t count)>;

  // The array lies at the start of the file, whose descriptor must stay open until `forget_file`.
  explicit SteppedArray(int file, Allow allow = {}) : file_(file), allow_(std::move(allow)) {
    cover(1);
  }

  // Items that are covered from now on are this process's alone. No thread may be in `cover`.
  void forget_file() { file_ = kNoFile; }

  // How many of the first items can be used.
  [[nodiscard]] std::uint32_t size() const { return size_.load(std::memory_order_acquire); }
  // Throws if there is no address space for so many.
  void cover(std::uint32_t count) {
    for (std::size_t step = 0; size() < std::min(count, kItems); ++step) {
      std::uint32_t start = kStarts[step];
      if (size() != start) continue;
      MemoryMap memory =
          map_part(file_, start * sizeof(Item), (kStarts[step + 1] - start) * sizeof(Item));
      if (Item* none = nullptr;
          steps_[step].compare_exchange_strong(none, reinterpret_cast<Item*>(memory.data()))) {
        memory_[step] = std::move(memory);
      }
      size_.compare_exchange_strong(start, kStarts[step + 1]);
    }
  }
  // The same for a count that a program gives. Returns how many of those can be used.
  std::uint32_t try_to_cover(std::uint32_t count) {
    count = std::min(count, kItems);
    if (count > kStarts[1] && allow_) count = std::max(allow_(count), kStarts[1]);
    try {
      if (count > size()) cover(count);
    } catch (const Error&) {  // Whoever uses the others times out.
      return size();
    }
    return count;
  }
  Item& operator[](std::uint32_t index) const {
    std::size_t step = 0;
    while (index >= kStarts[step + 1]) ++step;
    return steps_[step].load(std::memory_order_relaxed)[index - kStarts[step]];
  }

 private:
  // Multiples of 16, so that each starts at a page of any size.
  static constexpr std::array<std::uint32_t, 4> kStarts{0, 16, 256, kItems};

  int file_;
  const Allow allow_;
  std::array<std::atomic<Item*>, 3> steps_{};
  std::atomic<std::uint32_t> size_ = 0;
  std::array<MemoryMap, 3> memory_;
};

}  // namespace ff
