// How a fuzzer says that a promise is broken.
#pragma once

#include "base/invariant.h"

namespace ff {

inline void require(bool condition, const char* file = __builtin_FILE(),
                    int line = __builtin_LINE()) {
  if (!condition) report_broken_invariant("require", file, line);
}

}  // namespace ff
