#include "runtime/agent/ring_reader.h"

#include <algorithm>

#include "base/futex.h"
#include "base/own_core.h"

namespace ff {

std::vector<Piece> RingRequest::pieces() const {
  const Bytes shared = kind == RequestKind::kReadPieces && slot != nullptr
                           ? std::as_bytes(std::span(slot->pieces))
                           : data;
  std::vector<Piece> copy(std::min<std::size_t>(key.block, shared.size() / sizeof(Piece)));
  std::ranges::copy(shared.first(copy.size() * sizeof(Piece)),
                    std::as_writable_bytes(std::span(copy)).begin());
  return copy;
}

std::uint32_t RingReader::channels() const {
  return std::min(rings_.channels_used.load(std::memory_order_acquire), kMaxChannels);
}

const RequestRecord* RingReader::next_request(std::uint32_t channel) const {
  const std::uint32_t taken = requests_taken_[channel];
  const RequestRecord& record = rings_.channels[channel].requests[taken % kTickets];
  return record.position.load(std::memory_order_acquire) == taken + 1 ? &record : nullptr;
}

const EventRecord* RingReader::next_event(std::uint32_t channel) const {
  const std::uint32_t taken = events_taken_[channel];
  const EventRecord& record = rings_.channels[channel].events[taken % kEventRing];
  const auto expected = static_cast<std::uint16_t>(taken + 1);
  return record.position.load(std::memory_order_acquire) == expected ? &record : nullptr;
}

bool RingReader::has_request() const {
  for (std::uint32_t channel = channels(); channel-- > 0;) {
    if (next_request(channel) != nullptr) return true;
  }
  return false;
}

bool RingReader::has_event() const {
  for (std::uint32_t channel = channels(); channel-- > 0;) {
    if (next_event(channel) != nullptr) return true;
  }
  return false;
}

std::optional<RingRequest> RingReader::take_request() {
  const std::uint32_t count = channels();
  for (std::uint32_t tried = 0; tried < count; ++tried) {
    request_channel_ = (request_channel_ + 1) % count;
    const RequestRecord* record = next_request(request_channel_);
    if (record == nullptr) continue;
    ++requests_taken_[request_channel_];
    const std::uint32_t ticket = record->ticket.load(std::memory_order_relaxed) % kTickets;
    Channel& channel = rings_.channels[request_channel_];
    return RingRequest{
        .token = request_channel_ * kTickets + ticket,
        .key = BlockKey::from_bits(record->key.load(std::memory_order_relaxed)),
        .kind = record->kind.load(std::memory_order_relaxed),
        .crc = record->crc.load(std::memory_order_relaxed),
        .unseen_reads = record->unseen_reads.load(std::memory_order_relaxed),
        .data = channel.blocks[ticket],
        .slot = ticket < kFirstSlotTicket ? nullptr : &channel.slots[ticket - kFirstSlotTicket]};
  }
  return std::nullopt;
}

void RingReader::complete(std::uint32_t token, ff_status status, Bytes data) {
  Channel& channel = rings_.channels[token / kTickets];
  if (!data.empty()) copy_for_other_core(channel.blocks[token % kTickets].data(), data);
  std::atomic<std::uint32_t>& state = channel.tickets[token % kTickets];
  const std::uint32_t was = state.exchange(status, std::memory_order_release);
  if (was == kTicketAsleep || was == kTicketMakingWay) futex_wake(state);
  if (was == kTicketMakingWay) owes_its_core = true;
}

bool RingReader::take_events(std::size_t limit, Nanos now, RingEvents& events) {
  const std::uint32_t count = channels();
  for (std::uint32_t tried = 0; tried < count; ++tried) {
    event_channel_ = (event_channel_ + 1) % count;
    if (next_event(event_channel_) == nullptr) continue;
    events.accesses.clear();
    events.hints.clear();
    events.passed.clear();
    for (const EventRecord* record = nullptr;
         limit-- > 0 && (record = next_event(event_channel_)) != nullptr;
         ++events_taken_[event_channel_]) {
      const EventKind kind = record->kind.load(std::memory_order_relaxed);
      const auto key = BlockKey::from_bits(record->key.load(std::memory_order_relaxed));
      if (kind == EventKind::kHint || kind == EventKind::kPass) {
        (kind == EventKind::kHint ? events.hints : events.passed).push_back(key);
        continue;
      }
      const Nanos time = record->time.load(std::memory_order_relaxed);
      events.accesses.push_back(
          {.key = key,
           .stream = record->stream.load(std::memory_order_relaxed),
           .time = std::clamp<Nanos>(time, 0, now + kMillisecond),
           .outcome = kind == EventKind::kMiss ? Outcome::kMiss : Outcome::kHit,
           .write = kind == EventKind::kWrite});
    }
    return true;
  }
  return false;
}

void RingReader::release_events() {
  rings_.channels[event_channel_].events_taken.store(events_taken_[event_channel_],
                                                     std::memory_order_release);
}

}  // namespace ff
