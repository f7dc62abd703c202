// One seeded trial: a small cluster under random operations and faults, checked and then healed.
#pragma once

#include <cstdint>
#include <map>
#include <ostream>
#include <string>

namespace ff::sim {

// How often each rare thing happened, by name.
using Marks = std::map<std::string, std::uint64_t>;

struct TrialResult {
  std::string failure;  // Empty if every check held.
  Marks marks;
};

// From this seed until the next kind, servers are in racks and in several small groups, regions are
// placed as the catalog places them, and a whole rack counts as one loss.
inline constexpr std::uint64_t kFirstGroupedSeed = 500'000'000;
// From this seed on, bits also flip in the servers' blocks. Any operation may then fail for that.
inline constexpr std::uint64_t kFirstDamagingSeed = 1'000'000'000;
// From this one on, no server loses its memory, and a block has one damaged copy at a time. Every
// block must then be readable once the faults have ended.
inline constexpr std::uint64_t kFirstMendableSeed = 2'000'000'000;

// In each of those four kinds, so many seeds after as many others take steps on a table that keeps
// its states inline.
inline constexpr std::uint64_t kInlineSeeds = 100'000'000;

// The same seed gives the same result. `log`, if set, gets each fault, map and operation.
TrialResult run_trial(std::uint64_t seed, std::ostream* log = nullptr);

}  // namespace ff::sim
