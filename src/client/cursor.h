// One thread's reads, writes and hints on one job.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "client/agent_clock.h"
#include "client/agent_link.h"
#include "client/call_counts.h"
#include "client/density.h"
#include "client/open_call.h"
#include "client/stalls.h"
#include "client/trace_recorder.h"
#include "protocol/permit.h"

namespace ff {

class IndexHints;
struct PendingRead;
class PendingReads;
class RowPrefetcher;
class RowReads;

// kStep: its writes may have ended long ago, so the agent is asked if it still stood.
enum class CallEnd : std::uint8_t { kWritten, kFailed, kStep };

// Failures throw. A call that starts a write throws only before it has submitted that, and `poll`
// and `wait` only once they have ended the ticket. While its thread lives, only `counts` may be
// called from another.
class Cursor {
 public:
  struct Counts {
    std::atomic<std::uint64_t> reads = 0;
    std::atomic<std::uint64_t> writes = 0;
    std::atomic<std::uint64_t> misses = 0;
    std::atomic<std::uint64_t> dropped_hint_bytes = 0;  // The agent never heard of them.
  };

  // For writes whose places follow from what the thread has read so far. While this lasts, none is
  // sent to a cluster that has since been restored from a backup: it gives FF_WRITE_UNKNOWN.
  class SameHistory {
   public:
    explicit SameHistory(Cursor& cursor) : cursor_(cursor), outer_(cursor.most_rollbacks_) {
      cursor.most_rollbacks_ = std::min(outer_, cursor.agent_->rollbacks());
    }
    SameHistory(const SameHistory&) = delete;
    SameHistory& operator=(const SameHistory&) = delete;
    ~SameHistory() { cursor_.most_rollbacks_ = outer_; }

   private:
    Cursor& cursor_;
    const std::uint32_t outer_;
  };

  Cursor(AgentLink& link, RowPrefetcher& prefetcher, IndexHints& indexes,
         std::shared_ptr<Attachment> agent, TraceRecorder* trace);
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;
  ~Cursor();

  // Once its thread has ended: gives up its tickets, without waiting. False while the agent still
  // has requests of it. Until then it keeps the tickets that a seal must know the end of.
  bool wind_up();

  // Comes before a public call that starts something. One that awaits a ticket leaves it to `poll`,
  // which must end the ticket if the move fails.
  void follow_if_replaced() {
    if (agent_->is_retired()) follow(0);
  }
  // Comes before each public call. `stream` is the program's label for the thread, if it has one.
  // The call has a deadline if it has already had to wait.
  void prepare(std::optional<std::uint32_t> stream, Nanos call_deadline) {
    if (const Nanos period = read_clock(CLOCK_MONOTONIC_COARSE) / kAgentCheckPeriod;
        std::exchange(checked_period_, period) != period || !has_permit_) {
      check_for_successor();
      check_permit();
    }
    call_deadline_ = call_deadline;
    stream_ = stream ? *stream ^ (agent_->member() - 1) << kMemberShift : kThreadStreams + number_;
  }

  // For the rest of this call.
  void use_stream(std::uint32_t stream) { stream_ = stream; }

  // Empty on a hit.
  std::optional<ff_ticket> start_read(const std::shared_ptr<RegionHandle>& region, BlockKey key,
                                      std::byte* out);
  ff_ticket start_write(const std::shared_ptr<RegionHandle>& region, BlockKey key, Bytes data);
  // Takes slots. `pack` fills them as protocol/sections.h says, and returns the bytes used. The
  // sections are of these regions, which must outlast the ticket, and begin with the `first`. With
  // several `timeouts`, the caller must `limit` its wait.
  using Regions = std::span<const std::shared_ptr<RegionHandle>>;
  ff_ticket start_patches(Regions regions, std::size_t first, bool is_blocks,
                          absl::FunctionRef<std::size_t(std::span<std::byte>)> pack,
                          std::uint32_t slots = 1, std::uint32_t timeouts = 1);
  // The writes from its `begin` until `end_call` are one call. All have ended by then.
  OpenCall& call() { return call_; }
  // Throws only if it has not failed already.
  void end_call(CallEnd how);
  // For the writes that it starts from now on. See Channel::write_fences.
  void set_fence(Nanos fence) { fence_ = fence; }
  // For each block that a write of patches changes.
  void count_write(const RegionHandle& region, std::uint32_t block, std::size_t patch_bytes);
  // Both give the ticket back when it has ended, well or not.
  bool poll(ff_ticket ticket) { return poll(ticket, 0); }
  void wait(ff_ticket ticket);
  [[nodiscard]] Nanos deadline(ff_ticket ticket) const { return tickets_[ticket].deadline; }
  // Gives up on it as if this were its deadline, which a stall of the thread puts off. Returns the
  // earlier of that and its own.
  Nanos limit(ff_ticket ticket, Nanos deadline);
  // Makes it end soon after `deadline`, as if the agent had not answered.
  void hurry(ff_ticket ticket, Nanos deadline);
  // The caller no longer wants the outcome.
  void abandon(ff_ticket ticket);
  [[nodiscard]] bool has_free_ticket();
  [[nodiscard]] Nanos timeout_ns() const { return agent_->timeout_ns(); }

