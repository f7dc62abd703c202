// `fairfetch forget`, on real processes.
#include <pty.h>
#include <sys/wait.h>

#include <csignal>
#include <list>

#include "admin/http_server.h"
#include "cluster/adoption.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/forget_call.h"
#include "protocol/codec.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Forget : public DeploymentTest {
 protected:
  struct Outcome {
    int code = 0;
    std::string output;
  };

  void up_with(std::size_t servers) {
    LocalOptions shape = options(directory);
    shape.servers = servers;
    cluster.emplace(shape);
  }
  Outcome run(const std::string& words, const std::string& input = "/dev/null") {
    const fs::path program = fs::read_symlink("/proc/self/exe").replace_filename("fairfetch");
    const fs::path log = directory / "output";
    const int ending =
        std::system(fmt::format("'{}' {} --config '{}/cluster.toml' <'{}' >'{}' 2>&1",
                                program.string(), words, directory.string(), input, log.string())
                        .c_str());
    return {WEXITSTATUS(ending), text_of(log)};
  }
  void forget(const std::string& ids) {
    const Outcome outcome = run("forget " + ids);
    ASSERT_EQ(outcome.code, 0) << outcome.output;
  }
  void expect_refusal(const std::string& ids, const std::string& words) {
    const Outcome outcome = run("forget " + ids);
    EXPECT_NE(outcome.code, 0);
    EXPECT_THAT(outcome.output, HasSubstr(words));
  }
  // Every other block must be right.
  std::uint64_t count_lost_blocks(const std::string& name, std::uint64_t base) {
    const fairfetch::Region region = attach(1).open(name);
    std::uint64_t lost = 0;
    for (std::uint64_t block = 0; block < kBlocks; ++block) {
      try {
        EXPECT_EQ(read(region, block), base + block);
      } catch (const Error& error) {
        EXPECT_EQ(error.status(), FF_DATA_LOST) << error.what();
        ++lost;
      }
    }
    return lost;
  }
  bool heals() {
    return status_comes_to([](const Json& status) {
      return status["problems"].empty() && status["degraded_shards"] == 0 &&
             status["unavailable_shards"] == 0;
    });
  }
};

TIMED_SUITE(Forget);

TEST_F(Forget, TheClusterGoesOnWithoutBothCopiesOfSomeShards) {
  up_with(5);
  store("a", 100);
  cluster->wait_healthy();
  cluster->signal(Role::kController, 0, SIGSTOP);
  for (const ServerId id : {1, 3}) cluster->kill(Role::kServer, id);
  cluster->signal(Role::kController, 0, SIGCONT);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 1 3`"));
  EXPECT_GT(status_of(*cluster)["unavailable_shards"], 0);
  EXPECT_EQ(status_of(*cluster)["lost_shards"], 0);

  forget("1 3");
  ASSERT_TRUE(heals());
  const std::uint64_t lost = count_lost_blocks("a", 100);
  EXPECT_GT(lost, 0);
  EXPECT_LT(lost, kBlocks / 2);
  EXPECT_THAT(run("status").output, HasSubstr("forgotten"));
  forget("3");
  store("b", 200);
  EXPECT_THAT(run("drain 1").output, HasSubstr("has been forgotten"));
  EXPECT_EQ(run("drain 0").code, 0);

  cluster->down();
  up_with(5);
  EXPECT_EQ(count_lost_blocks("a", 100), lost);
  expect_stored("b", 200);
  load(attach().open("a"), 300);
  expect_stored("a", 300);
}

TEST_F(Forget, IsNotNeededToLoadANewRegionBesideTwoDeadServers) {
  up_with(5);
  cluster->signal(Role::kController, 0, SIGSTOP);
  for (const ServerId id : {1, 3}) cluster->kill(Role::kServer, id);
  cluster->signal(Role::kController, 0, SIGCONT);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 1 3`"));

  std::ignore = attach().create("a", {.size_bytes = kBlocks * kBlockBytes});
  fairfetch::Job job({.directory = directory.c_str(), .cache_blocks = 256, .timeout_ms = 2000});
  const fairfetch::Region opened = job.open("a");
  load(opened, 100);
  expect_stored("a", 100);
}

