#include "agent/server_links.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

class UsageReports : public testing::Test, public Network {
 protected:
  UsageReports() {
    maps_.adopt(std::make_shared<ClusterMap>(ClusterMap{.epoch = 1, .servers = {{}}}));
    links_.on_map();
    links_.link(0, now_);
  }

  LinkId connect(const std::string& /*address*/) override { return 1; }
  void close(LinkId /*link*/) override {}
  void send(LinkId /*link*/, Lane /*lane*/, const Message& message) override {
    reports_ += std::holds_alternative<Usage>(message) ? 1 : 0;
    renewals_ += std::holds_alternative<Renew>(message) ? 1 : 0;
  }
  WireLoad wire(Nanos /*now*/) override { return {}; }

  // How long waste waits to be reported, just after another report.
  Nanos delay_ns() {
    links_.note_usage(0, {1, 0, 1}, now_);
    links_.report_usage_if_stale(0, now_);
    const Nanos began = now_;
    reports_ = 0;
    links_.note_usage(0, {1, 0, 1}, now_);
    while (reports_ == 0 && links_.next_due() != kNever) links_.advance(now_ = links_.next_due());
    return reports_ != 0 ? now_ - began : kNever;
  }

  const Timing timing_ = Timing{}.slowed(100);
  MapFollower maps_{*this, {}, timing_.retry_ns};
  LeaseTable leases_{};
  IoWorkers io_workers_{IoWorkers::Options{}};
  ServerLinks links_{0, *this, maps_, leases_, io_workers_, timing_, [] { return 0; }};
  Nanos now_ = kSecond;
  std::size_t reports_ = 0;
  std::size_t renewals_ = 0;
};

using Renewals = UsageReports;

TEST_F(Renewals, KeepUpWithAServerWhoseLeaseIsShorterThanTheAgents) {
  const ServerEntry server{.incarnation = 1, .up = true, .lease_ns = kSecond};
  maps_.adopt(std::make_shared<ClusterMap>(ClusterMap{.epoch = 2, .servers = {server}}));
  links_.on_map();
  links_.set_uses(std::array{ServerUse::kLease}, now_);
  links_.set_needs(true, true, now_);
  renewals_ = 0;
  for (const Nanos end = now_ + 10 * kSecond; now_ < end;) links_.advance(now_ = links_.next_due());
  EXPECT_GE(renewals_, 30);
}

TEST_F(UsageReports, GoAtOnceToAServerThatKeepsRequestsWaiting) {
  links_[0].fetches = 1;
  leases_.routes.servers[0].queueing_until = kNever;
  EXPECT_LT(delay_ns(), 5 * kMillisecond);
}

TEST_F(UsageReports, GoOnceAHeartbeatToAServerThatHoldsNoRequest) {
  EXPECT_EQ(delay_ns() / timing_.heartbeat_ns, 1);
}

TEST_F(UsageReports, ToManyServersGoAFewAtATime) {
  constexpr ServerId kServers = 120;
  maps_.adopt(std::make_shared<ClusterMap>(
      ClusterMap{.epoch = 2, .servers = std::vector<ServerEntry>(kServers)}));
  links_.on_map();
  const Nanos began = now_ += timing_.heartbeat_ns;
  for (ServerId server = 0; server < kServers; ++server) {
    links_.link(server, now_);
    links_.note_usage(server, {1, 0, 1}, now_);
  }
  while (links_.next_due() != kNever) {
    const std::size_t before = reports_;
    links_.advance(now_ = links_.next_due());
    EXPECT_LE(reports_ - before, 2);
  }
  EXPECT_EQ(reports_, kServers);
  EXPECT_LT(now_ - began, 60 * kMillisecond);
}

}  // namespace
}  // namespace ff
