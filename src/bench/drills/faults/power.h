#pragma once

#include "bench/drills/drill.h"

namespace ff {

// Cuts the whole cluster's power and destroys servers, while jobs seal, sync and read regions.
CaseResult run_power_case(const DrillOptions& options);

}  // namespace ff