TEST_F(Forget, EndsTheWaitAfterAFullStopOneServerAtATime) {
  up_with(4);
  store("a", 100);
  for (const NodeId id : {0, 1}) cluster->stop(Role::kAgent, id);
  cluster->wait_healthy();
  cluster->stop(Role::kController, 0);
  for (const ServerId id : {0, 1, 2, 3}) cluster->stop(Role::kServer, id);
  for (const ServerId id : {0, 1}) cluster->start(Role::kServer, id);
  cluster->start(Role::kController, 0);
  for (const NodeId id : {0, 1}) cluster->start(Role::kAgent, id);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 2 3`"));
  expect_refusal("1", "server 1 is up");
  forget("2");
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "waiting for server 3 "));
  forget("3");
  ASSERT_TRUE(heals());
  for (const NodeId id : {0, 1}) cluster->wait_ready(Role::kAgent, id);
  EXPECT_GT(count_lost_blocks("a", 100), 0);
  store("b", 200);

  // Its save has all that was lost.
  restart(Role::kServer, 2);
  ASSERT_TRUE(status_comes_to([](const Json& status) { return status["lost_shards"] == 0; }));
  expect_stored("a", 100);
  expect_stored("b", 200);
}

// Whether the server that wakes was paused before the other died.
class WakingServer : public Forget, public testing::WithParamInterface<bool> {};

TIMED_SUITE(WakingServer);

TEST_P(WakingServer, UndoesNoWriteAndKeepsItsBlocks) {
  up_with(4);
  store("a", 100);
  store("b", 200);
  cluster->wait_healthy();
  cluster->signal(Role::kController, 0, SIGSTOP);
  if (!GetParam()) cluster->kill(Role::kServer, 3);
  cluster->signal(Role::kServer, 2, SIGSTOP);
  if (GetParam()) cluster->kill(Role::kServer, 3);
  cluster->signal(Role::kController, 0, SIGCONT);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 2 3`"));
  forget("2 3");
  load(attach().open("a"), 5000);

  cluster->signal(Role::kServer, 2, SIGCONT);
  ASSERT_TRUE(logs("logs/server-2.log", "server 2 is forgotten"));
  expect_stored("a", 5000);
  EXPECT_GT(count_lost_blocks("b", 200), 0);
  EXPECT_FALSE(status_of(*cluster)["servers"][2]["up"]);

  EXPECT_EQ(cluster->revive(), 2);
  expect_stored("b", 200);
  expect_stored("a", 5000);
}

INSTANTIATE_TEST_SUITE_P(Forget, WakingServer, testing::Bool());

TEST_F(Forget, OfMostServersWaitsForANodeThatMayBeCutOffWithThem) {
  up_with(3);
  store("a", 100);
  cluster->wait_healthy();
  cluster->signal(Role::kController, 0, SIGSTOP);
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  for (const ServerId id : {1, 2}) cluster->kill(Role::kServer, id);
  cluster->signal(Role::kController, 0, SIGCONT);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 1 2`"));
  forget("1 2");
  EXPECT_TRUE(has_problem(*cluster, "some shards wait for node 0,"));
  cluster->signal(Role::kAgent, 0, SIGCONT);
  EXPECT_GT(count_lost_blocks("a", 100), 0);
}

TEST_F(Forget, EveryServerMayBeForgotten) {
  up_with(2);
  store("a", 100);
  cluster->wait_healthy();
  for (const ServerId id : {0, 1}) cluster->kill(Role::kServer, id);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 0 1`"));
  EXPECT_EQ(status_of(*cluster)["unavailable_shards"], status_of(*cluster)["shards"]);
  forget_servers(cluster->config(), {0, 1});
  cluster->revive();
  EXPECT_EQ(count_lost_blocks("a", 100), kBlocks);
  store("b", 200);
}

