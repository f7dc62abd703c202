// How a thread waits for the agent's couriers.
#pragma once

#include "client/attachment.h"

namespace ff {

// Read this, then look at the desk's parcels, and wait only if none of interest has ended.
inline std::uint32_t endings_of(const Desk& desk) {
  return desk.endings.load(std::memory_order_acquire) / Desk::kEnding;
}

// Returns once endings_of(desk) is no longer `seen`, after `patience_ns`, or sooner. Demand polls
// at first, where that pays. Any number of threads may wait on one desk.
void await_ending(const Attachment& agent, Desk& desk, std::uint32_t seen, Urgency urgency,
                  Nanos patience_ns);
// The same for a prefetched block, until `is_over` holds or the bell rings. See Intake::bell.
void await_bell(const Attachment& agent, std::atomic<std::uint32_t>& bell, Nanos patience_ns,
                absl::FunctionRef<bool()> is_over);
// Ends the waits for a desk, as if a parcel had ended.
void interrupt_waits(Desk& desk);

}  // namespace ff
