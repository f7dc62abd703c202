#include "checkers/row_history.h"

namespace ff {

void RowTable::note_read(HistoryEntry read, std::uint32_t row, std::size_t offset, Bytes bytes,
                         std::vector<HistoryEntry>& history) const {
  for (std::size_t at = 0; at < bytes.size(); at += sizeof(Cell)) {
    read.key = {region_,
                static_cast<std::uint32_t>(row * kRowCells + (offset + at) / sizeof(Cell))};
    read.value = read_head<Cell>(bytes.subspan(at));
    history.push_back(read);
  }
}

std::optional<BandWriter::Update> BandWriter::next() {
  if (!column_) {
    column_ = table_.taken_++;
    count_ = 0;
  }
  if (*column_ >= table_.columns_) return std::nullopt;
  const bool sets = *column_ % 3 == 2;
  return Update{*column_ / kRowCells * table_.band_rows_, *column_ % kRowCells * sizeof(Cell),
                sets ? PatchOp::kSet : PatchOp::kAddInt16,
                static_cast<Cell>(sets ? count_ + 1 : 1)};
}

void BandWriter::note(HistoryEntry write, ff_status status, std::vector<HistoryEntry>& history) {
  // These say that nothing was written. Otherwise the column is one ahead from now on.
  if (status == FF_TIMEOUT || status == FF_UNAVAILABLE) return;
  write.kind = status == FF_OK ? OperationKind::kWrite : OperationKind::kUnknownWrite;
  write.value = ++count_;
  const std::uint32_t first_row = *column_ / kRowCells * table_.band_rows_;
  for (std::uint32_t row = first_row; row < first_row + table_.band_rows_; ++row) {
    write.key = {table_.region_, row * kRowCells + *column_ % kRowCells};
    history.push_back(write);
  }
  if (status != FF_OK || count_ == std::numeric_limits<Cell>::max()) column_.reset();
}

}  // namespace ff
