#include "cache/row_reader.h"

#include "base/bits.h"
#include "base/expect_pages.h"

namespace ff {
namespace {

// So many lookups wait for memory together.
constexpr std::size_t kLead = 32;
// A core has room for little more than so many loads, and stalls at the next.
constexpr std::size_t kLoadsAtOnce = 8;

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

// All ones or all zeros, for choices that are too hard to predict for a branch.
std::uint64_t mask_of(bool holds) { return -static_cast<std::uint64_t>(holds); }

// Rows that are read all the time write nothing, so threads can share their buckets.
bool needs_mark(RowCell cell) { return cell.bits >> RowCell::kMarksShift != RowUsage::kMostUses; }

}  // namespace

struct RowLookup::Group {
  std::span<const Piece> pieces;
  std::array<std::uint64_t, kLead> hashes;
  std::array<const void*, kLead> homes;
  std::array<RowSlot*, kLead> slots;
  std::array<std::uint64_t, kLead> cells;  // 0 for a miss.
  std::uint32_t may_lie_elsewhere;         // A bit for each that its home bucket lacks.
};

std::size_t RowLookup::find(std::span<const Piece> pieces, RowPlace* places, Purpose purpose) {
  return is_pinned() ? find_pinned(pieces, places, purpose)
                     : find_indexed(pieces, places, purpose, /*reads_headers=*/true);
}

std::size_t RowLookup::find_by_tags(std::span<const Piece> pieces, RowPlace* places) {
  return find_indexed(pieces, places, Purpose::kRead, /*reads_headers=*/false);
}

// A lookup waits for memory for its bucket, sometimes for the next one, and for its header. So
// pieces go through four stages in groups, and each stage starts the loads that the next needs.
std::size_t RowLookup::find_indexed(std::span<const Piece> pieces, RowPlace* places,
                                    Purpose purpose, bool reads_headers) {
  has_unchecked_pages_ = true;
  std::array<Group, 4> groups;
  const auto group = [&](std::size_t number) -> Group& { return groups[number % groups.size()]; };
  std::optional<CacheWriting> writing;  // From the first mark that changes.
  const std::size_t count = (pieces.size() + kLead - 1) / kLead;
  std::size_t unread_bytes = 0;
  for (std::size_t step = 0; step < count + 3; ++step) {
    std::span<const void* const> homes;
    if (step < count) {
      const auto rest = pieces.subspan(step * kLead);
      homes = hash(rest.first(std::min(kLead, rest.size())), group(step));
    }
    if (const std::size_t at = step - 1; at < count) {
      search(group(at), homes);
    } else {
      expect_pages(homes);
    }
    if (const std::size_t at = step - 2; at < count) {
      search_further(group(at));
      if (reads_headers) expect_headers(group(at), pieces.size() <= kShortBatch);
    }
    if (const std::size_t at = step - 3; at < count) {
      RowPlace* const own = places + at * kLead;
      const std::uint32_t to_mark = reads_headers ? check(group(at), own) : trust(group(at), own);
      unread_bytes += mark(group(at), to_mark, own, purpose, writing);
    }
  }
  return unread_bytes;
}

// The stages work on copies of the members, which stay in registers across stores.
std::span<const void* const> RowLookup::hash(std::span<const Piece> pieces, Group& group) const {
  const RowIndex index = cache_->index();
  const RegionId region = region_;
  group.pieces = pieces;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    group.homes[at] = &index.home(group.hashes[at] = RowIndex::hash(region, pieces[at]));
  }
  if (written_ > dropped_) {
    const Stamps::OfBlocks writes = cache_->stamps.of_blocks(region);
    for (const Piece piece : pieces) expect_read(&writes[piece.block]);
  }
  return std::span(group.homes).first(pieces.size());
}

