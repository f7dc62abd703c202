// A read looks at its ids again after it has begun to fill its output, which may overlap them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace ff {

class SparedIds {
 public:
  void add_output(const void* data, std::uint64_t bytes) { outputs_.emplace_back(data, bytes); }

  // The ids, or a copy that no output overlaps and that lasts as long as this.
  std::span<const std::uint64_t> spare(std::span<const std::uint64_t> ids) {
    const Place own(ids.data(), ids.size_bytes());
    const auto overlaps = [&](Place other) {
      return own.begin < other.end && other.begin < own.end;
    };
    if (outputs_.size() <= kMostCompared && std::ranges::none_of(outputs_, overlaps)) return ids;
    return copies_.emplace_back(ids.begin(), ids.end());
  }

 private:
  static constexpr std::size_t kMostCompared = 64;  // Beyond this a copy is cheaper.
  struct Place {
    Place(const void* data, std::uint64_t bytes)
        : begin(reinterpret_cast<std::uintptr_t>(data)), end(begin + bytes) {}

    std::uintptr_t begin;
    std::uintptr_t end;
  };

  absl::InlinedVector<Place, kMostCompared> outputs_;
  std::vector<std::vector<std::uint64_t>> copies_;
};

}  // namespace ff
