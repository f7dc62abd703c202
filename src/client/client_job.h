// A job as one process has it, with a cursor for each thread that uses it.
#pragma once

#include "client/cursor.h"
#include "client/index_hints.h"
#include "predict/columns.h"

namespace ff {

void set_thread_stream(std::uint32_t stream);

// Thread-safe, but for `inherit`.
class ClientJob {
 public:
  explicit ClientJob(JobIdentity identity);
  ClientJob(const ClientJob&) = delete;
  ClientJob& operator=(const ClientJob&) = delete;
  ~ClientJob();

  // In a forked child. Until then, `link`, `cursor` and `stats` throw there.
  void inherit();

  [[nodiscard]] const std::string& token() const { return token_; }
  [[nodiscard]] Nanos call_deadline() const;
  AgentLink& link();
  IndexHints& indexes();
  ColumnReadahead& columns();
  std::shared_ptr<RegionHandle> open_cached(const std::string& name);
  // The calling thread's, which goes with it.
  Cursor& cursor();
  // Brings the handles up to date on the writes that ended threads did not wait for.
  void settle_ended_threads();
  void close(RegionHandle& handle, Nanos deadline);
  void end_many_closes(Nanos deadline);
  ff_job_stats stats();
  std::uint64_t demand_reads();
  std::uint64_t wait_ns();
  // The agent has then counted all of this process's accesses so far.
  JobReply ask_after_events(JobVerb verb);

 private:
  struct Local;

  Local& local();

  std::uint32_t forks_;  // Of the process to which `local_` belongs.
  std::unique_ptr<Local> local_;
  std::string token_;
};

}  // namespace ff
