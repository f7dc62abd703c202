// Lays a job's regions end to end, so that one small number names a block.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "base/types.h"

namespace ff {

using Address = std::uint32_t;  // Zero names no block.

// Where one region lies.
struct Area {
  static constexpr std::uint32_t kParts = 32;

  RegionId region = 0;
  Address begin = 0;
  std::uint32_t blocks = 0;

  [[nodiscard]] bool contains(Address address) const { return address - begin < blocks; }
  // Which of the region's kParts equal parts holds the address.
  [[nodiscard]] std::uint32_t part(Address address) const {
    return static_cast<std::uint32_t>(std::uint64_t{address - begin} * kParts / blocks);
  }
};

class AddressSpace {
 public:
  // Regions begin at multiples of this, so that addresses keep their blocks' alignment.
  static constexpr std::uint32_t kAlignment = 64;

  explicit AddressSpace(std::size_t max_regions) : max_regions_(max_regions) {}

  // Places the region if it is new or has grown. Empty if there is no room for it.
  std::optional<Area> place(RegionId region, std::uint32_t blocks);
  // The last area that begins at or before the address. There must be one area at least.
  [[nodiscard]] const Area& area_at(Address address) const;
  // All addresses in use are below this.
  [[nodiscard]] Address end() const { return end_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  std::size_t max_regions_;
  Address end_ = kAlignment;
  std::vector<Area> areas_;  // In address order.
  absl::flat_hash_map<RegionId, std::uint32_t> indexes_;
  std::array<std::uint32_t, 32> recent_{};  // Some of them, by the low bits of the region.
};

}  // namespace ff
