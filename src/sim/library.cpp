#include "sim/library.h"

namespace ff::sim {
namespace {

// A program notices its agent's end only after a while.
constexpr Nanos kReadingLookNs = 20 * kMillisecond;

OwnedPart with_own_region(RowPart part) {
  const auto region = std::make_shared<const RegionInfo>(*part.region);
  part.region = region.get();
  return {part, region};
}

}  // namespace

void Library::Sleeper::sleep(const Host& host, Nanos due) {
  watched = request_buffer.is_held() ? &request_buffer.request_buffer() : nullptr;
  seen = watched != nullptr ? watched->endings.load() : 0;
  until = due == kNever ? kNever : host.now() + std::max<Nanos>(due - host.clock(), 1);
}

Nanos Library::Sleeper::wakes_at() const {
  return watched != nullptr && watched->endings != seen ? 0 : until;
}

Library::Call::Call(Library& owner, Read details)
    : Sleeper(owner),
      library(owner),
      read(std::move(details)),
      awaited_at(owner.host_.now() + read.unawaited_ns) {
  for (RowPart& part : read.parts) part = owned.emplace_back(with_own_region(part)).part();
  reading.start(request_buffer, read.parts, read.unawaited_ns == 0);
  if (read.bags.empty()) return;
  sums = std::make_unique<BagReading>();
  sums->start(request_buffer, read.bags);
}

Nanos Library::Call::now() {
  return std::exchange(noted_clock, std::nullopt).value_or(library.host_.clock());
}

bool Library::Call::may_hit() { return library.has_permit(library.host_.clock()); }

Library::Library(NodeHost& node, Attachment& attachment)
    : host_(node.host()), attachment_(attachment) {
  request_buffers = &attachment.request_buffers();
  leases = &attachment.leases();
  rows = &attachment.rows();
  blocks = &attachment.blocks();
  member = 1;
  host_.occupy(*this);
}

std::uint32_t Library::take_request_buffer(std::uint32_t usual) const {
  return attachment_.request_buffers().take(member, usual);
}

bool Library::has_hung_up() const { return !attachment_.agent_is_alive(); }

void Library::read(Read read) {
  Call& call = calls_.emplace_back(*this, std::move(read));
  if (hints_ && call.read.unawaited_ns == 0) {
    call.overtaking = hints_->inbox.compare(call.read.parts, *this);
    if (call.overtaking) hints_->rows.overtake(*call.overtaking);
    if (call.overtaking) hints_->until = 0;
  }
  advance(std::prev(calls_.end()));
}

void Library::hint(const RowPart& part) {
  if (!hints_) hints_ = std::make_unique<Hints>(*this);
  const OwnedPart own = with_own_region(part);
  request_buffers->counts().dropped_hint_bytes += hints_->inbox.add(own.part(), own.owner());
  hints_->until = 0;
}

bool Library::holds(const RowPart& part) const {
  std::array<Piece, 2> pieces;
  std::array<Excerpt, 2> excerpts;
  for (Cutter cutter(part, block_bytes()); !cutter.is_done();) {
    for (const Piece piece : std::span(pieces).first(cutter.cut(pieces, excerpts.data()))) {
      if (!peek(*part.region, piece).is_found()) return false;
    }
  }
  return true;
}

Nanos Library::next_due() const {
  if (wants_pages_ && attachment_.agent_is_running()) return host_.now();
  Nanos due = hints_ ? hints_->wakes_at() : kNever;
  for (const Call& call : calls_) due = std::min(due, call.wakes_at());
  return std::max(due, host_.now());
}

void Library::advance(Nanos now) {
  if (attachment_.agent_is_running() && std::exchange(wants_pages_, false)) {
    attachment_.lend_to_rows();
  }
  if (hints_ && hints_->wakes_at() <= now) {
    Nanos due = 0;
    while (due == 0) due = hints_->rows.advance([&] { return host_.clock(); });
    if (hints_->rows.is_idle()) hints_->request_buffer.release();
    hints_->sleep(host_, due);
  }
  for (auto next = calls_.begin(); next != calls_.end();) {
    if (const auto call = next++; call->overtaking || call->wakes_at() <= now) advance(call);
  }
}

void Library::advance(std::list<Call>::iterator call) {
  const ff_status status = step(*call);
  if (status == FF_PENDING) return;
  call->request_buffer.release();
  std::list<Call> ended;
  ended.splice(ended.end(), calls_, call);
  call->sums ? call->read.on_sums(status, *call->sums) : call->read.on_end(status, call->reading);
}

ff_status Library::step(Call& call) {
  const Nanos now = host_.now();
  if (call.overtaking && hints_->rows.is_bringing(*call.overtaking) &&
      now < call.awaited_at + kMostOvertakingNs) {
    call.until = call.awaited_at + kMostOvertakingNs;
    return FF_PENDING;
  }
  call.overtaking.reset();
  if (std::exchange(call.is_preempted, false)) {
    call.noted_clock = host_.clock();
    call.until = now + call.read.preemption();
    return FF_PENDING;
  }
  if (call.sums) return drive(call, *call.sums, [&] { return call.sums->advance(call); });
  if (now >= call.awaited_at) call.reading.promote();
  SinkOf<CopyRows> sink;
  return drive(call, call.reading, [&] { return call.reading.advance(call, sink); });
}

ff_status Library::drive(Call& call, const auto& reading, const auto& advance) {
  const Nanos now = host_.now();
  Nanos due = 0;
  while (due == 0 && !reading.is_done()) {
    due = advance();
    call.noted_clock.reset();
    if (!call.read.preemption || !reading.has_unconfirmed_hits()) continue;
    call.is_preempted = true;
    call.watched = nullptr;
    call.until = now + call.read.preemption();
    return FF_PENDING;
  }
  if (reading.is_done()) {
    request_buffers->counts().used_prefetch_bytes += call.reading.take_prefetched_bytes();
    return reading.failure().status;
  }
  const Nanos deadline = call.awaited_at + call.read.timeout_ns;
  if (!attachment_.agent_is_alive()) return FF_UNAVAILABLE;
  if (now >= deadline) return FF_TIMEOUT;
  call.sleep(host_, due);
  call.until = std::min(
      {call.until, now + kReadingLookNs, now < call.awaited_at ? call.awaited_at : deadline});
  return FF_PENDING;
}

}  // namespace ff::sim
