#include "reading/row_reading.h"

#include "cache/table_demand.h"
#include "reading/pinned_rows.h"

namespace ff {
namespace {

// So many pieces are looked up before their hits are copied, and so many in one run.
constexpr std::size_t kPiecesAtOnce = 4096;
constexpr std::size_t kRunPieces = 512;
// A miss that is remembered takes 48 bytes, so they take up to a fortieth of the cache's size.
constexpr std::size_t kCacheBytesPerMiss = 2048;
constexpr std::size_t kMostMisses = 65536;
constexpr std::size_t kReadsPerReport = 4096;
// With so many still to come, a wider window repays its pages at once.
constexpr std::size_t kLongReadBytes = 4 << 20;

// A write would end a whole block of a kept table, so only sealed ones are.
void note_misses(const AgentView& agent, const RowPart& part, std::span<const Piece> pieces,
                 std::span<const std::uint16_t> missed) {
  if (missed.empty() || part.row_bytes >= kLeastPieceBytes || part.region->sealed_epoch == 0)
    return;
  const auto first_block =
      static_cast<std::uint32_t>(part.region->layout().block_of(part.first_byte));
  bool asks = false;
  agent.write_cache([&] {
    asks = note_demand(*agent.rows, {part.region->id, first_block, pieces, missed});
  });
  if (asks) agent.ask_for_pages();
}

}  // namespace

void RowReading::start(HeldRequestBuffer& request_buffer, std::span<const RowPart> parts,
                       bool is_awaited) {
  request_buffer_ = &request_buffer;
  parts_ = parts;
  is_awaited_ = is_awaited;
  failure_ = {};
  runs_.clear();
  flying_.clear();
  sent_ = 0;
  missed_pieces_ = missed_bytes_ = unsent_bytes_ = flying_bytes_ = 0;
  arrived_bytes_ = prefetched_bytes_ = refused_hits_ = retried_pieces_ = 0;

  ranges_ = passed_ranges_ = 0;
  std::size_t most_pieces = 0;
  for (const RowPart& part : parts) {
    ranges_ += part.ids.size();
    most_pieces += part.ids.size() * (2 + part.row_bytes / kBlockBytes);
    if (part.stops != nullptr) most_pieces += kPiecesAtOnce;
  }
  const std::size_t remembered = request_buffer.agent().cache_bytes() / kCacheBytesPerMiss;
  misses_.reset(std::clamp(std::bit_floor(remembered), 2 * kPiecesAtOnce, kMostMisses),
                most_pieces);
  if (const std::size_t size = std::min(most_pieces + 2, kPiecesAtOnce); pieces_.size() < size) {
    excerpts_.resize(size);
    places_.resize(size);
    missed_.resize(std::min(size, kRunPieces));
    pieces_.resize(size);
  }
  part_ = 0;
  if (!parts.empty()) cutter_ = Cutter(parts.front(), request_buffer.agent().block_bytes());
  pass_finished_parts();
}

Nanos RowReading::advance(ReadingDriver& driver, RowSink& sink) {
  if (!runs_.empty()) {
    confirm_hits(driver, sink);
  } else if (may_look_up()) {
    look_up_more(driver, sink);
  }
  send_sub_batches(driver, sink, !may_look_up());
  for (const Run& run : runs_) {
    sink.take_hits(run.lookup, pieces_of(run), &places_[run.begin], &excerpts_[run.begin]);
  }
  // Answers wait until the hits are confirmed, since caching them could push those out.
  if (!runs_.empty()) return 0;
  const Nanos due = advance_sub_batches(driver, sink);
  if (is_done()) report_counts(driver);
  return may_look_up() ? 0 : due;
}

void RowReading::promote() {
  if (std::exchange(is_awaited_, true)) return;
  std::size_t late_bytes = 0;
  for (const auto& sub_batch : flying_) late_bytes += sub_batch->fetch.promote();
  if (late_bytes != 0)
    request_buffer_->agent().request_buffers->counts().late_prefetch_bytes += late_bytes;
}

ReadFailure RowReading::lacking(ff_status status) {
  if (flying_.empty()) return {status};
  const ReadFailure piece = flying_.front()->fetch.lacking(status);
  return {status, misses_[piece.tag].part, piece.block};
}

Urgency RowReading::urgency() const {
  if (!is_awaited_) return Urgency::kPrefetch;
  const bool is_small = is_all_looked_up() && missed_bytes_ <= most_answer_bytes(Urgency::kSingle);
  return is_small ? Urgency::kSingle : Urgency::kBatch;
}

// The agent counts a watched call's reads by their events.
void RowReading::report_counts(const ReadingDriver& driver) {
  ReadCounts& counts = request_buffer_->agent().request_buffers->counts();
  if (used_hint_bytes_ != 0) counts.used_prefetch_bytes += std::exchange(used_hint_bytes_, 0);
  if (driver.watches_hits()) return;
  if (missed_pieces_ == 0 && unreported_reads_ < kReadsPerReport) return;
  counts.reads += std::exchange(unreported_reads_, 0);
  counts.misses += missed_pieces_;
}

// ---- Lookups ----

bool RowReading::may_look_up() const {
  return !is_all_looked_up() &&
         misses_.has_room(kPiecesAtOnce, flying_.empty() ? sent_ : flying_.front()->first_miss);
}

void RowReading::pass_finished_parts() {
  while (!is_all_looked_up() && cutter_.is_done() && ++part_ != parts_.size()) {
    passed_ranges_ += parts_[part_ - 1].ids.size();
    cutter_ = Cutter(parts_[part_], request_buffer_->agent().block_bytes());
  }
}

void RowReading::look_up_more(ReadingDriver& driver, RowSink& sink) {
  is_second_look_ = false;
  std::size_t pinned_runs = 0;
  for (std::uint32_t begin = 0; begin + 2 <= pieces_.size() && !is_all_looked_up();) {
    const RegionInfo& region = *parts_[part_].region;
    const RowLookup lookup(*request_buffer_->agent().rows, region.id, region.sealed_epoch == 0);
    if (lookup.is_pinned() && sink.is_memory() && take_pinned(driver, lookup)) {
      pass_finished_parts();
      if (++pinned_runs == kPiecesAtOnce / kRunPieces) return;
      continue;
    }
    const auto room = std::span(pieces_).subspan(begin);
    const std::uint32_t count =
        cutter_.cut(room.first(std::min(room.size(), kRunPieces)), &excerpts_[begin]);
    Run run{static_cast<std::uint32_t>(part_), begin, begin + count, lookup};
    pass_finished_parts();
    const std::size_t missed = find(run);
    const LookedUp looked_up{run.part, pieces_of(run), &excerpts_[begin], &places_[begin],
                             run.lookup.is_pinned()};
    note_misses(request_buffer_->agent(), parts_[run.part], pieces_of(run),
                std::span(missed_).first(missed));
    const std::size_t left = driver.screen(looked_up, std::span(missed_).first(missed));
    add_misses(run, left, sink);
    if (missed != count) runs_.push_back(run);
    if (!driver.watches_hits()) unreported_reads_ += count - missed + left;
    begin += count;
    send_sub_batches(driver, sink, false);
    // The window is full, so the network is idle from when its answers come until they are taken.
    if (!flying_.empty() && unsent_bytes_ >= request_buffer_->sub_batch_bytes(servers_)) return;
  }
}

bool RowReading::take_pinned(ReadingDriver& driver, const RowLookup& lookup) {
  const RowPart next = cutter_.next(2 * kRunPieces);
  if (next.region->sealed_epoch == 0 || driver.watches_hits()) return false;
  const Copied copied = copy_pinned(*request_buffer_->agent().rows, lookup.pinned(),
                                    lookup.dropped(), next, CopyRows::address_of(next.at));
  if (copied.ranges == 0 || !lookup.is_undisturbed() || !driver.may_hit()) return false;
  cutter_.pass(copied.ranges, copied.bytes);
  unreported_reads_ += copied.ranges;
  return copied.ranges == next.ids.size();
}

std::size_t RowReading::find(Run& run) {
  RowPlace* const places = &places_[run.begin];
  if (const std::size_t bytes =
          run.lookup.find(pieces_of(run), places, RowLookup::Purpose::kRead)) {
    used_hint_bytes_ += bytes;
    request_buffer_->counts().add_to_region(parts_[run.part].region->id, Count::kUsedBytes, bytes);
  }
  std::uint16_t* const missed = missed_.data();
  std::size_t count = 0;
  for (std::uint32_t index = 0, size = run.end - run.begin; index < size; ++index) {
    missed[count] = index;
    count += places[index].is_found() ? 0 : 1;
  }
  return count;
}

void RowReading::add_misses(const Run& run, std::size_t count, RowSink& sink) {
  if (count == 0) return;
  misses_.make_room(count);
  missed_pieces_ += count;
  const RegionId region = parts_[run.part].region->id;
  for (const std::uint16_t index : std::span(missed_).first(count)) {
    misses_.expect(region, pieces_[run.begin + index]);
  }
  std::size_t bytes = 0;
  for (const std::uint16_t index : std::span(missed_).first(count)) {
    Piece piece = pieces_[run.begin + index];
    Excerpt excerpt = excerpts_[run.begin + index];
    if (run.lookup.is_pinned(piece.block) && !parts_[run.part].is_uncached) {
      excerpt.skip += piece.offset;
      piece = request_buffer_->agent().whole_block(piece.block);
    }
    if (Misses::Miss* earlier = misses_.find(region, piece)) {
      if (earlier->repeats != Misses::kDelivered) {
        misses_.add_repeat(*earlier, excerpt);
        continue;
      }
      if (earlier->skip == excerpt.skip && earlier->size == excerpt.size &&
          sink.repeat(earlier->at, excerpt.at, excerpt.size)) {
        continue;
      }
    }
    misses_.add(region, piece, excerpt, run.part);
    bytes += piece.length;
  }
  missed_bytes_ += bytes;
  unsent_bytes_ += bytes;
}

// The cache moves the rows that are read most, so one that has gone is looked for once more.
void RowReading::confirm_hits(ReadingDriver& driver, RowSink& sink) {
  const AgentView& agent = request_buffer_->agent();
  const bool is_last_look = std::exchange(is_second_look_, true);
  std::optional<Nanos> now;
  for (Run& run : runs_) {
    const RegionInfo& region = *parts_[run.part].region;
    if (region.sealed_epoch == 0 && !now) now = driver.now();
    std::size_t lost = 0;
    const auto lose = [&](std::size_t index) { missed_[lost++] = index; };
    const auto shard_of = [&](std::uint32_t block) {
      return region.shard_of(block, std::max(agent.leases->routes.shard_count(), 1U));
    };
    run.lookup.confirm(pieces_of(run), &places_[run.begin], *agent.leases, now.value_or(0),
                       shard_of, lose);
    const bool may_hit = driver.may_hit();
    for (std::uint32_t at = run.begin; !may_hit && at < run.end; ++at) {
      if (places_[at].is_found()) lose(at - run.begin);
    }
    refused_hits_ += lost;
    if (is_last_look || !may_hit) add_misses(run, std::exchange(lost, 0), sink);
    run.end = run.begin + lost;
    if (lost == 0) continue;
    for (std::size_t at = 0; at < lost; ++at) {
      pieces_[run.begin + at] = pieces_[run.begin + missed_[at]];
      excerpts_[run.begin + at] = excerpts_[run.begin + missed_[at]];
    }
    run.lookup = RowLookup(*agent.rows, region.id, region.sealed_epoch == 0);
    const std::size_t missed = find(run);
    add_misses(run, missed, sink);
    if (missed == lost) run.end = run.begin;
  }
  std::erase_if(runs_, [](const Run& run) { return run.begin == run.end; });
}

// ---- SubBatches ----

void RowReading::send_sub_batches(ReadingDriver& driver, RowSink& sink, bool sends_all) {
  while (unsent_bytes_ != 0 && failure_.status == FF_OK) {
    const std::size_t usual_bytes = request_buffer_->sub_batch_bytes(servers_);
    if (!sends_all && unsent_bytes_ < usual_bytes) return;
    // A small rest is not worth messages of its own.
    const std::size_t bytes = unsent_bytes_ < usual_bytes * 3 / 2 ? unsent_bytes_ : usual_bytes;
    if (flying_bytes_ + usual_bytes > request_buffer_->window_bytes()) return;
    if (spare_sub_batches_.empty()) spare_sub_batches_.push_back(std::make_unique<SubBatch>());
    SubBatch& sub_batch = *flying_.emplace_back(std::move(spare_sub_batches_.back()));
    spare_sub_batches_.pop_back();
    sub_batch.first_miss = sent_;
    sub_batch.fetch.reset(*request_buffer_, urgency());
    for (; sub_batch.fetch.bytes() < bytes && sub_batch.fetch.size() < Fetch::kMostPieces;
         ++sent_) {
      const RowPart& part = parts_[misses_[sent_].part];
      sub_batch.fetch.add(*part.region, misses_[sent_].piece, sent_, part.is_uncached);
    }
    unsent_bytes_ -= sub_batch.fetch.bytes();
    flying_bytes_ += sub_batch.fetch.bytes();
    advance(sub_batch, driver, sink);
    servers_ = sub_batch.fetch.servers();
  }
}

Nanos RowReading::advance(SubBatch& sub_batch, ReadingDriver& driver, RowSink& sink) {
  const Nanos due =
      sub_batch.fetch.advance([&] { return driver.now(); },
                              [&](const Delivery& delivery) {
                                sink.take_answers(delivery, misses_);
                                arrived_bytes_ += delivery.size;
                                if (delivery.was_prefetched) prefetched_bytes_ += delivery.size;
                                request_buffer_->cache(delivery, RowWriter::Arrival::kDemanded);
                              });
  if (const ReadFailure& piece = sub_batch.fetch.failure(); piece.status != FF_OK) {
    failure_ = {piece.status, misses_[piece.tag].part, piece.block};
  }
  return due;
}

// It takes the ranges that have yet to be looked up to miss as much as the others did.
std::size_t RowReading::bytes_to_come() const {
  const std::size_t done = is_all_looked_up() ? ranges_ : passed_ranges_ + cutter_.ranges_done();
  const std::size_t unknown = done == 0 ? 0 : missed_bytes_ / done * (ranges_ - done);
  return unsent_bytes_ + flying_bytes_ + unknown;
}

Nanos RowReading::advance_sub_batches(ReadingDriver& driver, RowSink& sink) {
  Nanos due = kNever;
  for (auto sub_batch = flying_.begin(); sub_batch != flying_.end() && failure_.status == FF_OK;) {
    due = std::min(due, advance(**sub_batch, driver, sink));
    if (!(*sub_batch)->fetch.is_done()) {
      ++sub_batch;
      continue;
    }
    retried_pieces_ += (*sub_batch)->fetch.retried_pieces();
    flying_bytes_ -= (*sub_batch)->fetch.bytes();
    spare_sub_batches_.push_back(std::move(*sub_batch));
    sub_batch = flying_.erase(sub_batch);
    if (is_awaited_ && !is_all_looked_up() && 2 * cutter_.ranges_done() < parts_[part_].ids.size())
      request_buffer_->widen_for(arrived_bytes_);
    if (is_awaited_ && bytes_to_come() >= kLongReadBytes)
      request_buffer_->widen_for(bytes_to_come());
    if (unsent_bytes_ != 0) return 0;  // The next sub-batch leaves before more answers are copied.
  }
  return due;
}

}  // namespace ff
