// What the agent's sources of work have in common.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "agent_daemon/attached_job.h"
#include "net/host.h"

namespace ff {

// A source that serves a changing set of jobs from one of the host's threads.
class JobSource : public WorkSource {
 public:
  using JobPtr = std::shared_ptr<AttachedJob>;

  // Thread-safe. A removed job is let go of on the thread's next turn.
  virtual void add(const JobPtr& job) { post({Change::kAdd, job}); }
  virtual void remove(const JobPtr& job) { post({Change::kRemove, job}); }
  // Thread-safe. Returns once the thread has begun a new turn.
  void await_turn(const JobPtr& job);
  [[nodiscard]] bool serves_programs() const override { return true; }

 protected:
  struct Change {
    enum Kind : std::uint8_t { kAdd, kRemove, kRouse };
    Kind kind;
    JobPtr job;
  };

  JobSource(Host& host, Host::Thread thread);

  void post(Change change);
  // On its own thread: calls apply for each change that was posted.
  void take_changes();
  virtual void apply(const Change& change) = 0;
  [[nodiscard]] Host& host() const { return host_; }
  [[nodiscard]] Host::Thread thread() const { return thread_; }

 private:
  Host& host_;
  const Host::Thread thread_;
  std::atomic<bool> has_changes_ = false;
  std::mutex mutex_;
  std::vector<Change> changes_;
};

// One that reads a ring of each job. It polls only the jobs that have lately had work. The others
// are *parked*: they cost nothing until they ring their doorbell.
class RingSource : public JobSource {
 public:
  void add(const JobPtr& job) final;
  void remove(const JobPtr& job) final;
  [[nodiscard]] std::size_t size() const { return size_; }
  // Thread-safe. Call it after a fence that follows giving the job work. It does nothing while the
  // thread is polling that job.
  void wake_for(const JobPtr& job);

  void after_sleep() final { mark_asleep(false); }
  void on_bell(int fd) final;

 protected:
  struct Served {
    JobPtr job;
    bool has_worked = true;  // Since the last look for jobs to park.
  };
  using BellOf = Bell AttachedJob::*;

  RingSource(Host& host, Agent& agent, Host::Thread thread, BellOf bell)
      : JobSource(host, thread), agent_(agent), bell_(bell) {}

  // Those that are not parked. The list changes only in this call, and between polls.
  std::span<Served> awake(Nanos now);
  // Tells them to ring, and returns them.
  std::span<Served> fall_asleep();
  [[nodiscard]] virtual bool has_work(AttachedJob& job) const = 0;
  [[nodiscard]] Agent& agent() const { return agent_; }

 private:
  void apply(const Change& change) final;
  void rouse(int bell_fd);
  bool park(const JobPtr& job);
  void mark_asleep(bool asleep);

  Agent& agent_;
  const BellOf bell_;
  std::vector<Served> awake_;
  absl::flat_hash_map<int, JobPtr> parked_;  // By doorbell.
  Nanos next_parking_ = 0;
  std::atomic<std::size_t> size_ = 0;
  alignas(kCacheLine) std::atomic<bool> is_asleep_ = false;
};

}  // namespace ff
