// What one job does, step by step.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/types.h"

namespace ff {

enum class Op : std::uint8_t {
  kRead,
  kWrite,
  // The rest come from generators, but for kThink, which also carries a very long think time.
  kBatchRead,  // A read that is sent with the read before it, which is of the same region.
  kHint,
  kThink,  // No access.
  kPhase,  // No access. Jobs that share a barrier wait for each other here.
};

inline constexpr int kRegionBits = 14;
inline constexpr int kStreamBits = 15;
inline constexpr std::size_t kMaxScenarioRegions = std::size_t{1} << kRegionBits;
inline constexpr std::uint64_t kMaxScenarioBlocks = (std::uint64_t{1} << 32) - kExtentBlocks;
inline constexpr std::size_t kMaxBatchBlocks = 256;

struct Step {
  std::uint32_t block = 0;
  std::uint32_t think_ns = 0;              // Compute time before the step.
  std::uint32_t region : kRegionBits = 0;  // An index into the scenario's regions.
  std::uint32_t stream : kStreamBits = 0;
  Op op : 3 = Op::kRead;

  [[nodiscard]] bool is_read() const { return op == Op::kRead || op == Op::kBatchRead; }
  [[nodiscard]] bool is_access() const { return is_read() || op == Op::kWrite; }
  // Names the block within the scenario. A cluster gives the region another id.
  [[nodiscard]] BlockKey key() const { return {static_cast<RegionId>(region) + 1, block}; }
  bool operator==(const Step&) const = default;
};
static_assert(sizeof(Step) == 12);

using Trace = std::vector<Step>;

struct RegionSpec {
  std::string name;
  std::uint64_t blocks = 0;
  bool sealed = false;
  ServerId server = kNoServer;  // Holds every block's primary copy.
  std::size_t row_bytes = 0;    // Of a table, whose rows lie back to back. 0: it is read by blocks.
  std::uint32_t min_servers = 0;  // That it is spread over.

  // What is read, written and checked as one: its rows, or its blocks.
  [[nodiscard]] std::uint64_t units() const {
    return row_bytes == 0 ? blocks : blocks * kBlockBytes / row_bytes;
  }
};

// Appends the step, after as many kThink steps as its think time needs.
void append_step(Trace& trace, Step step, Nanos think_ns);

// Reads a CSV trace. Throws FF_INVALID, naming the file and line, at the first bad row,
// and for a job that mostly moves rows, which a replay of blocks would misrepresent.
// If `regions` is empty it gets those that the trace names, each just large enough, and sealed
// unless the trace writes it.
Trace read_trace(const std::filesystem::path& file, std::vector<RegionSpec>& regions);

// How many different blocks the trace reads or writes.
std::uint64_t count_footprint(const Trace& trace);

}  // namespace ff
