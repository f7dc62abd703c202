// An agent with one job, whose threads the test plays.
#pragma once

#include <gtest/gtest.h>

#include "agent_daemon/planner_source.h"
#include "agent_daemon/write_source.h"
#include "base/clock.h"
#include "stub_host.h"

namespace ff {

// The lock was taken a second ago, by the time that it hands out.
class AttachedAgent : public testing::Test, public StubHost {
 protected:
  static constexpr LinkId kServer = kOnlyLink;
  static constexpr BlockKey kKey{1, 0};
  static constexpr std::uint64_t kRegionBlocks = 4096;
  static constexpr Nanos kPauseNs = kSecond;

  AttachedAgent() {
    job_->meter = &meter_;
    job_->planner_source = &planner_;
    job_->state = &agent_.attach(1, job_->make_cache(true), *job_);
    channels_.rings().channels_used = 1;
    demand_.add(job_);
    planner_.add(job_);
    receive(MapUpdate{
        std::make_shared<ClusterMap>(ClusterMap{.epoch = 1,
                                                .copies = 1,
                                                .servers = {{.incarnation = 5, .up = true}},
                                                .shards = {{.epoch = 1, .primary = 0}},
                                                .voters = {5}})});
    agent_.open(*job_->state,
                {.id = kKey.region, .size_bytes = kRegionBlocks * kBlockBytes, .writable = true},
                locked_at_);
    receive(Grant{static_cast<std::uint64_t>(locked_at_), 5, kPauseNs / 2, 1});
  }

  void receive(const Message& message) {
    agent_.on_message(kServer, Lane::kDemand, message, locked_at_);
  }

  const Nanos locked_at_ = clock_now() - kPauseNs;
  const std::unique_ptr<LeaseTable> leases_ = std::make_unique<LeaseTable>();
  Allowance allowance_{1 << 20, 1};
  TenantMeter meter_;
  const std::shared_ptr<AttachedJob> job_ = std::make_shared<AttachedJob>(
      AttachCall{.cache_blocks = 16, .timeout_ms = kPauseNs / 2 / kMillisecond}, WorkerCounts{},
      std::make_unique<MemoryCharge>(allowance_, allowance_, 1));
  ChannelTable channels_{job_->ring_file.get()};
  Channel& channel_ = channels_[0];
  Agent agent_{{}, *this, *leases_};
  PlannerSource planner_{*this, agent_, 0};
  WriteSource demand_{*this, agent_};

 private:
  Nanos enter() override { return locked_at_; }
  void send(LinkId /*link*/, Lane /*lane*/, const Message& /*message*/) override {}
  void leave() override {}
};

}  // namespace ff
