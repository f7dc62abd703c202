#include "reading/sum_fetch.h"

namespace ff {
namespace {

// A shorter message costs its two ends more in system calls than in bytes.
constexpr std::size_t kLeastFlightBytes = 8 * kBlockBytes;
// An answer lies in the cache of its I/O worker's core.
constexpr std::size_t kAnswerAheadBytes = 2048;
// The hits have pushed the bags' sums out of this core's.
constexpr std::ptrdiff_t kSumsAhead = 8;

bool has_come(const std::byte* gaps, std::size_t piece) {
  return gaps == nullptr || gaps[piece] == std::byte{0};
}

}  // namespace

void SumFetch::reset(HeldRequestBuffer& request_buffer) {
  request_buffer_ = &request_buffer;
  tables_.clear();
  for (Queue& queue : queues_) {
    queue.sums.clear();
    queue.members.clear();
    queue.posted_sums = queue.posted_members = 0;
  }
  servers_.clear();
  flights_.clear();
  turn_ = flying_bytes_ = arrived_bytes_ = summed_rows_ = 0;
}

void SumFetch::ask() {
  while (!servers_.empty() && request_buffer_->has_free_request()) {
    const std::size_t window_bytes = request_buffer_->widest_window_bytes();
    if (flying_bytes_ >= window_bytes) return;
    const ServerId server = servers_[turn_ %= servers_.size()];
    Queue& queue = queues_[server];
    Flight flight =
        next_flight(server, std::max(window_bytes / (2 * servers_.size()), kLeastFlightBytes));
    const auto room_at = request_buffer_->reserve(flight.bytes());
    if (!room_at) return;
    flight.room_at = *room_at;
    flight.request = request_buffer_->take_request();
    post(flights_.emplace_back(flight));
    flying_bytes_ += flight.bytes();
    queue.posted_members += flight.members;
    queue.posted_sums += flight.sums;
    if (queue.posted_sums == queue.sums.size()) {
      servers_.erase(servers_.begin() + static_cast<std::ptrdiff_t>(turn_));
    } else {
      ++turn_;
    }
  }
}

SumFetch::Flight SumFetch::next_flight(ServerId server, std::size_t most_bytes) const {
  const Queue& queue = queues_[server];
  most_bytes = std::min<std::size_t>(
      {most_bytes, most_answer_bytes(Urgency::kBatch),
       request_buffer_->agent().leases->routes.advised_bytes(Urgency::kBatch)});
  const auto rest = std::span(queue.sums).subspan(queue.posted_sums);
  Flight flight{.server = server,
                .first_sum = static_cast<std::uint32_t>(queue.posted_sums),
                .first_member = static_cast<std::uint32_t>(queue.posted_members)};
  std::uint32_t& sums = flight.sums;
  std::uint32_t& members = flight.members;
  for (; sums < rest.size(); members += rest[sums++].rows) {
    const Sum& sum = rest[sums];
    const bool is_new_part = sums == 0 || sum.table != rest[sums - 1].table;
    if (sums != 0 && (flight.answer_bytes + bytes_of(sum) > most_bytes ||
                      members + sum.rows > kMostGatherPieces ||
                      (is_new_part && flight.parts == kMostGatherParts))) {
      break;
    }
    flight.answer_bytes += bytes_of(sum);
    flight.parts += is_new_part ? 1 : 0;
  }
  return flight;
}

void SumFetch::post(const Flight& flight) {
  RequestBuffer& request_buffer = request_buffer_->request_buffer();
  auto* part = reinterpret_cast<RequestPart*>(&request_buffer.room[flight.parts_at()]) - 1;
  auto* routed = reinterpret_cast<RoutedPiece*>(&request_buffer.room[flight.pieces_at()]);
  const Member* member = members_of(flight).data();
  for (std::uint32_t last_table = ~0U; const Sum& sum : sums_of(flight)) {
    if (std::exchange(last_table, sum.table) != sum.table) {
      const Table& table = tables_[sum.table];
      *++part = {.region = table.region, .summed_as = static_cast<std::uint8_t>(table.element)};
    }
    part->pieces += sum.rows;
    for (std::uint32_t row = 0; row < sum.rows; ++row, ++member) {
      const Piece piece = member->piece;
      *routed++ = {piece.block,
                   static_cast<std::uint16_t>(piece.offset | (row != 0 ? kJoinsSum : 0)),
                   piece.length, static_cast<ShardId>(member->lessors.shard)};
    }
  }
  request_buffer.requests[flight.request].head = {.server = flight.server,
                                                  .urgency = Urgency::kBatch,
                                                  .parts = flight.parts,
                                                  .parts_at = flight.parts_at(),
                                                  .pieces = flight.members,
                                                  .pieces_at = flight.pieces_at(),
                                                  .answer_bytes = flight.answer_bytes,
                                                  .answer_at = flight.room_at,
                                                  .gaps_at = flight.gaps_at()};
  request_buffer_->post(flight.request);
}

void SumFetch::take(LeaseClock clock, LeftOut left_out) {
  for (std::size_t at = 0; at < flights_.size();) {
    if (!request_buffer_->request_buffer().requests[flights_[at].request].has_ended()) {
      ++at;
      continue;
    }
    const Flight flight = std::exchange(flights_[at], flights_.back());
    flights_.pop_back();
    flying_bytes_ -= flight.bytes();
    ask();  // The next leave before this one is added up.
    take(flight, clock, left_out);
    request_buffer_->free_request(flight.request);
    request_buffer_->free_room(flight.room_at);
  }
  ask();
}

// As for any piece, only leases show that the server was still the primary.
bool SumFetch::is_good(const Flight& flight, const RequestEnd& end, const std::byte* gaps,
                       LeaseClock clock) const {
  const AgentView& agent = request_buffer_->agent();
  const std::byte* bytes = &request_buffer_->request_buffer().room[flight.room_at];
  std::uint32_t check = end.sum;
  for (std::size_t next = 0; const Sum& sum : sums_of(flight)) {
    expect_bytes({bytes + kAnswerAheadBytes, bytes_of(sum)});
    SumCheck own(tables_[sum.table].region);
    for (const std::size_t last = next + sum.rows; next < last; ++next) {
      if (has_come(gaps, next)) own.add(members_of(flight)[next].piece);
    }
    check -= own.of({std::exchange(bytes, bytes + bytes_of(sum)), bytes_of(sum)});
  }
  if (check != 0) {
    ++agent.request_buffers->counts().corrupt_answers;
    return false;
  }
  const Nanos now = clock();
  const auto is_leased = [&](const Member& each) {
    return agent.leases->covers(each.lessors, now);
  };
  return std::ranges::all_of(members_of(flight), is_leased);
}

void SumFetch::take(const Flight& flight, LeaseClock clock, LeftOut left_out) {
  RequestBuffer& request_buffer = request_buffer_->request_buffer();
  const RequestEnd end = request_buffer.requests[flight.request].end;
  const std::byte* const gaps = end.has_gaps ? &request_buffer.room[flight.gaps_at()] : nullptr;
  const bool is_usable = end.status == FF_OK && is_good(flight, end, gaps, clock);
  const std::byte* bytes = &request_buffer.room[flight.room_at];
  for (std::size_t next = 0, uncounted_bytes = 0; const Sum& sum : sums_of(flight)) {
    const Sum& later = (&sum)[std::min(kSumsAhead, &sums_of(flight).back() - &sum)];
    expect_bytes({tables_[later.table].out[later.bag], bytes_of(later)});
    std::uint32_t rows = sum.rows;
    for (std::size_t at = next; at < next + sum.rows && (gaps != nullptr || !is_usable); ++at) {
      if (is_usable && has_come(gaps, at)) continue;
      left_out(sum.table, sum.bag, members_of(flight)[at].piece);
      --rows;
    }
    if (const Table& table = tables_[sum.table]; rows != 0) {
      add_row(sum_element(table.element), table.row_bytes / stored_bytes(table.element), bytes,
              table.out[sum.bag]);
      arrived_bytes_ += bytes_of(sum);
      uncounted_bytes += bytes_of(sum);
      summed_rows_ += rows;
    }
    if (&sum == &sums_of(flight).back() || (&sum)[1].table != sum.table) {
      request_buffer_->counts().note_fetched(tables_[sum.table].region, flight.server,
                                             std::exchange(uncounted_bytes, 0),
                                             /*is_prefetch=*/false);
    }
    next += sum.rows;
    bytes += bytes_of(sum);
  }
}

}  // namespace ff
