// The work that jobs' rings bring to the agent's threads.
#pragma once

#include <mutex>

#include "runtime/agent/attached_job.h"
#include "runtime/host.h"

namespace ff {

// A source that serves a changing set of jobs from one of the host's threads.
class JobSource : public WorkSource {
 public:
  // Thread-safe. A removed job is let go of on the thread's next turn.
  void add(const std::shared_ptr<AttachedJob>& job);
  void remove(const std::shared_ptr<AttachedJob>& job);
  [[nodiscard]] std::size_t size();
  void wake_if_asleep();

  void after_sleep() final { mark_asleep(false); }

 protected:
  using Bell = const FileDescriptor AttachedJob::*;
  using Flag = std::atomic<std::uint32_t> JobRings::*;

  JobSource(Host& host, Agent& agent, Host::Thread thread, Bell bell, Flag flag);

  const std::vector<std::shared_ptr<AttachedJob>>& jobs();
  void mark_asleep(bool asleep);
  [[nodiscard]] Host& host() const { return host_; }
  [[nodiscard]] Agent& agent() const { return agent_; }

 private:
  Host& host_;
  Agent& agent_;
  const Host::Thread thread_;
  const Bell bell_;
  const Flag flag_;
  std::vector<std::shared_ptr<AttachedJob>> served_;  // The thread's copy of members_.
  std::atomic<bool> has_changed_ = false;
  std::atomic<bool> is_asleep_ = false;
  std::mutex mutex_;
  std::vector<std::shared_ptr<AttachedJob>> members_;
};

// Feeds accesses to eviction and the predictors, and queues guesses and hints.
class PlannerSource final : public JobSource {
 public:
  PlannerSource(Host& host, Agent& agent, Host::Thread thread)
      : JobSource(host, agent, thread, &AttachedJob::planner_bell, &JobRings::planner_asleep) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  void plan(AttachedJob& job);

  RingEvents events_;
  std::vector<IndexLink> links_;
  std::size_t turn_ = 0;  // The job that was looked at last.
  Nanos last_event_ = 0;
  Nanos miss_ns_ = 0;
};

// Starts the jobs' reads and writes, on the demand thread.
class DemandSource final : public JobSource {
 public:
  DemandSource(Host& host, Agent& agent,
               const std::vector<std::unique_ptr<PlannerSource>>& planners)
      : JobSource(host, agent, 0, &AttachedJob::demand_bell, &JobRings::demand_asleep),
        planners_(planners) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  const std::vector<std::unique_ptr<PlannerSource>>& planners_;
};

}  // namespace ff
