// What a prefetch policy sees and may do. One instance serves one job, on one thread at a time.
#pragma once

#include <memory>
#include <vector>

#include "base/types.h"

namespace ff {

enum class Outcome : std::uint8_t {
  kHit,
  kMiss,
  kPrefetchHit,   // The first use of a prefetched block, which had arrived.
  kPrefetchLate,  // The same, but the reader had to wait for it.
};

struct Access {
  BlockKey key;
  std::uint32_t region_blocks = 0;
  std::uint32_t stream = 0;  // The program's label, or else its thread's.
  Nanos time = 0;            // When the program began it.
  Outcome outcome = Outcome::kHit;
  bool write = false;
  bool more_follow = false;  // It is in a batch, and not the last.
};

// Whether the job's cache holds a block or is fetching it. Costs about one cache miss.
class Residency {
 public:
  virtual ~Residency() = default;
  [[nodiscard]] virtual bool contains(BlockKey key) const = 0;
};

struct Conditions {
  Nanos round_trip_ns = 0;  // Recent time from proposing a block to having it.
  float pressure = 0;       // From 0, idle links, to 1, prefetches being held back or dropped.
};

class Predictor {
 public:
  virtual ~Predictor() = default;

  // Sees every access in order, and appends blocks to fetch, the most urgent first. The agent skips
  // those that are resident or out of range, and may drop any.
  virtual void observe(const Access& access, const Conditions& conditions,
                       const Residency& residency, std::vector<BlockKey>& proposals) = 0;
  // In place of `observe`, for reads of consecutive blocks, where a read of the next one follows.
  // False, with nothing done, if it must see each of them.
  virtual bool pass(std::span<const Access> /*run*/) { return false; }
  // Whether the agent should also fetch the blocks that the eviction rule holds to be due.
  [[nodiscard]] virtual bool wants_due_blocks() const { return false; }
  [[nodiscard]] virtual std::size_t memory_bytes() const = 0;
};

// Null for FF_PREFETCH_OFF.
std::unique_ptr<Predictor> make_predictor(ff_prefetch policy, std::size_t cache_blocks);

}  // namespace ff
