// A *seat* is an address in one network namespace, during one start of a machine. Only one process
// can listen there, so a controller knows that whichever had its seat before has ended.
#pragma once

#include <cstdint>
#include <string>

namespace ff {

// A hash. It is random if the kernel doesn't say where this process runs.
std::uint32_t seat_at(const std::string& listening_address);

// For a node's leases: see controller/lease_book.h. It is random, never 0, and shows the seat.
std::uint64_t new_lease_token(std::uint32_t seat);
inline std::uint32_t seat_of(std::uint64_t token) { return token >> 32; }

}  // namespace ff
