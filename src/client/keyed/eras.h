// Tells a keyed table's writers when the keys that they remember may be listed no more.
//
// Whoever marks keys as forgotten may be killed at any point, and several may be at it together. So
// the era is unsettled *before* each round of marks, and writers then ask the index about every
// key. To settle it, one must be sure that nobody's marks are still on their way. Those are swaps,
// so a change to every bucket makes them fail, and their next round unsettles the era again.
#pragma once

#include "client/keyed/listing.h"

namespace ff::keyed {

// Unsettles the era after each of a task's readings of buckets, and before its swaps of them.
class Unsettling : public Task {
 public:
  Unsettling(Task& marking, std::uint64_t seed)
      : marking_(marking), era_(Header::kUnsettledEra | seed) {}

  Accesses advance() override;

 private:
  Task& marking_;
  std::uint64_t era_;
  Accesses held_back_;
};

// Gives the table a settled era, unless somebody unsettles it meanwhile, who will then settle it.
class Settling : public Task {
 public:
  // The seeds here and above must differ from every other's.
  Settling(Layout& layout, std::uint64_t seed);

  Accesses advance() override;

 private:
  enum class Next : std::uint8_t { kUnsettle, kChangeBuckets, kSettle, kEnd };

  Next next_ = Next::kUnsettle;
  std::array<std::uint64_t, 2> eras_;  // Its own unsettled one, and then the settled one.
  Listing listing_;
  std::vector<std::uint64_t> offsets_;
  std::vector<Bucket> swaps_;
};

}  // namespace ff::keyed
