#include "client/cursor.h"

#include <thread>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/futex.h"
#include "base/own_core.h"
#include "base/relax_cpu.h"

namespace ff {
namespace {

static_assert(kTickets == 64, "tickets are bits of a word");

constexpr Nanos kSpinLimit = 500 * kMicrosecond;
constexpr Nanos kWatchLimit = 12 * kMicrosecond;
// The agent enforces the deadline. This is for when it is paused.
constexpr Nanos kDeadlineGrace = 250 * kMillisecond;
constexpr Nanos kHintPatience = 10 * kMillisecond;

// Only one thread writes a count, so it needs no locked instruction.
void bump(std::atomic<std::uint64_t>& count, std::size_t by = 1) {
  count.store(count.load(std::memory_order_relaxed) + by, std::memory_order_relaxed);
}

std::string_view explain(Status status) {
  switch (status) {
    case FF_NOT_FOUND:
      return "the region was deleted";
    case FF_INVALID:
      return "the region was closed meanwhile";
    case FF_UNAVAILABLE:
      return "the agent has stopped, and is not back yet";
    case FF_DENIED:
      return "its grant or the job's credential has ended";
    case FF_READ_ONLY:
      return "the region is read-only";
    case FF_FULL:
      return "its server is full";
    case FF_LIMIT:
      return "the node has too many reads outstanding, or its cache_limit leaves the tenant no "
             "room for more threads' buffers";
    case FF_TIMEOUT:
      return "its servers or the agent did not answer in time";
    case FF_WRITE_UNKNOWN:
      return "no answer came, so the write may or may not take effect";
    case FF_DATA_LOST:
      return "every copy of it was lost";
    case FF_CORRUPT:
      return "it does not match its checksum";
    default:
      return "the agent refused it";
  }
}

}  // namespace

Cursor::Cursor(AgentLink& link, std::shared_ptr<Attachment> agent, TraceRecorder* trace)
    : link_(link),
      trace_(trace),
      clock_(*agent),
      stalls_(clock_now(), 2 * kAgentCheckPeriod, agent->timeout_ns()) {
  move_to(std::move(agent));
}

Cursor::~Cursor() {
  if (!limbo_) agent_->give_back_channel(number_, requests_sent_);
}

bool Cursor::wind_up() {
  bool is_done = true;
  for (ff_ticket ticket = 0; ticket < kTickets; ++ticket) {
    if (!tickets_[ticket].region) continue;
    const bool may_yet_end = tickets_[ticket].is_loading() && !agent_->is_lost();
    const std::uint32_t state = channel_->tickets[ticket].load(std::memory_order_acquire);
    if (may_yet_end && is_pending(state)) {
      is_done = false;
    } else if (state == FF_OK) {
      release(ticket);
    } else {
      abandon(ticket);
    }
  }
  return is_done;
}

std::optional<Nanos> Cursor::look_up(BlockKey key, std::size_t offset, std::span<std::byte> out) {
  auto sighting = agent_->cache().copy(key, offset, out);
  if (!sighting) return std::nullopt;
  const Nanos now = clock_now();
  const Nanos lease_time = sighting->lessors().any() ? clock_.lease_time(now) : 0;
  if (!agent_->cache().confirm(*sighting, agent_->leases(), lease_time) ||
      agent_->has_dropped_cache())
    return std::nullopt;
  return now;
}

bool Cursor::peek(BlockKey key, std::span<std::byte> out) {
  if (look_up(key, 0, out)) return true;
  has_agent(clock_now());
  return false;
}

void Cursor::pass(BlockKey key) {
  if (!has_agent(clock_now())) return;
  push_event(EventKind::kPass, key, 0);
  wake_planner();
}

void Cursor::touch(const RegionHandle& region, BlockKey key) {
  if (!has_agent(clock_now())) return;
  std::byte unused{};
  if (const auto now = look_up(key, 0, {&unused, 0})) note(EventKind::kHit, region, key, *now);
}

// Loading an optional back from the stack would wait for all the stores of the copy. So the lookup
// is inlined, and no optional is const, which keeps g++ from holding it in registers.
[[gnu::flatten]] bool Cursor::try_hit(const RegionHandle& region, BlockKey key, std::size_t offset,
                                      std::span<std::byte> out) {
  auto now = look_up(key, offset, out);
  if (now) note(EventKind::kHit, region, key, *now);
  return now.has_value();
}

std::optional<ff_ticket> Cursor::start_read(const std::shared_ptr<RegionHandle>& region,
                                            BlockKey key, std::size_t offset,
                                            std::span<std::byte> out, bool may_watch) {
  if (try_hit(*region, key, offset, out)) return std::nullopt;
  const ff_ticket ticket = take_ticket({region, key, RequestKind::kRead, offset, out});
  const bool watches = may_watch && agent_->may_spin() && agent_->cache().is_due(key);
  if (!watches) submit(ticket);
  const Nanos now = clock_now();
  if (watches) tickets_[ticket].watch_until = now + kWatchLimit;
  begin(ticket, now);
  return ticket;
}

ff_ticket Cursor::start_group(const std::shared_ptr<RegionHandle>& region,
                              std::span<const CacheReader::Place> places) {
  const ff_ticket ticket = take_ticket({region, places.front().key, RequestKind::kReadGroup});
  GroupBlocks blocks{};
  std::ranges::transform(places, blocks.begin(), [](const auto& place) { return place.key.block; });
  std::memcpy(channel_->blocks[ticket].data(), blocks.data(), sizeof blocks);
  tickets_[ticket].crc = static_cast<std::uint32_t>(places.size());
  submit(ticket);
  const Nanos now = clock_now();
  clock_.check(now);
  set_deadlines(ticket, now);
  return ticket;
}

bool Cursor::collect(BlockKey key, std::size_t offset, std::span<std::byte> out) {
  const bool is_there = look_up(key, offset, out).has_value();
  push_event(EventKind::kPass, key, 0);
  agent_->recall_planner();
  return is_there;
}

ff_ticket Cursor::read_again(const std::shared_ptr<RegionHandle>& region, BlockKey key,
                             std::size_t offset, std::span<std::byte> out) {
  const ff_ticket ticket = take_ticket({region, key, RequestKind::kRead, offset, out});
  submit(ticket);
  set_deadlines(ticket, clock_now());
  return ticket;
}

ff_ticket Cursor::start_write(const std::shared_ptr<RegionHandle>& region, BlockKey key,
                              Bytes data) {
  region->check_writable();
  const ff_ticket ticket = take_ticket({region, key, RequestKind::kWrite});
  // Copied first, so that the checksum fits even if another thread is changing the data.
  std::array<std::byte, kBlockBytes> block;
  std::ranges::copy(data, block.begin());
  copy_for_other_core(channel_->blocks[ticket].data(), block);
  tickets_[ticket].crc = checksum(key, block);
  submit(ticket);
  begin(ticket, clock_now());
  return ticket;
}

ff_ticket Cursor::start_patches(const std::shared_ptr<RegionHandle>& region, BlockKey first,
                                PatchOp op, bool is_blocks,
                                absl::FunctionRef<std::size_t(std::span<std::byte>)> pack) {
  const ff_ticket ticket = take_ticket({region, first, RequestKind::kPatch});
  PatchRequest request{.op = static_cast<std::uint32_t>(op), .is_blocks = is_blocks};
  request.bytes = pack(std::span(slot(ticket).bytes).first(kMaxWriteBytes));
  tickets_[ticket].crc = std::bit_cast<std::uint32_t>(request);
  submit(ticket);
  set_deadlines(ticket, clock_now());
  return ticket;
}

void Cursor::count_write(const RegionHandle& region, std::uint32_t block) {
  bump(counts_.writes);
  if (trace_ != nullptr) trace_->record(true, region, block, 0, stream_);
}

ff_ticket Cursor::start_pieces(const std::shared_ptr<RegionHandle>& region,
                               std::span<const Piece> pieces) {
  const BlockKey count{region->id, static_cast<std::uint32_t>(pieces.size())};
  const ff_ticket ticket = take_ticket({region, count, RequestKind::kReadPieces});
  std::ranges::copy(pieces, slot(ticket).pieces.begin());
  std::fill_n(slot(ticket).skipped.begin(), pieces.size(), 0);
  submit(ticket);
  set_deadlines(ticket, clock_now());
  return ticket;
}

void Cursor::hint_pieces(const std::shared_ptr<RegionHandle>& region,
                         std::span<const Piece> pieces) {
  const Nanos now = clock_now();
  const auto drop_rest = [&] {
    std::size_t bytes = 0;
    for (const Piece piece : pieces) bytes += piece.length;
    bump(counts_.dropped_hint_bytes, bytes);
  };
  if (!has_agent(now)) return drop_rest();
  while (!pieces.empty()) {
    // It leaves the tickets that have slots to the reads that follow.
    while (!has_free_ticket() || std::countr_zero(free_tickets_) >= int{kFirstSlotTicket}) {
      if (abandoned_tickets_ == 0 || clock_now() > now + kHintPatience) return drop_rest();
      std::this_thread::yield();
    }
    const auto part = pieces.first(std::min(pieces.size(), kBlockBytes / sizeof(Piece)));
    const BlockKey count{region->id, static_cast<std::uint32_t>(part.size())};
    const ff_ticket ticket = take_ticket({region, count, RequestKind::kHintPieces});
    std::ranges::copy(std::as_bytes(part), channel_->blocks[ticket].begin());
    submit(ticket);
    abandon(ticket);
    pieces = pieces.subspan(part.size());
  }
}

Density& Cursor::density() {
  return density_ ? *density_ : density_.emplace(agent_->cache_blocks());
}

void Cursor::count_reads(std::size_t reads, std::size_t misses) {
  tally(reads, misses);
  unseen_reads_ += reads;
}

void Cursor::tally(std::size_t reads, std::size_t misses) {
  if (is_gathering_) return void(missed_parts_ += misses);
  bump(counts_.reads, reads);
  bump(counts_.misses, misses);
}

void Cursor::end_gather(std::size_t ranges) {
  is_gathering_ = false;
  tally(ranges, std::min(ranges, std::exchange(missed_parts_, 0)));
}

bool Cursor::has_free_ticket() {
  for (std::uint64_t rest = abandoned_tickets_; rest != 0; rest &= rest - 1) {
    const int ticket = std::countr_zero(rest);
    if (is_pending(channel_->tickets[ticket].load(std::memory_order_acquire))) continue;
    abandoned_tickets_ &= ~(std::uint64_t{1} << ticket);
    free_tickets_ |= std::uint64_t{1} << ticket;
  }
  return free_tickets_ != 0;
}

ff_ticket Cursor::take_ticket(Ticket details) {
  details.latest = std::exchange(call_deadline_, kNever);
  details.is_queued = std::exchange(is_next_queued_, false);
  // Abandoned tickets come back as the agent ends their operations. The wait counts as this one's.
  while (details.needs_slot() ? !has_free_slot() : !has_free_ticket()) {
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
  const ff_ticket ticket =
      details.needs_slot() ? std::bit_width(free_tickets_) - 1 : std::countr_zero(free_tickets_);
  free_tickets_ &= ~(std::uint64_t{1} << ticket);
  if (details.is_loading()) ++details.region->loading_writes;
  tickets_[ticket] = std::move(details);
  return ticket;
}

Cursor::Ticket Cursor::release(ff_ticket ticket) {
  Ticket details = std::exchange(tickets_[ticket], {});
  if (details.is_loading()) --details.region->loading_writes;
  return details;
}

void Cursor::submit(ff_ticket ticket) {
  if (limbo_) return channel_->tickets[ticket].store(FF_UNAVAILABLE);
  Ticket& details = tickets_[ticket];
  channel_->tickets[ticket].store(FF_PENDING, std::memory_order_relaxed);
  if (details.is_write() && channel_->given_up.load(std::memory_order_relaxed) != 0) {
    channel_->given_up &= ~(std::uint64_t{1} << ticket);
  }
  details.harmless_at = 0;
  RequestRecord& request = channel_->requests[requests_sent_ % kTickets];
  request.ticket.store(ticket, std::memory_order_relaxed);
  request.key.store(details.key.bits(), std::memory_order_relaxed);
  request.kind.store(details.kind, std::memory_order_relaxed);
  request.unseen_reads.store(std::exchange(unseen_reads_, 0), std::memory_order_relaxed);
  request.is_queued.store(details.is_queued ? 1 : 0, std::memory_order_relaxed);
  request.crc.store(details.crc, std::memory_order_relaxed);
  request.position.store(details.position = ++requests_sent_, std::memory_order_release);
  agent_->rings().requests.add_surely(number_);
  agent_->wake_demand();
}

void Cursor::begin(ff_ticket ticket, Nanos now) {
  Ticket& details = tickets_[ticket];
  clock_.check(now);
  note(details.is_write() ? EventKind::kWrite : EventKind::kMiss, *details.region, details.key,
       now);
  set_deadlines(ticket, now);
}

void Cursor::set_deadlines(ff_ticket ticket, Nanos now) {
  Ticket& details = tickets_[ticket];
  stalls_.look(now);
  details.deadline = std::min(details.latest, now + (details.is_queued ? 2 : 1) * timeout_ns());
  details.give_up_at = details.deadline + kDeadlineGrace;
  details.next_check = now + kAgentCheckPeriod;
}

// True once the block is there. Asking the agent would cost it a send, and often a second copy,
// just when it is behind.
bool Cursor::watch(ff_ticket ticket) {
  Ticket& details = tickets_[ticket];
  if (look_up(details.key, details.offset, details.out)) return true;
  if (clock_now() >= details.watch_until) {
    details.watch_until = 0;
    submit(ticket);
    set_deadlines(ticket, clock_now());
  }
  return false;
}

bool Cursor::poll(ff_ticket ticket, Nanos patience_ns) {
  if (ticket >= kTickets || !tickets_[ticket].region) {
    fail(FF_INVALID, "this thread has no operation pending with ticket {}", ticket);
  }
  std::uint32_t state = FF_OK;
  if (tickets_[ticket].watch_until != 0) {
    if (!watch(ticket)) return false;
  } else if (state = channel_->tickets[ticket].load(std::memory_order_acquire); is_pending(state)) {
    check_agent(ticket, clock_now());
    return false;
  } else if (state == FF_UNAVAILABLE && awaits_agent(ticket, patience_ns)) {
    return false;
  }
  if (state == FF_WRITE_UNKNOWN && !is_harmless(ticket, patience_ns)) {
    return false;
  }
  free_tickets_ |= std::uint64_t{1} << ticket;
  finish(ticket, static_cast<Status>(state));
  return true;
}

void Cursor::wait(ff_ticket ticket) {
  do {
    if (poll(ticket)) return;
    relax_cpu();
  } while (tickets_[ticket].watch_until != 0);
  const int agent_core = agent_->rings().demand_core.load(std::memory_order_relaxed) - 1;
  const bool is_in_the_way = agent_core != kNoCore && agent_core == sched_getcpu();
  const Waiter waiter(link_.waiters());
  if (!is_in_the_way && waiter.may_spin()) {
    spin_while_pending(channel_->tickets[ticket], agent_core != kNoCore);
  }
  const std::uint32_t asleep = is_in_the_way ? kTicketMakingWay : kTicketAsleep;
  while (!poll(ticket, kAgentCheckPeriod)) {
    std::atomic<std::uint32_t>& state = channel_->tickets[ticket];
    std::uint32_t pending = FF_PENDING;
    state.compare_exchange_strong(pending, asleep, std::memory_order_relaxed);
    futex_wait(state, asleep, kAgentCheckPeriod);
  }
}

// If the agent is on another core, spinning holds nothing up. A crowded thread that slept would
// then wait for its core again after each miss, and not only at the end of a time slice.
void Cursor::spin_while_pending(const std::atomic<std::uint32_t>& state, bool is_agent_elsewhere) {
  Nanos now = clock_now();
  const Nanos until = now + kSpinLimit;
  while (state.load(std::memory_order_relaxed) == FF_PENDING && now < until &&
         (is_agent_elsewhere || !crowding_.is_crowded(now))) {
    if (agent_->may_spin()) {
      relax_cpu();
    } else {
      std::this_thread::yield();
    }
    const Nanos before = std::exchange(now, clock_now());
    crowding_.note_step(before, now);
  }
}

void Cursor::check_agent(ff_ticket ticket, Nanos now) {
  Ticket& details = tickets_[ticket];
  stalls_.look(now);
  if (now < details.next_check && !agent_->socket().is_known_lost()) return;
  details.next_check = now + kAgentCheckPeriod;
  if (agent_->is_lost()) return enter_limbo();
  if (now < details.give_up_at || extend(ticket, now)) return agent_->ring_anyway();
  if (details.is_write() && now < give_up_write(ticket)) return;
  // The caller read the state before the clock, perhaps long before.
  if (!is_pending(channel_->tickets[ticket].load(std::memory_order_relaxed))) return;
  abandoned_tickets_ |= std::uint64_t{1} << ticket;
  finish(ticket, details.is_write() ? FF_WRITE_UNKNOWN : FF_TIMEOUT);
}

// Were it reported as unknown any sooner, it could still replace a write that is made afterwards.
Nanos Cursor::give_up_write(ff_ticket ticket) {
  Nanos& harmless_at = tickets_[ticket].harmless_at;
  if (harmless_at != 0) return harmless_at;
  channel_->given_up |= std::uint64_t{1} << ticket;
  const Nanos end = agent_->leases().writes_end;
  const Nanos now = clock_now();
  const Nanos term_ns = agent_->leases().write_term_ns;
  if (agent_->is_lost()) return harmless_at = now + term_ns;  // Its clock can't be read any more.
  clock_.check(now);
  return harmless_at = now + std::clamp<Nanos>(end - clock_.convert(now), 0, term_ns);
}

// The servers know the agent's deadline. Before it, the agent has stopped or closed the region.
bool Cursor::is_harmless(ff_ticket ticket, Nanos patience_ns) {
  const Ticket& details = tickets_[ticket];
  const Nanos now = clock_now();
  if (details.harmless_at == 0 && now >= details.deadline) return true;
  const Nanos left_ns = give_up_write(ticket) - now;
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

void Cursor::finish(ff_ticket ticket, Status status) {
  if (status == FF_WRITE_UNKNOWN) tickets_[ticket].region->has_unknown_write = true;
  const Ticket details = release(ticket);
  if (status == FF_OK && details.kind == RequestKind::kRead && details.watch_until == 0) {
    std::memcpy(details.out.data(), &channel_->blocks[ticket][details.offset], details.out.size());
  }
  if (trace_ != nullptr) thinking_since_ = clock_now();
  if (status == FF_OK) return;
  const bool is_cancelled = status == FF_NOT_FOUND || status == FF_UNAVAILABLE;
  if (is_cancelled && details.region->is_closed) status = FF_INVALID;
  if (status == FF_NOT_FOUND && details.region->refusal == FF_DENIED) status = FF_DENIED;
  const std::string what =
      details.needs_slot() ? "ranges" : fmt::format("block {}", details.key.block);
  fail(status, "can't {} {} of region '{}': {}{}", details.is_write() ? "write" : "read", what,
       details.region->name, explain(status),
       status == FF_WRITE_UNKNOWN && agent_->is_lost() ? " (the agent has stopped)" : "");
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

void Cursor::abandon(ff_ticket ticket) {
  if (tickets_[ticket].is_write()) tickets_[ticket].region->has_unknown_write = true;
  release(ticket);
  abandoned_tickets_ |= std::uint64_t{1} << ticket;
}

void Cursor::note(EventKind kind, const RegionHandle& region, BlockKey key, Nanos now) {
  push_event(kind, key, now);
  agent_->recall_planner();
  kind == EventKind::kWrite ? bump(counts_.writes) : tally(1, kind == EventKind::kMiss ? 1 : 0);
  if (trace_ == nullptr) return;
  const Nanos think_ns = now - std::min(now, thinking_since_);
  trace_->record(kind == EventKind::kWrite, region, key.block, think_ns, stream_);
  thinking_since_ = clock_now();
}

bool Cursor::push_event(EventKind kind, BlockKey key, Nanos now) {
  const std::uint32_t sent = channel_->events_sent.load(std::memory_order_relaxed);
  if (sent - events_taken_ >= kEventRing) {
    events_taken_ = channel_->events_taken.load(std::memory_order_acquire);
    if (sent - events_taken_ >= kEventRing) return false;
  }
  EventRecord& event = channel_->events[sent % kEventRing];
  event.kind.store(kind, std::memory_order_relaxed);
  event.more_follow.store(more_follow_ ? 1 : 0, std::memory_order_relaxed);
  event.stream.store(stream_, std::memory_order_relaxed);
  event.key.store(key.bits(), std::memory_order_relaxed);
  event.time.store(clock_.convert(now), std::memory_order_relaxed);
  event.position.store(static_cast<std::uint16_t>(sent + 1), std::memory_order_release);
  channel_->events_sent.store(sent + 1, std::memory_order_relaxed);
  agent_->rings().events.add(number_);
  return true;
}

void Cursor::wake_planner() {
  agent_->rings().events.add_surely(number_);
  agent_->wake_planner();
}

void Cursor::hint(const RegionHandle& region, std::span<const std::uint64_t> blocks) {
  region.check(blocks);
  const Nanos now = clock_now();
  const auto drop_rest = [&] { bump(counts_.dropped_hint_bytes, blocks.size() * kBlockBytes); };
  if (!has_agent(now)) return drop_rest();
  for (; !blocks.empty(); blocks = blocks.subspan(1)) {
    while (!push_event(EventKind::kHint, region.key(blocks.front()), now)) {
      wake_planner();
      if (clock_now() > now + kHintPatience) return drop_rest();
      std::this_thread::yield();
    }
  }
  wake_planner();
}

}  // namespace ff
