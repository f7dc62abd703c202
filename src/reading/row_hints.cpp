#include "reading/row_hints.h"

#include "link/link.h"

namespace ff {
namespace {

constexpr std::size_t kHintedAtOnce = 256;
constexpr std::uint32_t kRememberedMisses = 16384;
// A window has so many samples, and so many sub-batches or more.
constexpr std::size_t kWindowSamples = 128;
constexpr std::size_t kWindowSubBatches = 4;
// A full window is looked at again after an eighth of the time since a row was last seen read.
constexpr Nanos kLeastLookPeriod = 100 * kMicrosecond;
constexpr Nanos kMostLookPeriod = 2 * kMillisecond;

}  // namespace

RowHints::RowHints(HintInbox& inbox, HeldRequestBuffer& request_buffer)
    : inbox_(inbox), request_buffer_(request_buffer) {}

Nanos RowHints::advance(LeaseClock clock) {
  if (inbox_.has_new()) {
    // A program that has stopped reading its hints must not find them in front of its next.
    if (std::exchange(is_heedless_, false)) drop_before(~std::uint64_t{0});
    inbox_.take_new();
  }
  Nanos due = advance_sub_batches(clock);
  if (inbox_.oldest() != nullptr) {
    const std::size_t window = request_buffer_.agent().rows->hint_window_bytes();
    const std::size_t bytes =
        std::min(request_buffer_.sub_batch_bytes(servers_), window / kWindowSubBatches + 1);
    const auto is_far_ahead = [&] { return flying_bytes_ + unread_bytes_ >= window; };
    if (is_far_ahead()) follow_reader(clock());
    if (is_far_ahead()) {
      due = std::min(due, next_look_);
    } else if (flying_.empty() ||
               (flying_bytes_ + bytes <= request_buffer_.window_bytes() &&
                request_buffer_.has_free_request() &&
                misses_.has_room(kRememberedMisses / 4, flying_.front().first_miss))) {
      start_sub_batch(bytes, clock);
      due = 0;
    }
  }
  publish_progress();
  return due;
}

void RowHints::publish_progress() {
  inbox_.note_progress(flying_.empty() ? position_ : flying_.front().first_position, position_);
}

Nanos RowHints::advance_sub_batches(LeaseClock clock) {
  Nanos due = kNever;
  for (auto next = flying_.begin(); next != flying_.end();) {
    const auto sub_batch = next++;
    Fetch& fetch = sub_batch->fetch;
    due = std::min(due, fetch.advance(clock, [&](const Delivery& rows) { keep(rows, clock); }));
    if (!fetch.is_done()) continue;
    for (std::uint32_t miss = 0; miss < fetch.size(); ++miss) {
      misses_[sub_batch->first_miss + miss].repeats = Misses::kDelivered;
    }
    flying_bytes_ -= fetch.bytes();
    ReadCounts& counts = request_buffer_.agent().request_buffers->counts();
    if (fetch.unasked_bytes() != 0) counts.dropped_hint_bytes += fetch.unasked_bytes();
    if (const auto wasted = request_buffer_.agent().rows->take_wasted_bytes()) {
      counts.wasted_prefetch_bytes += wasted;
    }
    sub_batch->owners.clear();
    spare_sub_batches_.splice(spare_sub_batches_.begin(), flying_, sub_batch);
  }
  publish_progress();
  return due;
}

void RowHints::keep(const Delivery& delivery, LeaseClock clock) {
  if (!delivery.asked) return;
  const RegionInfo& region = delivery.region;
  request_buffer_.cache(delivery, RowWriter::Arrival::kHinted);
  const std::size_t sample_bytes =
      request_buffer_.agent().rows->hint_window_bytes() / kWindowSamples;
  for (const Piece piece : delivery.pieces) {
    // Samples at even gaps could all miss a reader that skips rows in a pattern.
    const std::uint64_t chance = mix(std::uint64_t{piece.block} << 16 | piece.offset);
    const std::size_t gap_bytes = sample_bytes * 7 / 8 + chance % (sample_bytes / 2 + 1);
    if ((unsampled_bytes_ += piece.length) < gap_bytes) continue;
    unread_.push_back({piece, region.id, region.sealed_epoch == 0, unsampled_bytes_, clock()});
    unread_bytes_ += std::exchange(unsampled_bytes_, 0);
  }
}

// One unread row must not hold up those behind it. So the reader is taken to have skipped those
// that came well before the last that it has read.
void RowHints::follow_reader(Nanos now) {
  if (now < next_look_) return;
  std::size_t passed = 0;
  bool has_expired = false;
  for (std::size_t at = unread_.size(); at-- > 0;) {
    Sample& sample = unread_[at];
    const RowPlace place =
        request_buffer_.agent().peek(sample.region, sample.is_leased, sample.piece);
    if (!place.is_unread()) {
      used_at_ = now;
      if (place.is_found())
        passed = std::max(passed, at - std::min(at, kWindowSamples / kWindowSubBatches));
    } else if (now - sample.arrived >= kUseWindow) {
      has_expired = true;
    } else if (at >= passed) {
      continue;
    }
    unread_bytes_ -= std::exchange(sample.bytes, 0);
  }
  std::erase_if(unread_, [](const Sample& sample) { return sample.bytes == 0; });
  is_heedless_ = (is_heedless_ || has_expired) && now - used_at_ >= kUseWindow;
  next_look_ = now + std::clamp((now - used_at_) / 8, kLeastLookPeriod, kMostLookPeriod);
}

void RowHints::start_sub_batch(std::size_t bytes, LeaseClock clock) {
  if (flying_.empty()) misses_.reset(kRememberedMisses, kRememberedMisses);
  if (spare_sub_batches_.empty()) spare_sub_batches_.emplace_back();
  flying_.splice(flying_.end(), spare_sub_batches_, spare_sub_batches_.begin());
  SubBatch& sub_batch = flying_.back();
  sub_batch.first_position = position_;
  sub_batch.first_miss = misses_.count();
  sub_batch.fetch.reset(request_buffer_, Urgency::kPrefetch, Fetch::Need::kOptional);
  while (inbox_.oldest() != nullptr && sub_batch.fetch.bytes() < bytes &&
         position_ - sub_batch.first_position < kRememberedMisses &&
         misses_.has_room(kHintedAtOnce, flying_.front().first_miss)) {
    look_up(sub_batch, bytes - sub_batch.fetch.bytes());
  }
  sub_batch.end_position = position_;
  flying_bytes_ += sub_batch.fetch.bytes();
  sub_batch.fetch.advance(clock, [&](const Delivery& rows) { keep(rows, clock); });
  servers_ = sub_batch.fetch.servers();
}

// About so many bytes of the oldest hint.
void RowHints::look_up(SubBatch& sub_batch, std::size_t bytes) {
  const AgentView& agent = request_buffer_.agent();
  const OwnedPart& rows = inbox_.oldest()->rows;
  const RegionInfo& region = *rows.part().region;
  if (sub_batch.owners.empty() || sub_batch.owners.back() != rows.owner())
    sub_batch.owners.push_back(rows.owner());
  Cutter& cutter = cutter_ ? *cutter_ : cutter_.emplace(rows.part(), agent.block_bytes());
  RowLookup lookup(*agent.rows, region.id, region.sealed_epoch == 0);
  const bool has_short_rows = rows.part().stops == nullptr && !lookup.is_pinned();
  const std::size_t piece_bytes =
      has_short_rows ? std::clamp<std::size_t>(rows.part().row_bytes, 1, kBlockBytes) : kBlockBytes;

  std::array<Piece, kHintedAtOnce> room;
  std::array<Excerpt, kHintedAtOnce> excerpts;
  std::array<RowPlace, kHintedAtOnce> places;
  auto pieces = std::span(room).first(std::min(bytes / piece_bytes + 2, room.size()));
  pieces = pieces.first(cutter.cut(pieces, excerpts.data()));
  misses_.make_room(pieces.size());
  for (const Piece piece : pieces) misses_.expect(region.id, piece);
  lookup.find(pieces, places.data(), RowLookup::Purpose::kHint);
  for (const RowPlace* place = places.data(); Piece piece : pieces) {
    if (place++->is_found()) continue;
    if (!lookup.is_pinned() && agent.has_block({region.id, piece.block})) continue;
    if (lookup.is_pinned(piece.block)) piece = agent.whole_block(piece.block);
    const Misses::Miss* const earlier = misses_.find(region.id, piece);
    if (earlier != nullptr && earlier->repeats != Misses::kDelivered) continue;
    misses_.add(region.id, piece, {}, 0);
    sub_batch.fetch.add(region, piece, 0);
  }
  move_to(cutter.ranges_done());
}

void RowHints::move_to(std::size_t range) {
  const Hint& hint = *inbox_.oldest();
  position_ = hint.position + range;
  if (position_ != hint.end()) return;
  cutter_.reset();
  inbox_.remove_oldest();
}

void RowHints::drop_before(std::uint64_t position) {
  while (inbox_.oldest() != nullptr && position_ < position) {
    const Hint& hint = *inbox_.oldest();
    const RowPart& part = hint.rows.part();
    const std::size_t first = position_ - hint.position;
    const std::size_t end = std::min(position, hint.end()) - hint.position;
    request_buffer_.agent().request_buffers->counts().dropped_hint_bytes +=
        part.slice(first, end - first).bytes();
    cutter_.emplace(part, request_buffer_.agent().block_bytes()).skip_to(end);
    move_to(end);
  }
}

void RowHints::overtake(const Overtaking& read) {
  inbox_.take_new();
  std::size_t late_bytes = 0;
  for (SubBatch& sub_batch : flying_)
    late_bytes += sub_batch.meets(read) ? sub_batch.fetch.promote() : 0;
  request_buffer_.agent().request_buffers->counts().late_prefetch_bytes += late_bytes;
  drop_before(read.end);
  publish_progress();
}

bool RowHints::is_bringing(const Overtaking& read) const {
  return std::ranges::any_of(flying_,
                             [&](const SubBatch& sub_batch) { return sub_batch.meets(read); });
}

void RowHints::drop_all() {
  inbox_.take_new();
  drop_before(~std::uint64_t{0});
  forget_sub_batches();
}

void RowHints::forget_sub_batches() {
  flying_.clear();
  unread_.clear();
  flying_bytes_ = unread_bytes_ = 0;
  next_look_ = used_at_ = 0;
  publish_progress();
}

}  // namespace ff
