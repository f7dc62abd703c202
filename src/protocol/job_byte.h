#pragma once

#include <cstdint>

namespace ff {

// The byte of the roll and the heirs' file that each of a job's processes locks, by the job's key.
constexpr std::int64_t job_byte(std::uint64_t key) {
  return (std::int64_t{1} << 62) + static_cast<std::int64_t>(key % (std::uint64_t{1} << 61));
}

}  // namespace ff
