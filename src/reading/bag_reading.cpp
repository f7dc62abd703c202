#include "reading/bag_reading.h"

namespace ff {
namespace {

constexpr std::size_t kFoundAtOnce = 512;
// A server's message of sums must save so many blocks' bytes, which is about what it costs.
constexpr std::size_t kLeastSavedBlocks = 1;
// If one miss in so many has its whole block cached, the job reads the table by blocks.
constexpr std::size_t kMissesPerBlock = 8;
// Another reading's parcels may end after this one has looked.
constexpr Nanos kStalledPause = kMillisecond;

// In place of a row that has missed.
alignas(kCacheLine) constexpr std::array<std::byte, kBlockBytes> kNoRow{};

}  // namespace

void BagReading::start(HeldDesk& desk, std::span<const BagPart> parts) {
  desk_ = &desk;
  parts_ = parts;
  stage_ = Stage::kLookingUp;
  is_second_look_ = false;
  urgency_ = Urgency::kBatch;
  failure_ = {};
  if (tables_.size() < parts.size()) tables_.resize(parts.size());
  singles_.clear();
  wanting_.clear();
  flying_.clear();
  asked_.clear();
  sums_.reset(desk);
  sent_ = 0;
  missed_pieces_ = flying_bytes_ = arrived_bytes_ = 0;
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

void BagReading::look_up(ReadingDriver& driver) {
  const Nanos now = driver.now();
  std::size_t saved_bytes = 0;
  std::size_t reads = 0;
  for (std::size_t at = 0; at < parts_.size(); ++at) {
    if (!find(parts_[at], tables_[at])) {
      stage_ = Stage::kDeclined;
      return;
    }
    saved_bytes += plan(parts_[at], tables_[at], now);
    reads += tables_[at].pieces.size();
  }
  const bool takes_sums =
      saved_bytes >= asked_.size() * kLeastSavedBlocks * desk_->agent().block_bytes();
  for (std::uint32_t at = 0; at < parts_.size(); ++at) order(at, tables_[at], takes_sums);
  std::size_t single_bytes = 0;
  for (const Single& single : singles_) single_bytes += single.piece.length;
  if (sums_.is_done() && single_bytes <= most_answer_bytes(Urgency::kSingle)) {
    urgency_ = Urgency::kSingle;
  }
  stage_ = Stage::kConfirming;
  sums_.ask();
  send_legs(driver);
  for (std::size_t at = 0; at < parts_.size(); ++at) add_hits(parts_[at], tables_[at]);
  ReadCounts& counts = desk_->agent().desks->counts();
  counts.reads += reads;
  counts.misses += missed_pieces_;
}

bool BagReading::find(const BagPart& part, Table& table) {
  const AgentView& agent = desk_->agent();
  const RegionInfo& region = *part.rows.region;
  const std::size_t rows = part.rows.ids.size();
  RowLookup& lookup = table.lookup.emplace(*agent.rows, region.id, region.sealed_epoch == 0);
  table.pieces.resize(rows);
  table.places.resize(rows);
  const ByteLayout layout = region.layout();
  std::size_t used_hint_bytes = 0;
  for (std::size_t first = 0; first < rows; first += kFoundAtOnce) {
    const auto pieces =
        std::span(table.pieces).subspan(first, std::min(kFoundAtOnce, rows - first));
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      pieces[at] = piece_at(layout, part.rows.offset(first + at), part.rows.row_bytes);
    }
    used_hint_bytes += lookup.find(pieces, &table.places[first], RowLookup::Purpose::kRead);
  }
  if (used_hint_bytes != 0) agent.desks->counts().used_prefetch_bytes += used_hint_bytes;
  table.miss_of.resize(rows);
  table.missed.resize(rows);
  std::uint32_t misses = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    const bool is_found = table.places[row].is_found();
    table.missed[misses] = table.pieces[row];
    table.miss_of[row] = is_found ? kNone : misses;
    misses += is_found ? 0 : 1;
  }
  table.missed.resize(misses);
  table.has_hits = misses != rows;
  missed_pieces_ += misses;
  if (misses == 0 || part.rows.is_uncached) return true;
  if (lookup.is_pinned()) return false;
  const auto has_block = [&](Piece piece) { return agent.has_block({region.id, piece.block}); };
  return agent.blocks->is_empty() ||
         std::ranges::count_if(table.missed, has_block) * kMissesPerBlock < misses;
}

void BagReading::add_hits(const BagPart& part, Table& table) {
  const std::size_t row_bytes = part.rows.row_bytes;
  if (!table.has_hits) {
    for (std::size_t bag = 0; bag < part.lists.bags; ++bag) {
      std::memset(part.out[bag], 0, sum_bytes(part.element, row_bytes));
    }
    return;
  }
  addresses_.assign(table.pieces.size(), kNoRow.data());
  const std::size_t split = std::ranges::count_if(table.places, &RowPlace::is_split);
  if (joined_.size() < split * row_bytes) joined_.resize(split * row_bytes);
  std::byte* joined = joined_.data();
  table.lookup->read(table.pieces, table.places.data(), [&](std::size_t row, const std::byte* at) {
    addresses_[row] = at;
    if (!table.places[row].is_split()) [[likely]]
      return;
    std::memcpy(joined, at, row_bytes);
    addresses_[row] = std::exchange(joined, joined + row_bytes);
  });
  sum_rows(part.lists, part.element, addresses_.data(), part.out);
}

