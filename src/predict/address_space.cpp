#include "predict/address_space.h"

#include <limits>

namespace ff {

std::optional<Area> AddressSpace::place(RegionId region, std::uint32_t blocks) {
  std::uint32_t& recent = recent_[region % recent_.size()];
  if (recent < areas_.size() && areas_[recent].region == region && areas_[recent].blocks >= blocks)
    return areas_[recent];
  const auto known = indexes_.find(region);
  if (known != indexes_.end() && areas_[known->second].blocks >= blocks) {
    return areas_[recent = known->second];
  }
  const std::uint64_t end = (std::uint64_t{end_} + blocks + kAlignment) / kAlignment * kAlignment;
  if (areas_.size() == max_regions_ || end > std::numeric_limits<Address>::max()) {
    return std::nullopt;
  }
  recent = indexes_[region] = static_cast<std::uint32_t>(areas_.size());
  areas_.push_back({region, std::exchange(end_, static_cast<Address>(end)), blocks});
  return areas_.back();
}

// A binary search without branches: those of std::upper_bound would mostly be mispredicted.
const Area& AddressSpace::area_at(Address address) const {
  std::size_t first = 0;
  for (std::size_t count = areas_.size(); count > 1; count -= count / 2) {
    first += areas_[first + count / 2].begin <= address ? count / 2 : 0;
  }
  return areas_[first];
}

std::size_t AddressSpace::memory_bytes() const {
  return areas_.capacity() * sizeof(Area) + indexes_.capacity() * (2 * sizeof(RegionId) + 1);
}

}  // namespace ff
