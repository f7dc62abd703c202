#include "reading/bag_reading.h"

#include <numeric>

namespace ff {
namespace {

// After so many, the rows of a bag whose hits keep going are all fetched.
constexpr int kMostLooks = 4;
// A server's message of sums must save so many blocks' bytes, which is about what it costs.
constexpr std::size_t kLeastSavedBlocks = 1;
// Misses are sent before all have been looked up only if they fill so many sub-batches, as rows.
constexpr std::size_t kSubBatchesPerSending = 2;
// If most of so many misses have their whole blocks cached, the job reads the table by blocks.
constexpr std::size_t kSampledMisses = 4;
// Another reading's requests may end after this one has looked.
constexpr Nanos kStalledPause = kMillisecond;

// In place of a row that has missed, with its header.
alignas(kCacheLine) constexpr std::array<std::byte, sizeof(RowHeader) + kBlockBytes> kNoRecord{};
static_assert(sizeof(RowHeader) == ScatteredRows::kLabelBytes);

}  // namespace

void BagReading::start(HeldRequestBuffer& request_buffer, std::span<const BagPart> parts) {
  request_buffer_ = &request_buffer;
  parts_ = parts;
  stage_ = Stage::kLookingUp;
  looks_ = 0;
  urgency_ = Urgency::kBatch;
  failure_ = {};
  if (tables_.size() < parts.size()) tables_.resize(parts.size());
  singles_.clear();
  wanting_.clear();
  flying_.clear();
  asked_.clear();
  sums_.reset(request_buffer);
  sent_ = 0;
  missed_pieces_ = flying_bytes_ = bytes_to_cache_ = arrived_bytes_ = 0;
  ++round_;
  sealed_epoch_ = 0;
  for (const BagPart& part : parts) {
    sealed_epoch_ = std::max(sealed_epoch_, part.rows.region->sealed_epoch);
    sums_.add_table({part.rows.region->id, part.element,
                     static_cast<std::uint32_t>(part.rows.row_bytes), part.out});
  }
}

// Answers wait until the hits are confirmed, since adding those up again would undo them.
Nanos BagReading::advance(ReadingDriver& driver) {
  if (stage_ == Stage::kFetching) return fetch(driver);
  if (stage_ == Stage::kConfirming) confirm_hits(driver);
  if (stage_ == Stage::kLookingUp) look_up(driver);
  return 0;
}

ReadFailure BagReading::lacking(ff_status status) const {
  if (flying_.empty()) return {status};
  const ReadFailure piece = flying_.front()->lacking(status);
  return {status, singles_[piece.tag].part, piece.block};
}

// ---- Hits ----

// The longest tables have most of the misses, so those travel while the others are looked up.
// Each sending costs every server a wake-up, so the next waits until it has as much as all before.
void BagReading::look_up(ReadingDriver& driver) {
  const AgentView& agent = request_buffer_->agent();
  turns_.resize(parts_.size());
  std::iota(turns_.begin(), turns_.end(), 0);
  std::ranges::sort(turns_, std::greater(),
                    [&](std::uint32_t at) { return std::pair(parts_[at].rows.ids.size(), ~at); });
  const Nanos now = driver.now();
  std::size_t reads = 0;
  std::size_t missed_bytes = 0;  // These two are of the tables that have yet to be asked for.
  std::size_t saved_bytes = 0;
  std::size_t sent_bytes = 0;
  for (std::size_t turn = 0, asked = 0; turn < turns_.size();) {
    const BagPart& part = parts_[turns_[turn]];
    Table& table = tables_[turns_[turn++]];
    cut(part, table);
    find(part, table, /*may_hit=*/true);
    if (belongs_in_blocks(part, table)) {
      stage_ = Stage::kDeclined;
      return;
    }
    saved_bytes += plan(part, table, now);
    missed_bytes += table.missed.size() * part.rows.row_bytes;
    reads += table.pieces.size();
    const std::size_t worthwhile_bytes = std::max(
        kSubBatchesPerSending * request_buffer_->sub_batch_bytes(asked_.size()), sent_bytes);
    if (turn != turns_.size() && missed_bytes < worthwhile_bytes) continue;
    const bool takes_sums = saved_bytes >= asked_.size() * kLeastSavedBlocks * agent.block_bytes();
    const bool is_all = asked == 0 && turn == turns_.size();
    for (; asked < turn; ++asked) order(turns_[asked], tables_[turns_[asked]], takes_sums);
    if (is_all && sums_.is_done() && missed_bytes <= most_answer_bytes(Urgency::kSingle)) {
      urgency_ = Urgency::kSingle;
    }
    sent_bytes += missed_bytes;
    missed_bytes = saved_bytes = 0;
    request_buffer_->post_together([&] {
      sums_.ask();
      send_sub_batches(driver);
    });
  }
  stage_ = Stage::kConfirming;
  for (const std::uint32_t at : turns_) add_hits(parts_[at], tables_[at]);
  agent.request_buffers->counts().reads += reads;
  agent.request_buffers->counts().misses += missed_pieces_;
}

void BagReading::cut(const BagPart& part, Table& table) {
  const RowPart rows = part.rows;  // Copies, which stay in registers across stores.
  const ByteLayout layout = rows.region->layout();
  table.lists = part.lists;
  table.bag_numbers.clear();
  table.missed_rows = 0;
  table.pieces.resize(rows.ids.size());
  const auto cut_by = [&, pieces = table.pieces.data()](ByteLayout own) {
    for (std::size_t at = 0; at < rows.ids.size(); ++at) {
      pieces[at] = piece_at(own, rows.offset(at), rows.row_bytes);
    }
  };
  layout.is_padded() ? cut_by(layout) : cut_by(ByteLayout());
}

void BagReading::find(const BagPart& part, Table& table, bool may_hit) {
  const AgentView& agent = request_buffer_->agent();
  const RegionInfo& region = *part.rows.region;
  const std::span<const Piece> pieces = table.pieces;
  RowLookup& lookup = table.lookup.emplace(*agent.rows, region.id, region.sealed_epoch == 0);
  table.places.resize(pieces.size());
  table.miss_of.resize(pieces.size());
  if (missed_.size() < pieces.size()) missed_.resize(pieces.size());
  RowPlace* const places = table.places.data();
  // A wrong tag would mislead the next look too.
  table.is_found_by_tags = looks_ == 0 && lookup.can_find_by_tags();
  if (!may_hit) {
    for (RowPlace& place : table.places) place.forget();
  } else if (const std::size_t bytes =
                 table.is_found_by_tags ? lookup.find_by_tags(pieces, places)
                                        : lookup.find(pieces, places, RowLookup::Purpose::kRead)) {
    agent.request_buffers->counts().used_prefetch_bytes += bytes;
    request_buffer_->counts().add_to_region(region.id, Count::kUsedBytes, bytes);
  }
  Piece* const missed = missed_.data();
  std::uint32_t* const miss_of = table.miss_of.data();
  std::uint32_t misses = 0;
  for (std::size_t row = 0; row < pieces.size(); ++row) {
    const std::uint32_t is_found = places[row].is_found() ? 1 : 0;
    missed[misses] = pieces[row];
    miss_of[row] = misses | -is_found;
    misses += is_found ^ 1;
  }
  table.missed.assign(missed, missed + misses);
  table.has_hits = misses != pieces.size();
  table.has_lost = false;
  table.missed_rows += misses;
  missed_pieces_ += misses;
}

// Once something has been asked for, only a pin is worth asking for it twice.
bool BagReading::belongs_in_blocks(const BagPart& part, const Table& table) const {
  const AgentView& agent = request_buffer_->agent();
  if (table.missed.empty() || part.rows.is_uncached) return false;
  if (table.lookup->is_pinned()) return true;
  if (agent.blocks->is_empty() || !singles_.empty() || !sums_.is_done()) return false;
  const auto sample = std::span(table.missed).first(std::min(table.missed.size(), kSampledMisses));
  const auto has_block = [&](Piece piece) {
    return agent.has_block({part.rows.region->id, piece.block});
  };
  return 2 * static_cast<std::size_t>(std::ranges::count_if(sample, has_block)) > sample.size();
}

void BagReading::add_hits(const BagPart& part, Table& table) {
  const std::size_t row_bytes = part.rows.row_bytes;
  if (!table.has_hits) {
    for (std::size_t bag = 0; bag < table.lists.bags; ++bag) {
      std::memset(part.out[table.number_of(bag)], 0, sum_bytes(part.element, row_bytes));
    }
    return;
  }
  if (addresses_.size() < table.pieces.size()) addresses_.resize(table.pieces.size());
  table.lookup->locate(table.pieces, table.places.data(), &kNoRecord[sizeof(RowHeader)],
                       addresses_.data(), joined_);
  if (table.is_found_by_tags) {
    if (headers_.size() < table.pieces.size()) headers_.resize(table.pieces.size());
    const ScatteredRows rows{addresses_.data(), reinterpret_cast<std::byte*>(headers_.data())};
    sum_rows(table.lists, part.element, rows, part.out);
    table.has_lost =
        !table.lookup->check_headers(table.pieces, table.places.data(), headers_.data());
    return;
  }
  const ScatteredRows rows{addresses_.data()};
  if (table.bag_numbers.empty()) return sum_rows(table.lists, part.element, rows, part.out);
  for (BagLists one = table.lists; const std::uint32_t bag : table.bag_numbers) {
    one.bags = 1;
    sum_rows(one, part.element, rows, {part.out[bag]});
    ++one.starts;
  }
}

// The cache moves the rows that are read most, so the bags of one that has gone are looked up
// again.
void BagReading::confirm_hits(ReadingDriver& driver) {
  const AgentView& agent = request_buffer_->agent();
  const bool is_last_look = ++looks_ == kMostLooks;
  const Nanos now = driver.now();
  stage_ = Stage::kFetching;
  for (std::uint32_t number = 0; number < parts_.size(); ++number) {
    const BagPart& part = parts_[number];
    Table& table = tables_[number];
    if (!table.has_hits) continue;
    bool has_lost = table.has_lost;
    const auto shard_of = [&](std::uint32_t block) {
      return part.rows.region->shard_of(block, std::max(agent.leases->routes.shard_count(), 1U));
    };
    table.lookup->confirm(table.pieces, table.places.data(), *agent.leases, now, shard_of,
                          [&](std::size_t /*row*/) { has_lost = true; });
    const bool may_hit = driver.may_hit();
    table.has_hits = false;
    if (!has_lost && may_hit) continue;
    keep_spoilt_bags(table, !may_hit);
    find(part, table, may_hit && !is_last_look);
    list_misses(part, table);
    order(number, table, /*takes_sums=*/false);
    add_hits(part, table);
    if (table.has_hits) stage_ = Stage::kConfirming;
  }
}

void BagReading::keep_spoilt_bags(Table& table, bool keeps_all) {
  const auto was_hit = [&](std::uint32_t row) { return table.miss_of[row] == kNone; };
  const auto is_lost = [&](std::uint32_t row) {
    const bool is_gone = !table.places[row].is_found();
    return was_hit(row) && is_gone;
  };
  Table& kept = spare_table_;
  kept.pieces.clear();
  kept.bag_numbers.clear();
  kept.own_places.clear();
  kept.own_starts.assign(1, 0);
  std::vector<std::uint32_t>& new_rows = counts_;
  new_rows.assign(table.pieces.size(), kNone);
  for (std::uint32_t bag = 0; bag < table.lists.bags; ++bag) {
    const std::span rows(table.lists.places + table.lists.starts[bag],
                         table.lists.places + table.lists.starts[bag + 1]);
    if (!keeps_all && std::ranges::none_of(rows, is_lost)) continue;
    for (const std::uint32_t row : rows) {
      if (!was_hit(row)) continue;
      if (new_rows[row] == kNone) {
        new_rows[row] = kept.pieces.size();
        kept.pieces.push_back(table.pieces[row]);
      }
      kept.own_places.push_back(new_rows[row]);
    }
    kept.bag_numbers.push_back(table.number_of(bag));
    kept.own_starts.push_back(kept.own_places.size());
  }
  kept.own_places.resize(kept.own_places.size() + kRowsAhead);
  table.pieces.assign(kept.pieces.begin(), kept.pieces.end());
  table.bag_numbers.swap(kept.bag_numbers);
  table.own_places.swap(kept.own_places);
  table.own_starts.swap(kept.own_starts);
  table.lists.places = table.own_places.data();
  table.lists.starts = table.own_starts.data();
  table.lists.bags = table.bag_numbers.size();
}

// ---- Answers ----

Nanos BagReading::fetch(ReadingDriver& driver) {
  sums_.take([&] { return driver.now(); },
             [&](std::uint32_t part, std::uint32_t bag, Piece piece) {
               singles_.push_back({piece, part});
               want(singles_.size() - 1, bag);
             });
  Nanos due = kNever;
  send_sub_batches(driver);
  for (auto sub_batch = flying_.begin(); sub_batch != flying_.end(); ++sub_batch) {
    due = std::min(due, advance(**sub_batch, driver));
    if (failure_.status != FF_OK) break;
    if (!(*sub_batch)->is_done()) continue;
    flying_bytes_ -= (*sub_batch)->bytes();
    spare_sub_batches_.push_back(std::move(*sub_batch));
    flying_.erase(sub_batch);
    return 0;  // The next sub-batch leaves before more answers are added up.
  }
  if (failure_.status != FF_OK || (flying_.empty() && sums_.is_done())) {
    stage_ = Stage::kDone;
    return 0;
  }
  if (bytes_to_cache_ != 0) {  // It would wait otherwise.
    request_buffer_->make_room_in_cache(std::exchange(bytes_to_cache_, 0));
    return 0;
  }
  return sums_.is_stalled() ? std::min(due, driver.now() + kStalledPause) : due;
}

// A Fetch's first `advance` only asks, so nothing is delivered here.
void BagReading::send_sub_batches(ReadingDriver& driver) {
  while (sent_ != singles_.size()) {
    const std::size_t window_bytes = request_buffer_->widest_window_bytes();
    const std::size_t usual_bytes = std::min(window_bytes, Fetch::kMostBytes) / 2;
    if (!flying_.empty() && flying_bytes_ + usual_bytes > window_bytes) return;
    if (spare_sub_batches_.empty()) spare_sub_batches_.push_back(std::make_unique<Fetch>());
    Fetch& sub_batch = *flying_.emplace_back(std::move(spare_sub_batches_.back()));
    spare_sub_batches_.pop_back();
    sub_batch.reset(*request_buffer_, urgency_);
    // A small rest is not worth messages of its own.
    const std::size_t rest_bytes = (singles_.size() - sent_) * singles_[sent_].piece.length;
    const std::size_t bytes = rest_bytes < usual_bytes * 3 / 2 ? usual_bytes * 3 / 2 : usual_bytes;
    for (; sent_ != singles_.size() && sub_batch.bytes() < bytes &&
           sub_batch.size() < Fetch::kMostPieces;
         ++sent_) {
      const Single& single = singles_[sent_];
      sub_batch.add(*parts_[single.part].rows.region, single.piece, sent_, !single.is_cached);
    }
    flying_bytes_ += sub_batch.bytes();
    advance(sub_batch, driver);
  }
}

Nanos BagReading::advance(Fetch& sub_batch, ReadingDriver& driver) {
  const Nanos due = sub_batch.advance([&] { return driver.now(); },
                                      [&](const Delivery& delivery) { take(delivery); });
  if (const ReadFailure& piece = sub_batch.failure(); piece.status != FF_OK) {
    failure_ = {piece.status, singles_[piece.tag].part, piece.block};
  }
  return due;
}

void BagReading::take(const Delivery& delivery) {
  const std::byte* row = delivery.bytes;
  const std::span<const std::uint32_t> tags = delivery.tags;
  for (std::size_t next = 0; next < tags.size(); ++next) {
    // The hits have pushed the bags' sums out of the processor's cache.
    const Single& later = singles_[tags[std::min(next + kRowsAhead / 2, tags.size() - 1)]];
    if (later.first_bag != kNone) {
      expect_bytes({parts_[later.part].out[wanting_[later.first_bag].bag], later.piece.length});
    }
    const Single& single = singles_[tags[next]];
    const BagPart& part = parts_[single.part];
    for (std::uint32_t at = single.first_bag; at != kNone; at = wanting_[at].next) {
      add_row(part.element, part.lists.width, row, part.out[wanting_[at].bag]);
    }
    row += single.piece.length;
  }
  arrived_bytes_ += delivery.size;
  if (delivery.asked) bytes_to_cache_ -= std::min(bytes_to_cache_, delivery.size);
  request_buffer_->cache(delivery, RowWriter::Arrival::kChosen);
}

}  // namespace ff
