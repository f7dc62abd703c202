// Daemons that get no more memory, threads or descriptors.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "admin/http_client.h"
#include "admin/wait_until.h"
#include "base/files.h"
#include "base/scratch_directory.h"
#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::uint64_t kBlocks = 1024;
// Each extent that is written takes tens of bytes of a server's heap, in its indexes. Its records
// and frames are mapped already.
constexpr std::uint64_t kExtents = 400'000;
constexpr std::uint64_t kExtentBytes = kExtentBlocks * kBlockBytes;

class DaemonMemory : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "a sanitizer's allocator ends the process when it gets no memory";
#endif
  }

  void start(std::size_t servers) {
    const CpuOptions cpu{.bulk_threads = 1, .planner_threads = 0, .spin = false};
    cluster.reset();
    cluster.emplace(LocalOptions{.directory = folder.path() / "cluster",
                                 .servers = servers,
                                 .nodes = 1,
                                 .capacity_blocks = capacity_blocks,
                                 .server_cpu = cpu,
                                 .agent_cpu = cpu});
  }
  fairfetch::Job attach(std::uint64_t cache_blocks = 256) {
    return fairfetch::Job({.directory = cluster->directory().c_str(),
                           .cache_blocks = cache_blocks,
                           .timeout_ms = 3000});
  }
  static fairfetch::Region store(const fairfetch::Job& job, const std::string& name,
                                 ff_region_kind kind) {
    auto region = job.create(name, {.size_bytes = kBlocks * kBlockBytes, .kind = kind});
    load(region, 100);
    if (kind == FF_REGION_SEALED) region.seal();
    return region;
  }
  static void expect_whole(const fairfetch::Region& region) {
    std::vector<Stamped> blocks(kBlocks);
    region.read(first_blocks(kBlocks), std::as_writable_bytes(std::span(blocks)));
    for (std::uint64_t block = 0; block < kBlocks; ++block) {
      ASSERT_EQ(blocks[block].value(), 100 + block);
    }
  }
  void expect_saved(std::size_t servers, const std::string& name) {
    cluster->down();
    start(servers);
    const fairfetch::Job job = attach();
    expect_whole(job.open(name));
  }

  void limit(Role role, std::size_t id, __rlimit_resource resource, rlim_t most) {
    rlimit limits{};
    ASSERT_EQ(prlimit(cluster->pid(role, id), resource, nullptr, &limits), 0);
    limits.rlim_cur = std::min(most, limits.rlim_max);
    ASSERT_EQ(prlimit(cluster->pid(role, id), resource, &limits, nullptr), 0);
  }
  void limit_all(std::size_t servers, __rlimit_resource resource, rlim_t most) {
    for (std::size_t id = 0; id < servers; ++id) limit(Role::kServer, id, resource, most);
    for (const Role role : {Role::kAgent, Role::kController}) limit(role, 0, resource, most);
  }
  void scrape(const std::string& address) {
    const HttpReply page = HttpClient(address).send({.path = "/metrics"}, 1 << 20, 10 * kSecond);
    EXPECT_THAT(page.body, HasSubstr("fairfetch_"));
  }
  bool answers(Role role) {
    const ClusterConfig& config = cluster->config();
    HttpClient client(role == Role::kServer  ? config.servers[0].admin
                      : role == Role::kAgent ? config.nodes[0].admin
                                             : config.controllers[0].admin);
    try {
      return client.send({.path = "/metrics"}, 1 << 20, kSecond).status == 200;
    } catch (const Error&) {
      return false;
    }
  }
  void scrape_all() {
    for (const auto& server : cluster->config().servers) scrape(server.admin);
    scrape(cluster->config().nodes[0].admin);
    scrape(cluster->config().controllers[0].admin);
  }

  std::uint64_t capacity_blocks = kExtents * kExtentBlocks * 9 / 8;
  ScratchDirectory folder;
  std::optional<LocalCluster> cluster;
};

TIMED_SUITE(DaemonMemory);

// The reserve grows as far as it is needed, since nothing limits the mappings.
TEST_F(DaemonMemory, EveryAllocationOfEveryDaemonMayFail) {
  capacity_blocks = 64 * kBlocks;
  setenv("LD_PRELOAD", NO_HEAP, 1);
  const absl::Cleanup restore = [] { unsetenv("LD_PRELOAD"); };
  start(3);
  {
    const fairfetch::Job job = attach();
    expect_whole(store(job, "sealed", FF_REGION_SEALED));
    const auto shared = store(job, "shared", FF_REGION_SHARED);
    scrape_all();
    cluster->kill(Role::kServer, 1);
    cluster->revive();
    expect_whole(shared);
    job.remove("sealed");
  }
  expect_saved(3, "shared");
}

