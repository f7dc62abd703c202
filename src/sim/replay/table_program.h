// Runs a job's batches of rows, as `fairfetch bench` does through the client library.
#pragma once

#include "sim/replay/job_program.h"
#include "sim/replay/table_cache.h"

namespace ff::sim {

class TableProgram final : public JobProgram {
 public:
  TableProgram(Setting& setting, NodeHost& node, const JobSpec& spec, const PrefetchPolicy& policy);

  void advance(Nanos now) override;
  void complete(std::uint64_t token, ff_status status, Bytes data) override;

 private:
  // What it does when it is next due.
  enum class Next : std::uint8_t { kLookUp, kAsk, kHint, kUpdate, kWrite };

  struct Miss {
    std::size_t at;     // In rows_.
    std::size_t piece;  // In asked_.
  };

  [[nodiscard]] Nanos think_ns_before_step() const override { return 0; }
  [[nodiscard]] const RowJob::Batch& batch() const { return plan_.batches[position_]; }
  [[nodiscard]] std::span<std::byte> row_at(std::size_t place) {
    return std::span(rows_).subspan(place * result_.row_bytes, result_.row_bytes);
  }
  void look_up(Nanos now);
  void ask(Nanos now);
  void ask_for_pieces();
  void ask_for_skipped_blocks();
  void end_read(Nanos now);
  void hint(Nanos now);
  void update(Nanos now);
  void write(Nanos now);

  const RowJob& plan_;
  const RegionInfo& table_;
  bool hints_;
  TableCache cache_;

  Next next_ = Next::kLookUp;
  Nanos began_ = 0;
  std::size_t unanswered_ = 0;
  ff_status status_ = FF_OK;  // The first failure of the call under way.
  std::vector<std::byte> rows_;
  std::vector<ReadChecker::Version> versions_;  // Of writes, or the floors of reads.

  std::vector<Miss> misses_;
  std::vector<Piece> asked_;         // Each once.
  std::vector<std::size_t> starts_;  // Of those in answers_, and then its end.
  std::vector<std::byte> answers_;
  std::vector<std::uint8_t> skipped_;
  std::size_t pieces_sent_ = 0;
  std::size_t pieces_looked_over_ = 0;  // For those that a server skipped.

  Rows updated_;  // In rising order.
  std::size_t rows_sent_ = 0;
};

}  // namespace ff::sim
