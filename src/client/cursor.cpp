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
constexpr Nanos kAgentCheckPeriod = 50 * kMillisecond;
// The agent enforces the deadline. This is for when it is paused.
constexpr Nanos kDeadlineGrace = 250 * kMillisecond;
// Calls that never wait look for the agent's end this often, at the cost of a system call.
constexpr Nanos kAgentGlancePeriod = kMillisecond;
constexpr Nanos kHintPatience = 10 * kMillisecond;

// Only one thread writes a count, so it needs no locked instruction.
void bump(std::atomic<std::uint64_t>& count, std::size_t by = 1) {
  count.store(count.load(std::memory_order_relaxed) + by, std::memory_order_relaxed);
}

bool is_pending(std::uint32_t state) {
  return state == FF_PENDING || state == kTicketAsleep || state == kTicketMakingWay;
}

std::string_view explain(Status status) {
  switch (status) {
    case FF_NOT_FOUND:
      return "the region was deleted";
    case FF_INVALID:
      return "the region was closed meanwhile";
    case FF_UNAVAILABLE:
      return "the agent is stopping";
    case FF_READ_ONLY:
      return "the region is read-only";
    case FF_FULL:
      return "its server is full";
    case FF_LIMIT:
      return "the node has too many reads outstanding";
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

void RegionHandle::fail_out_of_range(std::uint64_t block) const {
  fail(FF_OUT_OF_RANGE, "block {} is out of range: region '{}' has {} blocks", block, name, blocks);
}

void RegionHandle::check(std::span<const std::uint64_t> offsets, std::size_t length) const {
  const std::uint64_t last = offsets.empty() ? 0 : std::ranges::max(offsets);
  if (!offsets.empty() && (length > size_bytes || last > size_bytes - length)) {
    fail(FF_OUT_OF_RANGE, "{} bytes at offset {} are out of range: region '{}' has {} bytes",
         length, last, name, size_bytes);
  }
}

void RegionHandle::check_writable() const {
  if (writable) return;
  fail(FF_READ_ONLY, "can't write to region '{}': it is {}", name,
       kind == RegionKind::kSealed ? "sealed" : "granted for reading only");
}

Cursor::Cursor(const Attachment& agent, std::uint32_t channel, TraceRecorder* trace)
    : agent_(agent), channel_(agent.rings().channels[channel]), trace_(trace) {}

std::optional<Nanos> Cursor::look_up(BlockKey key, std::size_t offset, std::span<std::byte> out) {
  const auto sighting = agent_.cache().copy(key, offset, out);
  if (!sighting) return std::nullopt;
  const Nanos now = clock_now();
  const Nanos lease_time = sighting->lessors.any() ? clock_.lease_time(now) : 0;
  if (!CacheReader::confirm(*sighting, agent_.leases(), lease_time)) return std::nullopt;
  return now;
}

void Cursor::require_agent(Nanos now) {
  if (now >= last_glance_ && now < last_glance_ + kAgentGlancePeriod) return;
  if (agent_.is_lost()) agent_.fail_lost();
  last_glance_ = now;
  clock_.check(now);
}

bool Cursor::peek(BlockKey key, std::span<std::byte> out) {
  if (look_up(key, 0, out)) return true;
  require_agent(clock_now());
  return false;
}

void Cursor::pass(BlockKey key) {
  require_agent(clock_now());
  push_event(EventKind::kPass, key, 0);
  agent_.wake_planner();
}

void Cursor::touch(const RegionHandle& region, BlockKey key) {
  require_agent(clock_now());
  std::byte unused{};
  if (const auto now = look_up(key, 0, {&unused, 0})) note(EventKind::kHit, region, key, *now);
}

std::optional<ff_ticket> Cursor::start_read(const std::shared_ptr<RegionHandle>& region,
                                            BlockKey key, std::size_t offset,
                                            std::span<std::byte> out, bool may_watch) {
  if (const auto now = look_up(key, offset, out)) {
    note(EventKind::kHit, *region, key, *now);
    return std::nullopt;
  }
  const ff_ticket ticket = take_ticket({region, key, RequestKind::kRead, offset, out});
  const bool watches = may_watch && agent_.may_spin() && agent_.cache().is_due(key);
  if (!watches) submit(ticket, 0);
  const Nanos now = clock_now();
  if (watches) tickets_[ticket].watch_until = now + kWatchLimit;
  begin(ticket, now);
  return ticket;
}

ff_ticket Cursor::start_write(const std::shared_ptr<RegionHandle>& region, BlockKey key,
                              Bytes data) {
  region->check_writable();
  const ff_ticket ticket = take_ticket({region, key, RequestKind::kWrite});
  // Copied first, so that the checksum fits even if another thread is changing the data.
  std::array<std::byte, kBlockBytes> block;
  std::ranges::copy(data, block.begin());
  copy_for_other_core(channel_.blocks[ticket].data(), block);
  submit(ticket, checksum(key, block));
  begin(ticket, clock_now());
  return ticket;
}

ff_ticket Cursor::start_patches(const std::shared_ptr<RegionHandle>& region, BlockKey first,
                                PatchOp op,
                                absl::FunctionRef<std::size_t(std::span<std::byte>)> pack) {
  const ff_ticket ticket = take_ticket({region, first, RequestKind::kPatch});
  PatchRequest request{.op = static_cast<std::uint32_t>(op)};
  request.bytes = pack(std::span(slot(ticket).bytes).first(kMaxWriteBytes));
  submit(ticket, std::bit_cast<std::uint32_t>(request));
  set_deadlines(ticket, clock_now());
  return ticket;
}

void Cursor::count_write(const RegionHandle& region, std::uint32_t block) {
  bump(counts_.writes);
  if (trace_ != nullptr) trace_->record(true, region.name, block, 0, stream_);
}

ff_ticket Cursor::start_pieces(const std::shared_ptr<RegionHandle>& region,
                               std::span<const Piece> pieces) {
  const BlockKey count{region->id, static_cast<std::uint32_t>(pieces.size())};
  const ff_ticket ticket = take_ticket({region, count, RequestKind::kReadPieces});
  std::ranges::copy(pieces, slot(ticket).pieces.begin());
  std::fill_n(slot(ticket).skipped.begin(), pieces.size(), 0);
  submit(ticket, 0);
  set_deadlines(ticket, clock_now());
  return ticket;
}

void Cursor::hint_pieces(const std::shared_ptr<RegionHandle>& region,
                         std::span<const Piece> pieces) {
  const Nanos now = clock_now();
  require_agent(now);
  while (!pieces.empty()) {
    // It leaves the tickets that have slots to the reads that follow.
    while (!has_free_ticket() || std::countr_zero(free_tickets_) >= int{kFirstSlotTicket}) {
      if (abandoned_tickets_ == 0 || clock_now() > now + kHintPatience) return;
      std::this_thread::yield();
    }
    const auto part = pieces.first(std::min(pieces.size(), kBlockBytes / sizeof(Piece)));
    const BlockKey count{region->id, static_cast<std::uint32_t>(part.size())};
    const ff_ticket ticket = take_ticket({region, count, RequestKind::kHintPieces});
    std::ranges::copy(std::as_bytes(part), channel_.blocks[ticket].begin());
    submit(ticket, 0);
    abandon(ticket);
    pieces = pieces.subspan(part.size());
  }
}

Density& Cursor::density() {
  return density_ ? *density_ : density_.emplace(agent_.cache_blocks());
}

void Cursor::count_reads(std::size_t reads, std::size_t misses) {
  bump(counts_.reads, reads);
  bump(counts_.misses, misses);
  unseen_reads_ += reads;
}

bool Cursor::has_free_ticket() {
  for (std::uint64_t rest = abandoned_tickets_; rest != 0; rest &= rest - 1) {
    const int ticket = std::countr_zero(rest);
    if (is_pending(channel_.tickets[ticket].load(std::memory_order_acquire))) continue;
    abandoned_tickets_ &= ~(std::uint64_t{1} << ticket);
    free_tickets_ |= std::uint64_t{1} << ticket;
  }
  return free_tickets_ != 0;
}

ff_ticket Cursor::take_ticket(Ticket details) {
  // Abandoned tickets come back as the agent ends their operations. The wait counts as this one's.
  while (details.needs_slot() ? !has_free_slot() : !has_free_ticket()) {
    if (abandoned_tickets_ == 0) {
      fail(FF_LIMIT, "this thread has {} operations pending", std::popcount(~free_tickets_));
    }
    if (agent_.is_lost()) agent_.fail_lost();
    details.deadline = std::min(details.deadline, clock_now() + agent_.timeout_ns());
    if (clock_now() > details.deadline) fail(FF_TIMEOUT, "{}", explain(FF_TIMEOUT));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  const ff_ticket ticket =
      details.needs_slot() ? std::bit_width(free_tickets_) - 1 : std::countr_zero(free_tickets_);
  free_tickets_ &= ~(std::uint64_t{1} << ticket);
  tickets_[ticket] = std::move(details);
  return ticket;
}

void Cursor::submit(ff_ticket ticket, std::uint32_t crc) {
  const Ticket& details = tickets_[ticket];
  channel_.tickets[ticket].store(FF_PENDING, std::memory_order_relaxed);
  RequestRecord& request = channel_.requests[requests_sent_ % kTickets];
  request.ticket.store(ticket, std::memory_order_relaxed);
  request.key.store(details.key.bits(), std::memory_order_relaxed);
  request.kind.store(details.kind, std::memory_order_relaxed);
  request.unseen_reads.store(std::exchange(unseen_reads_, 0), std::memory_order_relaxed);
  request.crc.store(crc, std::memory_order_relaxed);
  request.position.store(++requests_sent_, std::memory_order_release);
  agent_.wake_demand();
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
  details.give_up_at = std::min(details.deadline, now + agent_.timeout_ns() + kDeadlineGrace);
  details.deadline = std::min(details.deadline, now + agent_.timeout_ns());
  details.next_check = now + kAgentCheckPeriod;
}

// True once the block is there. Asking the agent would cost it a send, and often a second copy,
// just when it is behind.
bool Cursor::watch(ff_ticket ticket) {
  Ticket& details = tickets_[ticket];
  if (look_up(details.key, details.offset, details.out)) return true;
  if (clock_now() >= details.watch_until) {
    details.watch_until = 0;
    submit(ticket, 0);
  }
  return false;
}

bool Cursor::poll(ff_ticket ticket) {
  if (ticket >= kTickets || !tickets_[ticket].region) {
    fail(FF_INVALID, "this thread has no operation pending with ticket {}", ticket);
  }
  std::uint32_t state = FF_OK;
  if (tickets_[ticket].watch_until != 0) {
    if (!watch(ticket)) return false;
  } else if (state = channel_.tickets[ticket].load(std::memory_order_acquire); is_pending(state)) {
    check_agent(ticket, clock_now());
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
  std::atomic<std::uint32_t>& state = channel_.tickets[ticket];
  const int agent_core = agent_.rings().demand_core.load(std::memory_order_relaxed) - 1;
  const bool is_in_the_way = agent_core != kNoCore && agent_core == sched_getcpu();
  if (!is_in_the_way) spin_while_pending(state, agent_core != kNoCore);
  const std::uint32_t asleep = is_in_the_way ? kTicketMakingWay : kTicketAsleep;
  while (!poll(ticket)) {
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
    if (agent_.may_spin()) {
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
  if (now < details.next_check) return;
  details.next_check = now + kAgentCheckPeriod;
  const bool is_lost = agent_.is_lost();
  if (!is_lost && now < details.give_up_at) return;
  if (is_lost && !details.is_write()) {
    abandon(ticket);
    agent_.fail_lost();
  }
  abandoned_tickets_ |= std::uint64_t{1} << ticket;
  finish(ticket, details.is_write() ? FF_WRITE_UNKNOWN : FF_TIMEOUT);
}

void Cursor::finish(ff_ticket ticket, Status status) {
  const Ticket details = std::exchange(tickets_[ticket], {});
  if (status == FF_OK && details.kind == RequestKind::kRead && details.watch_until == 0) {
    std::memcpy(details.out.data(), &channel_.blocks[ticket][details.offset], details.out.size());
  }
  if (trace_ != nullptr) thinking_since_ = clock_now();
  if (status == FF_OK) return;
  const bool is_cancelled = status == FF_NOT_FOUND || status == FF_UNAVAILABLE;
  if (is_cancelled && details.region->is_closed) status = FF_INVALID;
  if (status == FF_WRITE_UNKNOWN) details.region->has_unknown_write = true;
  const std::string what =
      details.needs_slot() ? "ranges" : fmt::format("block {}", details.key.block);
  fail(status, "can't {} {} of region '{}': {}{}", details.is_write() ? "write" : "read", what,
       details.region->name, explain(status),
       agent_.is_lost() ? " (the agent has stopped: attach again)" : "");
}

Nanos Cursor::limit(ff_ticket ticket, Nanos deadline) {
  Ticket& details = tickets_[ticket];
  details.give_up_at = std::min(details.give_up_at, deadline + kDeadlineGrace);
  return std::min(details.deadline, deadline);
}

void Cursor::hurry(ff_ticket ticket, Nanos deadline) {
  Nanos& give_up_at = tickets_[ticket].give_up_at;
  give_up_at = std::min(give_up_at, std::max(deadline, clock_now()) + kAgentCheckPeriod);
}

void Cursor::abandon(ff_ticket ticket) {
  const Ticket details = std::exchange(tickets_[ticket], {});
  if (details.is_write()) details.region->has_unknown_write = true;
  abandoned_tickets_ |= std::uint64_t{1} << ticket;
}

void Cursor::note(EventKind kind, const RegionHandle& region, BlockKey key, Nanos now) {
  push_event(kind, key, now);
  agent_.recall_planner();
  bump(kind == EventKind::kWrite ? counts_.writes : counts_.reads);
  if (kind == EventKind::kMiss) bump(counts_.misses);
  if (trace_ == nullptr) return;
  const Nanos think_ns = now - std::min(now, thinking_since_);
  trace_->record(kind == EventKind::kWrite, region.name, key.block, think_ns, stream_);
  thinking_since_ = clock_now();
}

bool Cursor::push_event(EventKind kind, BlockKey key, Nanos now) {
  const std::uint32_t sent = events_sent_.load(std::memory_order_relaxed);
  if (sent - events_taken_ >= kEventRing) {
    events_taken_ = channel_.events_taken.load(std::memory_order_acquire);
    if (sent - events_taken_ >= kEventRing) return false;
  }
  EventRecord& event = channel_.events[sent % kEventRing];
  event.kind.store(kind, std::memory_order_relaxed);
  event.stream.store(stream_, std::memory_order_relaxed);
  event.key.store(key.bits(), std::memory_order_relaxed);
  event.time.store(clock_.convert(now), std::memory_order_relaxed);
  event.position.store(static_cast<std::uint16_t>(sent + 1), std::memory_order_release);
  events_sent_.store(sent + 1, std::memory_order_relaxed);
  return true;
}

void Cursor::hint(const RegionHandle& region, std::span<const std::uint64_t> blocks) {
  region.check(blocks);
  const Nanos now = clock_now();
  require_agent(now);
  for (const std::uint64_t block : blocks) {
    while (!push_event(EventKind::kHint, region.key(block), now)) {
      agent_.wake_planner();
      if (clock_now() > now + kHintPatience) return;
      std::this_thread::yield();
    }
  }
  agent_.wake_planner();
}

bool Cursor::has_drained(std::uint32_t events) const {
  return static_cast<std::int32_t>(channel_.events_taken.load() - events) >= 0;
}

}  // namespace ff
