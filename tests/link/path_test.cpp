// The link's promises on paths that carry less than it was told, in virtual time.
#include <gtest/gtest.h>

#include <map>

#include "link/pacer.h"
#include "link/slow_paths.h"

namespace ff {
namespace {

constexpr double kBucketBytes = 64 * 1024;
// A tenth of a data centre's rate, so that the tests are quick.
constexpr PathShape kRack{2.5, 100 * kMicrosecond, 60 * kMicrosecond};

void expect_promises_kept(const SixRivals::Outcome& outcome) {
  EXPECT_LE(outcome.p99_ratio, 1.5);
  EXPECT_LE(outcome.share_error, 0.1);
  EXPECT_GE(outcome.used, 0.94);
  EXPECT_GE(outcome.least_bin, 0.88);
}

class OnPath : public testing::TestWithParam<PathShape> {
 protected:
  OnPath() { rig_.run_for(200 * kMillisecond); }

  const double gbps_ = GetParam().gbps;
  const Nanos period_ = gbps_ > 1 ? 2 * kSecond : 10 * kSecond;
  SixRivals rig_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Shapes, OnPath, testing::Values(kRack, kTunnel));

TEST_P(OnPath, JitterAloneCostsNothing) {
  const SixRivals::Outcome outcome = rig_.watch(kSecond / 10, period_, gbps_);
  expect_promises_kept(outcome);
  EXPECT_GE(outcome.used, 0.98);
}

TEST_P(OnPath, AHiddenTokenBucketIsFollowedDownAndUp) {
  rig_.server_hop(0).limit(gbps_ / 3, kBucketBytes);
  expect_promises_kept(rig_.watch(kSecond, period_, gbps_ / 3));
  rig_.server_hop(0).limit(gbps_ / 5, kBucketBytes);
  expect_promises_kept(rig_.watch(kSecond, period_, gbps_ / 5));
  rig_.server_hop(0).limit(2 * gbps_, kBucketBytes);
  expect_promises_kept(rig_.watch(4 * kSecond, kSecond, gbps_));
}

TEST_P(OnPath, ACableThatWasAlwaysSlowIsFound) {
  SixRivals rig(GetParam());
  rig.server_hop(0).limit(gbps_ / 3);
  expect_promises_kept(rig.watch(4 * kSecond, period_, gbps_ / 3));
}

TEST_P(OnPath, ASlowHopBreaksBothPromisesIfNobodyWatches) {
  SixRivals rig(GetParam(), Watchers::kNobody);
  rig.server_hop(0).limit(gbps_ / 3, kBucketBytes);
  const SixRivals::Outcome outcome = rig.watch(kSecond / 2, kSecond, gbps_ / 3);
  EXPECT_GT(outcome.p99_ratio, 10);
  EXPECT_GT(outcome.share_error, 1);
}

TEST_P(OnPath, DeadAndSlowPeersSlowNobodyElse) {
  rig_.delay_echoes(0, kNever);
  rig_.delay_echoes(1, 20 * kMillisecond);
  rig_.delay_echoes(2, 4 * GetParam().delay_ns);
  EXPECT_GE(rig_.watch(kSecond / 10, period_, gbps_).used, 0.975);
}

TEST_P(OnPath, ADeadPeerHidesNoQueue) {
  for (const std::size_t node : {0, 1, 2}) rig_.delay_echoes(node, kNever);
  rig_.server_hop(0).limit(gbps_ / 3, kBucketBytes);
  expect_promises_kept(rig_.watch(2 * kSecond, period_, gbps_ / 3));
}

TEST_P(OnPath, AQueueInTheOtherDirectionCostsNothing) {
  rig_.delay_requests(20 * GetParam().delay_ns);
  EXPECT_GE(rig_.watch(kSecond / 10, period_, gbps_).used, 0.975);
}

TEST_P(OnPath, ALongerRouteIsSoonAccepted) {
  for (std::size_t node = 0; node <= SixRivals::kRivals; ++node) {
    rig_.delay_echoes(node, 10 * GetParam().delay_ns);
  }
  EXPECT_GE(rig_.watch(kSecond / 2, period_, gbps_).used, 0.96);
}

TEST_P(OnPath, OthersBurstsDoNotWearTheLimitDown) {
  rig_.server_hop(0).limit(gbps_, kBucketBytes);
  EXPECT_GE(rig_.watch_beside_bursts(40 * GetParam().delay_ns, 0.3, period_, gbps_), 0.7);
}

TEST_P(OnPath, OneSlowNodeLeavesTheRestOfTheLinkToTheOthers) {
  rig_.node_hop(5).limit(gbps_ / 8, kBucketBytes);
  const SixRivals::Outcome outcome = rig_.watch(kSecond, period_, gbps_);
  EXPECT_LE(outcome.p99_ratio, 1.1);
  EXPECT_GE(outcome.used, 0.975);
}

TEST(SlowNode, KeepsItsOwnReadsFastAndItsHopFull) {
  constexpr TenantId kSlow = 5;
  SixRivals rig(kRack, Watchers::kAll, kSlow);
  rig.node_hop(kSlow).limit(kRack.gbps / 4, kBucketBytes);
  rig.run_for(2 * kSecond);
  const std::uint64_t before = rig.tally().tenants[kSlow].prefetch_bytes;
  EXPECT_LE(rig.watch(kSecond / 10, 3 * kSecond, kRack.gbps).p99_ratio, 1.5);
  const auto blocks =
      static_cast<double>(rig.tally().tenants[kSlow].prefetch_bytes - before) / kWireBlockBytes;
  EXPECT_GE(blocks * kWireBlockBytes * 8 / 3.1e9, 0.85 * kRack.gbps / 4);
}

// A block takes 400 us there, and a round trip 50 to 250.
TEST(NarrowPath, KeepsBothPromisesThroughItsTriesAndIsFoundToRecover) {
  constexpr double kGbps = 0.08;
  SixRivals rig(kOneMachine);
  rig.run_for(200 * kMillisecond);
  rig.server_hop(0).limit(kGbps, kBucketBytes);
  const SixRivals::Outcome outcome = rig.watch(kSecond, 30 * kSecond, kGbps);
  EXPECT_LE(outcome.p99_ratio, 1.5);
  EXPECT_LE(outcome.share_error, 0.1);
  EXPECT_GE(outcome.used, 0.94);
  EXPECT_GE(outcome.least_bin, 0.8);  // Each try ends in a pause that fills the bucket again.
  rig.server_hop(0).limit(2 * kOneMachine.gbps, kBucketBytes);
  expect_promises_kept(rig.watch(9 * kSecond, kSecond, kOneMachine.gbps));
}

TEST(PathRate, NoiseCannotWearAHeldRateDownForEver) {
  PathRate rate;
  rate.queued(0.01, true);
  while (rate.bytes_per_ns() < 0.01) rate.carried(10'000, kMillisecond);
  rate.queued(0.01, true);
  int queues = 0;
  for (; rate.is_held() && queues < 100; ++queues) rate.queued(rate.bytes_per_ns(), true);
  EXPECT_EQ(queues, 4);
  EXPECT_GT(rate.bytes_per_ns(), 0.0075);
}

TEST(PathRate, ForgetsAMistakeWithinATenthOfASecond) {
  PathRate rate;
  rate.queued(0.1);
  for (int ms = 0; ms < 100; ++ms) {
    rate.carried(static_cast<std::uint64_t>(rate.bytes_per_ns() * kMillisecond), kMillisecond);
  }
  EXPECT_GT(rate.bytes_per_ns(), 0.5);
}

TEST(PathRate, OutlastsAQuietSpellOnlyOnceItIsConfirmed) {
  PathRate rate;
  rate.queued(0.1);
  rate.carried(kBlockBytes, kSecond);
  EXPECT_EQ(rate.bytes_per_ns(), 0);
  for (int queues = 0; queues < 4; ++queues) {
    rate.queued(0.1);
    while (rate.bytes_per_ns() < 0.1) rate.carried(100'000, kMillisecond);
  }
  rate.carried(kBlockBytes, 5 * kSecond);
  EXPECT_NEAR(rate.bytes_per_ns(), 0.1, 0.01);
  rate.carried(kBlockBytes, 600 * kSecond);
  EXPECT_EQ(rate.bytes_per_ns(), 0);
}

TEST(PeerDelay, TakesNoDriftOrWrapOfAClockForLag) {
  constexpr Nanos kRoundTripNs = 100 * kMicrosecond;
  std::uint32_t leg_us = ~0U - 500;
  PeerDelay delay({kRoundTripNs, leg_us}, 0, 0);
  for (int i = 0; i < 1000; ++i) EXPECT_EQ(delay.add({kRoundTripNs, ++leg_us}, kSecond), 0);
  EXPECT_EQ(delay.add({kRoundTripNs + kMillisecond, leg_us}, kSecond), 0);
  EXPECT_EQ(delay.add({kRoundTripNs + kMillisecond, leg_us + 1000}, kSecond), kMillisecond);
}

TEST(PathWatch, AsksASilentPeerOnlyAFewTimesAndIgnoresAnswersToNoQuestion) {
  PathWatch watch(PathWatch::End::kSending);
  watch.heard(1, kSecond);
  std::uint64_t asked = 0;
  for (std::uint64_t ms = 1000; ms < 2000; ++ms) {
    const auto now = static_cast<Nanos>(ms) * kMillisecond;
    asked += watch.ask(Lane::kBulk, ms * 1'000'000, now) ? 1 : 0;
    watch.answered({2, ms % 8}, 0, 0, now);
  }
  EXPECT_EQ(asked, 4);
  EXPECT_EQ(watch.limit().bytes_per_ns, 0);
}

// Lag as it was measured between hosts with more busy threads than cores: a median of 110 us,
// and 2 ms for one echo in a hundred.
TEST(PathWatch, TakesBusyHostsForNoSlowPath) {
  constexpr Nanos kStepNs = 250 * kMicrosecond;
  constexpr std::uint64_t kStepBytes = 4 * kBlockBytes;
  constexpr int kSteps = 120'000;
  PathWatch watch(PathWatch::End::kSending);
  std::mt19937_64 random(1);  // NOLINT(cert-msc*): runs must repeat.
  std::lognormal_distribution<> noise_ns(std::log(110e3), 1.25);
  std::multimap<Nanos, PathWatch::Question> answers;
  for (LinkId link = 1; link <= Witnesses::kMost; ++link) watch.heard(link, kSecond);
  int limited = 0;
  for (int step = 0; step < kSteps; ++step) {
    const Nanos now = kSecond + step * kStepNs;
    while (!answers.empty() && answers.begin()->first <= now) {
      const auto answer = answers.extract(answers.begin());
      watch.answered(answer.mapped(), echo_stamp_us(answer.key()), 0, answer.key());
    }
    if (const auto question = watch.ask(Lane::kBulk, step * kStepBytes, now)) {
      answers.emplace(now + static_cast<Nanos>(noise_ns(random)), *question);
    }
    const double limit_bytes = watch.limit().bytes_per_ns * kStepNs;
    limited += limit_bytes > 0 && limit_bytes < 2 * kStepBytes ? 1 : 0;
  }
  EXPECT_LT(limited, kSteps / 50);
}

TEST(Pacer, HoldsBulkButNeverDemandToThePathsLimit) {
  Pacer pacer(25);
  pacer.observe(kSecond, {.path = {0.01, kMillisecond, kSecond + kMillisecond}});
  EXPECT_EQ(pacer.bulk_room(), 0);
  EXPECT_EQ(pacer.bulk_due(), kSecond + kMillisecond);
  EXPECT_GT(pacer.demand_room(), 10);
}

TEST(Pacer, LeavesBulkTrafficAPartOfALimitThatDemandExceeds) {
  const WireLoad limited{.path = {0.01, kMillisecond}};  // 2,400 blocks a second.
  Pacer pacer(25);
  std::uint32_t bulk = 0;
  for (Nanos now = kSecond; now < 2 * kSecond; now += 200 * kMicrosecond) {
    pacer.observe(now, limited);
    const std::uint32_t room = pacer.bulk_room();
    bulk += room / kWireBlockBytes;
    pacer.spend(room);
    pacer.spend(kWireBlockBytes);
  }
  EXPECT_NEAR(bulk, 300, 50);
}

TEST(Pacer, SendsSingleBlocksOnlyWhereABatchWouldOutlastTwoRoundTrips) {
  const auto batch = [](Nanos round_trip_ns) {
    Pacer pacer(25);
    pacer.observe(kSecond, {.path = {.bytes_per_ns = 0.01, .round_trip_ns = round_trip_ns}});
    pacer.spend(pacer.bulk_room());
    pacer.observe(pacer.bulk_due(),
                  {.path = {.bytes_per_ns = 0.01, .round_trip_ns = round_trip_ns}});
    return pacer.bulk_room() / kWireBlockBytes;
  };
  EXPECT_EQ(batch(50 * kMicrosecond), 1);
  EXPECT_EQ(batch(kMillisecond), 3);
}

TEST(Pacer, SoonForgivesWhatDemandSentBeyondThePathsLimit) {
  const WireLoad limited{.path = {0.01, kMillisecond}};
  Pacer pacer(25);
  pacer.observe(kSecond, limited);
  pacer.spend(10'000);
  pacer.observe(kSecond + 20 * kMillisecond, limited);
  EXPECT_LT(pacer.bulk_due(), kSecond + 50 * kMillisecond);
}

}  // namespace
}  // namespace ff