// It starts to load the next group's buckets a few at a time, so that they come while it works.
void RowLookup::search(Group& group, std::span<const void* const> next_homes) const {
  const RowIndex index = cache_->index();
  const bool has_just_grown = cache_->state->overlap_bytes > 0;
  const std::size_t limit = address_limit();
  const std::size_t count = group.pieces.size();
  std::uint32_t may_lie_elsewhere = 0;
  for (std::size_t at = 0; at < count;) {
    const auto few = next_homes.first(std::min(kLoadsAtOnce, next_homes.size()));
    expect_pages(few);
    next_homes = next_homes.subspan(few.size());
    for (const std::size_t end = std::min(at + kLoadsAtOnce, count); at < end; ++at) {
      const std::uint64_t hash = group.hashes[at];
      RowBucket& home = index.home(hash);
      RowSlot& slot = index.likeliest(home, hash);
      const RowCell cell{slot.load(std::memory_order_acquire)};
      const bool is_found = index.has_tag(cell, hash);
      group.slots[at] = &slot;
      group.cells[at] = cell.bits & mask_of(is_found) & mask_of(cell.address() < limit);
      const unsigned reasons = home.passed.load(kRelaxed) | (has_just_grown ? 1 : 0);
      may_lie_elsewhere |= ((reasons != 0 ? 1U : 0U) & (is_found ? 0U : 1U)) << at;
    }
  }
  for_each_bit(may_lie_elsewhere, [&](int at) { expect_read(&index.home(group.hashes[at]) + 1); });
  group.may_lie_elsewhere = may_lie_elsewhere;
}

void RowLookup::search_further(Group& group) const {
  for_each_bit(group.may_lie_elsewhere, [&](int at) {
    RowSlot* slot = cache_->index().find(group.hashes[at]);
    if (slot == nullptr && cache_->state->overlap_bytes > 0)
      slot = find_in_earlier_index(group.hashes[at]);
    const RowCell cell{slot != nullptr ? slot->load(std::memory_order_acquire) : 0};
    group.slots[at] = slot;
    group.cells[at] = !cell.is_empty() && cell.address() < address_limit() ? cell.bits : 0;
  });
}

RowSlot* RowLookup::find_in_earlier_index(std::uint64_t hash) const {
  const bool is_whole = cache_->state->index_size == IndexSize::kWhole;
  RowSlot* const slot = cache_->index(is_whole ? IndexSize::kFitted : IndexSize::kSmall).find(hash);
  // New cells will replace most of the others, each of which would then cost a round trip.
  const bool is_left =
      is_whole && slot != nullptr && RowCell{*slot}.marks().hint == RowUsage::kNone;
  return is_left ? nullptr : slot;
}

void RowLookup::expect_headers(const Group& group, bool expects_rows) const {
  const std::byte* const bytes = cache_->bytes;
  std::array<const void*, kLead> headers;
  std::size_t found = 0;
  for (std::size_t at = 0; at < group.pieces.size(); ++at) {
    headers[found] = bytes + RowCell{group.cells[at]}.address();
    found += group.cells[at] != 0 ? 1 : 0;
  }
  expect_pages(std::span(headers).first(found));
  for (std::size_t at = 0; expects_rows && at < group.pieces.size(); ++at) {
    if (const RowCell cell{group.cells[at]}; cell.bits != 0) {
      expect_bytes({bytes + cell.address() + sizeof(RowHeader), group.pieces[at].length});
    }
  }
}

inline RowPlace RowLookup::place_of(RowCell cell) {
  return {cell.address() + sizeof(RowHeader),
          RowPlace::kFound | (cell.is_split() ? RowPlace::kSplit : 0), 0};
}

inline Stamp RowLookup::stamp_of(const RowHeader& header, RowPlace place, bool has_eras) const {
  if (has_eras) [[unlikely]]
    return header.asked | Stamp{page_of(place).era} << 32;
  return header.asked;
}

