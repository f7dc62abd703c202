// What a prefetch policy for pages decides at a fault.
//
// A page that is mapped ahead takes no fault, so nothing shows whether it was read. Some pages, the
// *markers*, are therefore drawn at random and fetched but left unmapped. A fault on one tells how
// far the program has come, and counts as the use of as many pages as it stands for: one over the
// chance that it was drawn. So the expected count is the true one.
#pragma once

#include <vector>

#include "mapping/userfault.h"
#include "predict/predictor.h"

namespace ff::paging {

struct Fetch {
  PageIndex page = 0;
  std::uint32_t stands_for = 0;  // Zero unless it is a marker.
};
using Plan = std::vector<Fetch>;

// Predictors take keys, and a process's pages are one region to them.
inline constexpr RegionId kPagesRegion = 1;

}  // namespace ff::paging
