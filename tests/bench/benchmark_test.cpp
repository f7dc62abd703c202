// The benchmark on real processes.
#include "bench/benchmark.h"

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "bench/loader.h"
#include "timed.h"
#include "workload/content.h"
#include "workload/input_files.h"

namespace ff {
namespace {

using testing::HasSubstr;

class Bench : public InputFiles {
 protected:
  // Two jobs on two nodes, which read 300 blocks twice over, and write some of each other's.
  Scenario two_jobs(const std::string& more = "") const {
    std::string trace = "op,region,block,think_ns\n";
    for (int i = 0; i < 600; ++i) {
      trace +=
          fmt::format("r,edges,{},1000\n{},ranks,{},0\n", i % 300, i % 6 == 0 ? 'w' : 'r', i % 5);
    }
    write("t.csv", trace);
    return load_scenario(write("s.toml", R"(
      cluster = {servers = 3, nodes = 2}
      region = [{name = "edges", blocks = 300, sealed = true}, {name = "ranks", blocks = 5}]
      [[job]]
      name = "job"
      count = 2
      node = 0
      cache_blocks = 128
      trace = "t.csv"
    )" + more));
  }

  static void expect_complete(const Results& results) {
    for (const JobResult& job : results.jobs) {
      EXPECT_EQ(job.reads, 1100);
      EXPECT_EQ(job.writes, 100);
      EXPECT_EQ(job.wrong_reads + job.errors, 0);
      EXPECT_GE(job.fetched_blocks, 300);
      EXPECT_GE(job.elapsed_ns, job.think_ns + job.stall_ns + job.write_ns);
    }
  }
};

TIMED_SUITE(Bench);

TEST_F(Bench, ReplaysUnderEveryPolicyAndLeavesNothingBehind) {
  const Scenario scenario = two_jobs();
  std::optional<Benchmark> benchmark(
      std::in_place, scenario, BenchmarkOptions{.runs = kPrefetchPolicies.size(), .threads = 2});
  for (const PrefetchPolicy& policy : kPrefetchPolicies) {
    SCOPED_TRACE(policy.name);
    const Results results = benchmark->run(policy);
    expect_complete(results);
    if (policy.name == "off") {
      EXPECT_EQ(results.total(&JobResult::prefetched_blocks), 0);
      EXPECT_GE(results.total(&JobResult::demand_reads), 600);
    }
    if (policy.oracle) {
      EXPECT_GT(results.total(&JobResult::used_prefetches), 0);
    }
  }
  const std::filesystem::path directory = benchmark->cluster().directory();
  const pid_t agent = benchmark->cluster().pid(Role::kAgent, 0);
  benchmark.reset();
  EXPECT_FALSE(std::filesystem::exists(directory));
  EXPECT_NE(::kill(agent, 0), 0);
}

TEST_F(Bench, RecordsEveryOperationWhenJobsShareAThread) {
  const Scenario scenario = two_jobs();
  expect_complete(Benchmark(scenario, {.threads = 1}).run(find_policy("auto"), path("")));
  std::ifstream record(path("operations.csv"));
  EXPECT_EQ(std::count(std::istreambuf_iterator<char>(record), {}, '\n'), 1 + 2 * 1200);
}

TEST_F(Bench, CutsJobsShortOnRequest) {
  const Scenario scenario = two_jobs();
  const Results results = Benchmark(scenario, {.stop_after_ns = 1}).run(find_policy("off"));
  EXPECT_EQ(results.total(&JobResult::reads), 2);
}

TEST_F(Bench, CatchesAPlantedWrongBlock) {
  Scenario scenario = two_jobs();
  scenario.regions[0].sealed = false;
  Benchmark benchmark(scenario, {});
  const std::string credential = add_guest(benchmark.cluster(), "vandal", 1);
  const fairfetch::Job vandal(
      {.directory = benchmark.cluster().directory().c_str(), .credential = credential.c_str()});
  std::array<std::byte, kBlockBytes> neighbour{};
  fill_block(neighbour, {1, 8}, 0);
  vandal.open(loaded_region_name(0)).write(7, neighbour);

  EXPECT_EQ(benchmark.run(find_policy("auto")).total(&JobResult::wrong_reads), 4);
  EXPECT_THAT(benchmark.first_failure(), HasSubstr("block 7 of 'edges': wrong content"));
}

constexpr const char* kRowJobs = R"(
    cluster = {servers = 3, nodes = 2}
    job = [
      {name = "train", program = "train", data = "model", count = 2, node = 0, rows = 8192, batch = 200, accesses = 4000, updates = 0.25, help = "hints", local = 0.5},
      {name = "walk", program = "walk", node = 1, rows = 1024, row_bytes = 400, batch = 100, accesses = 50_000, local = 2},
      {name = "scan", generator = "scan", node = 1, blocks = 256, accesses = 500, local = 0.25}])";

TEST_F(Bench, RunsRowsBesideBlocks) {
  const Scenario scenario = load_scenario(write("s.toml", kRowJobs));
  Benchmark benchmark(scenario, {.runs = 2});
  for (const char* policy : {"off", "auto"}) {
    const Evidence evidence = benchmark.examine(find_policy(policy));
    EXPECT_EQ(evidence.wrong_reads + evidence.lost_writes, 0);
    EXPECT_EQ(evidence.results.total(&JobResult::errors), 0);
    const JobResult& train = evidence.results.jobs[0];
    EXPECT_EQ(train.reads, 4000);
    EXPECT_GT(train.writes, 500);
    EXPECT_EQ(train.prefetched_blocks != 0, policy == std::string("auto"));
    // Its table fits, so only the first batches wait. It fetches no more than they miss, which
    // includes any row that they ask for before the agent has cached an earlier batch.
    const JobResult& walk = evidence.results.jobs[2];
    EXPECT_LE(walk.fetched_blocks, walk.missed_rows * 400 / kBlockBytes + 1);
    EXPECT_LE(walk.fetched_blocks, 150);  // The table is 100.
    EXPECT_GT(walk.demand_reads, 10);
    EXPECT_LT(walk.demand_reads, 400);
    EXPECT_EQ(walk.batch_ns.at(100).count(), walk.demand_reads);
    EXPECT_EQ(results_tables(evidence.results).size(), 2);
  }
}

TEST_F(Bench, CatchesAPlantedWrongRow) {
  Scenario scenario = load_scenario(write("s.toml", kRowJobs), {.only = {"walk"}});
  scenario.regions[0].sealed = false;
  const auto& batches = scenario.jobs[0].rows->batches;
  const std::uint32_t row = batches[0].read[0];
  std::uint64_t reads_of_it = 0;
  for (const RowJob::Batch& batch : batches) reads_of_it += std::ranges::count(batch.read, row);
  Benchmark benchmark(scenario, {});
  const std::string credential = add_guest(benchmark.cluster(), "vandal", 1);
  const fairfetch::Job vandal(
      {.directory = benchmark.cluster().directory().c_str(), .credential = credential.c_str()});
  const std::uint64_t last_word = std::uint64_t{row} * 400 + 392;
  const std::uint64_t zero = 0;
  ASSERT_EQ(ff_scatter(vandal.open(loaded_region_name(0)).get(), &last_word, 1, 8, &zero), FF_OK);

  EXPECT_EQ(benchmark.run(find_policy("auto")).total(&JobResult::wrong_reads), reads_of_it);
  EXPECT_THAT(benchmark.first_failure(),
              HasSubstr(fmt::format("row {} of 'walk.rows': wrong content", row)));
}

TEST_F(Bench, RunsHintsBatchesAndBarriersThroughAServersDeath) {
  const std::string generated = R"(
      generator = "scan"
      blocks = 512
      accesses = 3000
      node = 1
      local = 0.25
      barrier = "queries")";
  const Scenario scenario = two_jobs("[[job]]\nname = 'a'\nhelp = 'hints'" + generated +
                                     "\n[[job]]\nname = 'b'\nhelp = 'batches'" + generated +
                                     "\n[[fault]]\nkind = 'kill'\nserver = 1\nat_ms = 0");
  Benchmark benchmark(scenario, {});
  const Results results = benchmark.run(find_policy("off"));
  EXPECT_EQ(benchmark.cluster().pid(Role::kServer, 1), 0);
  EXPECT_EQ(results.total(&JobResult::reads), 2 * 1100 + 2 * 3000);
  EXPECT_EQ(results.total(&JobResult::wrong_reads), 0);
}

TEST_F(Bench, GathersEvidenceFromFloodersAndProbes) {
  Scenario scenario = load_scenario(write("s.toml", R"(
    cluster = {servers = 2, nodes = 2, link_gbps = 5, slowdown = 10}
    region = [{name = "prize", blocks = 2048, server = 0},
              {name = "table", blocks = 2048, server = 0, row_bytes = 400}]
    job = [{name = "late", generator = "noise", node = 0, blocks = 256, accesses = 1, cache_blocks = 64, start_ms = 160}]
    flooder = [{tenant = "a", node = 0, region = "prize", accuracy = 0.5},
               {tenant = "b", node = 1, region = "prize", accuracy = 1.0},
               {tenant = "c", node = 1, region = "table", accuracy = 0.5}])"));
  const BenchmarkOptions options{.probes = add_probes(scenario)};
  const Evidence evidence = Benchmark(scenario, options).examine(find_policy("auto"));
  EXPECT_TRUE(evidence.shares);
  ASSERT_EQ(evidence.probes.size(), 2);
  for (const ProbeResult& probe : evidence.probes) EXPECT_GT(probe.latency_ns.count(), 0);
  EXPECT_EQ(evidence.wrong_reads + evidence.lost_writes, 0);
}

TEST_F(Bench, RefusesAFlooderOfAWrittenRegion) {
  Scenario scenario =
      two_jobs("[[flooder]]\ntenant = 'f'\nnode = 0\nregion = 'ranks'\naccuracy = 1");
  scenario.regions[1].blocks = 2048;
  EXPECT_THROW(Benchmark(scenario, {}), Error);
}

TEST_F(Bench, TheAuditCatchesAWriteThatNoServerHas) {
  const Scenario scenario = two_jobs();
  Benchmark benchmark(scenario, {});
  ReadChecker checker(scenario.regions, 1);
  const std::vector<BlockKey> keys{{2, 3}, {2, 4}};
  EXPECT_EQ(audit_blocks(benchmark.cluster(), keys, checker, 10'000), 0);
  std::array<std::byte, kBlockBytes> block{};
  checker.acknowledge_write(keys[0], checker.begin_write(keys[0], block));
  EXPECT_EQ(audit_blocks(benchmark.cluster(), keys, checker, 10'000), 1);
}

}  // namespace
}  // namespace ff
