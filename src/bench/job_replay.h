#pragma once

#include <atomic>
#include <optional>

#include "bench/barrier.h"
#include "report/results.h"
#include "workload/policy.h"
#include "workload/read_checker.h"

namespace ff {

// One read or write, as --record keeps it.
struct RecordedAccess {
  enum class Outcome : std::uint8_t { kHit, kDemand, kBatch, kWritten, kWrong, kError };

  Nanos start_ns = 0;
  Nanos end_ns = 0;
  std::int64_t version = -1;  // Written or read. -1 if a read gave none.
  Step step;
  Outcome outcome = Outcome::kHit;
};

struct ReplaySetup {
  std::string directory;
  std::string credential;
  PrefetchPolicy policy;
  std::uint32_t timeout_ms = 0;
  ReadChecker* checker = nullptr;
  Barrier* barrier = nullptr;
  bool own_thread = false;  // It may wait inside the library, since no other job needs the thread.
  bool record = false;
};

// Runs one job through the client library. Think time runs from the return of one call to the start
// of the next, and the checking of reads is done inside it.
class alignas(64) JobReplay {
 public:
  static constexpr Nanos kPollAgain = 0;

  virtual ~JobReplay() = default;

  // The job ends with its last step, or with the first that returns after `stop_ns`.
  void start(Nanos run_start_ns, Nanos stop_ns);
  // Takes a step if one is due. Returns when to call again: a time, kPollAgain, or kNever once the
  // job has ended. Always call it from the same thread.
  virtual Nanos advance() = 0;

  [[nodiscard]] const JobSpec& spec() const { return spec_; }
  // Any thread may call this.
  [[nodiscard]] std::size_t steps_done() const { return position_.load(std::memory_order_relaxed); }

  // These are for after the job has ended.
  [[nodiscard]] JobResult result() const;
  [[nodiscard]] const std::string& first_failure() const { return first_failure_; }
  [[nodiscard]] const std::vector<RecordedAccess>& record() const { return record_; }

 protected:
  using Outcome = RecordedAccess::Outcome;
  struct alignas(64) Block : std::array<std::byte, kBlockBytes> {};

  // Attaches.
  JobReplay(const Scenario& scenario, const JobSpec& spec, ReplaySetup setup);

  // Counts these steps as done, and sets when the next is due.
  virtual void move_on(std::size_t steps) = 0;
  // The part of it that all jobs share. False if the job has ended.
  bool count_steps(std::size_t steps);
  virtual void count_demand(const ff_job_stats& stats, JobResult& result) const = 0;
  // Each is for an access that lasted from began_ns_ to ended_ns_.
  void settle_read(const Step& step, ReadChecker::Version floor, Bytes data, ff_status status,
                   Outcome outcome);
  void settle_write(const Step& step, ReadChecker::Version version, ff_status status);

  const JobSpec& spec_;
  ReplaySetup setup_;
  // These outlive the job, which may still have a read in flight when a run is interrupted.
  std::vector<Block> buffers_{1};
  fairfetch::Job job_;
  Nanos due_ns_ = 0;
  Nanos began_ns_ = 0;  // Of the latest call.
  Nanos ended_ns_ = 0;
  JobResult result_;

 private:
  void note(const Step& step, std::int64_t version, Outcome outcome);

  const Scenario& scenario_;
  std::atomic<std::size_t> position_ = 0;
  Nanos job_start_ns_ = 0;
  Nanos stop_ns_ = kNever;
  Nanos failing_since_ns_ = kNever;
  std::string first_failure_;
  std::vector<RecordedAccess> record_;
};

}  // namespace ff
