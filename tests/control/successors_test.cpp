// A process that takes over a daemon's id or address, with other settings or on another host.
#include <csignal>

#include "admin/crypto.h"
#include "cluster/ports.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/forget_call.h"
#include "known_issue.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class Successors : public DeploymentTest {
 protected:
  // With new ports, which the cluster file gets too, and an empty folder unless `settings` name
  // one.
  void start_elsewhere(ServerId id, const std::string& settings = "") {
    change_config([&](ClusterConfig& config) {
      ServerConfig& server = config.servers[id];
      server.address = server.listen = ports.reserve();
      server.admin = ports.reserve();
      moved = config;
    });
    launch(Role::kServer, id, settings);
  }
  // Its predecessor runs on.
  fairfetch::Job attach_to_second_agent() {
    moved = load_config(directory / "cluster.toml");
    moved.nodes[0].admin = ports.reserve();
    launch(Role::kAgent, 0);
    fs::copy(directory / "credential", moved.directory);
    EXPECT_TRUE(logs("elsewhere/logs/agent-0.log", "is serving"));
    return fairfetch::Job(
        {.directory = moved.directory.c_str(), .cache_blocks = 256, .timeout_ms = 30'000});
  }
  // A new secret cuts the only server and agent 0 off from all the rest, as a partition would.
  fairfetch::Region cut_off_with_its_server() {
    LocalOptions lone = options(directory);
    lone.servers = 1;
    cluster.emplace(lone);
    store("a", 100);
    fairfetch::Region cached = open_and_cache();
    cluster->stop(Role::kAgent, 1);
    cluster->stop(Role::kController, 0);
    write_private_file(directory / "secret", random_token());
    cluster->start(Role::kController, 0);
    return cached;
  }
  void launch(Role role, std::size_t id, const std::string& settings = "") {
    moved.directory = directory / "elsewhere";
    fs::create_directory(moved.directory);
    write_private_file(moved.directory / "secret", moved.secret);
    write_private_file(moved.directory / "cluster.toml", settings + config_text(moved));
    launcher.launch({moved.directory, role, id},
                    {fs::read_symlink("/proc/self/exe").replace_filename("fairfetch"),
                     role == Role::kServer ? "server" : "agent", "--config", "cluster.toml", "--id",
                     std::to_string(id)},
                    moved.directory);
  }
  // Block 0 of "a" as a program sees it that gives up soon, or 0.
  static std::uint64_t try_to_read(const fairfetch::Region& region) {
    try {
      return read(region, 0);
    } catch (const Error&) {
      return 0;
    }
  }
  fairfetch::Region open_and_cache() {
    fairfetch::Region region =
        fairfetch::Job({.directory = directory.c_str(), .cache_blocks = 256, .timeout_ms = 3000})
            .open("a");
    for (int reads = 0; reads < 2; ++reads) {
      EXPECT_TRUE(wait_until(kPatience, [&] { return try_to_read(region) == 100; }));
    }
    return region;
  }

  PortReservations ports;
  ClusterConfig moved;
  Launcher launcher{moved, false};
};

TIMED_SUITE(Successors);

TEST_F(Successors, ALongerLeaseOfAPredecessorIsWaitedOut) {
  LocalOptions slow = options(directory);
  slow.servers = 2;
  slow.slowdown = 12;
  cluster.emplace(slow);
  store("a", 100);
  const fairfetch::Region cached = open_and_cache();
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  change_config([](ClusterConfig& config) { config.timing.lease_ns = Timing{}.lease_ns; });
  for (const ServerId id : {0, 1}) cluster->stop(Role::kServer, id);
  for (const ServerId id : {0, 1}) cluster->start(Role::kServer, id);
  cluster->stop(Role::kAgent, 1);
  restart(Role::kAgent, 1);
  write(attach(1).open("a"), 0, 200);
  EXPECT_NE(try_to_read(cached), 100);
  cluster->signal(Role::kAgent, 0, SIGCONT);
}

TEST_F(Successors, AnIdIsNotTakenFromAProcessThatIsOnlyPaused) {
  up();
  store("a", 100);
  cluster->wait_healthy();
  cluster->signal(Role::kServer, 1, SIGSTOP);
  start_elsewhere(1);
  ASSERT_TRUE(logs("elsewhere/logs/server-1.log", "server 1 is still running or paused"));
  EXPECT_EQ(status_of(*cluster)["servers"][1]["address"], cluster->config().servers[1].address);
  cluster->kill(Role::kServer, 1);
  EXPECT_TRUE(status_comes_to([&](const Json& status) {
    return status["servers"][1]["address"] == moved.servers[1].address;
  }));
  expect_stored("a", 100);
}

TEST_F(Successors, AnIdIsNotServedByAProcessThatIsCutOffWithItsReaders) {
  const fairfetch::Region cached = cut_off_with_its_server();
  const LocalCluster rest = LocalCluster::attach(directory);
  start_elsewhere(0);
  rest.wait_ready(Role::kController, 0);
  restart(Role::kAgent, 1);
  ASSERT_TRUE(has_problem(rest, "server 0 started empty at another address"));
  EXPECT_TRUE(has_problem(rest, "`fairfetch forget 0`"));
  const fairfetch::Job job({.directory = directory.c_str(), .node = 1, .timeout_ms = 2000});
  EXPECT_THAT([&] { write(job.open("a"), 0, 200); }, Fails(FF_TIMEOUT, ""));
  EXPECT_EQ(try_to_read(cached), 100);
  const Json waiting = status_of(rest);
  EXPECT_EQ(waiting["unavailable_shards"], waiting["shards"]);
  EXPECT_EQ(waiting["lost_shards"], 0);

  forget_servers(moved, {0});
  EXPECT_TRUE(has_problem(rest, "some shards wait for node 0,"));
  EXPECT_THROW(write(job.open("a"), 1, 200), Error);
  EXPECT_EQ(try_to_read(cached), 100);

  cluster->kill(Role::kAgent, 0);
  cluster->start(Role::kAgent, 0);
  const fairfetch::Region region = attach(1).open("a");
  EXPECT_THAT([&] { read(region, 0); }, Fails(FF_DATA_LOST, ""));
  write(region, 0, 200);
  EXPECT_NE(try_to_read(cached), 100);
}

// The folder itself, without its server's lock, stands for that on a clone of the whole machine.
TEST_F(Successors, ACutOffServerServesNothingOnceACloneOfItsHostHasItsId) {
  const fairfetch::Region cached = cut_off_with_its_server();
  const LocalCluster rest = LocalCluster::attach(directory);
  fs::rename(directory / "run/server-0", directory / "old-lock");
  start_elsewhere(0, fmt::format("directory = '{}'\n", directory.string()));
  rest.wait_ready(Role::kController, 0);
  restart(Role::kAgent, 1);
  ASSERT_TRUE(has_problem(rest, "server 0 started empty at another address"));
  fs::rename(directory / "old-lock", directory / "run/server-0");
  forget_servers(moved, {0});
  write(attach(1).open("a"), 0, 200);
  expect_known_issue(
      [&] { EXPECT_FALSE(wait_until(kPatience, [&] { return try_to_read(cached) == 100; })); });
}

TEST_F(Successors, ACutOffServerServesNothingOnceItAndItsReadersAgentRunElsewhere) {
  const fairfetch::Region cached = cut_off_with_its_server();
  start_elsewhere(0);
  ASSERT_TRUE(has_problem(LocalCluster::attach(directory), "started empty at another address"));
  forget_servers(moved, {0});
  std::ignore = attach_to_second_agent();
  restart(Role::kAgent, 1);
  write(attach(1).open("a"), 0, 200);
  expect_known_issue(
      [&] { EXPECT_FALSE(wait_until(kPatience, [&] { return try_to_read(cached) == 100; })); });
}

TEST_F(Successors, AnAgentServesNothingOnceAnotherWithItsIdDoes) {
  up();
  store("a", 100);
  const fairfetch::Region cached = open_and_cache();
  const fairfetch::Job second = attach_to_second_agent();
  EXPECT_EQ(try_to_read(cached), 0);
  EXPECT_TRUE(logs("logs/agent-0.log", "idle until it is restarted"));
  EXPECT_EQ(read(second.open("a"), 0), 100);

  cluster->stop(Role::kAgent, 0);
  restart(Role::kAgent, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] { return try_to_read(cached) == 100; }));
  EXPECT_TRUE(logs("elsewhere/logs/agent-0.log", "idle until it is restarted"));
}

}  // namespace
}  // namespace ff
