#include "sim/replay/simulation.h"

#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "known_issue.h"
#include "sim/replay/data.h"
#include "sim/replay/figures.h"

namespace ff::sim {
namespace {

Scenario scenario_of(const std::string& text) {
  const auto file =
      std::filesystem::path(testing::TempDir()) / fmt::format("ff-sim-{}.toml", getpid());
  std::ofstream(file) << text;
  Scenario scenario = load_scenario(file);
  std::filesystem::remove(file);
  return scenario;
}

// Shared writes, an incast and a server's death.
constexpr const char* kEventful = R"(
  cluster = {servers = 4, nodes = 3}
  region = [{name = "hot", blocks = 64, sealed = true, server = 1}]
  fault = [{kind = "kill", server = 2, at_ms = 20}]
  job = [
    {name = "train", generator = "train", data = "model", count = 2, node = 0, blocks = 1024, accesses = 4000, local = 0.25},
    {name = "scan", generator = "scan", count = 3, node = 0, blocks = 1024, accesses = 4000, local = 0.25, incast = "hot"},
  ])";

// A slow link, so that a second and a half of it is quick to simulate.
constexpr const char* kContended = R"(
  cluster = {servers = 2, nodes = 3, link_gbps = 1}
  region = [{name = "prize", blocks = 16384, server = 0}]
  job = [{name = "idle", generator = "noise", node = 2, accesses = 100, think_scale = 10000, local = 0.25, start_ms = 500}]
  flooder = [{tenant = "a", node = 0, region = "prize", accuracy = 0.15},
             {tenant = "b", node = 1, region = "prize", accuracy = 1.0, weight = 2}])";

TEST(Simulation, SurvivesADeathWithEveryReadRight) {
  const Outcomes run = simulate(scenario_of(kEventful), {});
  EXPECT_GT(run.results.total(&JobResult::writes), 0);
  EXPECT_EQ(run.results.total(&JobResult::errors), 0);
  EXPECT_EQ(run.wrong_reads, 0);
  EXPECT_EQ(run.lost_writes, 0);
  EXPECT_GT(run.cluster.blocks_restored, 0);
}

TEST(Simulation, GivesTheSameResultsOnAnyNumberOfThreads) {
  const Scenario scenario = scenario_of(kEventful);
  const auto results = [&](std::size_t threads, std::uint64_t seed) {
    return to_json(simulate(scenario, {.seed = seed, .threads = threads}), {}).dump();
  };
  EXPECT_EQ(results(1, 1), results(2, 1));
  EXPECT_NE(results(1, 1), results(1, 2));
}

TEST(Simulation, PrefetchingShortensAScan) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 2, nodes = 1}
    job = [{name = "scan", generator = "scan", node = 0, blocks = 4096, accesses = 8000, local = 0.25}])");
  const auto elapsed_ns = [&](const char* policy) {
    return simulate(scenario, {.policy = find_policy(policy)}).results.elapsed_ns;
  };
  EXPECT_LT(2 * elapsed_ns("auto"), elapsed_ns("off"));
  EXPECT_LT(2 * elapsed_ns("oracle"), elapsed_ns("off"));
}

TEST(Simulation, ThePromisesOnTheLinkHoldOnlyWithItsProtection) {
  const Scenario scenario = scenario_of(kContended);
  const Outcomes off = simulate(scenario, {.policy = find_policy("off"), .probes = true});
  const Outcomes fair = simulate(scenario, {.probes = true});
  const Outcomes unfair = simulate(scenario, {.protect = false, .probes = true});
  ASSERT_TRUE(fair.shares && unfair.shares);
  EXPECT_LT(fair.shares->promised, 0.1);
  EXPECT_GT(unfair.shares->promised, 0.1);
  EXPECT_LE(latency_ratios(fair, off).front().ratio(), 1.5);
  EXPECT_GT(latency_ratios(unfair, off).front().ratio(),
            10 * latency_ratios(fair, off).front().ratio());
  EXPECT_EQ(judge(unfair, latency_ratios(unfair, off), false)[2].held, false);
}

TEST(Simulation, ThePromisesOnTheLinkHoldBesideFloodsOfRows) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 2, nodes = 3, link_gbps = 1}
    region = [{name = "rows", blocks = 16384, row_bytes = 512, server = 0}]
    job = [{name = "idle", generator = "noise", node = 2, accesses = 100, think_scale = 10000, local = 0.25, start_ms = 500}]
    flooder = [{tenant = "a", node = 0, region = "rows", accuracy = 0.15, weight = 4},
               {tenant = "b", node = 1, region = "rows", accuracy = 1.0}])");
  const Outcomes on = simulate(scenario, {.probes = true});
  const auto ratios =
      latency_ratios(on, simulate(scenario, {.policy = find_policy("off"), .probes = true}));
  ASSERT_TRUE(on.shares && !ratios.empty());
  EXPECT_LT(on.shares->promised, 0.1);
  EXPECT_LE(ratios.front().ratio(), 1.5);
}

