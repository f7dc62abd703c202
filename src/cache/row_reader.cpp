#include "cache/row_reader.h"

#include "base/expect_pages.h"

namespace ff {
namespace {

// So many lookups wait for memory together.
constexpr std::size_t kLead = 32;

RowUsage after(RowLookup::Purpose purpose, RowUsage marks) {
  if (purpose == RowLookup::Purpose::kRead) {
    // A hinted row's first use counts for no more than a miss does.
    const bool counts = !marks.is_unread() && marks.uses < RowUsage::kMostUses;
    return {static_cast<std::uint8_t>(marks.uses + (counts ? 1 : 0))};
  }
  if (purpose == RowLookup::Purpose::kPeek || marks.uses > 1) return marks;
  // The first of two reads ends the hint, so a use must keep the row for the second.
  return marks.hint == RowUsage::kNone ? RowUsage{marks.uses, RowUsage::kKept}
                                       : RowUsage{1, marks.hint};
}

void mark(RowSlot& slot, RowCell marked, std::optional<CacheWriting>& writing) {
  if (!writing) writing.emplace();
  RowIndex::mark(slot, marked);
}

}  // namespace

struct RowLookup::Group {
  std::array<std::uint64_t, kLead> hashes;
  std::array<RowSlot*, kLead> slots;
  std::array<std::uint64_t, kLead> cells;  // 0 for a miss.
};

std::size_t RowLookup::find(std::span<const Piece> pieces, RowPlace* places, Purpose purpose) {
  return is_pinned() ? find_pinned(pieces, places, purpose) : find_indexed(pieces, places, purpose);
}

// A lookup waits for memory twice, for a bucket and for a header. So pieces go through three stages
// in groups, and each stage starts the loads that the next needs.
std::size_t RowLookup::find_indexed(std::span<const Piece> pieces, RowPlace* places,
                                    Purpose purpose) {
  has_indexed_ = true;
  std::array<Group, 4> groups;
  std::optional<CacheWriting> writing;  // From the first mark that changes.
  const std::size_t count = (pieces.size() + kLead - 1) / kLead;
  const auto part = [&](std::size_t number) {
    return pieces.subspan(number * kLead, std::min(kLead, pieces.size() - number * kLead));
  };
  std::size_t unread_bytes = 0;
  for (std::size_t step = 0; step < count + 2; ++step) {
    if (step < count) start(part(step), groups[step % groups.size()]);
    if (const std::size_t at = step - 1; at < count) {
      search(part(at), groups[at % groups.size()], pieces.size() <= kShortBatch);
    }
    if (const std::size_t at = step - 2; at < count) {
      unread_bytes +=
          check(part(at), groups[at % groups.size()], places + at * kLead, purpose, writing);
    }
  }
  return unread_bytes;
}

// The stages work on copies of the members, which stay in registers across stores.
void RowLookup::start(std::span<const Piece> pieces, Group& group) const {
  const RowIndex index = cache_->index();
  const RegionId region = region_;
  std::array<const void*, kLead> homes;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    homes[at] = &index.home(group.hashes[at] = RowIndex::hash(region, pieces[at]));
  }
  expect_pages(std::span(homes).first(pieces.size()));
  if (written_ <= dropped_) return;
  const Stamps::OfBlocks writes = cache_->stamps.of_blocks(region);
  for (const Piece piece : pieces) expect_read(&writes[piece.block]);
}

void RowLookup::search(std::span<const Piece> pieces, Group& group, bool expects_rows) const {
  const RowIndex index = cache_->index();
  const std::byte* const bytes = cache_->bytes;
  const bool has_just_grown = cache_->state->overlap_bytes > 0;
  // A row that starts below this may run on into the tables, which is harmless.
  const std::size_t limit = cache_->layout.page_limit() << cache_->layout.page_shift();
  std::array<const void*, kLead> headers;
  std::size_t found = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    RowSlot* slot = index.find(group.hashes[at]);
    if (slot == nullptr && has_just_grown) [[unlikely]] {
      const bool is_whole = cache_->state->index_size == IndexSize::kWhole;
      slot =
          cache_->index(is_whole ? IndexSize::kFitted : IndexSize::kSmall).find(group.hashes[at]);
      // New cells will replace most of the others, each of which would then cost a round trip.
      if (is_whole && slot != nullptr && RowCell{*slot}.marks().hint == RowUsage::kNone) {
        slot = nullptr;
      }
    }
    group.slots[at] = slot;
    const RowCell cell{slot != nullptr ? slot->load(std::memory_order_acquire) : 0};
    const bool is_found = !cell.is_empty() && cell.address() < limit;
    group.cells[at] = is_found ? cell.bits : 0;
    headers[found] = bytes + RowCell{group.cells[at]}.address();
    found += is_found ? 1 : 0;
  }
  expect_pages(std::span(headers).first(found));
  for (std::size_t at = 0; expects_rows && at < pieces.size(); ++at) {
    if (const RowCell cell{group.cells[at]}; cell.bits != 0) {
      expect_bytes({bytes + cell.address() + sizeof(RowHeader), pieces[at].length});
    }
  }
}