std::uint32_t RowLookup::check(const Group& group, RowPlace* places) {
  const std::span<const Piece> pieces = group.pieces;
  const std::byte* const bytes = cache_->bytes;
  const RegionId region = region_;
  const Stamp changed = std::max(dropped_, written_);
  const Stamps::OfBlocks writes = cache_->stamps.of_blocks(region);
  const bool has_eras = cache_->state->has_eras != 0;
  Stamp oldest = oldest_;
  std::uint32_t to_mark = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    const RowCell cell{group.cells[at]};
    places[at].forget();
    if (cell.bits == 0) continue;
    const auto& header = *reinterpret_cast<const RowHeader*>(bytes + cell.address());
    RowPlace place = place_of(cell);
    place.asked_ = stamp_of(header, place, has_eras);
    if (!header.names(region, pieces[at])) continue;
    if (place.asked_ < changed &&
        (place.asked_ < dropped_ || place.asked_ < writes[pieces[at].block])) {
      continue;
    }
    oldest = std::min(oldest, place.asked_);
    to_mark |= (needs_mark(cell) ? 1U : 0U) << at;
    places[at] = place;
  }
  oldest_ = oldest;
  return to_mark;
}

std::uint32_t RowLookup::trust(const Group& group, RowPlace* places) {
  std::uint32_t to_mark = 0;
  for (std::size_t at = 0, count = group.pieces.size(); at < count; ++at) {
    const RowCell cell{group.cells[at]};
    const std::uint64_t if_found = mask_of(cell.bits != 0);
    places[at].where_ = place_of(cell).where_ & if_found;
    to_mark |= ((needs_mark(cell) ? 1U : 0U) & if_found) << at;
  }
  return to_mark;
}

std::size_t RowLookup::mark(const Group& group, std::uint32_t which, RowPlace* places,
                            Purpose purpose, std::optional<CacheWriting>& writing) {
  std::size_t unread_bytes = 0;
  for_each_bit(which, [&](int at) {
    const RowCell cell{group.cells[at]};
    if (cell.marks().is_unread()) {
      unread_bytes += group.pieces[at].length;
      places[at].where_ |= RowPlace::kUnread;
    }
    const RowCell marked = cell.with(after(purpose, cell.marks()));
    if (marked.bits == cell.bits) return;
    if (!writing) writing.emplace();
    RowIndex::mark(*group.slots[at], marked);
  });
  return unread_bytes;
}

// The pages are asked now and not by `confirm`, since the sooner, the fewer have been used again.
bool RowLookup::check_headers(std::span<const Piece> pieces, RowPlace* places,
                              const RowHeader* headers) {
  const RegionId region = region_;
  const bool has_eras = cache_->state->has_eras != 0;
  Stamp oldest = oldest_;
  bool are_all_right = true;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    RowPlace& place = places[at];
    const std::uint64_t if_found = mask_of(place.is_found());
    place.asked_ = stamp_of(headers[at], place, has_eras && place.is_found());
    oldest = std::min(oldest, place.asked_ | ~if_found);
    if ((if_found & mask_of(!headers[at].names(region, pieces[at]))) == 0) [[likely]]
      continue;
    place.forget();
    are_all_right = false;
  }
  oldest_ = oldest;
  std::atomic_thread_fence(std::memory_order_acquire);
  const auto lose = [&](std::size_t /*index*/) { are_all_right = false; };
  if (!are_all_whole()) confirm_pages({places, pieces.size()}, lose);
  has_unchecked_pages_ = false;
  return are_all_right;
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
      unread_bytes += find_indexed(run, places + at, purpose, /*reads_headers=*/true);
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
  const std::size_t record_bytes = row_record_bytes(length);
  if (joined.size() < split * record_bytes) joined.resize(split * record_bytes);
  for (std::size_t at = 0; split != 0; ++at) {
    if ((places[at].where_ & RowPlace::kSplit) == 0) continue;
    std::byte* const record = &joined[--split * record_bytes];
    std::memcpy(record, addresses[at] - sizeof(RowHeader), sizeof(RowHeader));
    addresses[at] = join(places[at], {record + sizeof(RowHeader), length});
  }
}

}  // namespace ff
