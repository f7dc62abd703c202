// One optimizer's state in a restore.
#pragma once

#include <map>

#include "fairfetch/fairfetch.h"
#include "protocol/step_terms.h"

namespace ff {

struct RestoredState {
  ff_region* own = nullptr;
  ff_region* saved = nullptr;  // Null: it starts afresh.
  StepTerms terms;
};
using RestoredStates = std::map<int, RestoredState>;  // By ff_rule.

}  // namespace ff
