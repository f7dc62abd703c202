#include "sim/block_calls.h"

namespace ff::sim {
namespace {

// A program notices its agent's end only after a while.
constexpr Nanos kLookNs = 20 * kMillisecond;

}  // namespace

BlockCalls::BlockCalls(NodeHost& node, Attachment& attachment, JobPort& port)
    : host_(node.host()), attachment_(attachment), port_(port), view_(node, attachment) {
  host_.occupy(*this);
}

void BlockCalls::read(std::span<const BlockRead> reads, Nanos timeout_ns) {
  const OpenRegion* region = attachment_.job().region_of(reads.front().key);
  if (region == nullptr) {
    for (const BlockRead& each : reads) port_.complete(each.token, FF_NOT_FOUND, {});
    return;
  }
  Call& call = calls_.emplace_back();
  call.region = region->info;
  call.reads.assign(reads.begin(), reads.end());
  call.bytes.resize(reads.size() * view_.block_bytes());
  call.deadline = host_.now() + timeout_ns;
  call.reading.reset(*this, request_buffer_, call.region, is_long_batch(reads.size()));
  for (std::byte* out = call.bytes.data(); const BlockRead& each : reads) {
    const CacheReader::Place place{each.key, 0, view_.block_bytes()};
    if (!look_up(place, out)) call.reading.add(place, out);
    out += place.size;
  }
  call.reading.flush();
  step(call);
  if (watched_ == nullptr && request_buffer_.is_held())
    seen_ = (watched_ = &request_buffer_.request_buffer())->endings;
}

bool BlockCalls::look_up(const CacheReader::Place& place, std::byte* out) {
  const auto sighting = view_.blocks->copy(place.key, place.offset, {out, place.size});
  return sighting && view_.has_permit(now()) && attachment_.confirm(*sighting, now());
}

void BlockCalls::withdraw(BlockKey key) {
  if (attachment_.agent_is_running())
    attachment_.agent().withdraw(attachment_.job(), {&key, 1}, now());
}

Nanos BlockCalls::next_due() const {
  if (has_news()) return 0;
  Nanos due = attachment_.agent_is_running() ? offers_due_ : kNever;
  for (const Call& call : calls_) {
    if (call.awaits_prefetch && !call.reading.awaits_prefetch()) return 0;
    due = std::min(due, call.due);
  }
  return due;
}

void BlockCalls::advance(Nanos now) {
  if (offers_due_ <= now && attachment_.agent_is_running()) {
    offers_due_ = kNever;
    while (view_.blocks->intake().has_offers()) {
      attachment_.agent().take_offers(attachment_.job(), host_.clock());
    }
  }
  if (watched_ != nullptr) seen_ = watched_->endings;
  for (Call& call : calls_) step(call);
  tidy();
}

void BlockCalls::step(Call& call) {
  const Nanos due = call.reading.advance([&] { return host_.clock(); });
  const Nanos now = host_.now();
  if (offers_due_ == kNever && view_.blocks->intake().has_offers())
    offers_due_ = now + offer_delay();
  call.due = std::min({due == kNever ? kNever : now + std::max<Nanos>(due - host_.clock(), 1),
                       now + kLookNs, call.deadline});
  if (call.reading.is_done() || call.reading.failure().status != FF_OK) {
    end(call, call.reading.failure().status);
  } else if (!attachment_.agent_is_alive() || now >= call.deadline) {
    end(call, FF_TIMEOUT);
  }
  call.awaits_prefetch = call.reading.awaits_prefetch();
}

void BlockCalls::end(Call& call, ff_status status) {
  if (std::exchange(call.has_ended, true)) return;
  call.reading.cancel();
  call.deadline = kNever;
  call.due = 0;
  if (!attachment_.agent_is_alive()) return;  // Its program looks for that by itself.
  for (Bytes rest = call.bytes; const BlockRead& each : call.reads) {
    port_.complete(each.token, status, rest.first(status == FF_OK ? view_.block_bytes() : 0));
    rest = rest.subspan(view_.block_bytes());
  }
}

void BlockCalls::tidy() {
  if (std::ranges::all_of(calls_, &Call::has_ended)) {
    request_buffer_.release();
    watched_ = nullptr;
    return calls_.clear();
  }
  calls_.remove_if([](const Call& call) { return call.has_ended && call.reading.is_done(); });
  if (watched_ == nullptr && request_buffer_.is_held())
    seen_ = (watched_ = &request_buffer_.request_buffer())->endings;
}

}  // namespace ff::sim
