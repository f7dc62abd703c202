// What a server says of its save, at POST /save_state.
#pragma once

#include <nlohmann/json.hpp>

namespace ff {

inline constexpr const char* kSaveStatePath = "/save_state";

struct SaveState {
  bool has_data = true;  // It does not stop without leaving a file.
  bool is_saving = false;
  std::uint64_t failures = 0;
  std::string last_failure;
  bool is_salvaging = false;  // It may be giving back the blocks of lost shards.
  std::int64_t blocks = -1;   // About so many would be saved now. Release 0.3 does not say.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(SaveState, has_data, is_saving, failures,
                                              last_failure, is_salvaging, blocks)
};

}  // namespace ff
