// Counts one thread's calls for the job's report. See protocol/job_counters.h.
#pragma once

#include <vector>

#include "client/region_handle.h"
#include "protocol/job_counters.h"

namespace ff {

// For one thread at a time.
class CallCounts {
 public:
  // What it has yet to settle is dropped.
  void write_with(CountWriter writer) {
    writer_ = writer;
    shares_.clear();
  }

  // The agent counts a region among the others until it has been given to one of these.
  void enter(const RegionHandle& region) const { std::ignore = table_of(region); }
  [[nodiscard]] TableNumber table_of(const RegionHandle& region) const {
    const RegionId id = region.id.load(std::memory_order_relaxed);
    const auto known = writer_.counters().find(id);
    return known ? *known : writer_.counters().enter(id, region.name, region.size_bytes);
  }
  void add(const RegionHandle& region, Count what, std::uint64_t amount) const {
    writer_.add(table_of(region), what, amount);
  }
  void count_read(const RegionHandle& region, std::uint64_t bytes) const {
    count_read(table_of(region), bytes);
  }

  // A call on several regions names each of them, and then what it has missed of it.
  void begin_parts() { shares_.clear(); }
  void add_part(const RegionHandle& region, std::uint64_t bytes);
  void count_parts_read() const;
  void miss_of_part(std::size_t part, std::uint64_t bytes, bool is_batched);
  // These two take the thread's waits so far. This divides them among the parts by their misses,
  // or if there were none, by their bytes.
  void charge_parts();
  void charge(const RegionHandle& region, Count wait) const;
  // Divided as the waits are.
  void add_to_parts(Count what, std::uint64_t amount) const;

 private:
  struct Share {
    TableNumber table = kOtherTables;
    std::uint64_t bytes = 0;
    std::uint64_t missed_bytes = 0;
  };

  void count_read(TableNumber table, std::uint64_t bytes) const {
    writer_.add(table, Count::kReads, 1);
    writer_.add(table, Count::kReadBytes, bytes);
  }

  CountWriter writer_;
  std::vector<Share> shares_;
};

}  // namespace ff
