// Decides which block leaves a job's cache. Every prefetch policy gets the same rule.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "base/types.h"

namespace ff {

using Frame = std::uint32_t;  // A place in the cache, below its capacity.

enum class Origin : std::uint8_t { kDemand, kPrefetch };

class Eviction {
 public:
  virtual ~Eviction() = default;

  // Optional: this block is about to be admitted, so start loading what that will need.
  virtual void expect(BlockKey /*key*/) const {}
  // A block now fills this free frame. kDemand counts as its first use. With kPrefetch it is on
  // probation until its first touch.
  virtual void admit(Frame frame, BlockKey key, Origin origin) = 0;
  virtual void touch(Frame frame) = 0;
  // The block was invalidated, and its frame is free.
  virtual void remove(Frame frame) = 0;
  // Frees a frame of a full cache, for a block of this origin.
  virtual Frame evict(Origin incoming) = 0;
  // The same, where some blocks on probation are known to be wanted soon.
  virtual Frame evict_sparing(Origin incoming, absl::FunctionRef<bool(Frame)> /*is_wanted*/) {
    return evict(incoming);
  }
  // Appends evicted blocks that are now worth much more than some that are cached. Each is named
  // once. Whether to fetch them is the prefetch policy's choice.
  virtual void take_due(std::vector<BlockKey>& /*keys*/) {}
  // How many prefetched blocks can wait for their first use without pushing each other out.
  [[nodiscard]] virtual std::size_t probation_blocks() const = 0;
  // The same, for blocks that `evict_sparing` is told are wanted.
  [[nodiscard]] virtual std::size_t most_wanted_blocks() const { return probation_blocks(); }
};

// With `protect` off, for drills, prefetched blocks go straight into one LRU list.
std::unique_ptr<Eviction> make_eviction(std::size_t capacity, bool protect);

}  // namespace ff
