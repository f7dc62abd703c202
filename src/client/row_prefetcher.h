// What one process reads ahead for a job: its hinted rows, and its started readings.
//
// A thread of the library's does all their work, so a hint costs its caller little more than a copy
// of its ids. A read takes none of that thread's locks, unless it needs rows that it is bringing.
#pragma once

#include <list>

#include "client/hint_driver.h"
#include "client/lazy_thread.h"
#include "client/started_reading.h"

namespace ff {

// Thread-safe.
class RowPrefetcher {
 public:
  explicit RowPrefetcher(AgentLink& link) : link_(link) {}
  RowPrefetcher(const RowPrefetcher&) = delete;
  RowPrefetcher& operator=(const RowPrefetcher&) = delete;
  ~RowPrefetcher();

  // `wake` must follow these two.
  void hint(const std::shared_ptr<Attachment>& agent, const RowPart& part,
            const std::shared_ptr<RegionHandle>& region);
  void start(std::shared_ptr<StartedReading> reading);
  void wake() noexcept { thread_.wake(); }
  [[nodiscard]] ReadingTally& tally() { return tally_; }

  // Comes before a read. Hints that it has caught up with become demand, or are dropped.
  void overtake(std::span<const RowPart> read, const AgentView& agent) {
    HintDriver* const hints = hints_.load(std::memory_order_acquire);
    if (hints == nullptr || !hints->inbox().has_unfinished()) return;
    if (const auto found = hints->inbox().compare(read, agent)) hints->overtake(*found);
  }

 private:
  using Readings = std::list<std::shared_ptr<StartedReading>>;

  // Those that have ended too, so that they are let go.
  void put_hurried_first();
  // False if there is nothing to do.
  bool work();

  AgentLink& link_;
  std::atomic<HintDriver*> hints_ = nullptr;  // From the first hint on.
  ReadingTally tally_;
  std::mutex mutex_;
  Readings new_readings_;  // The mutex guards it.

  // The thread's own.
  Readings readings_;
  Nanos progress_at_ = 0;
  LazyThread thread_{"ff-prefetch", [this] { return work(); }};
};

}  // namespace ff
