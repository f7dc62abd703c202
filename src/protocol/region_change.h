// What a node that has opened a region must be told about it.
#pragma once

#include "base/fields.h"
#include "base/types.h"

namespace ff {

// The number of a commit to the cluster's records.
using Sequence = std::uint64_t;

// The longest that a node opens a name from memory after the commit that changed its meaning.
inline constexpr Nanos kNameLeaseNs = 2 * kSecond;

enum class ChangeKind : std::uint8_t {
  kRenamed,
  kReplaced,  // It stays for as long as a node holds it.
  kGrown,
  kDeleted,
  // The subject is a tenant. It has a new folder, which hides another tenant's regions from it.
  kNewFolder,
};

struct RegionChange {
  Sequence sequence = 0;
  std::uint32_t subject = 0;
  ChangeKind kind = ChangeKind::kDeleted;
  std::uint64_t size_bytes = 0;  // To which it has grown.

  // The others change only what names mean.
  [[nodiscard]] bool concerns_handles() const {
    return kind == ChangeKind::kGrown || kind == ChangeKind::kDeleted;
  }
  FF_FIELDS(sequence, subject, kind, size_bytes)
  auto operator<=>(const RegionChange&) const = default;
};

}  // namespace ff