TEST(Simulation, ACrowdReadsAHotSealedRegionFromItsBackupsToo) {
  const auto elapsed_ns = [](bool sealed) {
    const std::string text = fmt::format(R"(
      cluster = {{servers = 16, nodes = 100, link_gbps = 5}}
      region = [{{name = "hot", blocks = 256, sealed = {}, server = 0}}]
      job = [{{name = "j", generator = "noise", count = 100, node = 0, blocks = 256, accesses = 1, cache_blocks = 512, incast = "hot"}}])",
                                         sealed);
    return simulate(scenario_of(text), {}).results.elapsed_ns;
  };
  EXPECT_LT(2 * elapsed_ns(true), elapsed_ns(false));
}

LatencyRatio incast_and_nothing_else(bool charges_work, int jobs = 200) {
  const Scenario scenario = scenario_of(fmt::format(R"(
    cluster = {{servers = 16, nodes = {0}, link_gbps = 25, delay_us = 10}}
    region = [{{name = "hot", blocks = 256, sealed = true, server = 0}}]
    job = [{{name = "j", generator = "noise", count = {0}, node = 0, blocks = 256, accesses = 1, cache_blocks = 1024, incast = "hot"}}])",
                                                    jobs));
  const auto ratios = latency_ratios(
      simulate(scenario, {.charges_work = charges_work}),
      simulate(scenario, {.policy = find_policy("off"), .charges_work = charges_work}));
  EXPECT_EQ(ratios.size(), 1);
  const LatencyRatio& ratio = ratios.at(0);
  std::cout << fmt::format("p99 {:.0f} us against {:.0f}, p99.9 {:.0f}, longest {:.0f}\n",
                           ratio.on_us, ratio.off_us, ratio.p999_us, ratio.longest_us);
  return ratio;
}

// This tests the relays and the links alone.
TEST(Simulation, JobsThatMakeAnIncastAndNothingElseKeepTheirP99) {
  EXPECT_LT(incast_and_nothing_else(false).ratio(), 1.5);
}

TEST(Simulation, JobsThatMakeAnIncastKeepTheirP99WithWorkCharged) {
  EXPECT_LT(incast_and_nothing_else(true).ratio(), 1.5);
}

TEST(Simulation, ThreeHundredJobsThatMakeAnIncastKeepTheirP99WithWorkCharged) {
  EXPECT_LT(incast_and_nothing_else(true, 300).ratio(), 1.5);
}

TEST(Simulation, AScanOnALongPathFillsItsLink) {
  constexpr std::uint32_t kBlocks = 60'000;
  const auto trace =
      std::filesystem::path(testing::TempDir()) / fmt::format("ff-scan-{}.csv", getpid());
  {
    std::ofstream rows(trace);
    rows << "op,region,block,think_ns\n";
    for (std::uint32_t block = 0; block < kBlocks; ++block) rows << "r,a," << block << ",500\n";
  }
  const Outcomes outcomes = simulate(scenario_of(fmt::format(R"(
    cluster = {{servers = 4, nodes = 1, link_gbps = 0.3, delay_us = 1300}}
    job = [{{name = "j", trace = "{}", node = 0, local = 0.25}}])",
                                                             trace.string())),
                                     {});
  std::filesystem::remove(trace);
  const double link_ns = kBlocks * 8.0 * kWireBlockBytes / 0.3;
  EXPECT_GT(link_ns / static_cast<double>(outcomes.results.elapsed_ns), 0.95);
}

TEST(Simulation, ReadsQueueForAServersThreadsBeforeItsLinkIsFull) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 1, nodes = 24}
    job = [{name = "j", generator = "noise", count = 24, node = 0, blocks = 4096, accesses = 300, think_scale = 0, cache_blocks = 16}])");
  const Outcomes charged = simulate(scenario, {.policy = find_policy("off")});
  const Outcomes free = simulate(scenario, {.policy = find_policy("off"), .charges_work = false});
  EXPECT_GT(charged.cluster.server_thread_use[0], 0.9);
  EXPECT_LT(charged.cluster.mean_link_use, 0.5);
  EXPECT_GT(charged.results.elapsed_ns, 2 * free.results.elapsed_ns);
}

TEST(Simulation, TheAuditCatchesAWriteThatNoCopyHas) {
  const Scenario scenario{.regions = {{"data", 100}}};
  Cluster cluster({});
  Setting setting{scenario, load_regions(cluster, scenario.regions), {scenario.regions, 1}};
  EXPECT_EQ(count_lost_writes(cluster, setting), 0);
  ShortBlock block;
  setting.checker.acknowledge_write({1, 7}, setting.checker.begin_write({1, 7}, block));
  EXPECT_EQ(count_lost_writes(cluster, setting), 1);
}

}  // namespace
}  // namespace ff::sim
