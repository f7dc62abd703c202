// Counts one thread's calls for the job's report. See protocol/job_counters.h.
#pragma once

#include <vector>

#include "client/agent_wait.h"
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
  void enter(const RegionHandle& region) const { note_size(table_of(region), region.size_bytes); }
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
  void add_part(const RegionHandle& region, std::uint64_t bytes) {
    shares_.push_back({table_of(region), region.size_bytes.load(std::memory_order_relaxed), bytes});
  }
  void count_parts_read() const {
    for (const Share& share : shares_) count_read(share.table, share.bytes);
  }
  void miss_of_part(std::size_t part, std::uint64_t bytes, bool is_batched);
  // These two take the thread's waits so far. This divides them among the parts by their misses,
  // or if there were none, by their bytes.
  void charge_parts() const {
    if (const Nanos waited_ns = take_waited_ns(); waited_ns != 0) charge_parts(waited_ns);
  }
  void charge(const RegionHandle& region, Count wait) const;
  // Divided as the waits are.
  void add_to_parts(Count what, std::uint64_t amount) const;

 private:
  struct Share {
    TableNumber table = kOtherTables;
    std::uint64_t size_bytes = 0;  // Of its region.
    std::uint64_t bytes = 0;
    std::uint64_t missed_bytes = 0;
  };

  // A table's new rows must miss or be hinted before they can hit, so hits need not call it.
  void note_size(TableNumber table, std::uint64_t size_bytes) const;
  void charge_parts(Nanos waited_ns) const;
  void count_read(TableNumber table, std::uint64_t bytes) const {
    writer_.add(table, Count::kReads, 1);
    writer_.add(table, Count::kReadBytes, bytes);
  }

  CountWriter writer_;
  std::vector<Share> shares_;
};

}  // namespace ff
