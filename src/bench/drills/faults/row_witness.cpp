#include "bench/drills/faults/row_witness.h"

#include <algorithm>

#include "base/clock.h"

namespace ff {
namespace {

constexpr const char* kName = "rows";
constexpr std::uint64_t kExtentBytes = kExtentBlocks * kBlockBytes;

// A band's rows are in different extents, and share their blocks with other bands.
std::uint64_t offset_of(std::uint32_t row) {
  return row % kBandRows * kExtentBytes + row / kBandRows * (kExtentBytes / kRowBands);
}

}  // namespace

fairfetch::Job RowWitness::attach() const {
  return fairfetch::Job({.directory = spec_.directory.c_str(),
                         .node = spec_.node,
                         .credential = spec_.credential.c_str(),
                         .name = "row-witness",
                         .cache_blocks = spec_.blocks / 4,
                         .timeout_ms = spec_.timeout_ms});
}

void RowWitness::create_region() {
  region_ = attach().create(kName, {.size_bytes = kBandRows * kExtentBytes});
}

bool RowWitness::open() {
  try {
    if (!region_) region_ = attach().open(kName);
  } catch (const Error& error) {
    if (error.status() != FF_UNAVAILABLE && error.status() != FF_TIMEOUT) throw;
  }
  return region_.has_value();
}

void RowWitness::step() {
  if (open()) update();
  for (int reads = 0; reads < 2 && region_; ++reads) {
    const std::uint32_t used = std::max(table_.used_rows(), 1U);
    std::array<std::uint32_t, 2> rows{};
    for (std::uint32_t& row : rows) row = used - 1 - random_.below(std::min(used, 4 * kBandRows));
    read(rows, OperationKind::kRead);
  }
}

void RowWitness::audit() {
  for (std::uint32_t row = 0; row < table_.used_rows(); ++row) {
    if (!open()) fail(FF_UNAVAILABLE, "the rows could not be read back: {}", ff_last_error());
    read({&row, 1}, OperationKind::kAudit);
  }
}

void RowWitness::update() {
  const auto update = writer_.next();
  if (!update) return;
  std::array<std::uint64_t, kBandRows> offsets{};
  for (std::uint32_t row = 0; row < kBandRows; ++row) {
    offsets[row] = offset_of(update->first_row + row) + update->offset;
  }
  const std::vector<Cell> cells(kBandRows, update->operand);
  ff_region* region = region_->get();
  const Nanos start = clock_now();
  const Status status =
      update->op == PatchOp::kSet
          ? ff_scatter(region, offsets.data(), kBandRows, sizeof(Cell), cells.data())
          : ff_scatter_add(region, offsets.data(), kBandRows, sizeof(Cell), cells.data(),
                           FF_UINT16);
  writer_.note({.start = start, .end = clock_now(), .client = spec_.id}, status, history_);
  if (status == FF_OK) ++updates_;
  note_status(status);
}

void RowWitness::read(std::span<const std::uint32_t> rows, OperationKind kind) {
  std::vector<std::uint64_t> offsets(rows.size());
  std::ranges::transform(rows, offsets.begin(), offset_of);
  std::vector<std::byte> bytes(rows.size() * kCheckedRowBytes);
  const Nanos start = clock_now();
  const Status status =
      ff_gather(region_->get(), offsets.data(), offsets.size(), kCheckedRowBytes, bytes.data());
  const HistoryEntry entry{.start = start, .end = clock_now(), .client = spec_.id, .kind = kind};
  for (std::size_t index = 0; status == FF_OK && index < rows.size(); ++index) {
    table_.note_read(entry, rows[index], 0,
                     Bytes(bytes).subspan(index * kCheckedRowBytes, kCheckedRowBytes), history_);
  }
  note_status(status != FF_OK && kind == OperationKind::kAudit ? FF_DATA_LOST : status);
}

void RowWitness::note_status(Status status) {
  if (status == FF_DATA_LOST || status == FF_CORRUPT) ++unreadable_;
  if (status == FF_UNAVAILABLE) region_.reset();
}

}  // namespace ff
