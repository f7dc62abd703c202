// How an optimizer's state is found from its table: its name is this prefix and its rule's name.
#pragma once

#include <string>
#include <string_view>

#include "protocol/region.h"

namespace ff {

inline constexpr std::string_view kStateFolder = ".state/";

inline std::string state_prefix(FullRegionId table) {
  return std::string(kStateFolder) + std::to_string(table) + '.';
}

}  // namespace ff
