// Admission for all the threads of a node, so that weights and accuracy hold across them.
//
// Demand must not wait for a thread that prefetches, so the two have an Admission and a lock each.
// Nothing needs to pass from prefetches to demand, which goes first whatever they do. What demand
// takes of the link passes the other way through rings, in which nobody waits. Single reads need no
// turn, and take no lock at all.
#pragma once

#include <functional>

#include "link/admission/admission.h"

namespace ff {

// Thread-safe. It must outlive its seats.
class SharedAdmission {
 public:
  SharedAdmission(const LinkOptions& options, std::uint64_t seed);
  ~SharedAdmission();

  // A seat for one thread at a time, which asks for this traffic, or for anything but single reads
  // if that is kPrefetch. `wake` is called on another thread when
  // the seat's next_due has come sooner.
  std::unique_ptr<Admission> join(TrafficClass traffic, std::function<void()> wake);

 private:
  class DemandRing;
  class Seat;
  struct Table;

  const std::unique_ptr<Table> batches_;
  const std::unique_ptr<Table> prefetches_;
};

}  // namespace ff
