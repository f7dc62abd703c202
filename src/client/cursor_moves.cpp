// The part of Cursor that carries a thread's tickets from an agent that has gone to the next.
//
// In between, its channel is in *limbo*: memory that no agent reads or writes. There, a
// ticket that has yet to be done has the state FF_UNAVAILABLE.
#include "client/cursor.h"

namespace ff {
namespace {

// Calls that never wait look for the agent's end this often, at the cost of a system call.
constexpr Nanos kGlancePeriod = kMillisecond;

MemoryMap map_limbo() try {
  return MemoryMap::shared(sizeof(Channel));
} catch (const Error& error) {
  fail(FF_UNAVAILABLE, "the agent has stopped, and the program has no room to wait for it: {}",
       error.what());
}

}  // namespace

// The agent takes a write by changing its position too, so just one of the two gets it.
Status Cursor::withdraw(ff_ticket ticket) {
  const Ticket& details = tickets_[ticket];
  const std::uint32_t state = channel_->tickets[ticket].load(std::memory_order_acquire);
  if (!is_pending(state)) return static_cast<Status>(state);
  std::uint32_t position = details.position;
  const bool is_untaken =
      channel_->requests[(position - 1) % kTickets].position.compare_exchange_strong(position,
                                                                                     position - 1);
  return is_untaken ? FF_UNAVAILABLE : FF_WRITE_UNKNOWN;
}

void Cursor::change_channel(Channel& next) {
  for (ff_ticket ticket = 0; ticket < kTickets; ++ticket) {
    if (!tickets_[ticket].is_submitted()) continue;
    next.tickets[ticket] = withdraw(ticket);
    if (next.tickets[ticket] == FF_WRITE_UNKNOWN) give_up_write(ticket);
    tickets_[ticket].was_stranded = next.tickets[ticket] == FF_UNAVAILABLE;
    next.blocks[ticket] = channel_->blocks[ticket];
    const std::uint32_t slot = tickets_[ticket].slot;
    std::copy_n(&channel_->slots[slot], tickets_[ticket].slots, &next.slots[slot]);
  }
  channel_ = &next;
  requests_sent_ = next.requests_taken;
  events_taken_ = next.events_taken;
  free_tickets_ |= std::exchange(abandoned_tickets_, 0);
}

void Cursor::enter_limbo() {
  if (limbo_) return;
  MemoryMap memory = map_limbo();
  change_channel(*reinterpret_cast<Channel*>(memory.data()));
  limbo_ = std::move(memory);
}

bool Cursor::may_call_have_written() const {
  for (ff_ticket ticket = 0; call_.is_open() && ticket < kTickets; ++ticket) {
    if (tickets_[ticket].is_submitted() && channel_->tickets[ticket] != FF_UNAVAILABLE) return true;
  }
  return call_.has_written();
}

void Cursor::move_to(std::shared_ptr<Attachment> next) {
  number_ = next->take_channel();
  change_channel(next->channel(number_));
  if (agent_ && next->rollbacks() != agent_->rollbacks() && may_call_have_written()) {
    call_.note_undone();
  }
  limbo_.reset();
  agent_ = std::move(next);
  call_counts_.write_with(CountWriter::of_channel(agent_->request_buffers().counters(), number_));
  ++moves_;
  clock_ = AgentClock(*agent_);
  check_permit();
  for (ff_ticket ticket = 0; ticket < kTickets; ++ticket) {
    // If this agent refused the region, its id may be another's by now.
    if (tickets_[ticket].region) tickets_[ticket].key.region = tickets_[ticket].region->id;
    if (!tickets_[ticket].is_submitted() || channel_->tickets[ticket] != FF_UNAVAILABLE) continue;
    submit_write(ticket, clock_now());
  }
}

bool Cursor::follow(Nanos until) {
  enter_limbo();
  auto next = link_.replace(agent_.get(), until);
  if (!next) return false;
  move_to(std::move(next));
  return true;
}

bool Cursor::awaits_agent(ff_ticket ticket, Nanos patience_ns) {
  Ticket& details = tickets_[ticket];
  if (details.region->is_closed || !agent_->is_lost()) return false;
  details.was_stranded = true;
  const Nanos deadline = std::min(details.deadline, details.give_up_at);
  if (follow(std::min(clock_now() + patience_ns, deadline))) return true;
  const Nanos now = clock_now();
  stalls_.look(now);
  if (now < deadline || extend(ticket, now)) return true;
  link_.note_vain_wait();
  return false;
}

// Sealed blocks need no lease, so a crashed agent's cache serves them while its permit lasts. But a
// later agent confirms maps for the node, and may have come and gone while the program was idle.
void Cursor::check_for_successor() {
  if (!agent_->has_dropped_cache() && agent_->is_lost() && agent_->socket().is_unlinked()) {
    agent_->drop_cache();
  }
}

// The beacon outlives the agent, as the permit does.
void Cursor::check_permit() try {
  has_permit_ = agent_->leases().has_permit(agent_->agents_time());
} catch (const std::exception&) {
  has_permit_ = false;  // The program has closed the descriptor.
}

bool Cursor::has_agent(Nanos now) {
  if (now >= last_glance_ && now < last_glance_ + kGlancePeriod) return !limbo_;
  if (agent_->is_lost() && !follow(0)) link_.fail_if_long_absent();
  last_glance_ = now;
  clock_.check(now);
  return !limbo_;
}

}  // namespace ff
