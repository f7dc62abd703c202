// The part of Cursor that waits for tickets, keeps their deadlines and reports how they end.
#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/clock.h"
#include "base/futex.h"
#include "base/own_core.h"
#include "client/agent_wait.h"
#include "client/cursor.h"
#include "client/pending_reads.h"
#include "client/refusals.h"
#include "protocol/write_deadlines.h"

namespace ff {

ff_ticket Cursor::take_ticket(Ticket details) {
  details.latest = std::exchange(call_deadline_, kNever);
  details.fence = fence_;
  // Abandoned tickets come back as the agent ends their operations. The wait counts as this one's.
  while (!has_free_slots(details.slots)) {
    if (abandoned_tickets_ == 0) {
      fail(FF_LIMIT, "this thread has {} operations pending", std::popcount(~free_tickets_));
    }
    if (agent_->is_lost()) enter_limbo();
    const Nanos now = clock_now();
    stalls_.look(now);
    details.latest = std::max(std::min(details.latest, now + timeout_ns()), stalls_.made_up_at());
    if (now > details.latest) fail(FF_TIMEOUT, "{}", explain(FF_TIMEOUT));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  const ff_ticket ticket = std::countr_zero(free_tickets_);
  const std::uint64_t bit = std::uint64_t{1} << ticket;
  std::ranges::replace(slot_holders_, bit, 0);
  details.slot = free_slots(details.slots);
  std::fill_n(&slot_holders_[details.slot], details.slots, bit);
  free_tickets_ &= ~bit;
  if (details.is_loading()) ++details.region->loading_writes;
  tickets_[ticket] = std::move(details);
  return ticket;
}

std::uint32_t Cursor::free_slots(std::uint32_t count) const {
  std::uint32_t first = 0;
  for (std::uint32_t slot = 0; slot < first + count; ++slot) {
    if (slot == kSlots) return kSlots;
    if ((slot_holders_[slot] & ~free_tickets_) != 0) first = slot + 1;
  }
  return first;
}

void Cursor::set_deadlines(ff_ticket ticket, Nanos now, std::uint32_t timeouts) {
  Ticket& details = tickets_[ticket];
  stalls_.look(now);
  details.deadline = std::min(details.latest, now + timeouts * timeout_ns());
  details.give_up_at = details.deadline + kDeadlineGrace;
  details.next_check = now + kAgentCheckPeriod;
}

bool Cursor::poll_read(ff_ticket ticket, bool waits) {
  PendingRead& read = *tickets_[ticket].read;
  absl::Cleanup end = [&] {
    release(ticket);
    if (trace_ != nullptr) thinking_since_ = clock_now();
  };
  if (waits) reads_->wait(read);
  if (waits || reads_->poll(read)) return true;
  std::move(end).Cancel();
  return false;
}

bool Cursor::poll(ff_ticket ticket, Nanos patience_ns) {
  if (ticket >= kTickets || !tickets_[ticket].region) {
    fail(FF_INVALID, "this thread has no operation pending with ticket {}", ticket);
  }
  if (tickets_[ticket].read != nullptr) return poll_read(ticket, /*waits=*/false);
  Status status = FF_PENDING;
  try {
    status = advance(ticket, patience_ns);
  } catch (const std::exception&) {
    status = recover(ticket);
  }
  if (status == FF_PENDING) return false;
  finish(ticket, status);
  return true;
}

Status Cursor::advance(ff_ticket ticket, Nanos patience_ns) {
  const std::uint32_t state = channel_->tickets[ticket].load(std::memory_order_acquire);
  if (is_pending(state)) return check_agent(ticket, clock_now());
  if (state == FF_UNAVAILABLE && came_late(ticket)) {
    return write_again(ticket) ? FF_PENDING : FF_TIMEOUT;
  }
  if (state == FF_UNAVAILABLE && awaits_agent(ticket, patience_ns)) return FF_PENDING;
  if (state == FF_WRITE_UNKNOWN && !is_harmless(ticket, patience_ns)) return FF_PENDING;
  return static_cast<Status>(state);
}

// A live agent would take no later request, were one withdrawn from its ring.
Status Cursor::recover(ff_ticket ticket) {
  const bool is_undone = channel_->tickets[ticket] == FF_UNAVAILABLE ||
                         (agent_->is_lost() && withdraw(ticket) == FF_UNAVAILABLE);
  if (!is_undone) return give_up(ticket);
  release(ticket);
  throw;
}

Status Cursor::give_up(ff_ticket ticket) noexcept {
  if (const Nanos harmless_at = give_up_write(ticket); clock_now() < harmless_at) return FF_PENDING;
  // The caller read the state before the clock, perhaps long before.
  if (!is_pending(channel_->tickets[ticket].load(std::memory_order_relaxed))) return FF_PENDING;
  return FF_WRITE_UNKNOWN;
}

void Cursor::wait(ff_ticket ticket) {
  if (ticket < kTickets && tickets_[ticket].read != nullptr)
    return void(poll_read(ticket, /*waits=*/true));
  if (poll(ticket)) return;
  const absl::Cleanup count = [this, region = tickets_[ticket].region] {
    call_counts_.charge(*region, Count::kWriteWaitNs);
  };
  const int agent_core = agent_->rings().demand_core.load(std::memory_order_relaxed) - 1;
  Whereabouts agent = agent_core == kNoCore ? Whereabouts::kRoaming : Whereabouts::kElsewhere;
  if (agent_core != kNoCore && agent_core == sched_getcpu()) agent = Whereabouts::kOnThisCore;
  Nanos now = clock_now();
  const AgentWait wait(AgentWait::For::kWrite, now);
  wait.poll(agent, now, kNever, [&] {
    return channel_->tickets[ticket].load(std::memory_order_relaxed) != FF_PENDING;
  });
  const std::uint32_t asleep = agent == Whereabouts::kOnThisCore ? kTicketMakingWay : kTicketAsleep;
  for (bool has_slept = false; !poll(ticket, kAgentCheckPeriod); has_slept = true) {
    if (has_slept && reads_) reads_->advance_others(nullptr);
    // That may have moved to another agent, and unmapped the channel that it had.
    std::atomic<std::uint32_t>& state = channel_->tickets[ticket];
    std::uint32_t pending = FF_PENDING;
    state.compare_exchange_strong(pending, asleep, std::memory_order_relaxed);
    futex_wait(state, asleep, kAgentCheckPeriod);
  }
}

Status Cursor::check_agent(ff_ticket ticket, Nanos now) {
  Ticket& details = tickets_[ticket];
  stalls_.look(now);
  if (now < details.next_check && !agent_->socket().is_known_lost()) return FF_PENDING;
  details.next_check = now + kAgentCheckPeriod;
  if (agent_->is_lost()) {
    enter_limbo();
  } else if (now < details.give_up_at || extend(ticket, now)) {
    agent_->ring_anyway();
  } else {
    return give_up(ticket);
  }
  return FF_PENDING;
}

// Were it reported as unknown any sooner, it could still replace a write that is made afterwards.
Nanos Cursor::give_up_write(ff_ticket ticket) noexcept {
  Nanos& harmless_at = tickets_[ticket].harmless_at;
  if (harmless_at != 0) return harmless_at;
  channel_->given_up |= std::uint64_t{1} << ticket;
  const Nanos end = agent_->leases().writes_end;
  const Nanos now = clock_now();
  const Nanos term_ns = agent_->leases().write_term_ns;
  if (agent_->is_lost()) return harmless_at = now + term_ns;  // Its clock can't be read any more.
  try {
    clock_.check(now);
  } catch (const std::exception&) {
    return harmless_at = now + term_ns;  // The program has closed the beacon.
  }
  return harmless_at = now + std::clamp<Nanos>(end - clock_.convert(now), 0, term_ns);
}

// The agent has waited for that itself, unless it has stopped or closed the region.
bool Cursor::is_harmless(ff_ticket ticket, Nanos patience_ns) {
  const auto was_cut_short = [&](ff_ticket each) {
    return tickets_[each].is_submitted() && channel_->tickets[each] == FF_WRITE_UNKNOWN &&
           (channel_->given_up >> each & 1) != 0;
  };
  if (tickets_[ticket].harmless_at == 0 && !was_cut_short(ticket)) return true;
  // Otherwise the wait for each would begin only when the one before had ended.
  for (ff_ticket other = 0; other < kTickets; ++other) {
    if (other != ticket && was_cut_short(other)) give_up_write(other);
  }
  const Nanos left_ns = give_up_write(ticket) - clock_now();
  std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(left_ns, patience_ns)));
  return left_ns <= patience_ns;
}