  void expect(std::span<const CacheReader::Place> places) const { agent_->cache().expect(places); }
  // Copies a cached block without counting an access.
  bool peek(BlockKey key, std::span<std::byte> out);
  void touch(const RegionHandle& region, BlockKey key);
  void pass(BlockKey key);
  void hint(const RegionHandle& region, std::span<const std::uint64_t> blocks);

  // ---- Batches. See client/block_reads.h. ----

  // Reads of consecutive blocks, an extent's worth at most.
  struct Run {
    EventKind kind = EventKind::kHit;
    BlockKey first;
    std::uint32_t blocks = 0;
    bool more_follow = false;  // See Access.
    bool is_row = false;       // For the trace: a short range of its one block.
  };
  void observe(const RegionHandle& region, const Run& run) {
    if (run.blocks != 0) note(region, run, clock_now());
  }
  // The time of the hit, or empty. It counts no access.
  [[nodiscard]] std::optional<Nanos> look_up(BlockKey key, std::size_t offset,
                                             std::span<std::byte> out);
  [[nodiscard]] PendingReads& pending_reads() { return reads_ ? *reads_ : make_reads(); }
  void withdraw_prefetch(BlockKey key) { push_event(EventKind::kWithdraw, key, 0); }
  void wake_planner();
  // For times that only inform.
  [[nodiscard]] Nanos agent_time() const { return clock_.convert(clock_now()); }

  // ---- Pieces. See client/row_reads.h. ----

  [[nodiscard]] const Attachment& agent() const { return *agent_; }
  [[nodiscard]] const std::shared_ptr<Attachment>& attachment() const { return agent_; }
  [[nodiscard]] AgentLink& link() const { return link_; }
  [[nodiscard]] RowPrefetcher& prefetcher() const { return prefetcher_; }
  [[nodiscard]] RowReads& rows() { return rows_ ? *rows_ : make_rows(); }
  // For calls that never wait. False if the agent has gone, and the next is not ready.
  bool has_agent(Nanos now);
  // kNever, unless the call has already had to wait.
  [[nodiscard]] Nanos call_deadline() const { return call_deadline_; }
  [[nodiscard]] bool has_permit() const { return has_permit_; }
  // For LeaseTable::covers.
  [[nodiscard]] Nanos lease_time() { return clock_.lease_time(clock_now()); }
  [[nodiscard]] Density& density();
  [[nodiscard]] bool has_free_slots(std::uint32_t count) {
    return has_free_ticket() && free_slots(count) < kSlots;
  }
  // A read of a piece is either shown to the predictors and the trace, or only counted.
  void observe(EventKind kind, const RegionHandle& region, BlockKey key,
               std::size_t bytes = kBlockBytes) {
    note(region, {kind, key, 1, false, bytes <= kMostTracedRowBytes}, clock_now());
  }
  void count_misses(std::size_t misses) { tally(0, misses); }
  void count_dropped_hints(std::size_t bytes);
  // In between, reads count as a gather's ranges, however those are cut, joined or read again.
  void begin_gather();
  void end_gather(std::size_t ranges);
  [[nodiscard]] bool is_tracing() const { return trace_ != nullptr; }

  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] CallCounts& call_counts() { return call_counts_; }

 private:
  // These keep apart the streams that threads get by default, and the small numbers that each of a
  // job's processes chooses.
  static constexpr std::uint32_t kThreadStreams = 1U << 30;
  static constexpr int kMemberShift = 16;
  static constexpr Nanos kAgentCheckPeriod = kProgramLookNs;

  struct Ticket {
    std::shared_ptr<RegionHandle> region;  // Null unless the caller holds the ticket.
    BlockKey key;
    RequestKind kind = RequestKind::kWrite;
    PendingRead* read = nullptr;  // A read needs nothing else of its ticket.
    Regions regions;              // All that its patches may be for.
    Nanos latest = kNever;  // The deadline of its call, if that has waited for something else.
    Nanos deadline = kNever;
    Nanos fence = kNever;
    Nanos give_up_at = 0;  // If the agent has said nothing by then.
    Nanos next_check = 0;
    Nanos harmless_at = 0;  // Of a write that is given up: no server applies it after that.
    std::uint32_t crc = 0;
    std::uint32_t slot = 0;  // The first of
    std::uint32_t slots = 0;
    std::uint32_t position = 0;  // Of its request.
    bool was_stranded = false;   // Its agent went without doing it.
    bool was_extended = false;
    bool was_rolled_back = false;  // So it was not sent.
    // When that request was made, and after how many moves.
    Nanos sent_at = 0;
    std::uint32_t moves = 0;

