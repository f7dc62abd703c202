// An agent and programs that want the same core.
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "admin/wait_until.h"
#include "client/c_api.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"

namespace ff {
namespace {

void pin(pid_t thread, int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  ASSERT_EQ(sched_setaffinity(thread, sizeof only, &only), 0);
}

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    threads.push_back(std::stoi(entry.path().filename()));
  }
  return threads;
}

bool may_raise_priority() {
  bool may = false;
  std::jthread([&] { may = setpriority(PRIO_PROCESS, 0, PRIO_MIN) == 0; }).join();
  return may;
}

TIMED_SUITE(BusyNode);

TEST(BusyNode, ACrowdedAgentTakesPrecedenceAndLaterGivesItBack) {
  if (!may_raise_priority()) GTEST_SKIP() << "this user may not raise a priority";
  const LocalCluster cluster({.servers = 1,
                              .nodes = 1,
                              .server_cpu = CpuOptions{.bulk_threads = 0, .spin = false},
                              .agent_cpu = CpuOptions{.bulk_threads = 0, .spin = true}});
  const std::vector<pid_t> threads = threads_of(cluster.pid(Role::kAgent, 0));
  const auto has_precedence = [&] {
    return std::ranges::any_of(
        threads, [](pid_t thread) { return getpriority(PRIO_PROCESS, thread) == PRIO_MIN; });
  };
  const int core = sched_getcpu();
  for (const pid_t thread : threads) pin(thread, core);
  const fairfetch::Job job({.directory = cluster.directory().c_str(), .cache_blocks = 16});
  const auto region = job.create("data", {.size_bytes = 256 * kBlockBytes});
  {
    const std::jthread busy([&](const std::stop_token& stop) {
      pin(0, core);
      while (!stop.stop_requested()) {
      }
    });
    EXPECT_TRUE(wait_until(kPatience, [&] {
      load(region, 1);
      for (const std::uint64_t block : first_blocks(256)) EXPECT_EQ(read(region, block), 1 + block);
      return has_precedence();
    }));
  }
  EXPECT_TRUE(wait_until(kPatience, [&] { return !has_precedence(); }));
}

using BusyNodeTest = ClusterTest;

TIMED_TEST_F(BusyNodeTest, AReaderOnTheAgentsCoreMakesWayAndIsWoken) {
  load(create(attach(0), "data", 4), 1);
  const auto job = attach(1);
  const auto region = job.open("data");
  const RequestBuffers& request_buffers = attachment_of(job).request_buffers();
  const int core = sched_getcpu();
  cluster.signal(Role::kAgent, 1, SIGSTOP);
  request_buffers.index().cores[0] = core + 1;
  const std::jthread reader([&] {
    pin(0, core);
    EXPECT_EQ(read(region, 2), 3);
  });
  EXPECT_TRUE(wait_until(
      5 * kSecond, [&] { return (request_buffers[0].endings & RequestBuffer::kMakingWay) != 0; }));
  cluster.signal(Role::kAgent, 1, SIGCONT);
}

}  // namespace
}  // namespace ff
