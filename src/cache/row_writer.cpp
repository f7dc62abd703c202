#include "cache/row_writer.h"

#include "cache/row_rewrites.h"
#include "cache/table_demand.h"

namespace ff {
namespace {

using enum SegmentKind;

// So many segments are tried before a search gives up, since others hold them.
constexpr int kMostTries = 16;
// So many hinted segments are asked whether they have been read, before a lasting one is cleared.
constexpr std::size_t kMostSamples = 4;
// After so many segments whose rows were nearly all in use, the next one's go regardless. That
// bounds the work of one call.
constexpr int kMostRescues = 8;
// While a reader waits, the first so many of those are left in place if clearing would free less
// than this part of them, and only their rows' uses fall. See journal/pooled-lookup-cpu.md.
constexpr int kMostLeftSegments = 6;
constexpr std::size_t kLeastFreedPart = 6;

// Segments are kept empty so that rows can move out of a victim while they are still being read.
std::size_t reserve_of(const RowCache& cache) {
  return std::min<std::size_t>((cache.count(kLasting) + 224) / 256, 4);
}

std::size_t hint_life_bytes(const RowCache& cache) { return 3 * cache.hint_window_bytes() / 2 + 1; }

std::size_t empty_segments(const RowCache& cache) {
  return cache.count(kFree) + cache.count(kUntouched);
}

bool lacks_pages(const RowCache& cache) {
  return cache.room_bytes() < cache.segments.size() * cache.layout.segment_bytes();
}

// The agent looks at its kept tables when it is asked for pages, so it is asked when this changes.
std::uint64_t review_number(const RowCache& cache) {
  return cache.state->judged_bytes.load(kRelaxed) / review_bytes(cache.layout);
}

// Runs ahead of a batch's rows, and fetches the buckets of those that will be judged.
class Scout {
 public:
  Scout(RowIndex index, RegionId region, std::span<const Piece> pieces, RowRewrites& rewrites,
        bool takes_all)
      : index_(index),
        region_(region),
        pieces_(pieces),
        rewrites_(rewrites),
        may_pass_over_(!takes_all && pieces.size() >= RowRewrites::kLeastRows) {}

  // Ask for each row in turn.
  bool passes_over(std::size_t at) {
    for (; next_ < std::min(at + kLead, pieces_.size()); ++next_) {
      const std::uint64_t hash = RowIndex::hash(region_, pieces_[next_]);
      const bool passes = may_pass_over_ && rewrites_.passes_over(hash, pieces_[next_].block);
      is_passed_over_[next_ % kLead] = passes;
      if (!passes) expect_write(&index_.home(hash));
    }
    return is_passed_over_[at % kLead];
  }

 private:
  static constexpr std::size_t kLead = 16;

