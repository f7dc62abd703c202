// A hop that keeps dropping to a third of the configured rate, and coming back.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "link/gates.h"

namespace ff {
namespace {

constexpr Path kPath{"", 2, 35 * kMicrosecond, 0, 0, 0.08};
constexpr Nanos kDipNs = 400 * kMillisecond;
constexpr Nanos kGapNs = 800 * kMillisecond;

// Returns how much of the link was used once the dip was over.
double dip(RivalRig& rig) {
  rig.server_hop(0).limit(0.32 * kPath.gbps, 2 * kWireBurstBytes);
  rig.run_for(kDipNs);
  rig.server_hop(0).limit(1.15 * kPath.gbps, 2 * kWireBurstBytes);
  rig.run_for(kGapNs);
  return rig.utilization(kGapNs, kPath.gbps);
}

TEST(Dips, AfterTheFirstMakeAQueueThatIsUnderHalfAsLong) {
  RivalRig rig(kPath);
  rig.run_for(kGapNs);
  dip(rig);
  const Nanos first_ns = rig.take_waits().back();
  for (int round = 0; round < 4; ++round) {
    rig.run_for(2 * kSecond);
    ASSERT_GE(rig.utilization(kGapNs, kPath.gbps), 0.95);
    dip(rig);
    EXPECT_LT(rig.take_waits().back(), first_ns / 2);
  }
}

TEST(Dips, AfterTheFirstAreNotTriedUntilTheyHaveLastedAsLong) {
  Path path = kPath;
  path.jitter_ns = 5 * kMicrosecond;  // With none, every hold is long.
  RivalRig rig(path);
  for (int round = 0; round < 2; ++round) {
    rig.server_hop(0).limit(2 * path.gbps, kWireBurstBytes);
    rig.run_for(2 * kSecond);
    rig.server_hop(0).limit(0.32 * path.gbps, kWireBurstBytes);
    rig.run_for(round == 0 ? kDipNs : 20 * kMillisecond);
  }
  rig.server_hop(0).limit(2 * path.gbps, kWireBurstBytes);  // So a try would get through.
  rig.run_for(kDipNs / 2);
  EXPECT_LT(rig.utilization(kDipNs / 2, path.gbps), 0.34);
  rig.run_for(2 * kGapNs);
  EXPECT_GT(rig.utilization(kDipNs / 4, path.gbps), 0.95);
}

TEST(Dips, OnANarrowPathKeepP99AtTwelveOtherSeeds) {
  for (std::uint64_t seed = 2; seed < 14; ++seed) {
    for (const double burst_bytes : {Trial().burst_bytes, 0.0})
      EXPECT_LE(judge({kPaths.back(), Hop::kDrops, burst_bytes, seed}).p99_ratio, 1.5) << seed;
  }
}

// See journal/bugs/tries-overshoot-a-slow-hop.md.
TEST(Dips, OnANarrowPathKeepP99AtAHundredSeeds) {
  expect_known_issue([] {
    for (std::uint64_t seed = 14; seed <= 100; ++seed)
      ASSERT_LE(judge({kPaths.back(), Hop::kSlow, Trial().burst_bytes, seed}).p99_ratio, 1.5)
          << seed;
  });
}

TEST(Dips, LeaveBatchesAQuarterOfTheConfiguredRateWhateverLimitRemains) {
  RivalRig rig(kPath);
  rig.server_hop(0).limit(kPath.gbps / 8, kWireBurstBytes);
  rig.run_for(kSecond);
  rig.server_hop(0).limit(2 * kPath.gbps, kWireBurstBytes);
  constexpr Nanos kLookNs = 20 * kMillisecond;
  rig.run_for(kLookNs);
  ASSERT_LT(rig.utilization(kLookNs, kPath.gbps), 0.2);
  rig.keep_waiting(TrafficClass::kBatch, 0, 500);
  rig.run_for(kLookNs);
  const auto bytes = static_cast<double>(rig.tally().tenants[0].demand_bytes);
  EXPECT_GE(bytes * 8 / kPath.gbps / kLookNs, 0.23);
}

TEST(Dips, LeaveTheLinkFullOnceTheyAreOver) {
  RivalRig rig(kPath);
  rig.run_for(kGapNs);
  for (int round = 0; round < 4; ++round) EXPECT_GE(dip(rig), 0.8);
}

void expect_noisy_dips_to_leave_the_link_full(std::uint64_t seed) {
  Path path = kPath;
  path.jitter_ns = 40 * kMicrosecond;
  RivalRig rig(path, true, seed);
  rig.run_for(kGapNs);
  for (int round = 0; round < 4; ++round) EXPECT_GE(dip(rig), 0.8) << seed;
}

TEST(Dips, LeaveTheLinkFullOnANoisyPath) { expect_noisy_dips_to_leave_the_link_full(1); }

TEST(Dips, LeaveTheLinkFullOnANoisyPathAtSeeds2To5) {
  expect_known_issue([] {
    for (std::uint64_t seed = 2; seed < 6; ++seed) expect_noisy_dips_to_leave_the_link_full(seed);
  });
}

}  // namespace
}  // namespace ff
