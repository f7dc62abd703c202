#include "cache/row_reader.h"

namespace ff {

std::size_t RowLookup::find(std::span<const Piece> pieces, RowPlace* places, Purpose purpose) {
  return is_pinned() ? find_pinned(pieces, places, purpose) : find_indexed(pieces, places, purpose);
}

std::size_t RowLookup::find_indexed(std::span<const Piece> pieces, RowPlace* places,
                                    Purpose purpose) {
  has_indexed_ = true;
  if (purpose == Purpose::kRead) return find_indexed<Purpose::kRead>(pieces, places);
  if (purpose == Purpose::kHint) return find_indexed<Purpose::kHint>(pieces, places);
  return find_indexed<Purpose::kPeek>(pieces, places);
}

// A lookup waits for memory twice, for a bucket and for a header. So each piece goes through three
// stages, kLead pieces apart, and each stage starts the load that the next needs.
template <RowLookup::Purpose kPurpose>
std::size_t RowLookup::find_indexed(std::span<const Piece> pieces, RowPlace* places) {
  constexpr std::size_t kLead = 16;
  struct Probe {
    std::uint64_t hash;
    RowSlot* slot;
    std::uint64_t cell;
  };
  std::array<Probe, 4 * kLead> probes;
  // Copies, which stay in registers across stores.
  const RowIndex index = cache_->index;
  const Stamps stamps = cache_->stamps;
  const std::byte* const bytes = cache_->bytes;
  const std::size_t limit = cache_->layout.page_limit() << cache_->layout.page_shift();
  const RegionId region = region_;
  const Stamp dropped = stamps.dropped(region);
  const Stamp written = is_leased_ ? stamps.any_written(region) : 0;
  const bool has_eras = cache_->state->has_eras != 0;
  const std::size_t most_expected = pieces.size() <= 64 ? 1024 : 144;
  Stamp oldest = oldest_;
  std::size_t unread_bytes = 0;

  const auto start = [&](std::size_t at) {
    const std::uint64_t hash = probes[at % probes.size()].hash = RowIndex::hash(region, pieces[at]);
    expect_read(&index.home(hash));
  };
  const auto search = [&](std::size_t at) {
    Probe& probe = probes[at % probes.size()];
    probe.slot = index.find(probe.hash);
    if (probe.slot == nullptr) return;
    const RowCell cell{probe.cell = probe.slot->load(std::memory_order_acquire)};
    const std::size_t reach = sizeof(RowHeader) + (cell.is_split() ? 0 : pieces[at].length);
    if (cell.is_empty() || cell.address() + reach > limit) [[unlikely]] {
      probe.slot = nullptr;
      return;
    }
    expect_bytes({bytes + cell.address(), std::min(reach, most_expected)});
    if (written > dropped) stamps.expect({region, pieces[at].block});
  };
  const auto check = [&](std::size_t at) {
    const Probe& probe = probes[at % probes.size()];
    places[at].forget();
    if (probe.slot == nullptr) return;
    const RowCell cell{probe.cell};
    const Piece piece = pieces[at];
    RowHeader header;
    std::memcpy(static_cast<void*>(&header), bytes + cell.address(), sizeof header);
    RowPlace place(cell.address() + sizeof header,
                   RowPlace::kFound | (cell.is_split() ? RowPlace::kSplit : 0), header.asked);
    if (has_eras) [[unlikely]] {
      place.asked_ |= Stamp{page_of(place).era} << 32;
    }
    if (header.piece.bits() != piece.bits() || header.region != region || place.asked_ < dropped ||
        (place.asked_ < written && place.asked_ < stamps.written({region, piece.block}))) {
      return;
    }
    oldest = std::min(oldest, place.asked_);
    if (cell.bits >> RowCell::kMarksShift != RowMarks::kMostUses) {
      RowMarks marks = cell.marks();
      if (marks.is_unread()) {
        unread_bytes += piece.length;
        place.where_ |= RowPlace::kUnread;
      } else if (kPurpose == Purpose::kRead && marks.uses < RowMarks::kMostUses) {
        ++marks.uses;  // A hinted row's first use counts for no more than a miss does.
      }
      if (kPurpose == Purpose::kRead) RowIndex::mark(*probe.slot, cell, {marks.uses});
      if (kPurpose == Purpose::kHint && marks.uses == 0 && marks.hint == RowMarks::kNone) {
        RowIndex::mark(*probe.slot, cell, {0, RowMarks::kKept});
      }
    }
    places[at] = place;
  };

  const std::size_t count = pieces.size();
  for (std::size_t first = 0; first < count + 2 * kLead; first += kLead) {
    for (std::size_t at = first; at < std::min(first + kLead, count); ++at) start(at);
    if (first < kLead) continue;
    for (std::size_t at = first - kLead; at < std::min(first, count); ++at) search(at);
    if (first < 2 * kLead) continue;
    for (std::size_t at = first - 2 * kLead; at < std::min(first - kLead, count); ++at) check(at);
  }
  oldest_ = oldest;
  return unread_bytes;
}

std::size_t RowLookup::find_pinned(std::span<const Piece> pieces, RowPlace* places,
                                   Purpose purpose) {
  constexpr std::size_t kLead = 16;
  const std::span<PinnedBlock> blocks = pinned_;
  const Stamps stamps = cache_->stamps;
  const Stamp dropped = stamps.dropped(region_);
  const Stamp written = is_leased_ ? stamps.any_written(region_) : 0;
  const std::size_t last_page = cache_->layout.page_limit() - 1;
  const int page_shift = cache_->layout.page_shift();
  Stamp oldest = oldest_;
  std::size_t unread_bytes = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    if (at + kLead < pieces.size()) expect_read(blocks.data() + pieces[at + kLead].block);
    const Piece piece = pieces[at];
    if (piece.block >= blocks.size()) [[unlikely]] {  // The region has grown since it was pinned.
      unread_bytes += find_indexed(pieces.subspan(at, 1), places + at, purpose);
      continue;
    }
    const PinnedBlock& block = blocks[piece.block];
    const Stamp asked = block.state.load(std::memory_order_acquire) - 1;
    if (asked >= PinnedBlock::kFilling - 1 || asked < dropped ||
        (asked < written && asked < stamps.written({region_, piece.block}))) [[unlikely]] {
      places[at].forget();
      continue;
    }
    const std::size_t page =
        std::min<std::size_t>(block.page.load(std::memory_order_relaxed), last_page);
    places[at] = {(page << page_shift) + piece.offset, RowPlace::kFound, asked};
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
