// Keeps the operations of one batch in flight together, under one timeout.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "agent/write_outcome.h"
#include "base/clock.h"
#include "base/knob.h"
#include "client/batch.h"
#include "client/failures.h"

namespace ff {

inline bool says_none_was_written(const std::exception& thrown, bool is_step) {
  const auto* error = dynamic_cast<const Error*>(&thrown);
  return error == nullptr || says_nothing_was_written(error->status(), is_step);
}

// A batch's pending operations, oldest first. If one fails, the rest are abandoned.
class Window {
 public:
  explicit Window(Cursor& cursor, std::size_t operation_bytes = kBlockBytes,
                  Nanos deadline = kNever)
      : cursor_(cursor),
        operations_per_timeout_(kBytesPerTimeout / operation_bytes),
        deadline_(deadline) {}
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  ~Window() {
    while (oldest_ != next_) cursor_.abandon(pending_[oldest_++ % kTickets].ticket);
  }

  // Waits for half of them at a time, so that the next requests go out together.
  void make_room() {
    if (!cursor_.has_free_ticket()) wait_until((oldest_ + next_ + 1) / 2);
  }
  void make_room_in_slots(std::uint32_t slots) {
    while (!cursor_.has_free_slots(slots) && oldest_ != next_) wait_until(oldest_ + 1);
  }
  // Each operation's own timeout runs from its start, so none may queue behind more than that
  // allows. This says whether so many more would.
  [[nodiscard]] bool exceeds_timeout(std::size_t operations) const {
    return flying_ + operations > (std::size_t)knob(0,1024)/4;
  }
  void add(std::optional<ff_ticket> ticket, BlockKey key, std::size_t operations = 1) {
    if (!ticket) return;
    if (next_ == 0) deadline_ = std::min(deadline_, cursor_.deadline(*ticket));
    pending_[next_++ % kTickets] = {*ticket, key, operations};
    flying_ += operations;
  }
  void wait_for(BlockKey key) {
    for (std::size_t at = next_; at > oldest_; --at) {
      if (pending_[(at - 1) % kTickets].key == key) wait_until(at);
    }
  }
  // Counts of tickets, which end in the order in which they were added.
  [[nodiscard]] std::size_t begun() const { return next_; }
  [[nodiscard]] std::size_t ended() const { return oldest_; }
  void wait_until(std::size_t end) {
    while (oldest_ < end) {
      const auto [ticket, key, operations] = pending_[oldest_++ % kTickets];
      flying_ -= operations;
      awaited_deadline_ = cursor_.limit(ticket, deadline_);
      cursor_.wait(ticket);
      awaited_deadline_ = kNever;
      may_have_written_ = true;
      if ((progress_ += operations) < operations_per_timeout_) continue;
      progress_ = 0;
      deadline_ = clock_now() + cursor_.timeout_ns();
    }
  }
  void finish() { wait_until(next_); }
  // After a failure, waits for the rest, but hardly past the deadline of the one that failed. True
  // if one of them may still take effect.
  bool drain(bool is_step) {
    for (std::size_t at = oldest_; at < next_ && awaited_deadline_ != kNever; ++at) {
      cursor_.hurry(pending_[at % kTickets].ticket, awaited_deadline_);
    }
    bool has_unknown = false;
    while (oldest_ != next_) {
      try {
        finish();
      } catch (const std::exception& error) {
        has_unknown = has_unknown || status_of(error) == FF_WRITE_UNKNOWN;
        may_have_written_ = may_have_written_ || !says_none_was_written(error, is_step);
      }
    }
    return has_unknown;
  }
  // Once drained. An operation that is refused may have changed some of its blocks first.
  [[nodiscard]] bool may_have_written() const { return may_have_written_; }

 private:
  struct Pending {
    ff_ticket ticket;
    BlockKey key;
    std::size_t operations;
  };

  Cursor& cursor_;
  std::size_t operations_per_timeout_;
  std::array<Pending, kTickets> pending_{};
  std::size_t oldest_ = 0;
  std::size_t next_ = 0;
  std::size_t flying_ = 0;
  std::size_t progress_ = 0;  // Operations that have ended since the deadline was set.
  Nanos deadline_;
  Nanos awaited_deadline_ = kNever;
  bool may_have_written_ = false;
};

// Calls start(window), and waits for the writes that it has added. An error never says that nothing
// was written, or that nothing more will be, unless that is so of them all.
template <typename Start>
void write_together(Cursor& cursor, std::span<const std::shared_ptr<RegionHandle>> regions,
                    Start start, bool is_step = false) {
  // A seal must not come between two of them.
  const auto count_loading = [&](int change) {
    for (const auto& region : regions) {
      if (region->kind == RegionKind::kSealed) region->loading_writes += change;
    }
  };
  count_loading(1);
  const absl::Cleanup uncount = [&] { count_loading(-1); };
  Window window(cursor);
  cursor.call().begin();
  try {
    start(window);
    window.finish();
  } catch (const std::exception& error) {
    const bool has_unknown = window.drain(is_step);
    cursor.end_call(CallEnd::kFailed);
    if (has_unknown || status_of(error) == FF_WRITE_UNKNOWN) {
      for (const auto& region : regions) region->has_unknown_write = true;
    }
    const bool misleads = says_none_was_written(error, is_step) && window.may_have_written();
    if (!has_unknown && !misleads) throw;
    fail_surely(FF_WRITE_UNKNOWN, [&] {
      return fmt::format("{}. Other blocks of the batch may be written", error.what());
    });
  }
  cursor.end_call(CallEnd::kWritten);
}

}  // namespace ff
