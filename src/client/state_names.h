// The names of optimizers' states, as a job has them.
#pragma once

#include "client/c_api.h"
#include "protocol/state_prefix.h"

namespace ff {

inline constexpr std::array kRuleNames{"sgd", "adagrad", "row-wise-adagrad",
                                       "adam"};  // By ff_rule.

// As a job spells it, with a leading '/' or without.
inline bool is_state_name(std::string_view name) {
  if (name.starts_with('/')) name.remove_prefix(1);
  if (!name.starts_with(kStateFolder)) return false;
  name.remove_prefix(kStateFolder.size());
  const std::size_t digits = name.find_first_not_of("0123456789");
  return digits != 0 && digits != std::string_view::npos && name[digits] == '.';
}

inline std::string state_prefix(const ff_region& table) {
  return state_prefix(table.handle->full_id);
}

}  // namespace ff
