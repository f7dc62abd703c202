// An attached job, with a cursor for each thread that uses it.
#pragma once

#include "client/cursor.h"

namespace ff {

void set_thread_stream(std::uint32_t stream);

// Thread-safe.
class ClientJob {
 public:
  static constexpr std::uint32_t kMaxThreads = 1 << 14;  // In a process, over all its jobs.

  explicit ClientJob(const ff_job_options& options)
      : agent_(options), trace_(TraceRecorder::from_environment()) {}

  // The calling thread's. One that an ended thread leaves behind goes to a later thread.
  Cursor& cursor();
  Attachment& agent() { return agent_; }
  ff_job_stats stats();

 private:
  Cursor& add_cursor(std::uint32_t thread);
  Cursor& inherit_cursor(std::uint32_t thread);
  std::vector<const Cursor*> all_cursors();

  Attachment agent_;
  std::unique_ptr<TraceRecorder> trace_;
  std::array<Cursor*, kMaxThreads> by_thread_{};
  std::mutex mutex_;
  std::vector<std::unique_ptr<Cursor>> cursors_;  // By channel.
};

}  // namespace ff
