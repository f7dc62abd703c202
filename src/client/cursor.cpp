#include "client/cursor.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/checksum.h"
#include "base/clock.h"
#include "client/index_hints.h"
#include "client/pending_reads.h"
#include "client/row_reads.h"

namespace ff {
namespace {

static_assert(kTickets == 64, "tickets are bits of a word");

constexpr Nanos kHintPatience = 10 * kMillisecond;

// Only one thread writes a count, so it needs no locked instruction.
void bump(std::atomic<std::uint64_t>& count, std::size_t by = 1) {
  count.store(count.load(std::memory_order_relaxed) + by, std::memory_order_relaxed);
}

}  // namespace

Cursor::Cursor(AgentLink& link, RowPrefetcher& prefetcher, IndexHints& indexes,
               std::shared_ptr<Attachment> agent, TraceRecorder* trace)
    : link_(link),
      prefetcher_(prefetcher),
      indexes_(indexes),
      trace_(trace),
      clock_(*agent),
      stalls_(clock_now(), 2 * kAgentCheckPeriod, agent->timeout_ns()) {
  move_to(std::move(agent));
}

// The agent knows a request's process only as its channel's owner. So a channel that isn't quiet
// stays this process's, and the agent frees it once that has left the job.
Cursor::~Cursor() {
  if (!limbo_ && is_quiet()) agent_->give_back_channel(number_, requests_sent_);
}

bool Cursor::is_quiet() const {
  return !call_.is_open() && !owes_end_ && std::ranges::none_of(channel_->tickets, is_pending);
}

bool Cursor::wind_up() {
  const bool is_lost = agent_->is_lost();
  for (ff_ticket ticket = 0; ticket < kTickets; ++ticket) {
    if (!tickets_[ticket].region) continue;
    const bool may_yet_end = tickets_[ticket].is_loading() && !is_lost;
    const std::uint32_t state = channel_->tickets[ticket].load(std::memory_order_acquire);
    if (state == FF_OK) {
      release(ticket);
    } else if (!may_yet_end || !is_pending(state)) {
      abandon(ticket);
    }
  }
  while (call_.is_open()) end_call(CallEnd::kFailed);
  std::ignore = has_free_ticket();
  return (is_quiet() && std::ranges::none_of(tickets_, &Ticket::is_submitted)) || is_lost;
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
  if (has_permit() && look_up(key, 0, out)) return true;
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
  if (const auto now = look_up(key, 0, {&unused, 0})) note(region, {EventKind::kHit, key, 1}, *now);
}

// Loading an optional back from the stack would wait for all the stores of the copy. So the lookup
// is inlined, and no optional is const, which keeps g++ from holding it in registers.
[[gnu::flatten]] bool Cursor::try_hit(const RegionHandle& region, BlockKey key, std::byte* out) {
  if (!has_permit()) return false;
  auto now = look_up(key, 0, {out, agent_->cache().block_bytes()});
  if (now) note(region, {EventKind::kHit, key, 1}, *now);
  return now.has_value();
}

std::optional<ff_ticket> Cursor::start_read(const std::shared_ptr<RegionHandle>& region,
                                            BlockKey key, std::byte* out) {
  call_counts_.count_read(*region, kBlockBytes);
  if (try_hit(*region, key, out)) return std::nullopt;
  call_counts_.add(*region, Count::kMissedBytes, kBlockBytes);
  const ff_ticket ticket = take_ticket({});
  try {
    Ticket& details = tickets_[ticket];
    details.read = &pending_reads().begin(region, /*is_batch=*/false, details.latest);
    details.region = region;
    // A deadline that is running already must allow for a stall before the first poll.
    if (details.latest != kNever) details.read->patience.note_wait(timeout_ns());
    const Nanos now = clock_now();
    clock_.check(now);
    details.read->reading.add({key, 0, kBlockBytes}, out);
    details.read->reading.flush();
    reads_->advance(*details.read);
    note(*region, {EventKind::kMiss, key, 1}, now);
    wake_planner();
  } catch (...) {
    release(ticket);
    throw;
  }
  return ticket;
}

PendingReads& Cursor::make_reads() { return *(reads_ = std::make_unique<PendingReads>(*this)); }

ff_ticket Cursor::start_write(const std::shared_ptr<RegionHandle>& region, BlockKey key,
                              Bytes data) {
  region->check_writable();
  const ff_ticket ticket = take_ticket({region, key});
  absl::Cleanup unsent = [&] { release(ticket); };
  // Copied first, so that the checksum fits even if another thread is changing the data.
  std::array<std::byte, kBlockBytes> block;
  std::ranges::copy(data, block.begin());
  copy_for_other_core(channel_->blocks[ticket].data(), block);
  tickets_[ticket].crc = checksum(key, block);
  const Nanos now = clock_now();
  set_deadlines(ticket, now);
  submit_write(ticket, now);
  std::move(unsent).Cancel();
  note(*region, {EventKind::kWrite, key, 1}, now);
  return ticket;
}

ff_ticket Cursor::start_patches(Regions regions, std::size_t first, bool is_blocks,
                                absl::FunctionRef<std::size_t(std::span<std::byte>)> pack,
                                std::uint32_t slots, std::uint32_t timeouts) {
  const ff_ticket ticket = take_ticket(
      {.region = regions[first], .kind = RequestKind::kPatch, .regions = regions, .slots = slots});
  absl::Cleanup unsent = [&] { release(ticket); };
  // The agent puts the id of a region that fails there.
  if (regions.size() > 1) std::memset(channel_->blocks[ticket].data(), 0, sizeof(RegionId));
  PatchRequest request{.slot = tickets_[ticket].slot, .is_blocks = is_blocks};
  request.bytes =
      pack(std::as_writable_bytes(std::span(channel_->slots).subspan(request.slot, slots)));
  tickets_[ticket].crc = std::bit_cast<std::uint32_t>(request);
  const Nanos now = clock_now();
  set_deadlines(ticket, now, timeouts);
  submit_write(ticket, now);
  std::move(unsent).Cancel();
  return ticket;
}

void Cursor::count_write(const RegionHandle& region, std::uint32_t block, std::size_t patch_bytes) {
  bump(counts_.writes);
  call_counts_.add(region, Count::kWrittenBytes, patch_bytes);
  if (trace_ == nullptr) return;
  const bool is_rows = patch_bytes <= kMostTracedRowBytes;
  trace_->record(is_rows ? TracedOp::kWriteRows : TracedOp::kWrite, region, block, 0, stream_);
}

RowReads& Cursor::make_rows() { return *(rows_ = std::make_unique<RowReads>(*this)); }

Density& Cursor::density() {
  return density_ ? *density_ : density_.emplace(agent_->cache_blocks());
}

void Cursor::count_dropped_hints(std::size_t bytes) { bump(counts_.dropped_hint_bytes, bytes); }

void Cursor::tally(std::size_t reads, std::size_t misses) {
  if (is_gathering_) return void(missed_parts_ += misses);
  bump(counts_.reads, reads);
  bump(counts_.misses, misses);
}

void Cursor::begin_gather() {
  call_counts_.begin_parts();
  const RowParts& call = rows().parts();
  for (std::size_t part = 0; part < call.parts.size(); ++part) {
    call_counts_.add_part(*call.handles[part], call.parts[part].bytes());
  }
  is_gathering_ = true;
}

void Cursor::end_gather(std::size_t ranges) {
  if (is_gathering_ && ranges != 0) call_counts_.count_parts_read();
  call_counts_.charge_parts();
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
  if (owes_end_ && free_tickets_ != 0) send_owed_end();
  return free_tickets_ != 0;
}

Cursor::Ticket Cursor::release(ff_ticket ticket) {
  Ticket details = std::exchange(tickets_[ticket], {});
  if (details.read != nullptr) reads_->end(*details.read);
  if (details.is_loading()) --details.region->loading_writes;
  const bool is_in_use = is_pending(channel_->tickets[ticket].load(std::memory_order_acquire));
  (is_in_use ? abandoned_tickets_ : free_tickets_) |= std::uint64_t{1} << ticket;
  return details;
}

void Cursor::submit(ff_ticket ticket) {
  if (limbo_) {
    call_.note_request(/*is_repeat=*/true);  // The next agent gets these in any order.
    return channel_->tickets[ticket].store(FF_UNAVAILABLE);
  }
  Ticket& details = tickets_[ticket];
  channel_->tickets[ticket].store(FF_PENDING, std::memory_order_relaxed);
  RequestRecord& request = channel_->requests[requests_sent_ % kTickets];
  request.ticket.store(ticket, std::memory_order_relaxed);
  request.key.store(details.key.bits(), std::memory_order_relaxed);
  request.kind.store(details.kind, std::memory_order_relaxed);
  request.crc.store(details.crc, std::memory_order_relaxed);
  request.has_more.store(call_.note_request(details.position != 0) ? 1 : 0,
                         std::memory_order_relaxed);
  request.position.store(details.position = ++requests_sent_, std::memory_order_release);
  agent_->rings().requests.add_surely(number_);
  agent_->wake_demand();
}

void Cursor::submit_write(ff_ticket ticket, Nanos now) {
  Ticket& details = tickets_[ticket];
  if (channel_->given_up.load(std::memory_order_relaxed) != 0) {
    channel_->given_up &= ~(std::uint64_t{1} << ticket);
  }
  details.harmless_at = 0;
  if (details.kind != RequestKind::kEndCall &&
      (call_.is_undone() || agent_->rollbacks() > most_rollbacks_)) {
    details.was_rolled_back = true;
    return channel_->tickets[ticket].store(FF_WRITE_UNKNOWN);
  }
  details.sent_at = now;
  details.moves = moves_;
  clock_.check(now);
  channel_->write_ends[ticket].store(clock_.convert(details.give_up_at), std::memory_order_relaxed);
  const Nanos fence = details.fence == kNever ? 0 : clock_.convert(details.fence);
  channel_->write_fences[ticket].store(fence, std::memory_order_relaxed);
  submit(ticket);
}

void Cursor::abandon(ff_ticket ticket) {
  if (tickets_[ticket].is_write()) tickets_[ticket].region->has_unknown_write = true;
  release(ticket);
}

void Cursor::note(const RegionHandle& region, const Run& run, Nanos now) {
  const auto [kind, first, blocks, more_follow, is_row] = run;
  push_event(kind, first, now, {more_follow, static_cast<std::uint8_t>(blocks - 1)});
  agent_->recall_planner();
  const bool is_write = kind == EventKind::kWrite;
  is_write ? bump(counts_.writes) : tally(blocks, kind == EventKind::kMiss ? blocks : 0);
  if (is_write) call_counts_.add(region, Count::kWrittenBytes, kBlockBytes);
  const bool is_index = region.is_index.load(std::memory_order_relaxed) && !is_write;
  if (!is_index && trace_ == nullptr) return;
  const TracedOp read = is_row ? TracedOp::kReadRow : TracedOp::kRead;
  for (std::uint32_t block = first.block; block != first.block + blocks; ++block) {
    if (is_index) indexes_.note_read(region, block, agent_, prefetcher_);
    if (trace_ == nullptr) continue;
    trace_->record(is_write ? TracedOp::kWrite : read, region, block,
                   now - std::min(now, thinking_since_), stream_);
    thinking_since_ = clock_now();
  }
}

bool Cursor::push_event(EventKind kind, BlockKey key, Nanos now, EventRun run) {
  const std::uint32_t sent = channel_->events_sent.load(std::memory_order_relaxed);
  if (sent - events_taken_ >= kEventRing) {
    events_taken_ = channel_->events_taken.load(std::memory_order_acquire);
    if (sent - events_taken_ >= kEventRing) return false;
  }
  EventRecord& event = channel_->events[sent % kEventRing];
  event.kind.store(kind, std::memory_order_relaxed);
  event.run.store(run, std::memory_order_relaxed);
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
  const auto drop_rest = [&] { count_dropped_hints(blocks.size() * kBlockBytes); };
  if (!has_agent(now)) return drop_rest();
  call_counts_.enter(region);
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
