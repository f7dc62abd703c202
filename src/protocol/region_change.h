// What a node that has opened a region must be told about it.
#pragma once

#include "protocol/region.h"

namespace ff {

// The number of a commit to the cluster's records.
using Sequence = std::uint64_t;

// The longest that a node opens a name from memory after the commit that changed its meaning.
inline constexpr Nanos kNameLeaseNs = 2 * kSecond;

enum class ChangeKind : std::uint8_t {
  kRenamed,   // Or given another time. Either way, its name must be looked up again.
  kReplaced,  // It stays for as long as a node holds it.
  kGrown,
  kDeleted,
  // The subject is a tenant. It has a new folder, which hides another tenant's regions from it.
  kNewFolder,
};

// Where the blocks are that a region has grown by. It leaves out the stretches from before, so most
// growths have none.
struct Growth {
  std::uint32_t hashed_shards = 0;  // 0 if the record is too old to say. An opening always does.
  std::uint32_t earlier_stretches = 0;
  std::vector<Stretch> stretches;

  static Growth of(const RegionInfo& grown, std::size_t earlier_stretches) {
    const auto earlier =
        static_cast<std::uint32_t>(std::min(earlier_stretches, grown.stretches.size()));
    return {
        grown.hashed_shards, earlier, {grown.stretches.begin() + earlier, grown.stretches.end()}};
  }
  // Empty for a region that has missed an earlier growth's stretches.
  [[nodiscard]] std::optional<RegionInfo> applied_to(RegionInfo region,
                                                     std::uint64_t size_bytes) const {
    if (region.stretches.size() < earlier_stretches) return std::nullopt;
    region.size_bytes = size_bytes;
    if (hashed_shards != 0) region.hashed_shards = hashed_shards;
    region.stretches.resize(earlier_stretches);
    region.stretches.insert(region.stretches.end(), stretches.begin(), stretches.end());
    return region;
  }
  FF_FIELDS(hashed_shards, earlier_stretches, stretches)
  auto operator<=>(const Growth&) const = default;
};

struct RegionChange {
  Sequence sequence = 0;
  std::uint32_t subject = 0;
  ChangeKind kind = ChangeKind::kDeleted;
  std::uint64_t size_bytes = 0;  // To which it has grown.
  std::optional<Growth> growth;

  // The others change only what names mean.
  [[nodiscard]] bool concerns_handles() const {
    return kind == ChangeKind::kGrown || kind == ChangeKind::kDeleted;
  }
  FF_FIELDS(sequence, subject, kind, size_bytes, growth)
  auto operator<=>(const RegionChange&) const = default;
};

}  // namespace ff