  const RowIndex index_;
  const RegionId region_;
  const std::span<const Piece> pieces_;
  RowRewrites& rewrites_;
  const bool may_pass_over_;
  std::size_t next_ = 0;
  std::array<bool, kLead> is_passed_over_{};
};

}  // namespace

void RowWriter::sit(const RowCache& cache, Seat seat) {
  cache_ = &cache;
  seat_ = seat;
  if (cache.seats[seat].is_writing != 0) recover();
}

void RowWriter::recover() {
  const CacheWriting writing;
  RowSeat& seat = cache_->seats[seat_];
  std::uint64_t filling = PinnedBlock::kFilling + seat_;
  cache_->pinned_blocks[seat.pinned_block % cache_->pinned_blocks.size()]
      .state.compare_exchange_strong(filling, 0);
  for (SegmentId id = 0; id < cache_->segments.size(); ++id) {
    if (cache_->segments[id].holder != seat_ + 1) continue;
    HeldSegment segment(*cache_, id);
    segment.list(records_);
    segment.erase(records_);
    segment.set_free();
  }
  recount_segments(*cache_);
  seat.is_writing = 0;
}

void RowWriter::ask_for_pages() {
  std::atomic<std::uint32_t>& wants_pages = cache_->state->wants_pages;
  has_asked_ |= wants_pages == 0 && wants_pages.exchange(1) == 0;
}

// A request for pages also makes the agent put the index on huge ones.
void RowWriter::fit_index(std::span<const Piece> pieces) {
  constexpr std::size_t kRowsPerBucket = 4;
  constexpr std::size_t kCrowded = 5;
  constexpr std::size_t kFirstRows = 200;
  RowState& state = *cache_->state;
  IndexSize size = state.index_size;
  const bool is_small = size == IndexSize::kSmall;
  const std::size_t homes = cache_->homes_in_use(size);
  const std::size_t cells = std::max<std::int64_t>(state.cells, 0);
  const std::size_t coming = state.is_full == 0 ? pieces.size() : 0;
  if (homes == cache_->homes.size() ||
      cells + coming <= (is_small ? kFirstRows : kCrowded * homes)) {
    return;
  }
  const RowLayout& layout = cache_->layout;
  const std::size_t cache_bytes = layout.capacity() * layout.page_bytes();
  if (std::uint32_t none = 0; is_small) {
    std::size_t bytes = state.added_bytes;
    for (const Piece piece : pieces) bytes += piece.length;
    const std::size_t mean = std::min(bytes / (cells + pieces.size()), layout.page_bytes());
    const std::size_t rows = cache_bytes / layout.record_bytes(mean);
    state.fitted_homes.compare_exchange_strong(
        none, std::clamp(rows / kRowsPerBucket, homes, cache_->homes.size()));
  }
  // The first rows move to the new index only when their segments are cleared, which needs a full
  // cache. Until then, a miss also looks in the small one.
  const std::size_t overlap_bytes = hint_life_bytes(*cache_) + (is_small ? cache_bytes : 0);
  state.overlap_bytes = cells == 0 ? 0 : static_cast<std::int64_t>(overlap_bytes);
  state.index_size.compare_exchange_strong(size, is_small ? IndexSize::kFitted : IndexSize::kWhole);
  state.is_full = 0;
  ask_for_pages();
}

void RowWriter::add(RegionId region, Stamp asked, std::span<const Piece> pieces,
                    const std::byte* rows, Arrival arrival) {
  const CacheWriting writing;
  std::atomic<std::uint32_t>& is_writing = cache_->seats[seat_].is_writing;
  is_writing.store(1, kRelaxed);
  const bool is_hinted = arrival == Arrival::kHinted;
  const std::uint64_t unpins = cache_->state->unpins;
  const std::span<PinnedBlock> pinned = cache_->pinned(region);
  const auto is_indexed = [&](Piece piece) {
    return piece.block >= pinned.size() ||
           (piece.length != cache_->layout.page_bytes() && pinned[piece.block].is_kept != 0);
  };
  if (std::ranges::any_of(pieces, is_indexed)) fit_index(pieces);
  lasting_.clear();
  passing_.clear();
  const std::uint64_t review = review_number(*cache_);
  std::optional<AdmissionFilter> admission_filter(
      std::in_place, *cache_, region,
      is_hinted ? AdmissionFilter::Misses::kHinted : AdmissionFilter::Misses::kDemanded);
  RowRewrites rewrites(cache_->stamps, region, credits_[region % credits_.size()]);
  const bool are_all_indexed = pinned.empty() || std::ranges::all_of(pieces, is_indexed);
  const bool is_chosen = arrival == Arrival::kChosen;
  Scout scout(cache_->index(), region, are_all_indexed ? pieces : pieces.first(0), rewrites,
              arrival != Arrival::kDemanded);
  std::size_t stale_bytes = 0;
  for (std::size_t at = 0; at < pieces.size(); rows += pieces[at++].length) {
    if (scout.passes_over(at)) continue;
    const Piece piece = pieces[at];
    if (!cache_->stamps.is_unchanged_since({region, piece.block}, asked)) {
      stale_bytes += piece.length;
    } else if (is_indexed(piece)) {
      Row row{{piece, region, static_cast<std::uint32_t>(asked)},
              rows,
              RowIndex::hash(region, piece),
              {0, is_hinted ? RowUsage::kUnread : RowUsage::kNone}};
      if (is_chosen || is_worth_keeping(row, *admission_filter, rewrites)) {
        lasting_.push_back(row);
      } else if (is_hinted) {
        passing_.push_back(row);
      }
    } else if (piece.length == cache_->layout.page_bytes()) {
      fill_pinned(pinned[piece.block], {region, piece.block}, asked, rows, unpins);
    }
  }
  if (is_hinted) wasted_bytes_ += stale_bytes;
  admission_filter.reset();
  if (review_number(*cache_) != review && lacks_pages(*cache_)) ask_for_pages();
  store(lasting_, kLasting, asked >> 32);
  store(passing_, kPassing, asked >> 32);
  if (wasted_bytes_ != 0) cache_->state->wasted_bytes += std::exchange(wasted_bytes_, 0);
  is_writing.store(0, std::memory_order_release);
}

void RowWriter::choose(RegionId region, std::span<const Piece> pieces, bool are_summable,
                       std::uint8_t* is_wanted) {
  const CacheWriting writing;
  const std::uint64_t review = review_number(*cache_);
  std::optional<AdmissionFilter> admission_filter(
      std::in_place, *cache_, region,
      are_summable ? AdmissionFilter::Misses::kSummable : AdmissionFilter::Misses::kDemanded);
  RowRewrites rewrites(cache_->stamps, region, credits_[region % credits_.size()]);
  Scout scout(cache_->index(), region, pieces, rewrites, /*takes_all=*/false);
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    Row row{.header = {pieces[at], region}, .hash = RowIndex::hash(region, pieces[at])};
    is_wanted[at] =
        !scout.passes_over(at) && is_worth_keeping(row, *admission_filter, rewrites) ? 1 : 0;
  }
  admission_filter.reset();
  if (review_number(*cache_) != review && lacks_pages(*cache_)) ask_for_pages();
}

