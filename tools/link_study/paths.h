// How the link fares on paths that carry less than it was told, watched and not.
#pragma once

#include <cstdint>

namespace ff {

void study_paths(std::uint64_t seeds);

}  // namespace ff
