#include "reading/fetch.h"

namespace ff {
namespace {

// A full request buffer gets room as requests end, but another Fetch may take them in after this
// one's turn.
constexpr Nanos kFullRequestBufferPause = kMillisecond;

}  // namespace

void Fetch::reset(HeldRequestBuffer& request_buffer, Urgency urgency, Need need) {
  request_buffer_ = &request_buffer;
  urgency_ = urgency;
  need_ = need;
  has_begun_ = is_cancelled_ = takes_relays_ = false;
  room_at_.reset();
  bytes_ = unasked_bytes_ = retried_pieces_ = servers_ = 0;
  failure_ = {};
  regions_.clear();
  are_uncached_.clear();
  entries_.clear();
  spans_.clear();
}

Nanos Fetch::advance(LeaseClock clock, Recipient recipient) {
  if (!has_begun_ && !begin()) return clock() + kFullRequestBufferPause;
  // Backwards, since a step takes out its own span, and appends any that follow from it.
  for (std::size_t at = spans_.size(); at-- > 0;) {
    const std::uint32_t request = spans_[at].request;
    if (request == kNoRequest || !request_buffer_->request_buffer_->requests[request].has_ended())
      continue;
    const Span span = std::exchange(spans_[at], spans_.back());
    spans_.pop_back();
    take(span, clock, recipient);
  }
  Nanos due = kNever;
  std::optional<Nanos> now;
  for (std::size_t at = spans_.size(); at-- > 0;) {
    if (spans_[at].request != kNoRequest) continue;
    if (!now) now = clock();
    if (!is_cancelled_ && (spans_[at].time > *now || !request_buffer_->has_free_request()))
      continue;
    const Span span = std::exchange(spans_[at], spans_.back());
    spans_.pop_back();
    if (!is_cancelled_) ask(span, *now);
  }
  for (const Span& span : spans_) {
    if (span.request != kNoRequest || !now) continue;
    due = std::min(due, span.time > *now ? span.time : *now + kFullRequestBufferPause);
  }
  if (spans_.empty() && room_at_) {
    request_buffer_->free_room(*room_at_);
    room_at_.reset();
  }
  return due;
}

std::size_t Fetch::promote() {
  if (urgency_ != Urgency::kPrefetch) return 0;
  urgency_ = Urgency::kBatch;
  std::size_t late_bytes = 0;
  for (Span& span : spans_) {
    if (span.request == kNoRequest) {
      span.time = 0;
    } else if (!request_buffer_->request_buffer_->requests[span.request].has_ended() &&
               !request_buffer_->agent().request_buffers->promote(request_buffer_->number_,
                                                                  span.request)) {
      late_bytes += span.bytes;
    }
  }
  return late_bytes;
}

void Fetch::cancel() {
  has_begun_ = true;
  if (std::exchange(is_cancelled_, true)) return;
  for (const Span& span : spans_) {
    if (span.request != kNoRequest)
      request_buffer_->agent().request_buffers->cancel(request_buffer_->number_, span.request);
  }
}

ReadFailure Fetch::lacking(ff_status status) const {
  const Entry& entry = entries_[spans_.empty() ? 0 : spans_.front().begin];
  return {status, entry.tag, entry.piece.block};
}

}  // namespace ff
