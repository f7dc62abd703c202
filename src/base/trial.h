#pragma once

#include <cstdlib>
#include <string_view>

namespace ff {

// Whether $FAIRFETCH_TRIAL names this design: nodes, capped, weights or planner.
inline bool is_trial(std::string_view name) {
  const char* value = secure_getenv("FAIRFETCH_TRIAL");
  return value != nullptr && name == value;
}

}  // namespace ff
