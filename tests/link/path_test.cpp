// The link's promises on paths that are noisy, or carry less than it was told, in virtual time.
#include <gtest/gtest.h>

#include "link/gates.h"
#include "link/pacer.h"

namespace ff {
namespace {

class Gates : public testing::TestWithParam<std::tuple<Path, Hop>> {};

TEST_P(Gates, HoldFromTheFirstMoment) {
  const auto [path, hop] = GetParam();
  for (const double burst_bytes : {Trial().burst_bytes, 0.0}) {
    SCOPED_TRACE(burst_bytes);
    // A fast path has more reads in less time.
    const Verdict verdict = judge({path, hop, burst_bytes, 1, (path.gbps > 5 ? 3 : 6) * kSecond});
    EXPECT_LE(verdict.p99_ratio, 1.5);
    EXPECT_LE(verdict.share_error, 0.1);
    EXPECT_GE(verdict.used, hop == Hop::kSlow || hop == Hop::kDrops ? 0.85 : 0.9);
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, Gates,
                         testing::Combine(testing::ValuesIn(kPaths),
                                          testing::Values(Hop::kHealthy, Hop::kSlow, Hop::kDrops,
                                                          Hop::kRecovers)),
                         [](const auto& each) {
                           return std::get<Path>(each.param).name +
                                  std::to_string(static_cast<int>(std::get<Hop>(each.param)));
                         });

TEST(PacketHeaders, AreNotTakenForASlowHop) {
  constexpr double kPayloadPart = 1448.0 / 1538;
  for (const bool is_told : {false, true}) {
    LinkRig rig({.payload_part = is_told ? kPayloadPart : 1});
    rig.server_hop(0).limit(kPayloadPart * LinkOptions().gbps, kWireBurstBytes);
    rig.node_hop(0).limit(kPayloadPart * LinkOptions().gbps, kWireBurstBytes);
    rig.add_job({});
    rig.start_probe(1);
    bool had_limit = false;
    for (int look = 0; look < 200; ++look) {
      rig.run_for(kMillisecond);
      had_limit |= rig.has_limit();
    }
    EXPECT_EQ(had_limit, !is_told);
    EXPECT_GE(rig.utilization(100 * kMillisecond, kPayloadPart * LinkOptions().gbps), 0.9);
  }
}

constexpr double kLightProbe = Path().probe_part / 3;
constexpr Path kRack{"Rack", 2.5, 100 * kMicrosecond, 15 * kMicrosecond};
constexpr Path kTunnel{"Tunnel", 0.25, 750 * kMicrosecond, 375 * kMicrosecond};
constexpr Path kEvenTunnel{"EvenTunnel",       0.25,       750 * kMicrosecond, 0,
                           750 * kMicrosecond, kLightProbe};

// Returns how much of this rate was used in the worst 100 ms.
double run_in_bins(LinkRig& rig, Nanos period, double gbps) {
  constexpr Nanos kBinNs = 100 * kMillisecond;
  double least = 1;
  for (Nanos done = 0; done < period; done += kBinNs) {
    rig.run_for(kBinNs);
    least = std::min(least, rig.utilization(kBinNs, gbps));
  }
  return least;
}

class OnPath : public testing::TestWithParam<Path> {
 protected:
  OnPath() { rig_.run_for(500 * kMillisecond); }

  // Lets a change settle, and returns how much of this rate was then used.
  double used(Nanos settle_ns, double gbps) {
    rig_.run_for(settle_ns);
    rig_.take_waits();
    least_used_ = run_in_bins(rig_, period_, gbps);
    return rig_.utilization(period_, gbps);
  }
  void expect_promises_kept(Nanos settle_ns, double gbps) {
    EXPECT_GE(used(settle_ns, gbps), 0.94);
    // The tunnel itself stalls for up to a fifth of some 100 ms.
    EXPECT_GE(least_used_, GetParam().jitter_ns == kTunnel.jitter_ns ? 0.7 : 0.88);
    EXPECT_LE(p99_ratio(), 1.5);
    EXPECT_LE(rig_.share_error(), 0.1);
  }
  // Over the last period.
  double p99_ratio() {
    RivalRig idle(GetParam(), false);
    idle.run_for(rig_.now() - idle.now() - period_);
    idle.take_waits();
    idle.run_for(period_);
    return ratio_at(0.99, rig_.take_waits(), idle.take_waits());
  }

  const double gbps_ = GetParam().gbps;
  const Nanos period_ = gbps_ > 1 ? 2 * kSecond : 10 * kSecond;
  RivalRig rig_{GetParam()};
  double least_used_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Paths, OnPath, testing::Values(kRack, kTunnel, kEvenTunnel),
                         [](const auto& each) { return each.param.name; });

TEST_P(OnPath, JitterAloneCostsNothing) {
  expect_promises_kept(0, gbps_);
  EXPECT_GE(rig_.utilization(period_, gbps_), 0.98);
}

TEST_P(OnPath, AHiddenTokenBucketIsFollowedDownAndUp) {
  for (const double gbps : {gbps_ / 3, gbps_ / 5}) {
    rig_.server_hop(0).limit(gbps, kWireBurstBytes);
    expect_promises_kept(kSecond, gbps);
  }
  rig_.server_hop(0).limit(2 * gbps_, kWireBurstBytes);
  expect_promises_kept(4 * kSecond, gbps_);
}

TEST_P(OnPath, ASlowCableIsFound) {
  rig_.server_hop(0).limit(gbps_ / 3);
  expect_promises_kept(4 * kSecond, gbps_ / 3);
}

TEST_P(OnPath, AHopIsFollowedDownAndUpWhateverItsBurst) {
  for (const double burst_bytes : {64e3, 256e3}) {
    for (const double part : {0.33, 0.2, 0.6, 0.93, 1.0}) {
      SCOPED_TRACE(testing::Message() << burst_bytes << " " << part);
      rig_.server_hop(0).limit(part * gbps_, burst_bytes);
      // Each step up must first outlast the burst. On a path with no stalls, tries are rarer.
      const Nanos settle_s = GetParam().jitter_ns == 0 ? 4 : burst_bytes > kWireBurstBytes ? 2 : 1;
      EXPECT_GE(used(settle_s * kSecond, part * gbps_), 0.9);
      EXPECT_LE(p99_ratio(), 1.5);
    }
  }
  EXPECT_LE(rig_.share_error(), 0.1);
}

TEST_P(OnPath, ASlowHopBreaksBothPromisesWithoutProtection) {
  RigOptions options = RivalRig::options_for(GetParam());
  options.server_link.protect = options.node_link.protect = false;
  LinkRig rig(options);
  rig.add_job({0, 0, 0.15, true, 0});
  rig.add_job({1, 1, 1, true, 0});
  rig.start_probe(2, kMillisecond);
  rig.server_hop(0).limit(gbps_ / 3, kWireBurstBytes);
  rig.run_for(4 * kSecond);
  EXPECT_GT(rig.take_p99_ratio(), 50);
  EXPECT_GT(rig.ledger({{0}, {1}}).errors().promised, 1);
}

TEST_P(OnPath, DeadAndSlowPeersSlowNobodyElse) {
  rig_.delay_echoes(0, kNever);
  rig_.delay_echoes(1, 20 * kMillisecond);
  EXPECT_GE(used(kSecond / 10, gbps_), 0.975);
}

TEST_P(OnPath, ADeadPeerHidesNoQueue) {
  rig_.delay_echoes(0, kNever);
  rig_.server_hop(0).limit(gbps_ / 3, kWireBurstBytes);
  expect_promises_kept(2 * kSecond, gbps_ / 3);
}

TEST_P(OnPath, PeersThatNeverAnswerStillGetATenth) {
  for (std::size_t node = 0; node < RivalRig::kRivals; ++node) rig_.delay_echoes(node, kNever);
  EXPECT_NEAR(used(kSecond / 10, gbps_), 0.12, 0.04);
}

TEST_P(OnPath, SilentPeersStarveNeitherARebuildNorPrefetchesNorBatches) {
  for (std::size_t node = 0; node <= RivalRig::kRivals; ++node) rig_.delay_echoes(node, kNever);
  rig_.keep_waiting(TrafficClass::kRebuild, 0, 64);
  const auto part = [&](auto bytes_of) {
    const std::uint64_t before = bytes_of(rig_.tally());
    rig_.run_for(kSecond);
    return static_cast<double>(bytes_of(rig_.tally()) - before) * 8 / gbps_ / kSecond;
  };
  const auto rebuilt = [](const Tally& tally) { return tally.rebuild_bytes; };
  EXPECT_GE(part(rebuilt), 0.11);
  EXPECT_GE(part([](const Tally& tally) { return tally.tenants[2].prefetch_bytes; }), 0.01);
  rig_.keep_waiting(TrafficClass::kBatch, 0, 500);
  EXPECT_GE(part([](const Tally& tally) { return tally.tenants[0].demand_bytes; }), 0.23);
  EXPECT_GE(part(rebuilt), 0.11);
}

TEST_P(OnPath, AQueueInTheOtherDirectionCostsNothing) {
  rig_.delay_requests(20 * GetParam().delay_ns);
  EXPECT_GE(used(kSecond / 10, gbps_), 0.975);
}

TEST_P(OnPath, ALongerRouteIsSoonAccepted) {
  for (std::size_t node = 0; node <= RivalRig::kRivals; ++node) {
    rig_.delay_echoes(node, 10 * GetParam().delay_ns);
  }
  EXPECT_GE(used(kSecond / 2, gbps_), 0.96);
}

// Someone else takes 30% of the hop, in bursts.
TEST_P(OnPath, OthersBurstsDoNotWearTheLimitDown) {
  rig_.server_hop(0).limit(gbps_, kWireBurstBytes);
  const Nanos burst_ns = 40 * GetParam().delay_ns;
  for (const Nanos end = rig_.now() + period_; rig_.now() < end; rig_.run_for(burst_ns * 10 / 3)) {
    rig_.server_hop(0).carry(static_cast<std::uint64_t>(static_cast<double>(burst_ns) * gbps_ / 8),
                             rig_.now());
  }
  EXPECT_GE(rig_.utilization(period_ / 2, 0.7 * gbps_), 0.7);
}

TEST_P(OnPath, OneSlowNodeLeavesTheRestOfTheLinkToTheOthers) {
  rig_.node_hop(2).limit(gbps_ / 8, kWireBurstBytes);
  EXPECT_GE(used(kSecond, gbps_), 0.975);
  EXPECT_LE(p99_ratio(), 1.1);
}

TEST(SlowNode, KeepsItsOwnReadsFastAndItsHopFull) {
  constexpr TenantId kSlow = 2;
  const auto waits = [](RivalRig& rig) {
    rig.node_hop(kSlow).limit(kRack.gbps / 4, kWireBurstBytes);
    rig.run_for(5 * kSecond);
    return rig.take_waits();
  };
  // The probe takes 16% of the hop, and then 5%.
  for (const auto& [part, least] :
       {std::pair(kRack.probe_part, 0.75), std::pair(kLightProbe, 0.85)}) {
    Path path = kRack;
    path.probe_part = part;
    RivalRig rig(path, true, 1, kSlow);
    RivalRig idle(path, false, 1, kSlow);
    EXPECT_LE(ratio_at(0.99, waits(rig), waits(idle)), 1.5);
    const auto bytes = static_cast<double>(rig.tally().tenants[kSlow].prefetch_bytes);
    EXPECT_GE(bytes * 8 / 5e9, least * kRack.gbps / 4);
  }
}

class ManyServers : public testing::TestWithParam<Path> {};

INSTANTIATE_TEST_SUITE_P(Paths, ManyServers, testing::ValuesIn(kPaths),
                         [](const auto& each) { return each.param.name; });

TEST_P(ManyServers, LeaveNoQueueStandingAtOneNodesLink) {
  const double gbps = GetParam().gbps;
  const Nanos period = (gbps > 10 ? 1 : gbps > 1 ? 3 : 10) * kSecond;
  RigOptions options = RivalRig::options_for(GetParam());
  options.servers = 4;
  options.nodes = 1;
  const auto waits = [&](LinkRig& rig, bool prefetches) {
    for (TenantId tenant = 0; tenant < 16; ++tenant) rig.add_job({tenant, 0, 1, prefetches});
    rig.start_probe(0, static_cast<Nanos>(2 * kMillisecond / gbps));
    rig.run_for(period);
    return rig.take_waits();
  };
  LinkRig rig(options);
  LinkRig idle(options);
  EXPECT_LE(ratio_at(0.99, waits(rig, true), waits(idle, false)), 1.5);
  EXPECT_GE(rig.utilization(period * 2 / 3, gbps), 0.9);
}

// A block takes 400 us there, and a round trip about 110.
TEST(NarrowPath, KeepsBothPromisesThroughItsTriesAndIsFoundToRecover) {
  constexpr Path kNarrow{"", 0.25, 25 * kMicrosecond, 30 * kMicrosecond};
  constexpr double kGbps = 0.08;
  RivalRig rig(kNarrow);
  RivalRig idle(kNarrow, false);
  for (RivalRig* each : {&rig, &idle}) {
    each->run_for(200 * kMillisecond);
    each->server_hop(0).limit(kGbps, kWireBurstBytes);
    each->run_for(kSecond);
    each->take_waits();
  }
  idle.run_for(30 * kSecond);
  EXPECT_GE(run_in_bins(rig, 30 * kSecond, kGbps), 0.8);  // Each try ends in a pause.
  EXPECT_GE(rig.utilization(30 * kSecond, kGbps), 0.94);
  EXPECT_LE(ratio_at(0.99, rig.take_waits(), idle.take_waits()), 1.5);
  for (RivalRig* each : {&rig, &idle}) {
    each->server_hop(0).limit(2 * kNarrow.gbps, kWireBurstBytes);
    each->run_for(9 * kSecond);
    each->take_waits();
  }
  idle.run_for(kSecond);
  EXPECT_GE(run_in_bins(rig, kSecond, kNarrow.gbps), 0.88);
  EXPECT_GE(rig.utilization(kSecond, kNarrow.gbps), 0.94);
  EXPECT_LE(ratio_at(0.99, rig.take_waits(), idle.take_waits()), 1.5);
  EXPECT_LE(rig.share_error(), 0.1);
}

// Lag as it was measured between hosts with more busy threads than cores: a median of 110 us,
// and 2 ms for one echo in a hundred.
TEST(RateControl, TakesBusyHostsForNoSlowPath) {
  constexpr Nanos kStepNs = 250 * kMicrosecond;
  constexpr int kSteps = 120'000;
  RateControl control(1);
  std::mt19937_64 random(1);  // NOLINT(cert-msc*): runs must repeat.
  std::lognormal_distribution<> noise_ns(std::log(110e3), 1.25);
  int limited = 0;
  for (Nanos now = kSecond; now < kSecond + kSteps * kStepNs; now += kStepNs) {
    const auto bytes = static_cast<double>(now) / 2;
    if (now % (3 * kMillisecond) == 0) control.witness(static_cast<Nanos>(noise_ns(random)));
    control.add({now, bytes, static_cast<Nanos>(noise_ns(random)), 50 * kMicrosecond}, bytes, now);
    limited += control.limit() > 0 ? 1 : 0;
  }
  EXPECT_LT(limited, kSteps / 50);
}

class QueueTest : public testing::Test {
 protected:
  // Traffic at 1 byte a nanosecond, on a path that carries this much.
  void send(Nanos period, double served, bool is_witnessed = true) {
    constexpr Nanos kStepNs = 250 * kMicrosecond;
    for (const Nanos end = now_ + period; now_ < end && control_.paused_until() < now_;
         now_ += kStepNs) {
      lag_ns_ = std::max<Nanos>(lag_ns_ + static_cast<Nanos>(kStepNs * (1 / served - 1)), 0);
      const auto bytes = static_cast<double>(now_);
      control_.witness(is_witnessed ? lag_ns_ : 0);
      control_.add({now_, bytes, lag_ns_, 50 * kMicrosecond}, bytes, now_);
    }
  }

  RateControl control_{1};
  Nanos now_ = kSecond;
  Nanos lag_ns_ = 0;
};

TEST_F(QueueTest, GivesItsRateAndAPauseThatDrainsIt) {
  send(10 * kMillisecond, 1);
  send(10 * kMillisecond, 0.4);
  EXPECT_NEAR(control_.limit(), 0.965 * 0.4, 0.001);
  EXPECT_NEAR(control_.paused_until() - now_, lag_ns_, 200 * kMicrosecond);
}

TEST_F(QueueTest, ThatDelaysNoDemandSetsNoLimit) {
  send(10 * kMillisecond, 1);
  send(10 * kMillisecond, 0.4, false);
  EXPECT_EQ(control_.limit(), 0);
}

TEST_F(QueueTest, ThatIsShorterThanRecentStallsCannotWearTheLimitDown) {
  send(10 * kMillisecond, 1);
  for (int round = 0; round < 20; ++round) {
    lag_ns_ = 30 * kMillisecond;
    send(40 * kMillisecond, 1000);
    send(2 * kMillisecond, 0.1);
    EXPECT_GT(control_.bytes_per_ns(), 0.2);
    now_ = std::max(now_, control_.paused_until() + 1);
    lag_ns_ = 0;
    send(kMillisecond, 1);
    send(2 * kMillisecond, 0.1);
    EXPECT_GT(control_.bytes_per_ns(), 0.2);
    now_ = std::max(now_, control_.paused_until() + 1);
    lag_ns_ = 0;
    send(kMillisecond, 1);
  }
}

TEST_F(QueueTest, ThatWasAMistakeIsForgottenWithinATenthOfASecond) {
  send(10 * kMillisecond, 1);
  send(10 * kMillisecond, 0.001);
  EXPECT_GT(control_.limit(), 0.2);
  now_ = control_.paused_until() + 1;
  lag_ns_ = 0;
  send(100 * kMillisecond, 1);
  EXPECT_EQ(control_.limit(), 0);
}

TEST_F(QueueTest, ThatTheNextSamplesShowToBeAStallIsTakenBack) {
  send(10 * kMillisecond, 1);
  const auto add = [&](Nanos after_us, Nanos lag_us) {
    const Nanos sent_at = now_ + after_us * kMicrosecond;
    control_.witness(lag_us * kMicrosecond);
    control_.add({sent_at, static_cast<double>(sent_at), lag_us * kMicrosecond, 50 * kMicrosecond},
                 static_cast<double>(now_ + 3 * kMillisecond), now_ + 3 * kMillisecond);
  };
  for (const Nanos step : {1, 2, 3, 4}) add(250 * step, 500 * step);
  ASSERT_LT(control_.limit(), 0.4);
  ASSERT_GT(control_.paused_until(), now_ + 4 * kMillisecond);
  for (const Nanos step : {5, 6, 7, 8, 9, 10, 11}) add(250 * step, 3000 - 250 * step);
  EXPECT_GT(control_.bytes_per_ns(), 0.95);
  EXPECT_LT(control_.paused_until(), now_ + 4 * kMillisecond);
}

// A pacer of 0.3 Gb/s that has found its path to carry 2,400 blocks a second.
class LimitedPacer : public testing::Test {
 protected:
  LimitedPacer() {
    for (Nanos ms = 0; pacer_.control().limit() == 0; ++ms) {
      const double bytes = 0.0103 * static_cast<double>(4 * ms * kMillisecond);
      pacer_.control().witness(3 * ms * kMillisecond);
      pacer_.control().add({(1 + ms) * kMillisecond, bytes, 3 * ms * kMillisecond, kMillisecond},
                           bytes, (2 + 4 * ms) * kMillisecond);
    }
  }

  Pacer pacer_{0.3};
};

TEST_F(LimitedPacer, LeavesBulkTrafficAPartOfALimitThatDemandExceeds) {
  std::uint32_t blocks = 0;
  for (Nanos now = kSecond; now < 2 * kSecond; now += 200 * kMicrosecond) {
    pacer_.advance(now);
    const std::uint32_t room = pacer_.bulk_room();
    if (room > 0) pacer_.spend(Lane::kBulk, room);
    blocks += room / kWireBlockBytes;
    ASSERT_GT(pacer_.demand_room(), 0);
    pacer_.spend(Lane::kDemand, kWireBlockBytes);
  }
  EXPECT_NEAR(blocks, 300, 50);
}

// Reads have a scheduler of their own. On a noisy path the bucket is deeper than the wire's burst.
TEST(Pacer, LeavesRoomUnderItsLimitForAnothersTraffic) {
  Pacer pacer(25);
  for (Nanos ms = 0; pacer.control().limit() == 0; ++ms) {
    const auto bytes = static_cast<double>(3 * ms * kMillisecond);
    pacer.control().witness(2 * ms * kMillisecond);
    pacer.control().add({(1 + ms) * kMillisecond, bytes, 2 * ms * kMillisecond, kMillisecond},
                        bytes, (2 + 3 * ms) * kMillisecond);
  }
  const double before = pacer.all_bytes();
  for (Nanos now = kSecond; now < 2 * kSecond; now += 20 * kMicrosecond) {
    pacer.advance(now, kWireBlockBytes);
    if (const std::uint32_t room = pacer.bulk_room(); room > 0) pacer.spend(Lane::kBulk, room);
  }
  EXPECT_NEAR((pacer.all_bytes() - before) / kSecond / pacer.control().limit(), 1, 0.01);
}

TEST_F(LimitedPacer, SoonForgivesWhatDemandSentBeyondTheLimit) {
  pacer_.advance(kSecond);
  pacer_.spend(Lane::kDemand, 10'000.0 * kWireBlockBytes);
  pacer_.advance(kSecond + 20 * kMillisecond);
  EXPECT_LT(pacer_.bulk_due(), kSecond + 50 * kMillisecond);
}

}  // namespace
}  // namespace ff
