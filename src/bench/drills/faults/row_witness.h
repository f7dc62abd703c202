// A job that keeps updating and gathering rows, and notes all that it sees. Its calls wait, so it
// needs a thread of its own.
#pragma once

#include "bench/drills/faults/witness.h"
#include "checkers/row_history.h"

namespace ff {

inline constexpr RegionId kRowRegion = 3;
inline constexpr std::uint32_t kRowBands = 1024;
inline constexpr std::uint32_t kBandRows = 8;

class RowWitness {
 public:
  RowWitness(WitnessSpec spec, RowTable& table)
      : spec_(std::move(spec)), random_(spec_.id), table_(table), writer_(table) {}

  void create_region();
  // One update, and a few reads.
  void step();
  // Reads every row that has had a writer.
  void audit();

  [[nodiscard]] const std::vector<HistoryEntry>& history() const { return history_; }
  [[nodiscard]] std::uint64_t updates() const { return updates_; }
  // Calls that found a row lost or damaged, and audits that failed.
  [[nodiscard]] std::uint64_t unreadable() const { return unreadable_; }

 private:
  [[nodiscard]] fairfetch::Job attach() const;
  bool open();
  void update();
  void read(std::span<const std::uint32_t> rows, OperationKind kind);
  void note_status(Status status);

  WitnessSpec spec_;
  Random random_;
  RowTable& table_;
  BandWriter writer_;
  std::optional<fairfetch::Region> region_;
  std::vector<HistoryEntry> history_;
  std::uint64_t updates_ = 0;
  std::uint64_t unreadable_ = 0;
};

}  // namespace ff
