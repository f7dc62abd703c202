// Requests that wait at servers: enough of them to keep a share, and never answered all at once.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "link/admission/allowances.h"
#include "link/gates.h"

namespace ff {
namespace {

RigOptions three_nodes(double gbps, std::size_t servers) {
  return {.servers = servers,
          .nodes = 3,
          .wire_gbps = gbps,
          .server_link = {gbps},
          .node_link = {gbps},
          .delay_ns = 25 * kMicrosecond,
          .patience_ns = kUseWindow};
}

class HeldRequests : public testing::TestWithParam<double> {};

INSTANTIATE_TEST_SUITE_P(Gbps, HeldRequests, testing::Values(2, 25));

TEST_P(HeldRequests, DoNotBuryTheirNodeWhenARivalRests) {
  const auto play = [](LinkRig& rig, bool prefetches) {
    rig.set_weights({{1, 2}});
    std::vector<JobId> rivals;
    for (const std::size_t server : {0, 1}) {
      rig.add_job({0, 0, 1, prefetches, server});
      rivals.push_back(rig.add_job({1, 1 + server, 1, false, server}));
    }
    rig.start_probe(0, static_cast<Nanos>(660 * kMicrosecond / GetParam()));
    for (int phase = 0; phase < 10; ++phase) {
      for (const JobId rival : rivals) rig.set_active(rival, prefetches && phase % 2 == 0);
      rig.run_for((phase % 2 == 0 ? 140 : 60) * kMillisecond);
    }
    return rig.take_waits();
  };
  LinkRig loaded(three_nodes(GetParam(), 2));
  LinkRig idle(three_nodes(GetParam(), 2));
  const std::vector<Nanos> on = play(loaded, true);
  const std::vector<Nanos> off = play(idle, false);
  std::cout << "p99, p99.9, longest: " << ratio_at(0.99, on, off) << ", "
            << ratio_at(0.999, on, off) << ", " << on.back()
            << " ns; full: " << loaded.utilization(kSecond, 2 * GetParam()) << '\n';
  EXPECT_LE(ratio_at(0.99, on, off), 1.5);
  // While the rival rests, one node's link is all that two servers can fill.
  EXPECT_GE(loaded.utilization(kSecond, 2 * GetParam()), 0.8);
}

// A server whose link is free only in moments must send far faster in those than on average.
TEST(Allowances, FavourTheServerThatHoldsTheMostAndLeaveTheOthersRoom) {
  constexpr double kLinkBytesPerNs = 3;
  constexpr ServerId kServers = 25;
  Allowances allowances;
  Nanos now = kSecond;
  for (std::size_t step = 0; step < 4000; ++step) {
    now += 10 * kMicrosecond;
    const auto server = static_cast<ServerId>(step % 2 == 0 ? 0 : 1 + step / 2 % (kServers - 1));
    allowances.add({.waited_ns = (server == 0 ? 10 : 1) * kMillisecond, .server = server},
                   kLinkBytesPerNs, now);
  }
  EXPECT_GT(allowances.of(0, now), kLinkBytesPerNs / 4);
  double all = 0;
  for (ServerId server = 0; server < kServers; ++server) {
    EXPECT_GT(allowances.of(server, now), 0.7 * kLinkBytesPerNs / kServers);
    all += allowances.of(server, now);
  }
  EXPECT_NEAR(all, kLinkBytesPerNs, 0.01);
}

// The heavy tenant's only node comes this late, 20 times a second.
void expect_shares_beside_a_light_flooder(double gbps, Nanos late_ns) {
  LinkRig rig(three_nodes(gbps, 1));
  rig.set_weights({{0, 100}, {1, 1}});
  rig.add_job({0, 0, 1});
  rig.add_job({1, 1, 0.15});
  const Nanos start = rig.now();
  for (int round = 0; round < 30; ++round) {
    rig.run_for(50 * kMillisecond);
    rig.make_late(0, late_ns);
  }
  EXPECT_LE(rig.ledger({{0, 100}, {1, 1}}).errors(start + 300 * kMillisecond).promised, 0.1);
  EXPECT_GE(rig.utilization(kSecond, gbps), 0.95);
}

TEST_P(HeldRequests, KeepALightFlooderFromTheMomentsThatANodeComesLate) {
  expect_shares_beside_a_light_flooder(GetParam(), 2 * kMillisecond);
}

TEST(Shares, HoldThroughStallsThatOutlastTheHeldRequests) {
  expect_shares_beside_a_light_flooder(2, 30 * kMillisecond);
}

// A heavy tenant on node 0 and a flooder on node 1, with nothing yet gone wrong.
class HeavyAndLight : public testing::Test {
 protected:
  static constexpr double kGbps = 2;

  void SetUp() override {
    rig_.set_weights({{0, 100}, {1, 1}});
    rig_.add_job({1, 1, 0.15});
    rig_.run_for(1500 * kMillisecond);
  }

  // Returns the worst share error in any second around it.
  double stall_heavy_node(Nanos period) {
    const Nanos from = rig_.now() - kSecond;
    rig_.make_late(0, period);
    rig_.delay_echoes(0, kNever);
    rig_.run_for(period);
    rig_.delay_echoes(0, 0);
    rig_.run_for(kSecond);
    return rig_.ledger({{0, 100}, {1, 1}}).errors(from).promised;
  }

  LinkRig rig_{three_nodes(kGbps, 1)};
  JobId heavy_ = rig_.add_job({0, 0, 1});
};

TEST_F(HeavyAndLight, KeepTheirSharesThroughAFirstStall) {
  EXPECT_LE(stall_heavy_node(40 * kMillisecond), 0.1);
  EXPECT_GE(rig_.utilization(1100 * kMillisecond, kGbps), 0.93);
}

TEST_F(HeavyAndLight, KeepTheirSharesThroughALongStall) {
  expect_known_issue([&] { EXPECT_LE(stall_heavy_node(150 * kMillisecond), 0.1); });
}

TEST_F(HeavyAndLight, LeaveNoIdleLinkWhenOneFinishes) {
  rig_.set_active(heavy_, false);
  rig_.run_for(100 * kMillisecond);
  EXPECT_GE(rig_.utilization(100 * kMillisecond, kGbps), 0.9);
}

TEST_F(HeavyAndLight, WaitOnlyBrieflyForANodeThatStaysSilent) {
  rig_.make_late(0, 10 * kSecond);
  rig_.delay_echoes(0, kNever);
  rig_.run_for(200 * kMillisecond);
  EXPECT_GE(rig_.utilization(90 * kMillisecond, kGbps), 0.9);
}

}  // namespace
}  // namespace ff
