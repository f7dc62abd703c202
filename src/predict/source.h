// What the predictors inside `auto` have in common.
#pragma once

#include "predict/address_space.h"
#include "predict/predictor.h"

namespace ff {

class Arbiter;

// A read, other than a hit on a block that was read a moment ago.
struct Event {
  Address address = 0;
  Area area;
  std::uint32_t lane = 0;  // The access's stream, folded to below Budget::lanes.
  Outcome outcome = Outcome::kHit;
  std::uint32_t tick = 0;  // Counts events, and wraps.
  Nanos time = 0;
  Nanos busy_ns = 0;  // The job's running time so far, had it never waited for a block.
  // The cache is still filling, and has room for most of the job's data: a stray block displaces
  // nothing, and will probably be read in the end.
  bool roomy = false;
  bool follows_read = false;  // The block before it was read a moment ago.
  // Set by a source that expected this event. Those after it are less exact, and leave it alone.
  bool explained = false;
  bool in_run = false;   // The stride source can find it again, given the start of its run.
  bool routine = false;  // The run is so long that no other source need even look.

  [[nodiscard]] bool needed_fetch() const { return outcome != Outcome::kHit; }
};

struct Budget {
  std::size_t bytes = 0;
  std::uint32_t lanes = 0;

  [[nodiscard]] Budget share(std::size_t percent) const { return {bytes * percent / 100, lanes}; }
};

// In the order in which they see an event: from the most exact to the least.
enum class SourceId : std::uint8_t {
  kStride,
  kDelta,
  kReplay,
  kSweep,
  kOffset,
  kMarkov,
  kFootprint,
};
inline constexpr std::size_t kSourceCount = 7;

class Source {
 public:
  virtual ~Source() = default;
  // Starts loading what `observe` will need.
  virtual void expect(const Event& /*event*/) {}
  // Stands in for `observe` while the source dozes.
  virtual void glance(const Event& /*event*/) {}
  // Learns from the event, and offers the arbiter the blocks that it expects next.
  virtual void observe(Event& event, Arbiter& arbiter) = 0;
  [[nodiscard]] virtual std::size_t memory_bytes() const = 0;
};

}  // namespace ff
