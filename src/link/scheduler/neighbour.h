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
    double demand_bytes_per_weight = 0;
    std::uint32_t singles = 0;
    Nanos next_turn = 0;  // As in SharedWire::Backlog.
    std::array<double, 2> weights{};
  };

  Neighbour(SharedWire& wire, SharedWire::Side own_side) : wire_(wire), side_(own_side) {}

  // Gives the pacer the wire's true level. Returns how many single reads or writes the other side
  // has sent since the last call.
  std::uint32_t before_pick(Pacer& pacer, WireLoad load, Nanos now);
  void after_pick(const Pacer& pacer, Lane lane, const Pick& pick, Nanos now);

  // Until when this side's traffic of each kind gives way, as of the last pick.
  [[nodiscard]] Nanos prefetches_wait_until() const { return prefetches_wait_until_; }
  [[nodiscard]] Nanos demand_waits_until(Lane lane) const {
    return demand_waits_until_[static_cast<std::size_t>(lane)];
  }
  [[nodiscard]] bool is_reads() const { return side_ == SharedWire::Side::kDemandReads; }

 private:
  [[nodiscard]] double lead_sign() const { return is_reads() ? 1 : -1; }
  void count_strays(const Pacer& pacer, WireLoad load, Nanos now);

  SharedWire& wire_;
  const SharedWire::Side side_;
  Nanos prefetches_wait_until_ = 0;
  std::array<Nanos, 2> demand_waits_until_{};
  std::array<double, 2> rival_weights_{};  // Of the other side's backlog.
  std::uint32_t seen_singles_ = 0;
  Nanos looked_at_ = 0;
  std::uint64_t seen_strays_ = 0;
  double stray_bytes_ = 0;  // Negative while what was picked has yet to be sent.
};

}  // namespace ff