// Others may take the room first, or have made it, so this only moves work to a better time.
void RowWriter::make_room(std::size_t bytes) {
  if (cache_->state->is_full.load(kRelaxed) == 0 || spare_bytes() >= bytes) return;
  const CacheWriting writing;
  std::atomic<std::uint32_t>& is_writing = cache_->seats[seat_].is_writing;
  is_writing.store(1, kRelaxed);
  const auto era = static_cast<std::uint32_t>(cache_->stamps.now() >> 32);
  for (int evictions = 0; evictions < kMostRescues && spare_bytes() < bytes; ++evictions) {
    if (!evict(era, evictions, /*is_awaited=*/true)) break;
  }
  is_writing.store(0, std::memory_order_release);
}

std::size_t RowWriter::spare_bytes() const {
  const std::size_t segment_bytes = cache_->layout.segment_bytes();
  const std::size_t empty = empty_segments(*cache_);
  std::size_t bytes = (empty - std::min(empty, reserve_of(*cache_))) * segment_bytes;
  for (const auto& head : cache_->state->heads[static_cast<std::size_t>(kLasting)]) {
    const SegmentId named = head.load(kRelaxed);
    if (named == 0 || named > cache_->segments.size()) continue;
    const std::size_t filled = cache_->segments[named - 1].filled_bytes.load(kRelaxed);
    bytes += segment_bytes - std::min(filled, segment_bytes);
  }
  return bytes;
}

