// What the programs and the faults of one trial share.
#pragma once

#include "checkers/row_history.h"
#include "controller/sites.h"
#include "sim/cluster.h"
#include "sim/faults/step_ledger.h"
#include "sim/faults/trial.h"

namespace ff::sim {

// How often a thread looks at an agent that is paused, and may have died.
inline constexpr Nanos kPollNs = 20 * kMillisecond;
inline constexpr Nanos kPatientNs = 10 * kSecond;  // For a call that must succeed.

// A server's capacity in the trials that run out of room.
inline constexpr std::uint64_t kScantBlocks = 8;
inline constexpr std::size_t kRoomyServers = 2;  // One for each copy.

// How hard programs work. Each trial draws its own.
struct Habits {
  std::uint32_t keys = 4;        // The blocks of a region that are used.
  std::uint32_t stride = 1;      // Between those blocks.
  std::uint32_t write_odds = 4;  // One operation in this many is a write.
  std::uint32_t hint_odds = 4;
  Nanos think_ns = kMillisecond;      // At most, as are the next two.
  Nanos preempted_ns = kMillisecond;  // Within one cache hit.
  Nanos timeout_ns = kSecond;
  bool packs_writes = false;  // Half of the writes are then batches of blocks.
  bool takes_steps = false;
  bool keeps_states_inline = false;
  bool kills_writers = false;  // Each thread is then a process of its own.
};

struct Stage {
  Stage(const ClusterOptions& options, std::ostream* trial_log)
      : cluster(options), log(trial_log) {}

  template <typename... Args>
  void note(Nanos now, fmt::format_string<Args...> format, Args&&... args) const {
    if (log != nullptr)
      *log << now << ' ' << fmt::format(format, std::forward<Args>(args)...) << '\n';
  }

  [[nodiscard]] bool has_groups() const { return cluster.options.racks != 0; }
  RegionInfo create_region(RegionKind kind) { return create_region(kind, habits.keys); }
  RegionInfo create_region(RegionKind kind, std::uint32_t keys) {
    RegionInfo region{.id = cluster.create_region(),
                      .size_bytes = std::uint64_t{keys} * habits.stride * kBlockBytes,
                      .kind = kind,
                      .writable = true};
    if (!has_groups()) return region;
    try {
      sites.place(region.id, region, {.min_servers = region.id % 3 * 3}, cluster.map());
    } catch (const Error&) {  // Every server is down.
      complete(region, cluster.map());
    }
    sites.add(region.id, region);
    return region;
  }
  void create_rows() {
    constexpr std::uint32_t kBands = 16;
    constexpr std::uint32_t kBandRows = 3;
    row_region = create_region(RegionKind::kShared, kBands * kBandRows);
    rows.emplace(row_region.id, kBands, kBandRows);
  }
  [[nodiscard]] BlockKey key(const RegionInfo& region, std::uint32_t index) const {
    return {region.id, index * habits.stride};
  }

  // A trial with scant room keeps large servers back until its faults have ended.
  [[nodiscard]] std::size_t roomy_servers() const {
    return cluster.options.capacity_blocks == kScantBlocks ? kRoomyServers : 0;
  }
  // How long a program may lose its processor for, within a hit.
  Nanos preemption(Random& random) const {
    return one_in(random, 8) ? spread(random, kMicrosecond, habits.preempted_ns) : 1;
  }
  // Whether an operation may fail so.
  [[nodiscard]] bool excuses(ff_status status, bool must_succeed) const {
    const bool is_scant = cluster.options.capacity_blocks == kScantBlocks;
    if (status == FF_CORRUPT && must_be_repaired) return false;
    if (flips_bits && (status == FF_CORRUPT || status == FF_WRITE_UNKNOWN)) return true;
    if (status == FF_DATA_LOST) return is_beyond_limits;
    // A retry that finds no room is reported as unknown.
    if (status == FF_FULL || (status == FF_WRITE_UNKNOWN && is_scant)) return is_scant;
    return !must_succeed && status != FF_CORRUPT;
  }

  Cluster cluster;
  Sites sites;
  std::ostream* log;
  Habits habits;
  // Whether a server may lose its data before the last such loss has been repaired.
  bool is_beyond_limits = false;
  bool flips_bits = false;
  bool is_mendable = false;         // See kFirstMendableSeed.
  bool must_be_repaired = false;    // By now.
  std::vector<RegionInfo> regions;  // Those that can be opened.
  RegionInfo row_region;            // Only for RowPrograms.
  std::optional<RowTable> rows;
  std::optional<StepLedger> steps;
  std::vector<HistoryEntry> history;
  std::vector<HistoryEntry> killed_writes;  // Each ends when its process did.
  std::uint64_t last_value = 0;
  Marks marks;
};

}  // namespace ff::sim
