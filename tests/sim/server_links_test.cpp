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
    has_reported_ |= std::holds_alternative<Usage>(message);
  }
  WireLoad wire(Nanos /*now*/) override { return {}; }

  // How long waste waits to be reported, just after another report.
  Nanos delay_ns() {
    links_.note_usage(0, {1, 0, 1}, now_);
    links_.report_usage_if_stale(0, now_);
    const Nanos began = now_;
    has_reported_ = false;
    links_.note_usage(0, {1, 0, 1}, now_);
    while (!has_reported_ && links_.next_due() != kNever) links_.advance(now_ = links_.next_due());
    return has_reported_ ? now_ - began : kNever;
  }

  const Timing timing_ = Timing{}.slowed(100);
  MapFollower maps_{*this, {}, timing_.retry_ns};
  LeaseTable leases_{};
  ServerLinks links_{0, *this, maps_, leases_, timing_};
  Nanos now_ = kSecond;
  bool has_reported_ = false;
};

TEST_F(UsageReports, GoAtOnceToAServerThatKeepsRequestsWaiting) {
  links_[0].fetches = 1;
  links_[0].queueing_until = kNever;
  EXPECT_LT(delay_ns(), 5 * kMillisecond);
}

TEST_F(UsageReports, GoOnceAHeartbeatToAServerThatHoldsNoRequest) {
  EXPECT_EQ(delay_ns() / timing_.heartbeat_ns, 1);
}

}  // namespace
}  // namespace ff