// For a ticket whose time is up: makes up for a stall of the thread, once. An agent that had the
// request all along needs only a moment, in case the stall also held up its doorbell.
bool Cursor::extend(ff_ticket ticket, Nanos now) {
  Ticket& details = tickets_[ticket];
  if (stalls_.made_up_at() <= now || std::exchange(details.was_extended, true)) return false;
  details.deadline = details.was_stranded ? stalls_.made_up_at() : now;
  details.give_up_at = details.deadline + kDeadlineGrace;
  return true;
}

bool Cursor::came_late(ff_ticket ticket) {
  const Ticket& details = tickets_[ticket];
  return !details.region->is_closed && !agent_->is_lost() &&
         lease_time() >= channel_->write_ends[ticket];
}

bool Cursor::write_again(ff_ticket ticket) {
  Ticket& details = tickets_[ticket];
  const Nanos now = clock_now();
  stalls_.look(now);
  details.was_stranded = true;
  if (now >= details.deadline && !extend(ticket, now)) return false;
  submit_write(ticket, now);
  return true;
}

void Cursor::finish(ff_ticket ticket, Status status) {
  if (status == FF_WRITE_UNKNOWN) tickets_[ticket].region->has_unknown_write = true;
  Ticket details = release(ticket);
  if (trace_ != nullptr) thinking_since_ = clock_now();
  if (status == FF_OK) {
    if (details.region->kind == RegionKind::kSealed) return;
    const auto is_granted = [](const auto& region) { return region->info().grant.has_value(); };
    if (details.kind != RequestKind::kEndCall &&
        (is_granted(details.region) || std::ranges::any_of(details.regions, is_granted))) {
      call_.note_write_by_grant();
    }
    return call_.note_success(details.moves, details.sent_at + longest_unheard_ns(timeout_ns()));
  }
  if (details.was_rolled_back) {
    fail(status, "can't write region '{}': the cluster was restored from a backup during the call",
         details.region->name);
  }
  for (const auto& region : details.regions) {
    const auto blamed = read_head<RegionId>(channel_->blocks[ticket]);
    if (static_cast<RegionId>(region->full_id) == blamed) details.region = region;
  }
  fail_operation({.region = *details.region,
                  .block = details.needs_slot() ? std::nullopt : std::optional(details.key.block),
                  .is_write = true,
                  .lacks_permit = !has_permit(),
                  .has_lost_agent = agent_->is_lost()},
                 status);
}

Nanos Cursor::limit(ff_ticket ticket, Nanos deadline) {
  Ticket& details = tickets_[ticket];
  details.latest = std::min(details.latest, std::max(deadline, stalls_.made_up_at()));
  details.give_up_at =
      std::min(details.give_up_at - kDeadlineGrace, details.latest) + kDeadlineGrace;
  return std::min(details.deadline, details.latest);
}

void Cursor::hurry(ff_ticket ticket, Nanos deadline) {
  Nanos& give_up_at = tickets_[ticket].give_up_at;
  give_up_at = std::min(give_up_at, std::max(deadline, clock_now()) + kAgentCheckPeriod);
}

}  // namespace ff
