// A cluster on a machine that misbehaves: its disk, its ports and its environment.
#include <netinet/in.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "admin/wait_until.h"
#include "base/files.h"
#include "base/scratch_directory.h"
#include "client/cluster_fixture.h"
#include "cluster/last_words.h"
#include "cluster/ports.h"
#include "net/socket.h"
#include "server_daemon/save_state.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPatience = 60 * kSecond;
constexpr std::uint64_t kBlocks = 1024;
constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};

void limit_files(pid_t pid, rlim_t bytes) {
  const rlimit limit{bytes, RLIM_INFINITY};
  ASSERT_EQ(prlimit(pid, RLIMIT_FSIZE, &limit, nullptr), 0);
}

class LocalTest : public testing::Test {
 protected:
  void up() {
    cluster.reset();
    cluster.emplace(options);
  }
  fairfetch::Job attach() {
    return fairfetch::Job(
        {.directory = directory.c_str(), .cache_blocks = 256, .timeout_ms = 30'000});
  }
  void store(std::uint64_t base) {
    load(attach().create("a", {.size_bytes = kBlocks * kBlockBytes}), base);
  }
  void expect_stored(std::uint64_t base) {
    const fairfetch::Region region = attach().open("a");
    for (std::uint64_t block = 0; block < kBlocks; ++block) {
      ASSERT_EQ(read(region, block), base + block);
    }
  }
  bool logs(const std::string& daemon, const std::string& text) {
    return wait_until(kPatience, [&] {
      std::ifstream log(directory / "logs" / (daemon + ".log"));
      return std::string(std::istreambuf_iterator(log), {}).find(text) != std::string::npos;
    });
  }
  [[nodiscard]] SaveState save_state(ServerId id) const {
    return cluster->call(Role::kServer, id, kSaveStatePath, {});
  }

  ScratchDirectory scratch;
  const fs::path directory = scratch.path();
  LocalOptions options{
      .directory = directory, .servers = 2, .nodes = 1, .server_cpu = kQuiet, .agent_cpu = kQuiet};
  std::optional<TestCluster> cluster;
};

TIMED_TEST_F(LocalTest, ServersThatCannotSaveKeepTheirBlocksAndTheStopCanBeTriedAgain) {
  up();
  store(100);
  for (const ServerId id : {0, 1}) limit_files(cluster->pid(Role::kServer, id), 0);
  EXPECT_THAT([&] { cluster->down(); }, Fails(FF_UNAVAILABLE, "File too large"));
  EXPECT_FALSE(fs::exists(directory / "server-0.data.partial"));
  EXPECT_EQ(cluster->revive(), 3);
  expect_stored(100);
  load(attach().open("a"), 5000);

  limit_files(cluster->pid(Role::kServer, 0), RLIM_INFINITY);
  EXPECT_THAT([&] { cluster->down(); }, Fails(FF_UNAVAILABLE, "server 1 keeps running"));
  limit_files(cluster->pid(Role::kServer, 1), RLIM_INFINITY);
  cluster->down();
  up();
  expect_stored(5000);
}

TIMED_TEST_F(LocalTest, FailedSavesUnderLoadLoseNoWriteAndServeNoOldOne) {
  options.nodes = 2;
  up();
  store(0);
  for (const ServerId id : {0, 1}) limit_files(cluster->pid(Role::kServer, id), 1 << 20);
  auto stops = std::async(std::launch::async, [&] {
    for (std::uint64_t round = 1; round <= 3; ++round) {
      for (const ServerId id : {0, 1}) {
        cluster->signal(Role::kServer, id, round == 2 ? SIGINT : SIGTERM);
        EXPECT_TRUE(wait_until(kPatience, [&] { return save_state(id).failures == round; }));
        cluster->wait_healthy();
      }
    }
  });
  const fairfetch::Region out = attach().open("a");
  const fairfetch::Region in =
      fairfetch::Job({.directory = directory.c_str(), .node = 1, .timeout_ms = 30'000}).open("a");
  std::uint64_t base = 0;
  do {
    base += kBlocks;
    for (std::uint64_t block = 0; block < kBlocks; ++block) {
      write(out, block, base + block);
      ASSERT_EQ(read(in, block), base + block);
    }
  } while (stops.wait_for(std::chrono::seconds(0)) != std::future_status::ready);
  stops.get();
  EXPECT_TRUE(logs("server-0", "File too large. The server keeps its blocks"));
  expect_stored(base);
}

TIMED_TEST_F(LocalTest, UnreadableSavedDataStopsTheStartAndSoundFilesThenOpen) {
  up();
  store(100);
  cluster->down();
  for (const char* name : {"server-0.data", "server-1.data"}) {
    fs::rename(directory / name, directory / "kept");
    fs::create_symlink("/proc/self/mem", directory / name);
    EXPECT_THAT([&] { up(); }, Fails(FF_UNAVAILABLE, "read: Input/output error"));
    fs::rename(directory / "kept", directory / name);
  }
  up();
  expect_stored(100);
}

TIMED_TEST_F(LocalTest, AStopThatWasCutShortIsMadeWhole) {
  options.servers = 3;
  up();
  store(100);
  cluster->stop(Role::kAgent, 0);
  cluster->stop(Role::kController, 0);
  cluster->stop(Role::kServer, 0);
  cluster->signal(Role::kServer, 1, SIGTERM);
  EXPECT_EQ(cluster->revive(), 4);
  expect_stored(100);
}

TEST_F(LocalTest, APortThatAnotherProgramTakesIsGivenUp) {
  FileDescriptor squatter;
  options.front = [&](Role role, std::size_t /*id*/, const std::string& listen) {
    if (role == Role::kController && squatter.get() < 0) squatter = net::listen_on(listen);
    return listen;
  };
  up();
  EXPECT_NE(cluster->config().controllers[0].listen, net::local_address(squatter.get()));
  store(1);
}

TIMED_TEST_F(LocalTest, NoOtherClusterIsGivenAStoppedDaemonsPorts) {
  options.detached = true;
  up();
  cluster.reset();  // And its reservations with it.
  LocalCluster attached = LocalCluster::attach(directory);
  attached.stop(Role::kServer, 1);
  attached.stop(Role::kController, 0);
  // What PortReservations does to take a block.
  for (const std::uint16_t guard : guard_ports(attached.config())) {
    const FileDescriptor rival(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address{AF_INET, htons(guard), {htonl(INADDR_LOOPBACK)}};
    EXPECT_LT(bind(rival.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  }
  attached.erase();
}

TEST(Ports, ClustersThatPlanTogetherShareNoBlock) {
  std::array<std::future<ClusterConfig>, 8> plans;
  std::array<PortReservations, plans.size()> reservations;
  for (std::size_t i = 0; i < plans.size(); ++i) {
    plans[i] = std::async(std::launch::async, [&ports = reservations[i]] {
      ClusterConfig config;
      while (config.nodes.size() < 100) config.nodes.push_back({ports.reserve()});
      return config;
    });
  }
  std::set<std::uint16_t> taken;
  for (auto& plan : plans) {
    for (const std::uint16_t guard : guard_ports(plan.get()))
      EXPECT_TRUE(taken.insert(guard).second);
  }
}

TEST_F(LocalTest, EtcdIgnoresTheShellsProxyAndSettings) {
  const std::array names{"https_proxy", "HTTP_PROXY", "ETCD_DATA_DIR"};
  const FileDescriptor mute_proxy = net::listen_on("127.0.0.1:0");
  const std::string value = "http://" + net::local_address(mute_proxy.get());
  // NOLINTBEGIN(concurrency-mt-unsafe)
  for (const char* name : names) setenv(name, value.c_str(), 1);
  EXPECT_NO_THROW(up());
  for (const char* name : names) unsetenv(name);
  // NOLINTEND(concurrency-mt-unsafe)
}

TIMED_TEST_F(LocalTest, ADaemonThatEndsIsExplainedFromThisRunAlone) {
  up();
  cluster->stop(Role::kAgent, 0);
  {
    const FileDescriptor squatter = net::listen_on(cluster->config().nodes[0].admin);
    cluster->start(Role::kAgent, 0);
    EXPECT_THAT([&] { cluster->wait_ready(Role::kAgent, 0); }, Fails(FF_UNAVAILABLE, "in use"));
  }
  cluster->start(Role::kAgent, 0);
  cluster->kill(Role::kAgent, 0);
  EXPECT_THAT([&] { cluster->wait_ready(Role::kAgent, 0); }, Fails(FF_UNAVAILABLE, "(Killed)"));
}

TEST(LastWords, AreTheCauseAndNotTheStackTraceAfterIt) {
  const auto of = [](const std::string& text) {
    std::istringstream log(text);
    return last_words(log);
  };
  EXPECT_EQ(of("starting\nfairfetch: no room\n\n"), "no room");
  EXPECT_EQ(of("panic: bad page\n\ngoroutine 1:\n\tmain.go:28\n"), "panic: bad page");
  EXPECT_EQ(of(R"({"level":"warn","msg":"slow"})"
               "\n"
               R"({"level":"panic","msg":"no WAL","error":"disk full"})"
               "\npanic: no WAL\n\tmain.go:28\n"),
            "no WAL: disk full");
}

TEST_F(LocalTest, EraseTakesOnlyWhatTheClusterMade) {
  up();
  std::ofstream(directory / "logs/mine.log") << "mine";
  std::ofstream(directory / "server-0.data.damaged") << "a tenant's blocks";
  cluster->erase();
  EXPECT_THAT(std::vector<fs::path>(fs::recursive_directory_iterator(directory), {}),
              testing::ElementsAre(directory / "logs", directory / "logs/mine.log"));
}

TEST_F(LocalTest, ADeploymentThatWasSetUpByHandIsNeitherReplacedNorErased) {
  write_private_file(directory / "secret", std::string(64, 'a'));
  const std::string text = R"(secret_file = "secret"
etcd = [{endpoint = "http://127.0.0.1:1"}]
controller = [{address = "2", admin = "3"}]
server = [{address = "4", admin = "5", capacity = "1GiB"}]
node = [{admin = "6", cache_limit = "1GiB"}])";
  write_private_file(directory / "cluster.toml", text);
  EXPECT_THAT([&] { up(); }, Fails(FF_INVALID, "left alone"));
  EXPECT_THAT([&] { LocalCluster::attach(directory).erase(); }, Fails(FF_INVALID, "left alone"));
  EXPECT_EQ(fs::file_size(directory / "cluster.toml"), text.size());
}

TEST_F(LocalTest, NoClusterIsFoundedAmongFilesThatErasingItWouldDelete) {
  for (const char* name : {"server-3.sealed", "server-0.owner", "server-0.data.unused-2",
                           "server-0.data.stray", "server-0.data.damaged", "agent-1.holds"}) {
    std::ofstream(directory / name) << "a deployment's";
    ASSERT_THAT([&] { up(); }, Fails(FF_EXISTS, name));
    fs::remove(directory / name);
  }
  fs::create_directories(directory / "server-0.sealed/lost+found");
  EXPECT_NO_THROW(up());
}

TIMED_TEST_F(LocalTest, ServersAndAgentsLogAFailureAndItsRepair) {
  options.servers = 3;
  up();
  store(100);
  const fairfetch::Region region = attach().open("a");
  EXPECT_TRUE(logs("server-1", "linked with agent 0"));
  EXPECT_THROW(fairfetch::Job({.directory = directory.c_str(), .credential = "wrong"}), Error);
  EXPECT_TRUE(logs("agent-0", "refused a job: "));
  for (std::uint64_t block = 0; block < kBlocks; ++block) write(region, block, block);
  cluster->signal(Role::kServer, 1, SIGSTOP);
  EXPECT_TRUE(logs("agent-0", cluster->config().servers[1].address + " has lapsed"));
  cluster->kill(Role::kServer, 1);
  EXPECT_TRUE(logs("agent-0", "lost the link with server 1"));
  EXPECT_TRUE(logs("agent-0", "Connection refused"));
  EXPECT_TRUE(logs("server-0", "server 1 is down"));
}

}  // namespace
}  // namespace ff
