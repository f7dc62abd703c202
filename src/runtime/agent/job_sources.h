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
  virtual void add(const std::shared_ptr<AttachedJob>& job);
  virtual bool remove(const std::shared_ptr<AttachedJob>& job);
  [[nodiscard]] std::size_t size();

 protected:
  JobSource(Host& host, Host::Thread thread);

  // In order of id.
  const std::vector<std::shared_ptr<AttachedJob>>& jobs();
  [[nodiscard]] Host& host() const { return host_; }
  [[nodiscard]] Host::Thread thread() const { return thread_; }

 private:
  Host& host_;
  const Host::Thread thread_;
  std::vector<std::shared_ptr<AttachedJob>> served_;  // The thread's copy of members_.
  std::atomic<bool> has_changed_ = false;
  std::mutex mutex_;
  std::vector<std::shared_ptr<AttachedJob>> members_;
};

// One that reads a ring of each job, and that the job wakes with a doorbell.
class RingSource : public JobSource {
 public:
  void add(const std::shared_ptr<AttachedJob>& job) final;
  bool remove(const std::shared_ptr<AttachedJob>& job) final;
  void wake_if_asleep();

  void after_sleep() final { mark_asleep(false); }

 protected:
  using Bell = const FileDescriptor AttachedJob::*;
  using Flag = std::atomic<std::uint32_t> JobRings::*;

  RingSource(Host& host, Agent& agent, Host::Thread thread, Bell bell, Flag flag)
      : JobSource(host, thread), agent_(agent), bell_(bell), flag_(flag) {}

  void mark_asleep(bool asleep);
  [[nodiscard]] Agent& agent() const { return agent_; }

 private:
  Agent& agent_;
  const Bell bell_;
  const Flag flag_;
  alignas(kCacheLine) std::atomic<bool> is_asleep_ = false;
};

// Takes in the blocks that have landed, feeds accesses to eviction and the predictors, and queues
// guesses and hints.
class PlannerSource final : public RingSource {
 public:
  PlannerSource(Host& host, Agent& agent, Host::Thread thread)
      : RingSource(host, agent, thread, &AttachedJob::planner_bell, &JobRings::planner_asleep) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  // Each takes one short step, and returns false if it had nothing to do.
  bool take_landings(AttachedJob& job);
  bool plan(AttachedJob& job, Nanos now);
  bool request_planned(AttachedJob& job);

  alignas(kCacheLine) RingEvents events_;
  std::vector<IndexLink> links_;
  std::size_t turn_ = 0;  // The job that was looked at last.
  Nanos last_event_ = 0;
  Nanos miss_ns_ = 0;
};

using Planners = std::vector<std::unique_ptr<PlannerSource>>;

// Stores the blocks that a bulk thread receives in their jobs' landing rings.
class LandingSource final : public JobSource {
 public:
  LandingSource(Host& host, Host::Thread thread, const Planners& planners)
      : JobSource(host, thread), planners_(planners) {}

  bool take(LinkId link, const Data& data) override;
  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override { return has_taken_ ? now : kNever; }
  void after_sleep() override {}

 private:
  const Planners& planners_;
  bool has_taken_ = false;  // The planners may not know yet.
};

// Starts the jobs' reads and writes, on the demand thread.
class DemandSource final : public RingSource {
 public:
  DemandSource(Host& host, Agent& agent, const Planners& planners)
      : RingSource(host, agent, 0, &AttachedJob::demand_bell, &JobRings::demand_asleep),
        planners_(planners) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  const Planners& planners_;
};

}  // namespace ff