    [[nodiscard]] bool is_submitted() const { return region && is_write(); }
    [[nodiscard]] bool is_loading() const {
      return is_submitted() && region->kind == RegionKind::kSealed;
    }
    [[nodiscard]] bool is_write() const { return read == nullptr; }
    [[nodiscard]] bool needs_slot() const { return kind == RequestKind::kPatch; }
  };

  [[nodiscard]] bool is_quiet() const;
  ff_ticket take_ticket(Ticket details);
  // The first of so many in a row, or kSlots.
  [[nodiscard]] std::uint32_t free_slots(std::uint32_t count) const;
  ff_ticket start_end_of_call();
  void send_owed_end();
  // It is free again once no agent may write to its block.
  Ticket release(ff_ticket ticket);
  void submit(ff_ticket ticket);
  // Its deadlines must be set.
  void submit_write(ff_ticket ticket, Nanos now);
  // If the agent has gone, it waits so long for the next.
  bool poll(ff_ticket ticket, Nanos patience_ns);
  // How the ticket has ended, or FF_PENDING.
  Status advance(ff_ticket ticket, Nanos patience_ns);
  // The same, after `advance` has thrown. It throws that again unless a write may take effect.
  Status recover(ff_ticket ticket);
  // The same, for one that its agent has not answered, and that can't wait any longer.
  Status give_up(ff_ticket ticket) noexcept;
  void set_deadlines(ff_ticket ticket, Nanos now, std::uint32_t timeouts = 1);
  bool poll_read(ff_ticket ticket, bool waits);
  void finish(ff_ticket ticket, Status status);
  Status check_agent(ff_ticket ticket, Nanos now);
  bool extend(ff_ticket ticket, Nanos now);
  // Whether the agent has turned it down for having come too late. See Channel::write_ends.
  bool came_late(ff_ticket ticket);
  // False unless the thread has a stall to make up for.
  bool write_again(ff_ticket ticket);
  // Tells the agent, unless it has done so. Returns Ticket::harmless_at.
  Nanos give_up_write(ff_ticket ticket) noexcept;
  // For a write that has ended as unknown. Waits that long at most, and is false if it must go on.
  bool is_harmless(ff_ticket ticket, Nanos patience_ns);
  bool try_hit(const RegionHandle& region, BlockKey key, std::byte* out);
  void note(const RegionHandle& region, const Run& run, Nanos now);
  void tally(std::size_t reads, std::size_t misses);
  bool push_event(EventKind kind, BlockKey key, Nanos now, EventRun run = {});
  PendingReads& make_reads();
  RowReads& make_rows();

  // cursor_moves.cpp
  void check_for_successor();
  void check_permit();
  // Whether a ticket that no agent has done may yet be.
  bool awaits_agent(ff_ticket ticket, Nanos patience_ns);
  // Leaves an agent that has gone. False if no other is ready by then.
  bool follow(Nanos until);
  void enter_limbo();
  void move_to(std::shared_ptr<Attachment> next);
  [[nodiscard]] bool may_call_have_written() const;
  void change_channel(Channel& next);
  // What is certain of a ticket whose agent has gone.
  Status withdraw(ff_ticket ticket);

  AgentLink& link_;
  RowPrefetcher& prefetcher_;
  IndexHints& indexes_;
  std::shared_ptr<Attachment> agent_;
  std::uint32_t number_ = 0;  // Of its channel.
  Channel* channel_ = nullptr;
  std::optional<MemoryMap> limbo_;
  TraceRecorder* trace_;
  AgentClock clock_;
  Stalls stalls_;
  OpenCall call_;
  std::uint32_t moves_ = 0;
  std::uint32_t most_rollbacks_ = UINT32_MAX;  // See SameHistory.
  std::shared_ptr<RegionHandle> no_region_;
  Nanos call_deadline_ = kNever;
  Nanos fence_ = kNever;
  std::uint32_t stream_ = 0;
  bool owes_end_ = false;  // Of a call. It gets the first ticket that is free.
  bool is_gathering_ = false;
  bool has_permit_ = false;
  std::size_t missed_parts_ = 0;
  std::uint32_t requests_sent_ = 0;
  std::uint32_t events_taken_ = 0;  // As last seen.
  std::uint64_t free_tickets_ = ~std::uint64_t{0};
  std::uint64_t abandoned_tickets_ = 0;  // The agent may still write to their blocks.
  // For each slot, the bit of the ticket that took it, until that ticket is taken again.
  std::array<std::uint64_t, kSlots> slot_holders_{};
  Nanos thinking_since_ = kNever;  // Kept only while tracing.
  Nanos last_glance_ = 0;
  Nanos checked_period_ = 0;
  std::unique_ptr<RowReads> rows_;
  std::unique_ptr<PendingReads> reads_;
  std::optional<Density> density_;
  Counts counts_;
  CallCounts call_counts_;
  std::array<Ticket, kTickets> tickets_;
};

}  // namespace ff
