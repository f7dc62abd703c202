#include "agent_daemon/ring_reader.h"

#include <algorithm>

#include "base/futex.h"
#include "base/own_core.h"

namespace ff {

const RequestRecord* RingReader::request_after(std::uint32_t channel, std::uint32_t taken) const {
  const RequestRecord& record = channels_[channel].requests[taken % kTickets];
  return record.position.load(std::memory_order_acquire) == taken + 1 ? &record : nullptr;
}

const EventRecord* RingReader::event_after(std::uint32_t channel, std::uint32_t taken) const {
  const EventRecord& record = channels_[channel].events[taken % kEventRing];
  const auto expected = static_cast<std::uint16_t>(taken + 1);
  return record.position.load(std::memory_order_acquire) == expected ? &record : nullptr;
}

bool RingReader::has_request(std::uint32_t channel) const {
  return request_after(channel, requests_taken_[channel].load(std::memory_order_relaxed)) !=
         nullptr;
}

bool RingReader::has_event(std::uint32_t channel) const {
  return event_after(channel, events_taken_[channel]) != nullptr;
}

bool RingReader::has_request() const {
  return request_round_.any([&](std::uint32_t channel) { return has_request(channel); });
}

bool RingReader::has_event() const {
  return event_round_.any([&](std::uint32_t channel) { return has_event(channel); });
}

std::optional<RingRequest> RingReader::take_request() {
  const auto number = request_round_.next([&](std::uint32_t each) { return has_request(each); });
  if (!number) return std::nullopt;
  Channel& channel = channels_[*number];
  const std::uint32_t taken = requests_taken_[*number].load(std::memory_order_relaxed);
  RequestRecord& record = channel.requests[taken % kTickets];
  const RequestKind kind = record.kind.load(std::memory_order_relaxed);
  // Counted first, so that the channel never seems quiet in between.
  requests_taken_[*number].store(taken + 1, std::memory_order_relaxed);
  if (std::uint32_t position = taken + 1;
      !record.position.compare_exchange_strong(position, taken)) {
    requests_taken_[*number].store(taken, std::memory_order_relaxed);
    return std::nullopt;
  }
  const std::uint32_t ticket = record.ticket.load(std::memory_order_relaxed) % kTickets;
  return RingRequest{.token = *number * kTickets + ticket,
                     .key = BlockKey::from_bits(record.key.load(std::memory_order_relaxed)),
                     .kind = kind,
                     .crc = record.crc.load(std::memory_order_relaxed),
                     .is_abandoned = is_abandoned_[*number].load(std::memory_order_relaxed),
                     .end = channel.write_ends[ticket].load(std::memory_order_relaxed),
                     .fence = channel.write_fences[ticket].load(std::memory_order_relaxed),
                     .caller = std::uint64_t{vacancies_[*number]} * kMaxChannels + *number,
                     .has_more = record.has_more.load(std::memory_order_relaxed) != 0,
                     .data = channel.blocks[ticket],
                     .slots = channel.slots};
}

void RingReader::complete(std::uint32_t token, ff_status status, Bytes data) {
  Channel& channel = channels_[token / kTickets];
  if (!data.empty()) copy_for_other_core(channel.blocks[token % kTickets].data(), data);
  std::atomic<std::uint32_t>& state = channel.tickets[token % kTickets];
  const std::uint32_t was = state.exchange(status, std::memory_order_release);
  if (was == kTicketAsleep || was == kTicketMakingWay) futex_wake(state);
  if (was == kTicketMakingWay) owes_its_core = true;
  std::atomic<std::uint32_t>& answered = requests_answered_[token / kTickets];
  answered.store(answered.load(std::memory_order_relaxed) + 1, std::memory_order_release);
}

bool RingReader::take_events(std::size_t limit, Nanos now, RingEvents& events) {
  const auto number = event_round_.next([&](std::uint32_t each) { return has_event(each); });
  if (!number) return false;
  event_channel_ = *number;
  events.accesses.clear();
  events.hints.clear();
  events.passed.clear();
  events.withdrawn.clear();
  constexpr std::size_t kQuarters = 4;
  std::uint32_t& taken = events_taken_[event_channel_];
  for (std::size_t cost = 0; cost < limit * kQuarters; ++taken) {
    const EventRecord* record = event_after(event_channel_, taken);
    if (record == nullptr) break;
    const EventKind kind = record->kind.load(std::memory_order_relaxed);
    const auto key = BlockKey::from_bits(record->key.load(std::memory_order_relaxed));
    if (kind >= EventKind::kHint) {
      (kind == EventKind::kHint   ? events.hints
       : kind == EventKind::kPass ? events.passed
                                  : events.withdrawn)
          .push_back(key);
      cost += kQuarters;
      continue;
    }
    const EventRun run = record->run.load(std::memory_order_relaxed);
    const bool continues =
        !events.accesses.empty() && events.accesses.back().key.bits() + 1 == key.bits();
    cost += (continues ? 1 : 2 * kQuarters) + run.further_blocks;
    const Nanos time = record->time.load(std::memory_order_relaxed);
    Access access{.key = key,
                  .stream = record->stream.load(std::memory_order_relaxed),
                  .time = std::clamp<Nanos>(time, 0, now + kMillisecond),
                  .outcome = kind == EventKind::kMiss ? Outcome::kMiss : Outcome::kHit,
                  .write = kind == EventKind::kWrite};
    for (int left = run.further_blocks; left >= 0; --left, ++access.key.block) {
      access.more_follow = left > 0 || run.more_follow != 0;
      events.accesses.push_back(access);
    }
  }
  return true;
}

bool RingReader::has_backlog(std::uint32_t events) const {
  return event_after(event_channel_, events_taken_[event_channel_] + events) != nullptr;
}

void RingReader::release_events() {
  channels_[event_channel_].events_taken.store(events_taken_[event_channel_],
                                               std::memory_order_release);
}

void RingReader::abandon(MemberId member) {
  for (std::uint32_t number = 0; number < kMaxChannels; ++number) {
    if (rings().owners[number] == member) is_abandoned_[number] = true;
  }
}

bool RingReader::vacate(MemberId member) {
  const std::uint32_t channels = channels_.try_to_cover(rings().channels_used);
  bool is_done = true;
  for (std::uint32_t number = 0; number < channels; ++number) {
    if (rings().owners[number] != member) continue;
    Channel& channel = channels_[number];
    const std::uint32_t answered = requests_answered_[number];
    if (request_after(number, answered) != nullptr || requests_taken_[number] != answered ||
        event_after(number, channel.events_taken) != nullptr) {
      rings().requests.add(number);
      rings().events.add(number);
      is_done = false;
      continue;
    }
    // It may have been killed in the middle of a record.
    channel.requests_taken = answered;
    channel.events_sent = channel.events_taken.load();
    for (auto& ticket : channel.tickets) ticket.store(FF_OK, std::memory_order_relaxed);
    is_abandoned_[number] = false;
    ++vacancies_[number];
    rings().owners[number] = 0;
  }
  return is_done;
}

}  // namespace ff
