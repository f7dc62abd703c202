// A process's RowHints on its present agent. The prefetch thread drives them, and so does a thread
// whose read needs rows that they are bringing.
#pragma once

#include "client/read_site.h"
#include "reading/row_hints.h"

namespace ff {

// Thread-safe.
class HintDriver {
 public:
  HintDriver(AgentLink& link, std::shared_ptr<Attachment> agent)
      : site_(link, std::move(agent)), hints_(inbox_, site_.request_buffer()) {}

  [[nodiscard]] HintInbox& inbox() { return inbox_; }
  // For the prefetch thread, while the inbox has unfinished hints.
  std::optional<ReadSite::Pause> step(std::shared_ptr<Attachment>& agent) noexcept;
  // Returns once those rows are in the cache, or are better asked for again.
  void overtake(const Overtaking& read) noexcept;

 private:
  // Needs the mutex. Hints that meet an error or a new agent are dropped.
  std::optional<ReadSite::Pause> try_step(absl::FunctionRef<Nanos(LeaseClock)> advance) noexcept;

  HintInbox inbox_;
  std::atomic<std::uint32_t> arriving_readers_ = 0;  // They get the mutex first.
  std::mutex mutex_;
  ReadSite site_;
  RowHints hints_;
};

}  // namespace ff