TEST_F(DaemonMemory, DaemonsWithNoDescriptorLeftGoOn) {
  start(2);
  {
    const fairfetch::Job job = attach();
    const auto sealed = store(job, "sealed", FF_REGION_SEALED);
    limit_all(2, RLIMIT_NOFILE, 3);
    expect_whole(sealed);
    EXPECT_THROW(attach(), Error);
    EXPECT_THROW(std::ignore = job.create("more", {.size_bytes = 1}), Error);
    limit_all(2, RLIMIT_NOFILE, RLIM_INFINITY);
    cluster->wait_healthy();
    expect_whole(sealed);
  }
  expect_saved(2, "sealed");
}

// A daemon in which something else has used up the heap and a part of the reserve.
class Starved : public DaemonMemory {
 protected:
  Starved() {
    setenv("LD_PRELOAD", HOG, 1);
    setenv("HOG_FOLDER", folder.path().c_str(), 1);
  }
  ~Starved() override { unsetenv("LD_PRELOAD"); }

  void starve(Role role, std::size_t mebibytes, const std::string& line) {
    ASSERT_NO_FATAL_FAILURE(limit(role, 0, RLIMIT_DATA, kBlockBytes));
    write_private_file(order(role), std::string(mebibytes, '.'));
    const auto log = cluster->directory() / fmt::format("logs/{}-0.log", role_name(role));
    ASSERT_TRUE(
        wait_until(30 * kSecond, [&] { return read_lines(log).find(line) != std::string::npos; }));
  }
  void relieve(Role role) {
    std::filesystem::remove(order(role));
    limit(role, 0, RLIMIT_DATA, RLIM_INFINITY);
  }
  static bool succeeds_soon(const std::function<void()>& call) {
    return wait_until(30 * kSecond,
                      [&] { return testing::Value(call, Not(testing::Throws<Error>())); });
  }
  std::filesystem::path order(Role role) {
    return folder.path() / std::to_string(cluster->pid(role, 0));
  }
};

TIMED_SUITE(Starved);

TEST_F(Starved, AnAgentRefusesNewJobsAndKeepsItsOwn) {
  start(2);
  const fairfetch::Job job = attach();
  const auto own = store(job, "own", FF_REGION_PRIVATE);
  starve(Role::kAgent, 24, "hanging up");
  EXPECT_THAT([&] { attach(); }, Fails(FF_LIMIT, "memory"));
  scrape_all();
  relieve(Role::kAgent);
  EXPECT_TRUE(succeeds_soon([&] { expect_whole(own); }));
  EXPECT_NO_THROW(attach());
}

TEST_F(Starved, AControllerRefusesChangesWhileReadsGoOn) {
  start(2);
  const fairfetch::Job job = attach();
  const auto shared = store(job, "shared", FF_REGION_SHARED);
  starve(Role::kController, 24, "hanging up");
  EXPECT_THAT([&] { cluster->call(Role::kController, 0, "/settle", {}); },
              Fails(FF_UNAVAILABLE, "short of memory"));
  EXPECT_EQ(ff_delete(job.get(), "shared"), FF_UNAVAILABLE);
  expect_whole(shared);
  relieve(Role::kController);
  EXPECT_TRUE(succeeds_soon([&] { expect_whole(job.open("shared")); }));
}

TEST_F(Starved, DaemonsWithNoReserveLeftWait) {
  start(1);
  {
    const fairfetch::Job job = attach();
    const auto shared = store(job, "shared", FF_REGION_SHARED);
    const std::array roles{Role::kServer, Role::kAgent, Role::kController};
    for (const Role role : roles) starve(role, 1024, "waiting until there is more");
    const Stamped same(100);
    EXPECT_NE(ff_write(shared.get(), 0, &same), FF_OK);
    for (const Role role : roles) relieve(role);
    EXPECT_TRUE(succeeds_soon([&] { expect_whole(shared); }));
  }
  expect_saved(1, "shared");
}

std::string name_of_limit(const testing::TestParamInfo<__rlimit_resource>& each) {
  return each.param == RLIMIT_DATA ? "Data" : "Addresses";
}

class AtALimit : public DaemonMemory, public testing::WithParamInterface<__rlimit_resource> {};

INSTANTIATE_TEST_SUITE_P(DaemonMemory, AtALimit, testing::Values(RLIMIT_DATA, RLIMIT_AS),
                         name_of_limit);

TIMED_SUITE(AtALimit);

TEST_P(AtALimit, DaemonsServeWhatNeedsNoMoreAndSave) {
  start(3);
  {
    const fairfetch::Job job = attach();
    const auto sealed = store(job, "sealed", FF_REGION_SEALED);
    limit_all(3, GetParam(), kBlockBytes);
    expect_whole(sealed);
    scrape_all();
    const auto shared = store(job, "shared", FF_REGION_SHARED);
    EXPECT_THAT([&] { attach(); }, Fails(FF_LIMIT, "short of threads or memory"));
    cluster->kill(Role::kServer, 1);
    cluster->revive();
    expect_whole(shared);
    job.remove("sealed");
  }
  expect_saved(3, "shared");
}

