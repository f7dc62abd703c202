#pragma once

#include "owner.h"
// Python's header comes first.
#include <array>

extern std::array<PyMethodDef, 4> fork_functions;