// The agent counts an unpin before it looks for blocks that are being filled, and this takes the
// block before it looks at the count. So one of the two sees the other.
void RowWriter::fill_pinned(PinnedBlock& block, BlockKey key, Stamp asked, const std::byte* bytes,
                            std::uint64_t unpins) {
  std::uint64_t old = block.state;
  const bool is_good = old != 0 && cache_->stamps.is_unchanged_since(key, old - 1) &&
                       cache_->stamps.any_term_ended() < old;
  if (old > asked || is_good) return;
  cache_->seats[seat_].pinned_block = &block - cache_->pinned_blocks.data();
  std::uint64_t filling = PinnedBlock::kFilling + seat_;
  if (!block.state.compare_exchange_strong(old, filling)) return;
  ++cache_->state->refills;
  const bool is_pinned = cache_->state->unpins == unpins;
  if (is_pinned) overwrite(cache_->start_of(block.page), {bytes, cache_->layout.page_bytes()});
  block.state.compare_exchange_strong(filling, is_pinned ? asked + 1 : 0);
}

// A row that missed although it has a cell was written over. If that copy was read, so will this
// be.
bool RowWriter::is_worth_keeping(Row& row, AdmissionFilter& admission_filter,
                                 RowRewrites& rewrites) const {
  const RowSlot* slot = cache_->index().find(row.hash);
  if (slot == nullptr)
    return admission_filter.admits(row.hash, cache_->layout.record_bytes(row.header.piece.length));
  const Stamp written = cache_->stamps.written({row.header.region, row.header.piece.block});
  if (written <= cache_->stamps.dropped(row.header.region)) return true;
  const bool is_worth =
      RowCell{*slot}.marks().uses != 0 || admission_filter.admits_rewritten(row.hash, written);
  rewrites.note(row.hash, is_worth);
  return is_worth;
}

void RowWriter::store(std::span<const Row> rows, SegmentKind kind, std::uint32_t era) {
  for (int evictions = 0; !rows.empty() && evictions <= 2 * kMostRescues;) {
    auto head = hold_head(kind, era, cache_->layout.record_bytes(rows[0].header.piece.length));
    if (!head && empty_segments(*cache_) > reserve_of(*cache_)) head = open_empty(kind, era);
    if (!head && !evict(era, evictions, /*is_awaited=*/!rows[0].marks.is_unread())) {
      head = open_empty(kind, era);
      if (!head) break;
    }
    const std::span<const Row> rest = head ? append(*head, rows) : rows;
    std::size_t bytes = 0;
    for (const Row& row : rows.first(rows.size() - rest.size())) bytes += row.header.piece.length;
    cache_->state->added_bytes.fetch_add(bytes, kRelaxed);
    if (cache_->state->overlap_bytes > 0) cache_->state->overlap_bytes -= std::int64_t(bytes);
    evictions = bytes == 0 ? evictions + 1 : 0;
    rows = rest;
  }
  for (const Row& row : rows) wasted_bytes_ += row.marks.is_unread() ? row.header.piece.length : 0;
}

// The index comes in a pass of its own, since a locked instruction waits for all earlier stores.
std::span<const RowWriter::Row> RowWriter::append(HeldSegment& segment, std::span<const Row> rows) {
  cells_.clear();
  std::size_t end = segment.filled_bytes();
  std::size_t last = 0;
  for (const Row& row : rows) {
    const std::size_t size = cache_->layout.record_bytes(row.header.piece.length);
    if (end + size > cache_->layout.segment_bytes()) break;
    cells_.push_back(segment.write(end, row.header, row.bytes, row.hash, row.marks));
    last = std::exchange(end, end + size);
  }
  if (!cells_.empty()) segment.set_filled(last, end);
  const RowIndex index = segment.index();
  std::int64_t new_cells = 0;
  for (std::size_t at = 0; at < cells_.size(); ++at) {
    const RowCell lost = index.put(rows[at].hash, cells_[at]);
    new_cells += lost.is_empty() ? 1 : 0;
    if (lost.marks().is_unread()) wasted_bytes_ += rows[at].header.piece.length;
  }
  cache_->state->cells += new_cells;
  return rows.subspan(cells_.size());
}

std::optional<HeldSegment> RowWriter::hold(std::optional<SegmentId> id, SegmentKind kind) const {
  auto segment = id ? HeldSegment::hold(*cache_, *id, seat_ + 1) : std::nullopt;
  if (segment && segment->kind() != kind) return std::nullopt;
  return segment;
}

