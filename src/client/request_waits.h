// How a thread waits for the agent's I/O workers.
#pragma once

#include "client/attachment.h"

namespace ff {

// Read this, then look at the request buffer's requests, and wait only if none of interest has
// ended.
inline std::uint32_t endings_of(const RequestBuffer& request_buffer) {
  return request_buffer.endings.load(std::memory_order_acquire) / RequestBuffer::kEnding;
}

// Returns once endings_of(request buffer) is no longer `seen`, after `patience_ns`, or sooner.
// Demand polls at first, where that pays. Any number of threads may wait on one request buffer.
void await_ending(const Attachment& agent, RequestBuffer& request_buffer, std::uint32_t seen,
                  Urgency urgency, Nanos patience_ns);
// The same for a prefetched block, until `is_over` holds or the bell rings. See Intake::bell.
void await_bell(const Attachment& agent, std::atomic<std::uint32_t>& bell, Nanos patience_ns,
                absl::FunctionRef<bool()> is_over);
// Ends the waits for a request buffer, as if a request had ended.
void interrupt_waits(RequestBuffer& request_buffer);

}  // namespace ff
