// An agent's demand thread that is paused after it has taken the lock, while requests arrive.
#include "agent_daemon/demand_source.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/clock.h"
#include "stub_host.h"

namespace ff {
namespace {

// The lock was taken a second ago, by the time that it hands out.
class PausedAgent : public testing::Test, public StubHost {
 protected:
  static constexpr LinkId kServer = kOnlyLink;
  static constexpr BlockKey kKey{1, 0};
  static constexpr Nanos kPauseNs = kSecond;

  PausedAgent() {
    job_->meter = &meter_;
    job_->planner_source = &planner_;
    job_->state = &agent_.attach(1, job_->make_cache(true), *job_);
    channels_.rings().channels_used = 1;
    demand_.add(job_);
    receive(MapUpdate{
        std::make_shared<ClusterMap>(ClusterMap{.epoch = 1,
                                                .copies = 1,
                                                .servers = {{.incarnation = 5, .up = true}},
                                                .shards = {{.epoch = 1, .primary = 0}},
                                                .voters = {5}})});
    agent_.open(*job_->state, {.id = kKey.region, .size_bytes = kBlockBytes, .writable = true},
                locked_at_);
    receive(Grant{static_cast<std::uint64_t>(locked_at_), 5, kPauseNs / 2, 1});
  }

  void receive(const Message& message) {
    agent_.on_message(kServer, Lane::kDemand, message, locked_at_);
  }
  void request(RequestKind kind, BlockKey key, std::uint32_t ticket) {
    channel_.tickets[ticket] = FF_PENDING;
    RequestRecord& record = channel_.requests[0];
    record.ticket = ticket;
    record.key = key.bits();
    record.kind = kind;
    record.crc = checksum(key, channel_.blocks[ticket]);
    channel_.write_ends[ticket] = kNever;
    record.position = 1;
    ASSERT_TRUE(demand_.poll(locked_at_));
  }

  const Nanos locked_at_ = clock_now() - kPauseNs;
  const std::unique_ptr<LeaseTable> leases_ = std::make_unique<LeaseTable>();
  Allowance allowance_{1 << 20, 1};
  TenantMeter meter_;
  const std::shared_ptr<AttachedJob> job_ = std::make_shared<AttachedJob>(
      AttachCall{.cache_blocks = 16, .timeout_ms = kPauseNs / 2 / kMillisecond}, Staff{},
      std::make_unique<MemoryCharge>(allowance_, allowance_, 1));
  ChannelTable channels_{job_->ring_file.get()};
  Channel& channel_ = channels_[0];
  Agent agent_{{}, *this, *leases_};
  PlannerSource planner_{*this, agent_, 0};
  DemandSource demand_{*this, agent_};

 private:
  Nanos enter() override { return locked_at_; }
  void send(LinkId /*link*/, Lane /*lane*/, const Message& /*message*/) override {}
  void leave() override {}
};

TEST_F(PausedAgent, GivesARequestItsWholeTimeout) {
  request(RequestKind::kWrite, kKey, 0);
  agent_.advance(Lane::kDemand, locked_at_ + kPauseNs + kPauseNs / 4);
  EXPECT_EQ(channel_.tickets[0], FF_PENDING);
}

}  // namespace
}  // namespace ff