std::optional<HeldSegment> RowWriter::hold_next(SegmentKind kind) const {
  for (int tries = 0; tries < kMostTries; ++tries) {
    const std::optional<SegmentId> id = next_segment(*cache_, kind);
    if (!id) break;
    if (auto segment = hold(id, kind)) return segment;
  }
  return std::nullopt;
}

// All threads try the heads in one order, so only as many are open as have been needed at once.
std::optional<HeldSegment> RowWriter::hold_head(SegmentKind kind, std::uint32_t era,
                                                std::size_t bytes) const {
  for (std::atomic<SegmentId>& head : cache_->state->heads[static_cast<std::size_t>(kind)]) {
    SegmentId named = head.load(kRelaxed);
    if (named == 0) continue;
    auto segment = HeldSegment::hold(*cache_, named - 1, seat_ + 1);
    if (segment && segment->kind() == kind && segment->era() == era && segment->can_be_found() &&
        segment->spare_bytes() >= bytes) {
      return segment;
    }
    const bool is_busy = !segment && named <= cache_->segments.size() &&
                         cache_->segments[named - 1].holder != RowSegment::kAgent;
    if (!is_busy) head.compare_exchange_strong(named, 0);
  }
  return std::nullopt;
}

void RowWriter::offer_as_head(const HeldSegment& segment) const {
  auto& heads = cache_->state->heads[static_cast<std::size_t>(segment.kind()) % kSegmentKinds];
  for (std::atomic<SegmentId>& head : heads) {
    SegmentId named = 0;
    if (head.compare_exchange_strong(named, segment.id() + 1) || named == segment.id() + 1) return;
  }
  heads[seat_ % heads.size()] = segment.id() + 1;
}

std::optional<HeldSegment> RowWriter::open_empty(SegmentKind kind, std::uint32_t era) {
  auto segment = hold_next(kFree);
  if (!segment) segment = hold_next(kUntouched);
  if (segment) {
    segment->open(kind, era);
    offer_as_head(*segment);
  }
  return segment;
}

bool RowWriter::evict(std::uint32_t era, int earlier_tries, bool is_awaited) {
  if (cache_->state->needs_recount != 0) recount_segments(*cache_);
  if (lacks_pages(*cache_)) ask_for_pages();
  std::optional<HeldSegment> victim = hold_victim();
  if (!victim) return false;
  victim->list(records_);
  choose_survivors(*victim, earlier_tries < kMostRescues && victim->era() == era);
  if (is_awaited && earlier_tries < kMostLeftSegments && is_worth_leaving(*victim)) {
    for (const auto& [record, marks] : chosen_) {
      RowIndex::mark(*record->slot, RowCell{*record->slot}.with(marks));
    }
    return true;
  }
  copy_survivors(*victim);
  // A survivor's new cell replaces its old one, which is no waste.
  const std::size_t wasted_bytes = wasted_bytes_;
  std::span<const Row> rest = survivors_;
  for (int tries = 0; !rest.empty() && tries < kMostTries; ++tries) {
    auto head = hold_head(kLasting, era, cache_->layout.record_bytes(rest[0].header.piece.length));
    if (!head) head = open_empty(kLasting, era);
    if (!head) break;
    rest = append(*head, rest);
  }
  victim->erase(records_);
  if (rest.empty()) {
    victim->set_free();
  } else {
    victim->open(kLasting, era);
    offer_as_head(*victim);
    append(*victim, rest);
  }
  wasted_bytes_ = wasted_bytes;
  return true;
}

std::optional<HeldSegment> RowWriter::hold_victim() const {
  const auto is_head = [&](SegmentId id) {
    const auto& heads = cache_->state->heads[static_cast<std::size_t>(kPassing)];
    return std::find(heads.begin(), heads.end(), id + 1) != heads.end();
  };
  for (std::size_t left = std::min(cache_->count(kPassing), kMostSamples); left > 0; --left) {
    auto segment = hold(next_segment(*cache_, kPassing), kPassing);
    if (!segment) continue;
    const auto [first, last] = segment->sample();
    const bool is_read = !first.is_unread() && !last.is_unread() && !is_head(segment->id());
    if (is_read || is_overdue(*segment)) return segment;
  }
  auto segment = hold_next(kLasting);
  return segment ? std::move(segment) : hold_next(kPassing);
}

