#include "base/invariant.h"

#include <fmt/core.h>

#include <cstdlib>
#include <stdexcept>

namespace ff {

#ifdef NDEBUG
constinit std::atomic<Invariants> invariants = Invariants::kUnchecked;
#else
constinit std::atomic<Invariants> invariants = Invariants::kAbort;
#endif

void report_broken_invariant(const char* condition, const char* file, int line) {
  const std::string text = fmt::format("{}:{}: broken invariant: {}", file, line, condition);
  if (invariants == Invariants::kThrow) throw std::logic_error(text);
  fmt::print(stderr, "{}\n", text);
  std::abort();
}

}  // namespace ff
