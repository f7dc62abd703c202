// Keeps the operations of one batch in flight together, under one timeout.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "agent/write_outcome.h"
#include "base/clock.h"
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
  // Waits until so many more operations may begin, and returns how many timeouts their ticket
  // needs. Without a server that is one, so none may queue behind more than one allows. If they are
  // all for one server, they may. The window then gives up once its oldest ticket takes too long.
  std::uint32_t admit(std::size_t operations, ServerId server) {
    while (oldest_ != next_ && flying_ + operations > operations_per_timeout_ &&
           !may_queue(operations, server)) {
      wait_until(oldest_ + 1);
    }
    return server == kNoServer ? 1 : next_ - oldest_ + 1;
  }
  void add(std::optional<ff_ticket> ticket, BlockKey key, std::size_t operations = 1,
           ServerId server = kNoServer) {
    if (!ticket) return;
    if (next_ == 0) deadline_ = std::min(deadline_, cursor_.deadline(*ticket));
    pending_[next_++ % kTickets] = {*ticket, key, operations, server};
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
      const auto [ticket, key, operations, server] = pending_[oldest_++ % kTickets];
      // Later tickets then share the path with this one, so more than its own bytes have crossed.
      const bool shares_path = flying_ > operations_per_timeout_;
      flying_ -= operations;
      awaited_deadline_ = cursor_.limit(ticket, deadline_);
      cursor_.wait(ticket);
      awaited_deadline_ = kNever;
      may_have_written_ = true;
      if ((progress_ += operations) < operations_per_timeout_ && !shares_path) continue;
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
    ServerId server;  // That they are all for, or else kNoServer.
  };

  // Whether each ticket would still end within a timeout of the one before it, on a path that
  // carries a timeout's worth and one ticket more. Each server takes its tickets in order, and
  // while it takes one, each of the others may take as many bytes of later ones.
  [[nodiscard]] bool may_queue(std::size_t operations, ServerId server) const {
    absl::flat_hash_map<ServerId, std::size_t> queued{{server, operations}};
    std::size_t longest = operations;
    for (std::size_t at = oldest_; at < next_; ++at) {
      const Pending& each = pending_[at % kTickets];
      queued[each.server] += each.operations;
      longest = std::max(longest, each.operations);
    }
    std::size_t together = 0;
    for (const auto& [each, own] : queued) together += std::min(own, longest);
    return !queued.contains(kNoServer) && together <= operations_per_timeout_ + longest;
  }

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
