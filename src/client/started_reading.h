// A read of rows that goes on after its call has returned. The process's prefetch thread drives it,
// until a thread of the program comes to wait for it.
#pragma once

#include <exception>

#include "client/call_counts.h"
#include "client/row_call.h"

namespace ff {

// What one process's started readings count together.
struct ReadingTally {
  std::atomic<std::uint64_t> misses = 0;  // Of those that had to be waited for.
  std::atomic<std::uint64_t> begun = 0;
  std::atomic<std::uint64_t> ended = 0;  // Of those that had begun.
  // One has been hurried or cancelled, which may be far behind in the prefetch thread's line.
  std::atomic<bool> is_out_of_order = false;
};

// Thread-safe.
class StartedReading final : private ReadingDriver {
 public:
  // The link and the tally must last to its end.
  StartedReading(AgentLink& link, std::shared_ptr<Attachment> agent, ReadingTally& tally)
      : link_(link), tally_(tally), first_agent_(std::move(agent)) {}
  // Before anything else. The ids are copied.
  void add(const RowPart& part, const std::shared_ptr<RegionHandle>& region);

  // Makes it demand.
  void hurry() noexcept;
  // False if it has not ended by then. Throws its error, if it has failed.
  bool await(Nanos until);
  // Its output is not touched after this. Those that ask later are told the reason.
  void cancel(const char* reason) noexcept;

  // For the prefetch thread. It does nothing while another thread waits.
  std::optional<ReadSite::Pause> step(std::shared_ptr<Attachment>& agent) noexcept;
  [[nodiscard]] bool has_waiters() const { return waiters_ != 0; }
  [[nodiscard]] bool is_hurried() const { return is_hurried_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  Nanos now() override;
  bool may_hit() override;
  std::size_t screen(const LookedUp& looked_up, std::span<std::uint16_t> missed) override;

  // These need the mutex.
  bool has_its_turn();
  RowCall& call();
  bool drive(std::unique_lock<std::mutex>& lock, Nanos until);
  void end(std::exception_ptr error) noexcept;
  void note_prefetched() noexcept;
  void settle(bool is_used) noexcept;

  AgentLink& link_;
  ReadingTally& tally_;
  std::atomic<std::uint32_t> waiters_ = 0;
  std::atomic<bool> is_hurried_ = false;
  std::atomic<bool> has_ended_ = false;

  std::mutex mutex_;
  std::shared_ptr<Attachment> first_agent_;
  std::vector<OwnedPart> owned_;
  std::vector<RowPart> parts_;
  std::vector<const RegionHandle*> handles_;
  std::size_t ranges_ = 0;
  // While it waits for its turn: how many had ended at the last look, and when it stops waiting.
  std::optional<std::uint64_t> seen_ended_;
  Nanos turn_by_ = kNever;
  ReadPatience patience_;
  std::unique_ptr<RowCall> call_;  // From its first step to its end.
  SinkOf<CopyRows> sink_;
  std::exception_ptr error_;
  const char* cancelled_because_ = nullptr;
  // It may be used only while `counted_at_` lives.
  CallCounts counts_;
  std::weak_ptr<Attachment> counted_at_;
  // What came as a prefetch, until it is known whether anybody wanted it.
  std::weak_ptr<Attachment> prefetched_at_;
  std::size_t prefetched_bytes_ = 0;
};

}  // namespace ff
