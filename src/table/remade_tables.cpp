#include "table/remade_tables.h"

#include "client/keyed/table.h"
#include "protocol/state_layout.h"
#include "table/table_reading.h"

namespace ff {
namespace {

// The size of the rows that its copy must be padded for, or 0 if it can lie as it does.
std::uint64_t padding_needed(ff_region& saved, std::uint64_t bare_row_bytes, bool is_table) {
  const RegionInfo& info = saved.handle->info();
  // A copy lies as its source did, whose users may count its blocks, unless the caller names rows.
  if (info.hashed_id() != info.id && !is_table) return 0;
  std::uint64_t first_byte = 0;
  std::uint64_t row_bytes = bare_row_bytes;
  std::optional<NpyHeader> header;
  require_ok(read_npy_header(saved, header));
  if (header) {
    first_byte = header->text.size();
    row_bytes = npy_row_bytes(header->text, info.size_bytes);
  } else if (const auto by_key = keyed::read_header(saved)) {
    first_byte = keyed::kHeaderBytes;
    row_bytes = by_key->block_bytes;
  }
  const bool spans =
      row_bytes != 0 && row_bytes <= kBlockBytes && rows_span_blocks(info, first_byte, row_bytes);
  // States are made for rows that fit, so these are not the rows that its users see.
  return spans && list_states(*saved.job, {&saved}).empty() ? row_bytes : 0;
}

}  // namespace

void RemadeTables::add(TableSnapshot::Copy table, std::uint64_t bare_row_bytes, bool is_table) {
  ff_region& saved = *table.source;
  const std::uint64_t row_bytes = padding_needed(saved, bare_row_bytes, is_table);
  if (row_bytes == 0) return copies_.push_back(std::move(table));
  const ff_region_options options{saved.handle->size_bytes, FF_REGION_SHARED,
                                  table.replaces ? 1 : 0};
  ff_region* made = nullptr;
  Padded& padded = padded_.emplace_back(Padded{&saved});
  require_ok(ff_create_hidden(saved.job, table.name.c_str(), &options, row_bytes, &made));
  padded.table.reset(made);
}

bool RemadeTables::advance() {
  constexpr std::uint64_t kBytesAtOnce = 8 << 20;
  if (!copies_.empty() && !snapshot_) snapshot_.emplace(copies_, /*writable=*/true);
  if (snapshot_ && !snapshot_->advance()) return false;
  if (next_padded_ == padded_.size()) return true;
  auto& [saved, table, copied_bytes] = padded_[next_padded_];
  const std::uint64_t left = table->handle->size_bytes - copied_bytes;
  std::vector<std::byte> bytes(std::min(left, kBytesAtOnce));
  require_ok(read_at(*saved, copied_bytes, bytes));
  write_at(*table, copied_bytes, bytes);
  copied_bytes += bytes.size();
  if (bytes.size() == left) ++next_padded_;
  return false;
}

void RemadeTables::publish() {
  const OwnedRegions copies = snapshot_ ? snapshot_->take_copies() : OwnedRegions();
  Regions all = snapshot_ ? snapshot_->with_states(joined({}, copies)) : Regions();
  for (const Padded& each : padded_) all.push_back(each.table.get());
  if (!all.empty()) publish_all(all);
}

}  // namespace ff
