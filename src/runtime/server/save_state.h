// What a server says of its save, at POST /save_state.
#pragma once

#include <nlohmann/json.hpp>

namespace ff {

inline constexpr const char* kSaveStatePath = "/save_state";

struct SaveState {
  bool has_data = true;  // It will leave a file when it stops.
  bool is_saving = false;
  std::uint64_t failures = 0;
  std::string last_failure;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(SaveState, has_data, is_saving, failures, last_failure)
};

}  // namespace ff
