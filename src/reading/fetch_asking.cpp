// The part of Fetch that gives each piece its server, and writes the requests.
#include "reading/fetch.h"

namespace ff {
namespace {

// Beyond so many at once, the I/O worker of single reads would only pass them on as a batch.
constexpr std::uint32_t kFewRequests = 16;
// Before the answers, each piece has room for its entry, its gap's mark, and a part of its own.
constexpr std::uint32_t kRequestBytes = 20;
static_assert(kRequestBytes >= sizeof(RoutedPiece) + 1 + sizeof(RequestPart) &&
              kRequestBytes % alignof(RequestPart) == 0);

// Each try doubles it, up to RouteTable::retry_ns.
constexpr Nanos kFirstPause = 50 * kMicrosecond;
constexpr int kMostDoublings = 16;
// About 3 ms, in which a node that has just opened a region gets its leases.
constexpr int kMostOptionalTries = 6;
// More pieces than this take their first routes from notes, which a request buffer keeps for so
// long.
constexpr std::size_t kFewPieces = 32;
constexpr Nanos kNotesLifeNs = kMillisecond;

std::size_t note_of(ServerId server) { return static_cast<ServerId>(server + 1); }

}  // namespace

bool Fetch::begin() {
  if (entries_.empty()) return has_begun_ = true;
  const std::size_t request_bytes =
      (entries_.size() * kRequestBytes + kCacheLine - 1) / kCacheLine * kCacheLine;
  room_at_ = request_buffer_->reserve(request_bytes + bytes_);
  if (!room_at_) return false;
  spans_.push_back({.end = static_cast<std::uint32_t>(entries_.size()),
                    .answer_at = static_cast<std::uint32_t>(*room_at_ + request_bytes),
                    .bytes = static_cast<std::uint32_t>(bytes_),
                    .time = std::numeric_limits<Nanos>::min()});
  return has_begun_ = true;
}

void Fetch::ask(Span span, Nanos now) {
  // Before the routes are read, so that a term that ends meanwhile counts against the answer.
  span.asked = request_buffer_->agent().rows->stamps.now();
  span.time = now;
  route(entries_of(span), span.troubles, now);
  sort_by_server(span);
  servers_ = std::max(servers_, request_buffer_->asked_.size());
  const std::uint32_t first = span.begin;
  const std::uint32_t end = span.end;
  for (const ServerId server : request_buffer_->asked_) {
    span.end = first + request_buffer_->servers_[note_of(server)].count;
    if (server == kNoServer) {
      Span unrouted = span;
      unrouted.bytes = 0;
      for (const Entry& entry : entries_of(span)) unrouted.bytes += entry.piece.length;
      span.begin = span.end;
      span.answer_at += unrouted.bytes;
      span.bytes -= unrouted.bytes;
      ask_later(unrouted, now);
    }
    while (span.begin != span.end) {
      if (!request_buffer_->has_free_request()) {
        span.end = end;
        return spans_.push_back(span);
      }
      span = post(span, request_buffer_->take_request());
    }
  }
}

void Fetch::renew_notes(Nanos now) {
  const Stamp stamp = request_buffer_->agent().rows->stamps.now();
  const Epoch sealed_epoch =
      std::ranges::max(regions_, {}, &RegionInfo::sealed_epoch)->sealed_epoch;
  HeldRequestBuffer::Noted& noted = request_buffer_->noted_;
  if (noted.round == 0 || now < noted.time || now >= noted.time + kNotesLifeNs ||
      sealed_epoch > noted.sealed_epoch ||
      request_buffer_->agent().rows->stamps.any_term_ended() > noted.stamp) {
    noted = {++request_buffer_->round_, now, stamp, sealed_epoch};
  }
}

void Fetch::route(std::span<Entry> entries, const Troubles& troubles, Nanos now) {
  const std::uint32_t shard_count = request_buffer_->agent().leases->routes.shard_count();
  const std::uint64_t round = ++request_buffer_->round_;
  request_buffer_->asked_.clear();
  const bool uses_notes = troubles.tries == 0 && entries.size() > kFewPieces;
  if (uses_notes) {
    request_buffer_->shards_.resize(
        std::max<std::size_t>(request_buffer_->shards_.size(), shard_count));
    renew_notes(now);
  }
  const HeldRequestBuffer::Noted noted = request_buffer_->noted_;
  for (Entry& entry : entries) {
    const RegionInfo& region = *regions_[entry.region];
    const ShardId shard = region.shard_of(entry.piece.block, std::max(shard_count, 1U));
    LeaseTable::Route way;  // The agent may have yet to hear of the shard.
    if (shard < shard_count && uses_notes) {
      const bool is_sealed = region.sealed_epoch != 0;
      HeldRequestBuffer::ShardNote& note = request_buffer_->shards_[shard][is_sealed ? 1 : 0];
      if (note.round != noted.round) {
        note = {noted.round,
                choose_server(shard, is_sealed ? noted.sealed_epoch : 0, {}, noted.round, now)};
      }
      way = note.route;
    } else if (shard < shard_count) {
      way = choose_server(shard, region.sealed_epoch, troubles, round, now);
    }
    entry.server = way.server;
    entry.lessors = way.lessors;
    if (takes_relays_ && entry.server != kNoServer) route_to_relay(entry, troubles, now);
    count_for(entry.server, round);
  }
}

inline void Fetch::count_for(ServerId server, std::uint64_t round) {
  std::vector<HeldRequestBuffer::ServerNote>& servers = request_buffer_->servers_;
  if (note_of(server) >= servers.size()) servers.resize(note_of(server) + 1);
  HeldRequestBuffer::ServerNote& asked = servers[note_of(server)];
  if (asked.round != round) {
    asked = {round, 0};
    request_buffer_->asked_.push_back(server);
  }
  ++asked.count;
}

void Fetch::route_to_relay(Entry& entry, const Troubles& troubles, Nanos now) {
  const bool needs_copy = troubles.damaged_answers != 0 || troubles.was_refused;
  const Crowds::Way way =
      needs_copy ? Crowds::Way{}
                 : request_buffer_->crowds_.way_to(request_buffer_->agent().leases->routes,
                                                   {regions_[entry.region]->id, entry.piece.block},
                                                   entry.lessors.shard, urgency_,
                                                   troubles.relays_left, now);
  if (way.relay != kNoServer) entry.server = way.relay;
  entry.place = way.place;
  entry.takes_relay = way.takes_relay;
}

LeaseTable::Route Fetch::choose_server(ShardId shard, Epoch sealed_epoch, const Troubles& troubles,
                                       std::uint64_t round, Nanos now) const {
  const LeaseTable& leases = *request_buffer_->agent().leases;
  if (sealed_epoch == 0) return leases.route(shard, now);
  const auto [best, other, are_alike] = leases.routes.sealed_copies(shard, sealed_epoch, now);
  const auto is_asked = [&](ServerId server) {
    return note_of(server) < request_buffer_->servers_.size() &&
           request_buffer_->servers_[note_of(server)].round == round;
  };
  bool takes_other = false;
  if (troubles.shunned != kNoServer) {
    takes_other =
        best == troubles.shunned && other != kNoServer && !leases.routes.servers[other].is_silent;
  } else if (urgency_ == Urgency::kSingle) {
    // A few pieces are quickest from few servers. Many are quickest from all at once.
    takes_other = are_alike && !is_asked(best) && is_asked(other);
  }
  return {takes_other ? other : best, {.shard = shard}};
}

// Each server's count becomes the end of its entries.
void Fetch::sort_by_server(const Span& span) {
  if (request_buffer_->asked_.size() == 1) return;
  HeldRequestBuffer::ServerNote* const servers = request_buffer_->servers_.data();
  for (std::uint32_t start = 0; const ServerId server : request_buffer_->asked_) {
    start += std::exchange(servers[note_of(server)].count, start);
  }
  const std::span<Entry> entries = entries_of(span);
  sorted_.resize(entries.size());
  Entry* const sorted = sorted_.data();
  for (const Entry& entry : entries) sorted[servers[note_of(entry.server)].count++] = entry;
  entries.size() == entries_.size() ? entries_.swap(sorted_)
                                    : void(std::ranges::copy(sorted_, entries.begin()));
}

Fetch::Span Fetch::post(Span span, std::uint32_t request) {
  const AgentView& agent = request_buffer_->agent();
  const std::uint32_t most_bytes =
      std::min(most_answer_bytes(urgency_), agent.leases->routes.advised_bytes(urgency_));
  const std::uint32_t pieces_at = room_at_.value_or(0) + span.begin * kRequestBytes;
  auto* const routed = reinterpret_cast<RoutedPiece*>(room(pieces_at));
  auto& starts = request_buffer_->part_starts_;
  std::uint32_t parts = 0;
  std::uint32_t count = 0;
  std::uint32_t bytes = 0;
  const std::span<Entry> entries = entries_of(span);
  for (int region = -1;
       const Entry& entry : entries.first(std::min(entries.size(), kMostGatherPieces))) {
    if (bytes + entry.piece.length > most_bytes && count != 0) break;
    if (entry.place != entries[0].place || entry.takes_relay != entries[0].takes_relay) break;
    if (entry.region != region) {
      if (parts == kMostGatherParts) break;
      region = entry.region;
      starts[parts++] = {entry.region, count};
    }
    std::memcpy(static_cast<void*>(&routed[count]), &entry.piece, sizeof entry.piece);
    routed[count++].shard = entry.lessors.shard;
    bytes += entry.piece.length;
  }
  starts[parts].piece = count;
  const std::uint32_t gaps_at = pieces_at + count * sizeof(RoutedPiece);
  const std::uint32_t parts_at = (gaps_at + count + 3) / 4 * 4;
  for (std::uint32_t part = 0; part < parts; ++part) {
    reinterpret_cast<RequestPart*>(room(parts_at))[part] = {
        regions_[starts[part].region]->id,
        static_cast<std::uint16_t>(starts[part + 1].piece - starts[part].piece),
        are_uncached_[starts[part].region]};
  }
  const bool is_one_of_many =
      urgency_ == Urgency::kSingle && request_buffer_->request_count_ > kFewRequests;
  request_buffer_->request_buffer_->requests[request].head = {
      .server = entries.front().server,
      .urgency = is_one_of_many ? Urgency::kBatch : urgency_,
      .reroutes = span.troubles.reroutes,
      .checks = span.troubles.damaged_answers != 0,
      .takes_relay = entries.front().takes_relay,
      .place = entries.front().place,
      .parts = parts,
      .parts_at = parts_at,
      .pieces = count,
      .pieces_at = pieces_at,
      .answer_bytes = bytes,
      .answer_at = span.answer_at,
      .gaps_at = gaps_at};
  Span& posted = spans_.emplace_back(span);
  posted.end = span.begin += count;
  posted.bytes = bytes;
  posted.request = request;
  request_buffer_->post(request);
  span.answer_at += bytes;
  span.bytes -= bytes;
  return span;
}

void Fetch::ask_later(Span span, Nanos now) {
  std::uint8_t& tries = span.troubles.tries;
  if (need_ == Need::kOptional && (tries == kMostOptionalTries || urgency_ != Urgency::kPrefetch)) {
    unasked_bytes_ += span.bytes;
    return;
  }
  const Nanos longest = std::max(request_buffer_->agent().leases->routes.retry_ns(), kFirstPause);
  span.time = now + std::min(kFirstPause << tries, longest);
  if (std::exchange(span.request, kNoRequest) != kNoRequest)
    retried_pieces_ += span.end - span.begin;
  tries = std::min(tries + 1, kMostDoublings);
  spans_.push_back(span);
}

}  // namespace ff
