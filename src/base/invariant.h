// FF_ASSERT(condition) states what the code itself keeps true. Input is never checked with it.
#pragma once

#include <atomic>
#include <cstdint>

namespace ff {

// What a broken invariant does.
enum class Invariants : std::uint8_t {
  kUnchecked,  // Conditions are not evaluated. A release build starts so.
  kAbort,      // The sanitizer and fuzzer builds start so.
  kThrow,      // std::logic_error, so that a test or a trial can name the case that broke it.
};

// Chosen at run time, so that the simulator checks the very objects that the daemons link. An
// unchecked assertion costs one branch that is never taken.
extern std::atomic<Invariants> invariants;

// For a check that takes more than one expression.
inline bool checks_invariants() {
  return invariants.load(std::memory_order_relaxed) != Invariants::kUnchecked;
}

[[noreturn, gnu::cold]] void report_broken_invariant(const char* condition, const char* file,
                                                     int line);

}  // namespace ff

// The condition may be slow, and must have no effects.
#define FF_ASSERT(...)                                                   \
  (__builtin_expect(::ff::checks_invariants(), 0) != 0 && !(__VA_ARGS__) \
       ? ::ff::report_broken_invariant(#__VA_ARGS__, __FILE__, __LINE__) \
       : void())
