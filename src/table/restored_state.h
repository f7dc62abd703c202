// Optimizers' states in a restore.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "fairfetch/rows.h"
#include "protocol/step_terms.h"

namespace ff {

struct RestoredState {
  ff_region* own = nullptr;
  ff_region* saved = nullptr;  // Null: it starts afresh.
  StepTerms terms;
};
using RestoredStates = std::map<int, RestoredState>;  // By ff_rule.

// Sets these rows to their `data`, each together with all its states. `saved_states` gives one
// optimizer's for all of them.
void set_rows_and_states(
    const ff_rows& rows, const RestoredStates& states,
    absl::FunctionRef<std::vector<std::byte>(const RestoredState&)> saved_states);

}  // namespace ff
