// Which groups and bands take a stretch of a region.
#pragma once

#include <functional>

#include "controller/survey.h"

namespace ff {

struct SliceRequest {
  std::uint64_t blocks = 0;
  std::size_t min_servers = 0;
  std::vector<double> taken;      // The blocks that each band has been promised.
  std::vector<std::int64_t> own;  // Those of the region's tenant, by group.
  // For each group, what its tenants are expected to add. Only a tenant that needs a new group
  // asks.
  std::function<std::vector<double>()> growth;
};

// Takes as few groups as the size and the wish allow. The tenant's own come first while they have
// room to spare, since one call reads many of its regions, and then those that will be emptiest.
// Throws FF_UNAVAILABLE if no shard is served.
std::vector<Slice> choose_slices(const Survey& survey, SliceRequest request);

}  // namespace ff
