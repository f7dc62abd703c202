#include "table/keyed_rebuilding.h"

#include "table/table_reading.h"

namespace ff::keyed {
namespace {

// Empty if it is lost, or is not a keyed table's.
std::optional<Header> header_unless_lost(ff_region& table) try {
  return read_header(table);
} catch (const Error& error) {
  if (!is_loss(error.status())) throw;
  return std::nullopt;
}

bool needs_rebuilding(ff_region& table) {
  require_ok(ff_refresh_to(&table, UINT64_MAX));
  const ff_status status = probe(table, UINT64_MAX, Probing::kEachBlock);
  if (is_loss(status)) return true;
  require_ok(status);
  const std::optional<Header> header = read_header(table);
  return header && header->generation == Header::kBeingRebuilt;
}

bool has_same_header(ff_region& table, ff_region& saved, const Header& theirs) {
  const std::optional<Header> own = table.keyed ? table.keyed->header : header_unless_lost(table);
  if (!own) return are_related(table.handle->info(), saved.handle->info());
  return own->salt == theirs.salt && own->block_bytes == theirs.block_bytes &&
         own->rows.columns == theirs.rows.columns && own->rows.scale == theirs.rows.scale &&
         own->rows.seed == theirs.rows.seed;
}

}  // namespace

void require_whole_index(ff_region& saved) {
  const std::optional<Header> header = read_header(saved);
  if (!header || header->generation != Header::kBeingRebuilt) return;
  fail(FF_DATA_LOST,
       "'{}' has only a part of its index: it was copied while a restore had stopped half-way, "
       "which must be repeated",
       saved.handle->name);
}

bool is_beyond_restoring(ff_region& table, ff_region& saved) {
  const std::optional<Header> header = read_header(saved);
  return header && !has_same_header(table, saved, *header) && needs_rebuilding(table);
}

std::optional<Rebuilding> Rebuilding::of(ff_region& table, ff_region& saved) {
  const std::optional<Header> header = read_header(saved);
  if (!header) return std::nullopt;
  const auto refuse = [&](std::string_view why) {
    fail(FF_DATA_LOST, "can't restore '{}' from '{}': {}", table.handle->name, saved.handle->name,
         why);
  };
  require_whole_index(saved);
  if (!needs_rebuilding(table)) return std::nullopt;
  if (!has_same_header(table, saved, *header)) {
    refuse("it has lost blocks, and another keyed table can only replace it: restore it by name");
  }
  return Rebuilding(table, *header);
}

void Rebuilding::write_header(std::uint64_t generation) const {
  Header header = header_;
  header.era = fresh_seed() >> 1;  // A settled one.
  header.generation = generation;
  std::array<std::byte, kHeaderBytes> block{};
  std::memcpy(block.data(), &header, sizeof header);
  write_at(*table_, 0, block);
}

void Rebuilding::begin() const { write_header(Header::kBeingRebuilt); }

// A process may still hold, or be writing to, any place that the table has had. So all count as
// given out, and new keys get new room.
void Rebuilding::end() const {
  require_ok(ff_refresh_to(table_, UINT64_MAX));
  Space space;
  require_ok(read_at(*table_, kHeaderBytes, std::as_writable_bytes(std::span(&space, 1))));
  const std::uint64_t blocks = (table_->handle->size_bytes - kHeaderBytes) / header_.block_bytes;
  space.blocks = static_cast<std::uint32_t>(std::min<std::uint64_t>(blocks, UINT32_MAX));
  space.next_row = space.next_bucket = 0;
  ++space.turn;
  write_at(*table_, kHeaderBytes, std::as_bytes(std::span(&space, 1)));
  write_header(fresh_seed() % Header::kBeingRebuilt);
}

}  // namespace ff::keyed