bool RowWriter::is_overdue(const HeldSegment& passing) const {
  return cache_->state->added_bytes - passing.opened() > hint_life_bytes(*cache_);
}

void RowWriter::choose_survivors(const HeldSegment& victim, bool may_rescue) {
  chosen_.clear();
  const bool is_passing = victim.kind() == kPassing;
  const bool spares_unread = !is_passing || !is_overdue(victim);
  // A turn of all segments may take few new rows, so hints don't age at each.
  const std::size_t life = hint_life_bytes(*cache_);
  const bool ages_hints = cache_->state->added_bytes / life != victim.opened() / life;
  const Stamp era = Stamp{victim.era()} << 32;
  const std::size_t usual_bytes = cache_->state->usual_bytes.load(kRelaxed);
  const std::uint64_t turn = cache_->state->reuses;
  const bool can_be_found = victim.can_be_found() || cache_->state->overlap_bytes > 0;
  std::size_t live_bytes = 0;
  for (const RowRecord& record : records_) {
    const auto& [piece, region, asked] = record.header;
    const std::size_t size = cache_->layout.record_bytes(piece.length);
    RowUsage marks = RowCell{*record.slot}.marks();
    const bool is_live = cache_->stamps.is_unchanged_since({region, piece.block}, era | asked);
    live_bytes += is_live && can_be_found ? size : 0;
    const bool is_awaited =
        marks.hint == RowUsage::kKept ||
        (marks.is_unread() && spares_unread && (marks.hint == RowUsage::kUnread || !ages_hints));
    if (!is_live || !may_rescue || (marks.uses == 0 && !is_awaited)) {
      wasted_bytes_ += marks.is_unread() ? piece.length : 0;
      continue;
    }
    // A row that is shorter than those that want its place loses its uses that much more slowly.
    if (marks.uses != 0 && (mix(record.hash + turn) >> 48) * usual_bytes >> 16 < size) --marks.uses;
    if (ages_hints) marks.hint = marks.is_unread() ? RowUsage::kSpared : RowUsage::kNone;
    chosen_.push_back({&record, marks});
  }
  if (!is_passing) cache_->state->is_full.store(2 * live_bytes > victim.filled_bytes(), kRelaxed);
}

// Hints age by when their segment was opened, so those must move.
bool RowWriter::is_worth_leaving(const HeldSegment& victim) const {
  const auto is_hinted = [](const RowRecord& record) {
    return RowCell{*record.slot}.marks().hint != RowUsage::kNone;
  };
  std::size_t freed_bytes = cache_->layout.segment_bytes();
  for (const Survivor& each : chosen_) {
    freed_bytes -= cache_->layout.record_bytes(each.record->header.piece.length);
  }
  return kLeastFreedPart * freed_bytes < cache_->layout.segment_bytes() &&
         victim.kind() == kLasting && victim.can_be_found() &&
         std::ranges::none_of(records_, is_hinted);
}

void RowWriter::copy_survivors(const HeldSegment& victim) {
  survivors_.clear();
  survivors_bytes_.resize(cache_->layout.segment_bytes());
  std::byte* bytes = survivors_bytes_.data();
  for (const auto& [record, marks] : chosen_) {
    victim.copy_row(*record, bytes);
    survivors_.push_back({record->header, bytes, record->hash, marks});
    bytes += record->header.piece.length;
  }
  // The small index is needed only until its segments have had their turn, however few rows are
  // new.
  RowState& state = *cache_->state;
  if (state.overlap_bytes > 0 && state.index_size == IndexSize::kFitted) {
    state.overlap_bytes -= bytes - survivors_bytes_.data();
  }
}

}  // namespace ff
