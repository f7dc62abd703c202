// A crowd on real processes.
#include <latch>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/cluster_fixture.h"

namespace ff {
namespace {

constexpr std::uint32_t kNodes = 32;
constexpr std::size_t kServers = 5;
constexpr std::uint64_t kBlocks = kExtentBlocks;
constexpr std::uint64_t kBase = 1000;

// The links are so slow that the nodes make a crowd however late each one's threads run.
TIMED_TEST(Relays, ServeACrowdAndMayDie) {
  const CpuOptions cpu{.bulk_threads = 0, .planner_threads = 0, .spin = false};
  LocalCluster cluster({.servers = kServers,
                        .nodes = kNodes,
                        .link = {.gbps = 0.01},
                        .emulate = true,
                        .slowdown = 10,
                        .server_cpu = cpu,
                        .agent_cpu = cpu});
  std::vector<fairfetch::Job> jobs;
  jobs.reserve(kNodes);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    jobs.emplace_back(ff_job_options{.directory = cluster.directory().c_str(),
                                     .node = node,
                                     .cache_blocks = 2,
                                     .prefetch = FF_PREFETCH_OFF,
                                     .timeout_ms = 60'000});
  }
  const fairfetch::Region loading =
      jobs[0].create("hot", {.size_bytes = kBlocks * kBlockBytes, .kind = FF_REGION_SEALED});
  load(loading, kBase);
  loading.seal();

  const auto read_together = [&] {
    std::latch ready(kNodes);
    std::vector<std::jthread> threads;
    threads.reserve(kNodes);
    for (const fairfetch::Job& job : jobs) {
      threads.emplace_back([&] {
        const fairfetch::Region region = job.open("hot");
        ready.arrive_and_wait();
        for (std::uint64_t block = 0; block < kBlocks; ++block) {
          EXPECT_EQ(read(region, block), kBase + block);
        }
      });
    }
  };
  read_together();
  std::vector<std::uint64_t> relayed;
  relayed.reserve(kServers);
  for (std::size_t id = 0; id < kServers; ++id) {
    relayed.push_back(cluster.stats(Role::kServer, id).at("relay_answers_total"));
  }
  const auto busiest = std::ranges::max_element(relayed);
  EXPECT_GT(*busiest, 0);
  cluster.kill(Role::kServer, busiest - relayed.begin());
  read_together();
}

}  // namespace
}  // namespace ff