// A hit that proves no good is fetched, and its table's other hits are added up again without it.
// If one of those then fails too, all of them are fetched.
void BagReading::confirm_hits(ReadingDriver& driver) {
  const AgentView& agent = desk_->agent();
  const bool is_last_look = std::exchange(is_second_look_, true);
  const Nanos now = driver.now();
  stage_ = Stage::kFetching;
  for (std::uint32_t number = 0; number < parts_.size(); ++number) {
    const BagPart& part = parts_[number];
    Table& table = tables_[number];
    if (!table.has_hits) continue;
    table.missed.clear();
    const auto lose = [&](std::size_t row) {
      if (table.missed.empty()) std::ranges::fill(table.miss_of, kNone);
      table.miss_of[row] = table.missed.size();
      table.missed.push_back(table.pieces[row]);
    };
    const auto shard_of = [&](std::uint32_t block) {
      return part.rows.region->shard_of(block, std::max(agent.leases->routes.shard_count(), 1U));
    };
    table.lookup->confirm(table.pieces, table.places.data(), *agent.leases, now, shard_of, lose);
    const bool loses_all = !driver.may_hit() || (is_last_look && !table.missed.empty());
    for (std::size_t row = 0; loses_all && row < table.places.size(); ++row) {
      if (table.places[row].is_found()) lose(row);
      table.places[row].forget();
    }
    table.has_hits = !table.missed.empty() && !loses_all;
    if (table.missed.empty()) continue;
    missed_pieces_ += table.missed.size();
    list_misses(part, table);
    order(number, table, /*takes_sums=*/false);
    add_hits(part, table);
    if (table.has_hits) stage_ = Stage::kConfirming;
  }
}

// ---- Answers ----

Nanos BagReading::fetch(ReadingDriver& driver) {
  sums_.take([&] { return driver.now(); },
             [&](std::uint32_t part, std::uint32_t bag, Piece piece) {
               singles_.push_back({piece, part});
               want(singles_.size() - 1, bag);
             });
  Nanos due = kNever;
  send_legs(driver);
  for (auto leg = flying_.begin(); leg != flying_.end(); ++leg) {
    due = std::min(due, advance(**leg, driver));
    if (failure_.status != FF_OK) break;
    if (!(*leg)->is_done()) continue;
    flying_bytes_ -= (*leg)->bytes();
    spare_legs_.push_back(std::move(*leg));
    flying_.erase(leg);
    return 0;  // The next leg leaves before more answers are added up.
  }
  if (failure_.status != FF_OK || (flying_.empty() && sums_.is_done())) {
    stage_ = Stage::kDone;
    return 0;
  }
  return sums_.is_stalled() ? std::min(due, driver.now() + kStalledPause) : due;
}

// A Fetch's first `advance` only asks, so nothing is delivered here.
void BagReading::send_legs(ReadingDriver& driver) {
  while (sent_ != singles_.size()) {
    const std::size_t usual_bytes = desk_->leg_bytes(servers_);
    if (!flying_.empty() && flying_bytes_ + usual_bytes > desk_->window_bytes()) return;
    if (spare_legs_.empty()) spare_legs_.push_back(std::make_unique<Fetch>());
    Fetch& leg = *flying_.emplace_back(std::move(spare_legs_.back()));
    spare_legs_.pop_back();
    leg.reset(*desk_, urgency_);
    // A small rest is not worth messages of its own.
    const std::size_t rest_bytes = (singles_.size() - sent_) * singles_[sent_].piece.length;
    const std::size_t bytes = rest_bytes < usual_bytes * 3 / 2 ? usual_bytes * 3 / 2 : usual_bytes;
    for (; sent_ != singles_.size() && leg.bytes() < bytes && leg.size() < Fetch::kMostPieces;
         ++sent_) {
      const Single& single = singles_[sent_];
      leg.add(*parts_[single.part].rows.region, single.piece, sent_, !single.is_cached);
    }
    flying_bytes_ += leg.bytes();
    advance(leg, driver);
    servers_ = leg.servers();
  }
}

Nanos BagReading::advance(Fetch& leg, ReadingDriver& driver) {
  const Nanos due =
      leg.advance([&] { return driver.now(); }, [&](const Delivery& delivery) { take(delivery); });
  if (const ReadFailure& piece = leg.failure(); piece.status != FF_OK) {
    failure_ = {piece.status, singles_[piece.tag].part, piece.block};
  }
  return due;
}

void BagReading::take(const Delivery& delivery) {
  const std::byte* row = delivery.bytes;
  for (const std::uint32_t tag : delivery.tags) {
    const Single& single = singles_[tag];
    const BagPart& part = parts_[single.part];
    for (std::uint32_t at = single.first_bag; at != kNone; at = wanting_[at].next) {
      add_row(part.element, part.lists.width, row, part.out[wanting_[at].bag]);
    }
    row += single.piece.length;
  }
  arrived_bytes_ += delivery.size;
  desk_->cache(delivery, RowWriter::Arrival::kChosen);
}

}  // namespace ff
