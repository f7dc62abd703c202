// A read looks at its ids again after it has begun to fill its output, which may overlap them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace ff {

class SparedIds {
 public:
  SparedIds() {}  // NOLINT(modernize-use-equals-default): only outputs that are added are set.

  void add_output(const void* data, std::uint64_t bytes) {
    if (count_ < kMostCompared) outputs_[count_] = place_of(data, bytes);
    ++count_;
  }

  // The ids, or a copy that no output overlaps and that lasts as long as this.
  std::span<const std::uint64_t> spare(std::span<const std::uint64_t> ids) {
    const Place own = place_of(ids.data(), ids.size_bytes());
    const auto overlaps = [&](Place other) {
      return own.begin < other.end && other.begin < own.end;
    };
    if (count_ <= kMostCompared &&
        std::ranges::none_of(std::span(outputs_).first(count_), overlaps))
      return ids;
    return copies_.emplace_back(ids.begin(), ids.end());
  }

 private:
  static constexpr std::size_t kMostCompared = 64;  // Beyond this a copy is cheaper.
  struct Place {
    std::uintptr_t begin;
    std::uintptr_t end;
  };

  static Place place_of(const void* data, std::uint64_t bytes) {
    const auto begin = reinterpret_cast<std::uintptr_t>(data);
    return {begin, begin + bytes};
  }

  std::array<Place, kMostCompared> outputs_;
  std::size_t count_ = 0;
  std::vector<std::vector<std::uint64_t>> copies_;
};

}  // namespace ff