TEST_P(AtALimit, ADaemonThatStartsWithTooLittleEndsWithTheCause) {
  capacity_blocks = kBlocks;
  start(1);
  const std::string program =
      std::filesystem::canonical("/proc/self/exe").replace_filename("fairfetch");
  const std::string config = cluster->directory() / "cluster.toml";
  const std::string errors = folder.path() / "errors";
  for (const Role role : {Role::kAgent, Role::kServer, Role::kController}) {
    cluster->kill(role, 0);
    const std::string name(role_name(role));
    // A step is a thread's stack, so that each thread is once the one that can't start. It stops at
    // the first limit that is enough.
    for (rlim_t mebibytes = 60; !HasFailure(); mebibytes += 8) {
      SCOPED_TRACE(testing::Message() << name << " with " << mebibytes << " MiB");
      const Child daemon([&] {
        const rlimit most{mebibytes << 20, RLIM_INFINITY};
        setrlimit(GetParam(), &most);
        dup2(open("/dev/null", O_WRONLY), STDOUT_FILENO);
        dup2(open(errors.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600), STDERR_FILENO);
        execl(program.c_str(), "fairfetch", name.c_str(), "--config", config.c_str(), "--id", "0",
              nullptr);
      });
      siginfo_t end{};
      const auto has_ended = [&] {
        return waitid(P_PID, daemon.pid(), &end, WEXITED | WNOHANG | WNOWAIT) == 0 &&
               end.si_pid != 0;
      };
      ASSERT_TRUE(wait_until(30 * kSecond, [&] { return has_ended() || answers(role); }));
      if (!has_ended()) break;
      EXPECT_EQ(std::pair(end.si_code, end.si_status), std::pair(int{CLD_EXITED}, 1));
      EXPECT_THAT(read_lines(errors), testing::ContainsRegex("raise the limit|allocate memory"));
    }
  }
}

// A server whose own growth, in the middle of its writes, leaves it short.
class GrowingServer : public Starved, public testing::WithParamInterface<__rlimit_resource> {
 protected:
  // Otherwise its threads would have heaps of their own, which the hog can't reach.
  GrowingServer() { setenv("MALLOC_ARENA_MAX", "1", 1); }
  ~GrowingServer() override { unsetenv("MALLOC_ARENA_MAX"); }

  // Until the only server hangs up. The hog takes 1 MiB less than would make it, and keeps that.
  void use_up_heap(const fairfetch::Region& sparse) {
    ASSERT_NO_FATAL_FAILURE(limit(Role::kServer, 0, GetParam(), kBlockBytes));
    write_private_file(order(Role::kServer), std::string(15, '.'));
    std::vector<std::uint64_t> offsets(1000);
    std::vector<std::uint64_t> out(offsets.size());
    ff_status status = FF_OK;
    for (std::uint64_t extent = 0; extent < kExtents && status == FF_OK;) {
      for (std::uint64_t& offset : offsets) offset = extent++ * kExtentBytes;
      ff_scatter(sparse.get(), offsets.data(), offsets.size(), sizeof out[0], out.data());
      status = ff_gather(sparse.get(), offsets.data(), offsets.size(), sizeof out[0], out.data());
    }
    EXPECT_EQ(status, FF_TIMEOUT);
    std::filesystem::resize_file(order(Role::kServer), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(DaemonMemory, GrowingServer, testing::Values(RLIMIT_DATA, RLIMIT_AS),
                         name_of_limit);

TIMED_SUITE(GrowingServer);

TEST_P(GrowingServer, ThatIsShortRefusesCallsUntilThereIsMore) {
  start(1);
  const fairfetch::Job job = attach();
  const auto shared = store(job, "shared", FF_REGION_SHARED);
  const auto sparse = job.create("sparse", {.size_bytes = kExtents * kExtentBytes});
  use_up_heap(sparse);

  limit(Role::kServer, 0, GetParam(), RLIM_INFINITY);
  Stamped block;
  ASSERT_TRUE(wait_until(30 * kSecond, [&] { return ff_read(shared.get(), 1, &block) == FF_OK; }));
  expect_whole(shared);
  write(shared, 1, 78);
}

TEST_P(GrowingServer, ThatIsShortAnswersItsOperatorAndSaves) {
  start(1);
  {
    const fairfetch::Job job = attach();
    store(job, "shared", FF_REGION_SHARED);
    const auto sparse = job.create("sparse", {.size_bytes = kExtents * kExtentBytes});
    use_up_heap(sparse);
  }
  scrape_all();
  EXPECT_THAT(read_lines(cluster->directory() / "logs/server-0.log"), HasSubstr("out of memory"));
  expect_saved(1, "shared");
}

}  // namespace
}  // namespace ff
