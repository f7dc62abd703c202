// Linked into every test program, so that a release build's tests check invariants too.
#include "base/invariant.h"

namespace {

[[gnu::constructor]] void check_invariants() { ff::invariants = ff::Invariants::kThrow; }

}  // namespace
