// The part of Fetch that checks what a request has brought, and decides what becomes of the rest.
#include "reading/fetch.h"

namespace ff {
namespace {

constexpr int kMostReroutes = 8;
// A server says when it has no sound copy. This ends a read whose answers are damaged on the way.
constexpr int kMostDamagedAnswers = 8;
// An answer lies in the cache of its I/O worker's core.
constexpr std::size_t kLookAheadBytes = 2048;

}  // namespace

void Fetch::take(Span span, LeaseClock clock, Recipient recipient) {
  const AgentView& agent = request_buffer_->agent();
  const Request& request = request_buffer_->request_buffer_->requests[span.request];
  const RequestEnd end = request.end;
  const bool was_prefetched = request.head.urgency == Urgency::kPrefetch;
  const std::byte* const gaps = end.has_gaps ? room(request.head.gaps_at) : nullptr;
  request_buffer_->free_request(span.request);
  if (is_cancelled_) return;
  const std::span<Entry> entries = entries_of(span);
  Troubles& troubles = span.troubles;

  // An agent that stops closes its jobs' regions, and the next one opens them again.
  if (end.status == FF_UNAVAILABLE || (end.status == FF_NOT_FOUND && agent.has_hung_up())) {
    const Nanos now = clock();
    // Only a server that was waited for may have been slow, and not gone.
    if (now - span.time >= agent.leases->routes.retry_ns()) {
      troubles.reroutes = std::min(troubles.reroutes + 1, kMostReroutes);
    }
    const Troubles before = troubles;
    for (const Entry& entry : entries)
      meet_crowd(entry, Reason::kRetry, end, before, troubles, now);
    return ask_later(span, now);
  }
  if (end.status != FF_OK) {
    const auto refused = std::ranges::find(
        entries, end.region, [&](const Entry& entry) { return regions_[entry.region]->id; });
    return fail_at(refused != entries.end() ? *refused : entries.front(), end.status);
  }
  if (!matches_sum(span, gaps, end.sum)) {
    ++agent.request_buffers->counts().corrupt_answers;
    if (++troubles.damaged_answers == kMostDamagedAnswers) return fail_at(entries[0], FF_CORRUPT);
    // The first time it asks the same copy, which thereby finds its damage and has it repaired.
    if (troubles.damaged_answers > 1) troubles.shunned = entries.front().server;
    return ask_later(span, clock());
  }
  // The server read these after the call began, so an invalidation that came first takes nothing
  // from them. But only leases show that the server was still the primary.
  if (!has_leases(span, clock)) return ask_later(span, clock());
  if (gaps == nullptr)
    return deliver(entries, span.answer_at, span.asked, was_prefetched, recipient);
  take_around_gaps(span, end, gaps, was_prefetched, clock(), recipient);
}

void Fetch::take_around_gaps(Span span, const RequestEnd& end, const std::byte* gaps,
                             bool was_prefetched, Nanos now, Recipient recipient) {
  const std::span<Entry> entries = entries_of(span);
  Span rest = span;
  rest.end = rest.begin;
  rest.bytes = 0;
  bool needs_pause = false;
  const auto meet_gap = [&](const Entry& entry, Reason reason) {
    if (!meet_crowd(entry, reason, end, span.troubles, rest.troubles, now)) {
      if (!meet_refusal(entry, reason, span.troubles, rest.troubles)) return;
      needs_pause = true;
    }
    rest.bytes += entry.piece.length;
    entries_[rest.end++] = entry;
  };
  for (std::size_t first = 0, next = 0; first < entries.size(); first = next) {
    std::uint32_t bytes = 0;
    while (next < entries.size() && gaps[next] == gaps[first])
      bytes += entries[next++].piece.length;
    const std::span<Entry> run = entries.subspan(first, next - first);
    const std::uint32_t answer_at = std::exchange(span.answer_at, span.answer_at + bytes);
    if (gaps[first] == std::byte{0}) {
      deliver(run, answer_at, span.asked, was_prefetched, recipient);
    } else if (reason_of(gaps[first]) == Reason::kUnwritten) {
      std::fill_n(room(answer_at), bytes, std::byte{0});
      deliver(run, answer_at, std::nullopt, false, recipient);
    } else {
      for (const Entry& entry : run) meet_gap(entry, reason_of(gaps[first]));
      if (is_cancelled_) return;
    }
  }
  if (rest.end == rest.begin) return;
  if (needs_pause) return ask_later(rest, now);
  rest.request = kNoRequest;
  spans_.push_back(rest);
}

bool Fetch::meet_crowd(const Entry& entry, Reason reason, const RequestEnd& end,
                       const Troubles& before, Troubles& after, Nanos now) {
  const BlockKey key{regions_[entry.region]->id, entry.piece.block};
  if (reason == Reason::kCrowded) {
    request_buffer_->crowds_.on_crowded(key, entry.place, {end.place, end.offers_spot}, urgency_,
                                        now);
    return true;
  }
  if (entry.place == kRootPlace) return false;
  request_buffer_->crowds_.leave(key);
  after.relays_left = before.relays_left + 1;
  return true;
}

bool Fetch::matches_sum(const Span& span, const std::byte* gaps, std::uint32_t sum) {
  const std::size_t block_bytes = request_buffer_->agent().block_bytes();
  const std::byte* bytes = room(span.answer_at);
  const std::byte* const end = bytes + span.bytes;
  for (const std::byte* expected = bytes; const Entry& entry : entries_of(span)) {
    const Piece piece = entry.piece;
    expected = std::max(expected, bytes);
    for (; expected < std::min(bytes + kLookAheadBytes, end); expected += kCacheLine) {
      expect_read(expected);
    }
    if (gaps == nullptr || *gaps++ == std::byte{0}) {
      sum -= answer_sum({regions_[entry.region]->id, piece.block}, piece.offset,
                        {bytes, piece.length}, block_bytes);
    }
    bytes += piece.length;
  }
  return sum == 0;
}

bool Fetch::has_leases(const Span& span, LeaseClock clock) {
  if (std::ranges::all_of(regions_, &RegionInfo::sealed_epoch)) return true;
  const Nanos now = clock();
  const AgentView& agent = request_buffer_->agent();
  return std::ranges::all_of(entries_of(span), [&](const Entry& entry) {
    return agent.leases->covers(entry.lessors, now);
  });
}

void Fetch::deliver(std::span<const Entry> entries, std::uint32_t answer_at,
                    std::optional<Stamp> asked, bool was_prefetched, Recipient recipient) {
  if (request_buffer_->arrived_tags_.size() < entries.size()) {
    request_buffer_->arrived_pieces_.resize(entries.size());
    request_buffer_->arrived_tags_.resize(entries.size());
  }
  Piece* const pieces = request_buffer_->arrived_pieces_.data();
  std::uint32_t* const tags = request_buffer_->arrived_tags_.data();
  const CountWriter counts = request_buffer_->counts();
  while (!entries.empty()) {
    const std::uint16_t region = entries.front().region;
    const std::byte* const bytes = room(answer_at);
    std::size_t count = 0;
    for (; count < entries.size() && entries[count].region == region; ++count) {
      pieces[count] = entries[count].piece;
      tags[count] = entries[count].tag;
      answer_at += entries[count].piece.length;
    }
    const auto size = static_cast<std::size_t>(room(answer_at) - bytes);
    counts.note_fetched(regions_[region]->id, entries.front().server, size, was_prefetched);
    recipient({*regions_[region],
               {pieces, count},
               {tags, count},
               bytes,
               size,
               are_uncached_[region] ? std::nullopt : asked,
               was_prefetched,
               [&](std::size_t piece) { return entries[piece].lessors; }});
    entries = entries.subspan(count);
  }
}

bool Fetch::meet_refusal(const Entry& entry, Reason reason, const Troubles& before,
                         Troubles& after) {
  switch (reason) {
    case Reason::kDropped:
      return need_ == Need::kRequired;
    case Reason::kRetry:
      after.shunned = entry.server;  // It may have restarted, or be repairing the block.
      return true;
    case Reason::kLost:
    case Reason::kCorrupt:
      if (regions_[entry.region]->sealed_epoch != 0 && !before.was_refused) {
        after.was_refused = true;
        after.shunned = entry.server;
        return true;
      }
      fail_at(entry, reason == Reason::kLost ? FF_DATA_LOST : FF_CORRUPT);
      return false;
    default:
      fail_at(entry, reason == Reason::kDeleted ? FF_NOT_FOUND : FF_INTERNAL);
      return false;
  }
}

void Fetch::fail_at(const Entry& entry, ff_status status) {
  if (!is_cancelled_) failure_ = {status, entry.tag, entry.piece.block};
  cancel();
}

}  // namespace ff