std::size_t RowLookup::check(std::span<const Piece> pieces, const Group& group, RowPlace* places,
                             Purpose purpose, std::optional<CacheWriting>& writing) {
  const std::byte* const bytes = cache_->bytes;
  const RegionId region = region_;
  const Stamp changed = std::max(dropped_, written_);
  const Stamps::OfBlocks writes = cache_->stamps.of_blocks(region);
  const bool has_eras = cache_->state->has_eras != 0;
  Stamp oldest = oldest_;
  std::size_t unread_bytes = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    const RowCell cell{group.cells[at]};
    places[at].forget();
    if (cell.bits == 0) continue;
    const auto& header = *reinterpret_cast<const RowHeader*>(bytes + cell.address());
    RowPlace place(cell.address() + sizeof header,
                   RowPlace::kFound | (cell.is_split() ? RowPlace::kSplit : 0), header.asked);
    if (has_eras) [[unlikely]] {
      place.asked_ |= Stamp{page_of(place).era} << 32;
    }
    if (header.piece.bits() != pieces[at].bits() || header.region != region) continue;
    if (place.asked_ < changed &&
        (place.asked_ < dropped_ || place.asked_ < writes[pieces[at].block])) {
      continue;
    }
    oldest = std::min(oldest, place.asked_);
    // Rows that are read all the time write nothing, so threads can share their buckets.
    if (cell.bits >> RowCell::kMarksShift != RowUsage::kMostUses) {
      if (cell.marks().is_unread()) {
        unread_bytes += pieces[at].length;
        place.where_ |= RowPlace::kUnread;
      }
      const RowCell marked = cell.with(after(purpose, cell.marks()));
      if (marked.bits != cell.bits) mark(*group.slots[at], marked, writing);
    }
    places[at] = place;
  }
  oldest_ = oldest;
  return unread_bytes;
}

std::size_t RowLookup::find_pinned(std::span<const Piece> pieces, RowPlace* places,
                                   Purpose purpose) {
  const std::span<PinnedBlock> blocks = pin_.blocks;
  const Stamp dropped = pin_.dropped;
  const std::size_t last_page = cache_->layout.page_limit() - 1;
  const int page_shift = cache_->layout.page_shift();
  Stamp oldest = oldest_;
  std::size_t unread_bytes = 0;
  // A kept table's rows from before still serve, until a miss brings their block.
  const auto is_indexed = [&](Piece piece) {
    if (piece.block >= blocks.size()) return true;
    PinnedBlock& block = blocks[piece.block];
    block.note_read();
    return block.state.load(std::memory_order_relaxed) == 0 && block.is_kept != 0;
  };
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    if (at + kLead < pieces.size()) expect_read(blocks.data() + pieces[at + kLead].block);
    const Piece piece = pieces[at];
    if (is_indexed(piece)) [[unlikely]] {
      const auto first = pieces.begin() + at;
      const std::span run(first, std::find_if_not(first + 1, pieces.end(), is_indexed));
      unread_bytes += find_indexed(run, places + at, purpose);
      at += run.size() - 1;
      continue;
    }
    const PinnedBlock& block = blocks[piece.block];
    const Stamp asked = block.state.load(std::memory_order_acquire) - 1;
    if (asked >= PinnedBlock::kFilling - 1 || asked < dropped ||
        asked < block.written.load(std::memory_order_acquire)) [[unlikely]] {
      places[at].forget();
      continue;
    }
    const std::size_t page =
        std::min<std::size_t>(block.page.load(std::memory_order_relaxed), last_page);
    places[at] = {(page << page_shift) + piece.offset, RowPlace::kFound | RowPlace::kPinned, asked};
    if (pieces.size() <= kShortBatch) {
      expect_bytes({cache_->bytes + places[at].address(), piece.length});
    }
    oldest = std::min(oldest, asked);
  }
  oldest_ = std::min(oldest_, oldest);
  return unread_bytes;
}

const std::byte* RowLookup::join(RowPlace place, std::span<std::byte> out) const {
  const std::size_t first = std::min(-place.address() % cache_->layout.page_bytes(), out.size());
  std::memcpy(out.data(), cache_->bytes + place.address(), first);
  std::memcpy(out.data() + first, cache_->start_of(page_of(place).next), out.size() - first);
  return out.data();
}

// Whether a piece was found is hard to predict, so nothing branches on it.
void RowLookup::locate(std::span<const Piece> pieces, const RowPlace* places,
                       const std::byte* absent, const std::byte** addresses,
                       std::vector<std::byte>& joined) const {
  const std::byte* const bytes = cache_->bytes;
  std::size_t split = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    const RowPlace place = places[at];
    addresses[at] = std::array{absent, bytes + place.address()}[place.is_found() ? 1 : 0];
    split += (place.where_ & RowPlace::kSplit) != 0 ? 1 : 0;
  }
  if (split == 0) return;
  const std::size_t length = pieces[0].length;
  if (joined.size() < split * length) joined.resize(split * length);
  for (std::size_t at = 0; split != 0; ++at) {
    if ((places[at].where_ & RowPlace::kSplit) == 0) continue;
    addresses[at] = join(places[at], std::span(joined).subspan(--split * length, length));
  }
}

}  // namespace ff
