#pragma once

#include <atomic>
#include <vector>

#include "workload/trace.h"

namespace ff {

// Judges reads as they return, across all jobs, with no lock and no clock. Keys are Step::key(),
// and in a table RowJob::key(): each row is then judged as a block is.
//
// Writes are numbered as they begin. A block's floor is the highest number known to have taken
// effect on it, by an acknowledgement or a read. A read is stale if the write that it returns was
// acknowledged before the floor's write began. Overlapping writes may take effect in either order,
// and a write that was never acknowledged may take effect at any time.
class ReadChecker {
 public:
  using Version = std::uint32_t;
  enum class Verdict : std::uint8_t { kRight, kWrongContent, kStale };

  // Every block starts at version 0. At most `max_writes` writes may begin.
  ReadChecker(const std::vector<RegionSpec>& regions, std::uint64_t max_writes);

  // Fills `block` with what to write.
  Version begin_write(BlockKey key, std::span<std::byte> block);
  void acknowledge_write(BlockKey key, Version version);

  // Call before the read starts, and pass the result to end_read.
  [[nodiscard]] Version begin_read(BlockKey key) const {
    const auto& floors = floors_[key.region - 1];
    return floors.empty() ? 0 : floors[key.block].load();
  }
  Verdict end_read(BlockKey key, Version floor, Bytes block);
  // For when no write is under way: whether a whole block, of a table or not, is right.
  bool audit(BlockKey key, Bytes block);

 private:
  void raise_floor(BlockKey key, Version version);

  std::vector<std::size_t> row_bytes_;
  std::vector<std::vector<std::atomic<Version>>> floors_;  // Empty for sealed regions.
  // For each version: the first write that began after its acknowledgement, or 0 until then.
  std::vector<std::atomic<Version>> first_after_;
  std::atomic<Version> next_version_ = 1;
};

}  // namespace ff
