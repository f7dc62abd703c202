// Puts row updates and row reads in a form that the linearizability checker takes.
//
// A row is a few cells, and each cell is a register with one writer, which counts 1, 2, 3 in it. A
// writer sets its cells, or adds 1 to them. So an add that is applied twice shows as a value that
// comes too early, and a patch that harms its neighbours as a wrong value of theirs.
#pragma once

#include <atomic>

#include "checkers/linearizability.h"
#include "protocol/patches.h"

namespace ff {

using Cell = std::uint16_t;
inline constexpr std::uint32_t kRowCells = 8;
inline constexpr std::size_t kCheckedRowBytes = kRowCells * sizeof(Cell);

// A band is some rows that are updated together. A column is one cell in each row of a band.
class RowTable {
 public:
  // In the history, a cell's key is this region and the cell's number.
  RowTable(RegionId region, std::uint32_t bands, std::uint32_t band_rows)
      : region_(region), columns_(bands * kRowCells), band_rows_(band_rows) {}

  [[nodiscard]] std::uint32_t band_rows() const { return band_rows_; }
  // Every row that has a writer is below this.
  [[nodiscard]] std::uint32_t used_rows() const {
    return (std::min(taken_.load(), columns_) + kRowCells - 1) / kRowCells * band_rows_;
  }
  // Appends a read of the cells in `bytes`, which lie at this offset in the row.
  void note_read(HistoryEntry read, std::uint32_t row, std::size_t offset, Bytes bytes,
                 std::vector<HistoryEntry>& history) const;

 private:
  friend class BandWriter;

  const RegionId region_;
  const std::uint32_t columns_;
  const std::uint32_t band_rows_;
  std::atomic<std::uint32_t> taken_ = 0;
};

// Makes one update at a time. Writers may be on different threads.
class BandWriter {
 public:
  // The same bytes go to the same offset in each row of a band.
  struct Update {
    std::uint32_t first_row;
    std::size_t offset;
    PatchOp op;
    Cell operand;
  };

  explicit BandWriter(RowTable& table) : table_(table) {}

  // Empty once the table has no columns left.
  std::optional<Update> next();
  // Appends the last update, with the times of `write`. If it may have been applied in part, or may
  // yet be, the writer moves to a new column.
  void note(HistoryEntry write, ff_status status, std::vector<HistoryEntry>& history);

 private:
  RowTable& table_;
  std::optional<std::uint32_t> column_;
  Cell count_ = 0;
};

}  // namespace ff
