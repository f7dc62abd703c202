// How an optimizer's state is found from its table: its name is this prefix and its rule's name.
#pragma once

#include "client/c_api.h"

namespace ff {

inline constexpr std::string_view kStateFolder = ".state/";

inline std::string state_prefix(FullRegionId table) {
  return fmt::format("{}{}.", kStateFolder, table);
}

inline std::string state_prefix(const ff_region& table) {
  return state_prefix(table.handle->full_id);
}

}  // namespace ff
