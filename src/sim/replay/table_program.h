// Runs a job's batches of rows, as `fairfetch bench` does through the client library.
#pragma once

#include "sim/batches.h"
#include "sim/library.h"
#include "sim/replay/job_program.h"

namespace ff::sim {

class TableProgram final : public JobProgram {
 public:
  TableProgram(Setting& setting, NodeHost& node, const JobSpec& spec, const PrefetchPolicy& policy);

  void advance(Nanos now) override;
  void complete(std::uint64_t token, ff_status status, Bytes data) override;

 private:
  // What it does when it is next due.
  enum class Next : std::uint8_t { kLookUp, kAsk, kHint, kUpdate, kWrite };

  [[nodiscard]] Nanos think_ns_before_step() const override { return 0; }
  [[nodiscard]] const RowJob::Batch& batch() const { return plan_.batches[position_]; }
  [[nodiscard]] std::span<std::byte> row_at(std::size_t place) {
    return std::span(rows_).subspan(place * result_.row_bytes, result_.row_bytes);
  }
  void look_up(Nanos now);
  // It lasts until the next.
  RowPart part_of(const Rows& rows);
  void ask();
  void end_read(ff_status status, std::size_t misses);
  void hint(Nanos now);
  void update(Nanos now);
  void write(Nanos now);

  const RowJob& plan_;
  const RegionInfo& table_;
  bool hints_;
  Library library_;

  Next next_ = Next::kLookUp;
  Nanos began_ = 0;
  std::size_t unanswered_ = 0;
  ff_status status_ = FF_OK;  // The first failure of the call under way.
  std::vector<std::byte> rows_;
  std::vector<ReadChecker::Version> versions_;  // Of writes, or the floors of reads.
  std::vector<std::uint64_t> ids_;

  Rows updated_;  // In rising order.
  std::size_t rows_sent_ = 0;
  Batches batches_;
};

}  // namespace ff::sim
