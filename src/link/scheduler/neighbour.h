// How one of a server's two schedulers allows for the other. See shared_wire.h.
#pragma once

#include "link/pacer.h"
#include "link/scheduler/shared_wire.h"

namespace ff {

class Neighbour {
 public:
  // What a scheduler has just picked, and what it is left with.
  struct Pick {
    double bytes = 0;
    double batch_bytes_per_weight = 0;
    std::uint32_t singles = 0;
    Nanos next_turn = 0;  // As in SharedWire::Backlog.
    double batch_weight = 0;
  };

  Neighbour(SharedWire& wire, SharedWire::Side own_side) : wire_(wire), side_(own_side) {}

  // Gives the pacer the wire's true level. Returns how many single reads or writes the other side
  // has sent since the last call.
  std::uint32_t before_pick(Pacer& pacer, WireLoad load, Nanos now);
  void after_pick(const Pacer& pacer, const Pick& pick, Nanos now);

  // Until when this side's traffic of each kind gives way, as of the last pick.
  [[nodiscard]] Nanos prefetches_wait_until() const { return prefetches_wait_until_; }
  [[nodiscard]] Nanos batches_wait_until() const { return batches_wait_until_; }

 private:
  [[nodiscard]] bool is_reads() const { return side_ == SharedWire::Side::kDemandReads; }
  void count_strays(const Pacer& pacer, WireLoad load, Nanos now);

  SharedWire& wire_;
  const SharedWire::Side side_;
  Nanos prefetches_wait_until_ = 0;
  Nanos batches_wait_until_ = 0;
  double rival_weight_ = 0;  // Of the other side's waiting batches.
  std::uint32_t seen_singles_ = 0;
  Nanos looked_at_ = 0;
  std::uint64_t seen_strays_ = 0;
  double stray_bytes_ = 0;  // Negative while what was picked has yet to be sent.
};

}  // namespace ff
