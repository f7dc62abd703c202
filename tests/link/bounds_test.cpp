// The link's promises, in virtual time.
#include <gtest/gtest.h>

#include "link/link_rig.h"
#include "link/pacer.h"

namespace ff {
namespace {

RigOptions at_rate(double gbps, std::size_t nodes) {
  return {.nodes = nodes, .wire_gbps = gbps, .server_link = {gbps}, .node_link = {gbps}};
}

// Weights from 1 to 16 and accuracies from 15% to 100%, mixed. Job i belongs to tenant i.
std::vector<Contender> add_mixed_tenants(LinkRig& rig, TenantId count, std::size_t nodes) {
  std::vector<Contender> contenders;
  std::vector<TenantWeight> weights;
  for (TenantId tenant = 0; tenant < count; ++tenant) {
    const double weight = 1 + (tenant * 15) % 16;
    rig.add_job({tenant, tenant % nodes, 0.15 + 0.085 * ((tenant * 10) % 11)});
    weights.push_back({tenant, weight});
    contenders.push_back({tenant, weight, rig.now() + 100 * kMillisecond});
  }
  rig.set_weights(weights);
  return contenders;
}

class SharesAmong : public testing::TestWithParam<TenantId> {};

TEST_P(SharesAmong, HoldInEveryWindowWhileAccuraciesChange) {
  LinkRig rig(at_rate(8, 4));
  const std::vector<Contender> contenders = add_mixed_tenants(rig, GetParam(), 4);
  rig.run_for(700 * kMillisecond);
  for (JobId job = 0; job < GetParam(); job += 3) rig.set_accuracy(job, job % 2 == 0 ? 1 : 0.15);
  rig.run_for(1300 * kMillisecond);

  const ShareErrors errors = rig.ledger(contenders).errors();
  EXPECT_GT(errors.windows, 100 * GetParam());
  EXPECT_LE(errors.large, 0.03);
  EXPECT_LE(errors.small_blocks, 2);
  EXPECT_LE(errors.promised, 0.1);
  EXPECT_GE(rig.utilization(kSecond, 8), 0.95);
}

INSTANTIATE_TEST_SUITE_P(Tenants, SharesAmong, testing::Values(2, 30, 900));

TEST(Shares, HoldWhileTenantsComeAndGo) {
  LinkRig rig(at_rate(2, 3));
  std::vector<Contender> contenders = add_mixed_tenants(rig, 6, 3);
  rig.set_active(1, false);
  rig.run_for(1200 * kMillisecond);
  rig.set_active(1, true);  // Its idle second must earn it nothing.
  contenders[1].from = rig.now();
  rig.set_active(2, false);
  contenders[2].until = rig.now();
  rig.run_for(1200 * kMillisecond);
  EXPECT_LE(rig.ledger(contenders).errors().promised, 0.03);
}

TEST(Shares, IgnoreHowManyJobsAndNodesATenantHas) {
  LinkRig rig(at_rate(2, 5));
  rig.add_job({0, 0});
  for (std::size_t job = 0; job < 40; ++job) rig.add_job({1, job % 5});
  rig.run_for(1200 * kMillisecond);
  EXPECT_LE(rig.ledger({{0}, {1}}).errors().promised, 0.03);
}

TEST(Shares, AreNotResetWhenATenantsOnlyJobLeavesAndReturnsElsewhere) {
  LinkRig rig(at_rate(8, 3));
  rig.add_job({0, 0});
  for (std::size_t visit = 0; visit < 10; ++visit) {
    const JobId job = rig.add_job({1, visit % 3, 0.15});
    rig.run_for(5 * kMillisecond);
    const Tally before = rig.tally();
    rig.run_for(50 * kMillisecond);
    const auto got = [&](TenantId tenant) {
      return static_cast<double>(rig.tally().tenants.at(tenant).prefetch_bytes -
                                 before.tenants.at(tenant).prefetch_bytes);
    };
    if (visit > 0) {
      EXPECT_LE(got(1) / got(0), 0.15 * 1.1) << visit;
    }
    rig.remove_job(job);
    rig.run_for(100 * kMillisecond);
  }
}

TEST(Shares, ComeBackWithinASecondOfImproving) {
  LinkRig rig(at_rate(2, 2));
  rig.add_job({0, 0});
  const JobId reformed = rig.add_job({1, 1, 0});
  rig.run_for(kSecond);
  rig.set_accuracy(reformed, 1);
  rig.run_for(900 * kMillisecond);
  const Tally before = rig.tally();
  rig.run_for(100 * kMillisecond);
  const auto got = [&](TenantId tenant) {
    return static_cast<double>(rig.tally().tenants[tenant].prefetch_bytes -
                               before.tenants[tenant].prefetch_bytes);
  };
  EXPECT_NEAR(got(1) / got(0), 1, 0.03);
}

TEST(ShareChecker, CatchesASchedulerThatIgnoresAccuracy) {
  RigOptions options = at_rate(2, 2);
  options.report_usage = false;
  LinkRig rig(options);
  rig.add_job({0, 0, 1});
  rig.add_job({1, 1, 0.7});
  rig.run_for(1200 * kMillisecond);
  const ShareErrors errors = rig.ledger({{0}, {1}}).errors();
  EXPECT_GT(errors.promised, 0.1);
  EXPECT_EQ(errors.worst_tenant, 1);
}

TEST(ShareChecker, CatchesABriefStarvationThatTheTotalsHide) {
  LinkRig rig(at_rate(2, 2));
  rig.add_job({0, 0});
  rig.add_job({1, 1});
  for (const JobId job : {0, 1}) {
    rig.run_for(kSecond);
    rig.set_active(job, false);
    rig.run_for(150 * kMillisecond);
    rig.set_active(job, true);
  }
  rig.run_for(100 * kMillisecond);
  const ShareLedger ledger = rig.ledger({{0}, {1}});
  EXPECT_LT(ledger.errors(0, 2350 * kMillisecond).promised, 0.02);
  EXPECT_GT(ledger.errors().promised, 0.1);
}

// A flooder on nodes 0 and 1, and the probe beside it.
LinkRig flooded(const RigOptions& options) {
  LinkRig rig(options);
  rig.add_job({0, 0, 0.15});
  rig.add_job({0, 1, 0.15});
  rig.add_job({1, 1, 1});
  rig.start_probe(0);
  return rig;
}

TEST(Flood, LeavesDemandAloneAtEveryDelay) {
  for (const Nanos delay_us : {5, 20, 50}) {
    LinkRig rig = flooded({.delay_ns = delay_us * kMicrosecond});
    rig.run_for(60 * kMillisecond);
    EXPECT_LE(rig.take_p99_ratio(), 1.2) << delay_us;
    EXPECT_GE(rig.utilization(50 * kMillisecond, 25), 0.95) << delay_us;
  }
}

TEST(Flood, QueuesInNoSocketWhenTheNodesThreadIsSlowerThanItsWire) {
  for (const Nanos delay_us : {5, 50}) {
    LinkRig rig({.nodes = 1, .delay_ns = delay_us * kMicrosecond, .intake_ns = 3 * kMicrosecond});
    rig.add_job({0, 0, 0.15});
    rig.add_job({1, 0, 1});
    rig.run_for(1100 * kMillisecond);
    EXPECT_LE(rig.p99_lag_ns(), 300 * kMicrosecond) << delay_us;
    EXPECT_GE(rig.utilization(kSecond, kWireBlockBytes * 8.0 / 3000), 0.95) << delay_us;
    EXPECT_LE(rig.ledger({{0}, {1}}).errors().promised, 0.03) << delay_us;
  }
}

TEST(Flood, RuinsDemandWithoutProtection) {
  LinkRig rig = flooded({.server_link = {25, false}, .node_link = {25, false}});
  rig.run_for(60 * kMillisecond);
  EXPECT_GE(rig.take_p99_ratio(), 50);
}

TEST(Flood, OfDemandReadsDelaysOthersByAFewBlocks) {
  LinkRig rig({});
  rig.keep_waiting(TrafficClass::kDemand, 0, 5000);
  rig.start_probe(0);
  rig.run_for(60 * kMillisecond);
  EXPECT_LE(rig.take_p99_ratio(), 1.3);
  EXPECT_GE(rig.utilization(50 * kMillisecond, 25), 0.95);
}

TEST(Flood, OfBatchedDemandOutranksPrefetchAndDelaysNoSingleRead) {
  LinkRig rig = flooded({});
  rig.keep_waiting(TrafficClass::kBatch, 2, 5000);
  rig.run_for(60 * kMillisecond);
  EXPECT_LE(rig.take_p99_ratio(), 1.05);
  EXPECT_GE(rig.utilization(50 * kMillisecond, 25), 0.95);
  EXPECT_EQ(rig.tally().tenants[1].prefetch_bytes, 0);
}

TEST(Flood, OfSingleReadsLeavesBatchesAFifthToShareByWeight) {
  LinkRig rig({});
  rig.set_weights({{1, 1}, {2, 3}});
  rig.keep_waiting(TrafficClass::kDemand, 0, 5000);
  for (const TenantId tenant : {1, 2}) rig.keep_waiting(TrafficClass::kBatch, tenant, 5000);
  rig.run_for(50 * kMillisecond);
  const auto part = [&](TenantId tenant) {
    return static_cast<double>(rig.tally().tenants[tenant].demand_bytes) /
           static_cast<double>(rig.tally().wire_bytes);
  };
  EXPECT_NEAR(part(1), 0.05, 0.01);
  EXPECT_NEAR(part(2), 0.15, 0.02);
}

TEST(Shrink, IsFollowedDownAndUpWithoutSwinging) {
  LinkRig rig = flooded({});
  for (const double gbps : {25.0, 8.0, 20.0, 2.5, 25.0}) {
    rig.throttle(gbps);
    rig.run_for(40 * kMillisecond);
    rig.take_p99_ratio();
    for (int bin = 0; bin < 5; ++bin) {
      rig.run_for(20 * kMillisecond);
      EXPECT_NEAR(rig.utilization(20 * kMillisecond, gbps), 1, 0.05) << gbps;
    }
    // At 2.5 Gb/s the probe alone fills a quarter of the wire, and queues behind itself.
    if (gbps >= 8) {
      EXPECT_LE(rig.take_p99_ratio(), 1.2) << gbps;
    }
  }
}

double rebuild_part(LinkRig& rig) {
  rig.keep_waiting(TrafficClass::kRebuild, 0, 64);
  rig.run_for(50 * kMillisecond);
  return static_cast<double>(rig.tally().rebuild_bytes) /
         static_cast<double>(rig.tally().wire_bytes);
}

TEST(Rebuild, StaysAtItsCapWhilePrefetchesWait) {
  LinkRig rig = flooded({});
  EXPECT_NEAR(rebuild_part(rig), 0.3, 0.02);
  EXPECT_LE(rig.take_p99_ratio(), 1.2);
}

TEST(Rebuild, KeepsItsFloorUnderEndlessDemand) {
  LinkRig rig({});
  rig.keep_waiting(TrafficClass::kDemand, 0, 5000);
  EXPECT_NEAR(rebuild_part(rig), 0.12, 0.01);
}

TEST(Rebuild, FillsAnIdleLink) {
  LinkRig rig({});
  rebuild_part(rig);
  EXPECT_GE(rig.utilization(40 * kMillisecond, 25), 0.95);
}

TEST(Incast, OfManyJobsSparesABystanderAndFillsTheLink) {
  LinkRig rig({.nodes = 6});
  rig.start_probe(0);
  for (TenantId tenant = 0; tenant < 300; ++tenant) rig.add_job({tenant, tenant % 6});
  rig.run_for(100 * kMillisecond);
  EXPECT_LE(rig.take_p99_ratio(), 1.2);
  EXPECT_GE(rig.utilization(100 * kMillisecond, 25), 0.95);
}

TEST(Incast, OfManyServersLeavesTheNodesLinkRoomForDemand) {
  LinkRig rig({.servers = 8, .nodes = 1});
  rig.start_probe(0);
  for (TenantId tenant = 0; tenant < 16; ++tenant) rig.add_job({tenant, 0});
  rig.run_for(60 * kMillisecond);
  EXPECT_LE(rig.take_p99_ratio(), 1.2);
  EXPECT_GE(rig.utilization(50 * kMillisecond, 25), 0.92);
}

TEST(NodesLink, IsSharedByWeightAmongBatches) {
  LinkRig rig({.servers = 4, .nodes = 1, .wire_gbps = 2, .server_link = {2}, .node_link = {2}});
  rig.set_weights({{0, 3}, {1, 1}});
  for (const TenantId tenant : {0, 1, 1, 1})
    rig.add_job({.tenant = tenant, .traffic = TrafficClass::kBatch});
  rig.start_probe(0, kMillisecond);
  rig.run_for(kSecond);
  const auto got = [&](TenantId tenant) {
    return static_cast<double>(rig.tally().tenants[tenant].prefetch_bytes);
  };
  EXPECT_NEAR(got(0) / got(1), 3, 0.09);
  EXPECT_GE(rig.utilization(kSecond / 2, 2), 0.95);
}

TEST(Scan, OfOneJobFillsItsLinkAtAnyDelay) {
  for (const Nanos delay_us : {5, 50, 750}) {
    LinkRig rig({.nodes = 1, .delay_ns = delay_us * kMicrosecond});
    rig.add_job({});
    rig.run_for(60 * kMillisecond);
    EXPECT_GE(rig.utilization(40 * kMillisecond, 25), 0.92) << delay_us;
  }
}

}  // namespace
}  // namespace ff