// With no other server to take their shards, the map still names these processes.
TEST_F(Forget, ServersThatWakeWithNoOtherUpTakeNoPartEither) {
  up_with(2);
  store("a", 100);
  const fairfetch::Job job({.directory = directory.c_str(), .timeout_ms = 2000});
  const fairfetch::Region region = job.open("a");
  cluster->wait_healthy();
  cluster->signal(Role::kController, 0, SIGSTOP);
  for (const ServerId id : {0, 1}) cluster->signal(Role::kServer, id, SIGSTOP);
  cluster->signal(Role::kController, 0, SIGCONT);
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 0 1`"));
  forget_servers(cluster->config(), {0, 1});
  for (const ServerId id : {0, 1}) {
    cluster->signal(Role::kServer, id, SIGCONT);
    ASSERT_TRUE(logs(fmt::format("logs/server-{}.log", id), "is forgotten"));
  }
  EXPECT_THROW(write(region, 0, 5000), Error);
  EXPECT_TRUE(has_problem(*cluster, "hears no server"));

  cluster->down();
  up_with(2);
  expect_stored("a", 100);
}

// The copy has the live secret, and its map has the live servers' addresses.
TEST_F(Forget, ABackupThatIsTriedWithoutOneServerLeavesTheLiveClusterAlone) {
  up();
  store("a", 100);
  const ScratchDirectory other;
  const auto copy_file = [&](const char* name) {
    write_private_file(other.path() / name, text_of(directory / name));
  };
  for (const char* name : {"secret", "credential"}) copy_file(name);
  LocalCluster copy(options(other.path()));
  kill_daemons(copy);
  for (const NodeId id : {0, 1}) cluster->stop(Role::kAgent, id);
  cluster->wait_healthy();
  cluster->stop(Role::kController, 0);
  for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  for (const char* name : {"controller-0.mark", "server-0.data", "server-1.data"}) copy_file(name);
  EtcdClient records(patient(copy.config()));
  records.call("kv/deleterange", every_key);
  const Json backup = back_up();
  for (const auto& [key, value] : backup.items()) {
    records.call("kv/put", {{"key", absl::Base64Escape(key)}, {"value", value}});
  }
  cluster->revive();
  load(attach().open("a"), 5000);

  adopt_records(copy.config());
  for (const Role role : {Role::kController, Role::kServer, Role::kAgent}) copy.start(role, 0);
  copy.start(Role::kServer, 1);
  ASSERT_TRUE(has_problem(copy, "waiting for server 2 "));
  forget_servers(copy.config(), {2});
  const int live_epoch = status_of(*cluster)["epoch"];
  for (int starts = 0; starts < 5 || status_of(copy)["epoch"] <= live_epoch; ++starts) {
    copy.wait_ready(Role::kServer, 1);
    copy.stop(Role::kServer, 1);
    copy.start(Role::kServer, 1);
  }
  copy.wait_ready(Role::kAgent, 0);
  const fairfetch::Job job({.directory = other.path().c_str(), .timeout_ms = 30'000});
  const fairfetch::Region tried = job.open("a");
  for (std::uint64_t block = 0; block < kBlocks; ++block)
    ASSERT_EQ(read(tried, block), 100 + block);
  load(tried, 9000);
  kill_daemons(copy);

  expect_stored("a", 5000);
  store("b", 200);
  EXPECT_THAT(status_of(*cluster)["problems"], testing::IsEmpty());
}

TEST_F(Forget, RefusesAllIfOneIsUpOrUnknown) {
  up();
  cluster->kill(Role::kServer, 2);
  expect_refusal("2 1", "server 1 is up, so nothing was forgotten");
  expect_refusal("2 3", "no server 3 has ever joined");
  expect_refusal("2 60000", "no server 60000 has ever joined");
  EXPECT_FALSE(status_of(*cluster)["servers"][2]["forgotten"]);
}

// The admin port of a server that no controller hears. It only proves itself.
class UnheardServer {
 public:
  UnheardServer(const ClusterConfig& config, ServerId id, int version)
      : server_(config.servers[id].admin) {
    const std::string proof = fmt::format("{}\nv{}-0-0", config.servers[id].admin, version);
    server_.start(
        {[](const HttpRequest&) { return kMaxStrangerBytes; },
         [proof, secret = config.secret](const HttpRequest& request) {
           return HttpServer::Answer{{200, encrypt(secret, proof_context(request.nonce), proof)}};
         }},
        1);
  }

 private:
  HttpServer server_;
};

TEST_F(Forget, IsNeitherAdvisedNorAcceptedForServersOfAnotherRelease) {
  up();
  store("a", 100);
  cluster->wait_healthy();
  cluster->stop(Role::kController, 0);
  std::list<UnheardServer> servers;
  for (const ServerId id : {0, 1, 2}) {
    cluster->kill(Role::kServer, id);
    servers.emplace_back(cluster->config(), id, kWireVersion - 1);
  }
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(has_problem(*cluster, "servers 0, 1, 2 run another release"));
  EXPECT_THAT(run("status").output,
              testing::AllOf(HasSubstr("running, unheard"), testing::Not(HasSubstr("forget"))));
  EXPECT_THAT(run("tenant add ann").output,
              testing::AllOf(HasSubstr("another release"), testing::Not(HasSubstr("forget"))));
  EXPECT_TRUE(logs("logs/controller-0.log", "after a full stop, but server"));
  expect_refusal("0 1 2", "server 0 is running");
  EXPECT_FALSE(status_of(*cluster)["servers"][0]["forgotten"]);

  servers.clear();
  ASSERT_TRUE(has_problem(*cluster, "`fairfetch forget 0 1 2`"));
  forget("0 1 2");
}

TEST_F(Forget, RefusesAServerThatRunsThoughNoControllerHearsIt) {
  up();
  cluster->kill(Role::kServer, 2);
  const UnheardServer server(cluster->config(), 2, kWireVersion);
  ASSERT_TRUE(status_comes_to([](const Json& status) { return !status["servers"][2]["up"]; }));
  expect_refusal("2", "server 2 is running");
  EXPECT_FALSE(status_of(*cluster)["servers"][2]["forgotten"]);
}

TEST_F(Forget, AsksOnATerminal) {
  up();
  cluster->kill(Role::kServer, 2);
  int ends[2] = {};
  std::array<char, PATH_MAX> terminal{};
  ASSERT_EQ(openpty(&ends[0], &ends[1], terminal.data(), nullptr, nullptr), 0);
  const FileDescriptor keyboard(ends[0]);
  const FileDescriptor kept_open(ends[1]);
  for (const std::string answer : {"\n", "y\n"}) {
    ASSERT_EQ(::write(keyboard.get(), answer.data(), answer.size()), std::ssize(answer));
    const Outcome outcome = run("forget 2", terminal.data());
    EXPECT_THAT(outcome.output, HasSubstr("Forget server 2? [y/N]"));
    EXPECT_EQ(outcome.code == 0, answer == "y\n");
    EXPECT_EQ(status_of(*cluster)["servers"][2]["forgotten"], answer == "y\n");
  }
}

// It takes new ports, so every server comes empty at another address.
TEST_F(Forget, ALocalClusterStartsAfterAPowerCutWithoutIt) {
  up();
  store("a", 100);
  for (const auto& [role, id] : all_daemons(cluster->config())) cluster->kill(role, id);
  up();
  EXPECT_EQ(count_lost_blocks("a", 100), kBlocks);
  store("b", 200);
}

}  // namespace
}  // namespace ff
