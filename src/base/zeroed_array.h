#pragma once

#include <algorithm>
#include <type_traits>
#include <vector>

#include "base/warmer.h"

namespace ff {

// A fixed number of default values. If those are all zero bytes, a large one costs nothing to make.
template <typename Value>
class ZeroedArray {
  static_assert(std::is_trivially_copyable_v<Value>);

 public:
  explicit ZeroedArray(std::size_t size) {
    if (size * sizeof(Value) >= kLargeBytes && is_default_zero()) {
      large_ = Warmer::allocate(size * sizeof(Value));
    }
    if (large_) {
      values_ = {reinterpret_cast<Value*>(large_->data()), size};
    } else {  // Also if mapping has failed: a daemon's heap waits for memory, and never fails.
      small_.resize(size);
      values_ = small_;
    }
  }
  ZeroedArray(ZeroedArray&&) noexcept = default;
  ZeroedArray& operator=(ZeroedArray&&) noexcept = default;

  Value& operator[](std::size_t index) { return values_[index]; }
  const Value& operator[](std::size_t index) const { return values_[index]; }
  [[nodiscard]] std::size_t size() const { return values_.size(); }

 private:
  static constexpr std::size_t kLargeBytes = 256 << 10;

  static bool is_default_zero() {
    static constexpr Value kDefault{};  // Static, so that its padding is zero.
    return std::ranges::all_of(std::as_bytes(std::span(&kDefault, 1)),
                               [](std::byte byte) { return byte == std::byte{0}; });
  }

  std::vector<Value> small_;
  std::shared_ptr<const MemoryMap> large_;
  std::span<Value> values_;
};

}  // namespace ff
