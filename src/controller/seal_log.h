// The sealed regions, in the order in which they were sealed. Each server follows it for its own
// bands, and so learns what belongs on its disk.
#pragma once

#include <absl/container/btree_map.h>

#include <mutex>
#include <optional>

#include "protocol/disk_messages.h"
#include "protocol/region.h"

namespace ff {

// `count` is as in SealNumber.
Seal make_seal(const RegionInfo& region, std::uint32_t count, const ClusterMap& map);

// Thread-safe.
class SealLog {
 public:
  void restart(std::vector<Seal> all);
  // One commit's.
  void add(std::vector<Seal> seals);
  void remove(std::span<const RegionId> regions);

  [[nodiscard]] std::uint64_t blocks() const;  // Of all together.
  [[nodiscard]] std::optional<Seal> find(RegionId region) const;
  // The highest of a live region, up to this one. 0 if there is none.
  [[nodiscard]] SealNumber latest(SealNumber up_to) const;
  // The next few for that server. Empty if it has heard all.
  [[nodiscard]] std::optional<Seals> after(const DiskReport& report) const;

 private:
  mutable std::mutex mutex_;
  absl::btree_map<SealNumber, Seal> seals_;
  absl::btree_map<RegionId, SealNumber> numbers_;
  std::uint64_t blocks_ = 0;
};

}  // namespace ff
