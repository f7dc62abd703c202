// Jobs and flooders of rows, beside those of blocks, on a simulated cluster.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "sim/replay/data.h"
#include "sim/replay/figures.h"
#include "workload/input_files.h"

namespace ff::sim {
namespace {

using testing::Contains;
using testing::Field;

class RowJobs : public InputFiles {
 protected:
  Scenario scenario_of(const std::string& text) const {
    return load_scenario(write("s.toml", text));
  }
};

// Shared updates, rows that span blocks, a job of short blocks and a server's death.
constexpr const char* kEventfulRows = R"(
  cluster = {servers = 4, nodes = 3}
  fault = [{kind = "kill", server = 2, at_ms = 5}]
  job = [
    {name = "train", program = "train", data = "model", count = 3, node = 0, rows = 8192, batch = 256, accesses = 40_000, updates = 0.25, help = "hints", local = 0.25},
    {name = "sample", program = "sample", node = 1, rows = 8192, row_bytes = 400, batch = 500, accesses = 60_000, local = 0.25},
    {name = "blocks", generator = "train", node = 2, blocks = 1024, accesses = 2000, local = 0.25},
  ])";

TEST_F(RowJobs, AreAllRightThroughADeath) {
  const Outcomes run = simulate(scenario_of(kEventfulRows), {});
  EXPECT_GT(run.results.jobs[0].writes, 5000);
  EXPECT_GE(run.results.jobs[3].reads, 60'000);
  EXPECT_EQ(run.results.total(&JobResult::errors), 0);
  EXPECT_EQ(run.wrong_reads, 0);
  EXPECT_EQ(run.lost_writes, 0);
  EXPECT_GT(run.cluster.blocks_restored, 0);
}

TEST_F(RowJobs, GiveTheSameResultsOnAnyNumberOfThreads) {
  const Scenario scenario = scenario_of(kEventfulRows);
  EXPECT_EQ(to_json(simulate(scenario, {.threads = 1}), {}),
            to_json(simulate(scenario, {.threads = 2}), {}));
}

TEST_F(RowJobs, HaveTheirTrueSizeOnTheWireAndInTheCache) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 2, nodes = 1, link_gbps = 1}
    job = [{name = "j", program = "serve", node = 0, rows = 16384, row_bytes = 512, skew = 0, batch = 256, accesses = 102_400, think_ns = 0, local = 0.5}])");
  const Outcomes run = simulate(scenario, {});
  const JobResult& job = run.results.jobs[0];
  const auto missed = static_cast<double>(job.missed_rows);
  EXPECT_NEAR(missed / 102'400, 0.55, 0.04);  // Half fit, and the cache starts empty.
  EXPECT_NEAR(static_cast<double>(job.fetched_blocks * kBlockBytes) / missed, 512, 10);
  const double carried_bytes = run.cluster.mean_link_use * 2 * 1e9 / 8 * to_seconds(job.elapsed_ns);
  EXPECT_NEAR(carried_bytes / missed, 512, 15);
  EXPECT_EQ(job.demand_reads, 400);
}

// Each batch needs several turns on a node's link, and more of them once a scan shares it.
TEST_F(RowJobs, AreNoSlowerOnManyServersForSharingTheirNode) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 64, nodes = 1}
    job = [{name = "j", program = "serve", node = 0, rows = 65536, row_bytes = 1024, skew = 0, batch = 256, accesses = 12_800, think_ns = 4000, local = 0.01},
           {name = "scan", generator = "scan", node = 0, blocks = 4096, accesses = 20_000, think_scale = 7, local = 0.25}])");
  const auto median_us = [&](const char* policy) {
    const Outcomes run = simulate(scenario, {.policy = find_policy(policy)});
    return run.results.jobs[0].batch_ns.at(256).quantile_us(0.5);
  };
  EXPECT_LT(median_us("auto"), 1.25 * median_us("off"));
}

// Asked for in the program's order, each server would get a message for every few rows.
TEST_F(RowJobs, GainFromHintsOnManyServers) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 120, nodes = 1}
    job = [{name = "j", program = "serve", node = 0, rows = 262144, row_bytes = 128, skew = 0, batch = 2048, accesses = 61_440, help = "hints", local = 0.25}])");
  const auto stall_ns = [&](const char* policy) {
    return simulate(scenario, {.policy = find_policy(policy)}).results.jobs[0].stall_ns;
  };
  EXPECT_LT(stall_ns("auto"), stall_ns("off"));
}

