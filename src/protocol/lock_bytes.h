// Which byte of a tenant's roll, or of its heirs' file, stands for what. See agent_daemon/roll.h.
#pragma once

#include "protocol/job_control.h"

namespace ff {

// Each kind has its own range, beyond every hold_byte.
inline constexpr std::int64_t kBookingBytes = std::int64_t{1} << 60;
inline constexpr std::int64_t kLinkByteCount = kBookingBytes / 2;
inline constexpr std::int64_t kLinkBytes = kBookingBytes + kLinkByteCount;
inline constexpr std::int64_t kOwnedBytes = std::int64_t{1} << 61;
inline constexpr std::int64_t kJobBytes = std::int64_t{1} << 62;

// For a process whose locks don't say exactly which regions it has open.
constexpr std::int64_t more_byte(std::uint64_t link) {
  return kLinkBytes + static_cast<std::int64_t>(link % kLinkByteCount);
}
constexpr std::int64_t owned_byte(FullRegionId region) {
  return kOwnedBytes + static_cast<std::int64_t>(region % kOwnedBytes);
}
// Each of the job's processes locks it.
constexpr std::int64_t job_byte(std::uint64_t job_key) {
  return kJobBytes + static_cast<std::int64_t>(job_key % kOwnedBytes);
}

}  // namespace ff
