#include "cache/row_reader.h"

namespace ff {
namespace {

// So many lookups wait for memory together.
constexpr std::size_t kLead = 32;

RowMarks after(RowLookup::Purpose purpose, RowMarks marks) {
  if (purpose == RowLookup::Purpose::kRead) {
    // A hinted row's first use counts for no more than a miss does.
    const bool counts = !marks.is_unread() && marks.uses < RowMarks::kMostUses;
    return {static_cast<std::uint8_t>(marks.uses + (counts ? 1 : 0))};
  }
  if (purpose == RowLookup::Purpose::kPeek || marks.uses > 1) return marks;
  // The first of two reads ends the hint, so a use must keep the row for the second.
  return marks.hint == RowMarks::kNone ? RowMarks{marks.uses, RowMarks::kKept}
                                       : RowMarks{1, marks.hint};
}

// Returns whether the row was unread. The cell is read anew, since a batch may name a row twice.
bool note_use(RowSlot& slot, std::size_t address, RowLookup::Purpose purpose) {
  const RowCell cell{slot.load(std::memory_order_relaxed)};
  // Rows that are read all the time write nothing, so threads can share their buckets.
  if (cell.bits >> RowCell::kMarksShift == RowMarks::kMostUses || cell.address() != address) {
    return false;
  }
  const RowCell marked = cell.with(after(purpose, cell.marks()));
  if (marked.bits != cell.bits) RowIndex::mark(slot, marked);
  return cell.marks().is_unread();
}

}  // namespace

std::size_t RowLookup::find(std::span<const Piece> pieces, RowPlace* places, Purpose purpose) {
  return is_pinned() ? find_pinned(pieces, places, purpose) : find_indexed(pieces, places, purpose);
}

// A lookup waits for memory twice, for a bucket and for a header. Each has a pass of its own.
std::size_t RowLookup::find_indexed(std::span<const Piece> pieces, RowPlace* places,
                                    Purpose purpose) {
  has_indexed_ = true;
  search(pieces, places);
  return check(pieces, places, purpose);
}

// Whether a row is there is hard to predict, so nothing branches on it.
void RowLookup::search(std::span<const Piece> pieces, RowPlace* places) const {
  const RowIndex index = cache_->index();  // Copies, which stay in registers across stores.
  const RegionId region = region_;
  const bool has_just_grown = cache_->state->overlap_bytes > 0;
  const bool is_whole = cache_->state->index_size == IndexSize::kWhole;
  const RowIndex smaller = cache_->index(is_whole ? IndexSize::kFitted : IndexSize::kSmall);
  // A row that starts below this may run on into the tables, which is harmless.
  const std::size_t limit = cache_->layout.page_limit() << cache_->layout.page_shift();
  const auto set = [&](RowPlace& place, RowSlot* slot, bool has_tag) {
    const RowCell cell{slot->load(std::memory_order_acquire)};
    const std::uint64_t is_found =
        unsigned{has_tag} & unsigned{!cell.is_empty()} & unsigned{cell.address() < limit};
    place.where_ =
        -is_found & ((cell.address() + sizeof(RowHeader)) << RowPlace::kAddressShift |
                     RowPlace::kFound | std::uint64_t{cell.is_split()} * RowPlace::kSplit);
    place.slot_ = slot;
  };
  // Those that are not at home, but may be elsewhere, wait for memory again.
  struct Doubtful {
    std::uint64_t hash;
    RowPlace* place;
  };
  std::array<Doubtful, kLead> doubtful;
  std::size_t doubts = 0;
  const auto look_further = [&](std::size_t number) {
    const auto [hash, place] = doubtful[number % kLead];
    RowSlot* slot = index.find(hash);
    if (slot == nullptr && has_just_grown) {
      slot = smaller.find(hash);
      // New cells will replace most of the others, each of which would then cost a round trip.
      if (is_whole && slot != nullptr && RowCell{*slot}.marks().hint == RowMarks::kNone) return;
    }
    if (slot != nullptr) set(*place, slot, true);
  };
  std::array<std::uint64_t, kLead> hashes;
  const auto expect = [&](std::size_t at) {
    expect_read(&index.home(hashes[at % kLead] = RowIndex::hash(region, pieces[at])));
  };
  for (std::size_t at = 0; at < std::min(kLead, pieces.size()); ++at) expect(at);
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    const std::uint64_t hash = hashes[at % kLead];
    if (at + kLead < pieces.size()) expect(at + kLead);
    const auto [slot, has_tag, may_lie_further] = index.find_at_home(hash);
    set(places[at], slot, has_tag);
    if ((unsigned{!has_tag} & (unsigned{may_lie_further} | unsigned{has_just_grown})) == 0)
      continue;
    expect_read(&index.home(hash) + (may_lie_further ? 1 : 0));
    if (has_just_grown) expect_read(&smaller.home(hash));
    if (doubts >= kLead) look_further(doubts - kLead);
    doubtful[doubts++ % kLead] = {hash, &places[at]};
  }
  for (std::size_t at = doubts - std::min(doubts, kLead); at < doubts; ++at) look_further(at);
}

std::size_t RowLookup::check(std::span<const Piece> pieces, RowPlace* places, Purpose purpose) {
  const std::byte* const bytes = cache_->bytes;
  const RegionId region = region_;
  const Stamp changed = std::max(dropped_, written_);
  const Stamps::OfBlocks writes = cache_->stamps.of_blocks(region);
  const bool has_eras = cache_->state->has_eras != 0;
  const auto expect = [&](std::size_t at) {
    if (!places[at].is_found()) return;
    const std::byte* const row = bytes + places[at].address();
    expect_read(row - sizeof(RowHeader));
    if (pieces.size() <= kShortBatch) expect_bytes({row, pieces[at].length});
    if (changed != dropped_) expect_read(&writes[pieces[at].block]);
  };
  for (std::size_t at = 0; at < std::min(kLead, pieces.size()); ++at) expect(at);
  Stamp oldest = oldest_;
  std::size_t unread_bytes = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    if (at + kLead < pieces.size()) expect(at + kLead);
    RowPlace place = places[at];
    if (!place.is_found()) continue;
    places[at].forget();
    RowSlot& slot = *place.slot_;
    const auto& header = reinterpret_cast<const RowHeader*>(bytes + place.address())[-1];
    place.asked_ = header.asked;
    if (has_eras) [[unlikely]] {
      place.asked_ |= Stamp{page_of(place).era} << 32;
    }
    if (header.piece.bits() != pieces[at].bits() || header.region != region) continue;
    if (place.asked_ < changed &&
        (place.asked_ < dropped_ || place.asked_ < writes[pieces[at].block])) {
      continue;
    }
    oldest = std::min(oldest, place.asked_);
    if (note_use(slot, place.address() - sizeof header, purpose)) {
      unread_bytes += pieces[at].length;
      place.where_ |= RowPlace::kUnread;
    }
    places[at] = place;
  }
  oldest_ = oldest;
  return unread_bytes;
}

std::size_t RowLookup::find_pinned(std::span<const Piece> pieces, RowPlace* places,
                                   Purpose purpose) {
  const std::span<PinnedBlock> blocks = pinned_;
  const Stamps::OfBlocks writes = cache_->stamps.of_blocks(region_);
  const Stamp dropped = dropped_;
  const Stamp written = written_;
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
        (asked < written && asked < writes[piece.block])) [[unlikely]] {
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

}  // namespace ff