// The death drops the cached rows of a third of the shards.
TEST_F(RowJobs, AFlooderKeepsItsShareWhenABackupDies) {
  const Outcomes run = simulate(scenario_of(R"(
    cluster = {servers = 4, nodes = 3, link_gbps = 2.5}
    region = [{name = "rows", blocks = 16384, row_bytes = 512, server = 1}, {name = "blocks", blocks = 16384, server = 1}]
    job = [{name = "idle", generator = "noise", node = 2, accesses = 10, local = 0.25, start_ms = 1400}]
    fault = [{kind = "kill", server = 3, at_ms = 800}]
    flooder = [{tenant = "a", node = 0, region = "rows", accuracy = 0.15},
               {tenant = "b", node = 1, region = "blocks", accuracy = 1.0}])"),
                                {});
  ASSERT_TRUE(run.shares);
  EXPECT_LT(run.shares->promised, 0.1);
}

TEST_F(RowJobs, FetchEachRowOnceIfTheirTableFits) {
  const Scenario scenario = scenario_of(R"(
    cluster = {servers = 3, nodes = 1}
    job = [{name = "j", program = "walk", node = 0, rows = 1024, row_bytes = 400, batch = 100, accesses = 50_000, local = 2}])");
  for (const char* policy : {"off", "auto"}) {
    const Outcomes run = simulate(scenario, {.policy = find_policy(policy)});
    EXPECT_LE(run.results.jobs[0].fetched_blocks, 101) << policy;
  }
}

TEST_F(RowJobs, TheAuditCatchesAnUpdateThatNoCopyHas) {
  const Scenario scenario{
      .regions = {{.name = "table", .blocks = 4, .row_bytes = 256}, {"rest", 4}}};
  Cluster cluster({.whole_regions = {1}});
  Setting setting{scenario, load_regions(cluster, scenario.regions), {scenario.regions, 1}};
  EXPECT_EQ(count_lost_writes(cluster, setting), 0);
  std::array<std::byte, 256> row;
  setting.checker.acknowledge_write({1, 37}, setting.checker.begin_write({1, 37}, row));
  EXPECT_EQ(count_lost_writes(cluster, setting), 1);
}

// Four tenants keep one link full, with rows and with blocks, each at high and at low accuracy. Two
// more gather rows through it. The link is slow, so that a second and a half is quick to simulate.
constexpr const char* kContendedRows = R"(
  cluster = {servers = 2, nodes = 6, link_gbps = 1}
  region = [{name = "blocks", blocks = 16384, server = 0},
            {name = "short rows", blocks = 4096, server = 0, row_bytes = 128},
            {name = "long rows", blocks = 4096, server = 0, row_bytes = 1000}]
  job = [{name = "single", program = "serve", server = 0, node = 4, rows = 65536, batch = 1, accesses = 2500, think_ns = 600_000, local = 0.05},
         {name = "batched", program = "walk", server = 0, node = 5, rows = 65536, batch = 64, accesses = 80_000, think_ns = 16_000, local = 0.05}]
  flooder = [{tenant = "a", node = 0, region = "blocks", accuracy = 0.15},
             {tenant = "b", node = 1, region = "blocks", accuracy = 1.0},
             {tenant = "c", node = 2, region = "{0}", accuracy = 0.15, weight = 2},
             {tenant = "d", node = 3, region = "{1}", accuracy = 1.0, weight = 2}])";

std::string contended(const std::string& wasted, const std::string& used) {
  return absl::StrReplaceAll(kContendedRows, {{"{0}", wasted}, {"{1}", used}});
}

TEST_F(RowJobs, ThePromisesOnTheLinkHoldBesideBlocks) {
  const Outcomes off = simulate(scenario_of(contended("short rows", "long rows")),
                                {.policy = find_policy("off"), .probes = true});
  for (const std::string& text :
       {contended("short rows", "long rows"), contended("long rows", "short rows")}) {
    const Outcomes run = simulate(scenario_of(text), {.probes = true});
    const std::vector<LatencyRatio> ratios = latency_ratios(run, off);
    EXPECT_THAT(ratios, Contains(Field(&LatencyRatio::name, testing::EndsWith("batches of 1"))));
    EXPECT_THAT(ratios, Contains(Field(&LatencyRatio::name, testing::EndsWith("batches of 64"))));
    EXPECT_LE(ratios.front().ratio(), 1.5) << ratios.front().name;
    EXPECT_GT(run.cluster.peak_link_use, 0.9);
    ASSERT_TRUE(run.shares);
    EXPECT_LE(run.shares->promised, 0.1) << "tenant " << run.shares->worst_tenant;
    EXPECT_EQ(run.wrong_reads, 0);
  }
}

TEST_F(RowJobs, ThosePromisesBreakWithoutTheLinksProtection) {
  const Scenario scenario = scenario_of(contended("short rows", "long rows"));
  const Outcomes off = simulate(scenario, {.policy = find_policy("off"), .probes = true});
  const Outcomes run = simulate(scenario, {.protect = false, .probes = true});
  ASSERT_TRUE(run.shares);
  EXPECT_GT(run.shares->promised, 0.1);
  EXPECT_GT(latency_ratios(run, off).front().ratio(), 1.5);
}

}  // namespace
}  // namespace ff::sim
