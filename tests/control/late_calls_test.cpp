// Calls that are held up until their callers have gone on.
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <latch>

#include "admin/admin_server.h"
#include "admin/crypto.h"
#include "admin/http.h"
#include "base/local_socket.h"
#include "client/child.h"
#include "cluster/local_config.h"
#include "cluster/operator_client.h"
#include "config/address.h"
#include "control/deployment_fixture.h"
#include "control/etcd_relay.h"
#include "controller/change_order.h"
#include "controller_daemon/etcd_client.h"
#include "daemon/catalog_client.h"
#include "known_issue.h"
#include "protocol/job_control.h"

namespace ff {
namespace {

using testing::HasSubstr;

class LateCallTest : public DeploymentTest {
 protected:
  fairfetch::Job impatient_job() {
    return fairfetch::Job({.directory = directory.c_str(), .cache_blocks = 16, .timeout_ms = 4000});
  }
  // The agent must be paused.
  void expect_delete_to_outwait_a_killed_agent(const fairfetch::Job& job) {
    const Nanos deadline = clock_now() + 4 * kSecond;
    const std::jthread killer([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      cluster->kill(Role::kAgent, 0);
    });
    EXPECT_EQ(ff_delete(job.get(), "data"), FF_UNAVAILABLE);
    EXPECT_GE(clock_now(), deadline);
  }
  // The agent takes a process's calls in turn.
  void resume_agent(const fairfetch::Job& job) {
    cluster->signal(Role::kAgent, 0, SIGCONT);
    ff_job_stats stats{};
    ASSERT_TRUE(wait_until(kPatience, [&] { return ff_stats(job.get(), &stats) == FF_OK; }));
  }
  void replace(const std::string& name, std::uint64_t base) {
    const auto region = attach(1).create(name, {.size_bytes = kBlocks * kBlockBytes, .replace = 1});
    load(region, base);
    region.publish();
  }
  // Makes a call whose time has run out when it arrives. Gives the controller's answer.
  Json call_late(const std::string& path, const Json& request) {
    return call_after([] {}, path, request, /*life_ns=*/1);
  }
  // The call is held up on its way, while something else happens.
  Json call_after(const std::function<void()>& meanwhile, const std::string& path,
                  const Json& request, Nanos life_ns) {
    const std::string& address = cluster->config().controllers[0].admin;
    const std::string& secret = cluster->config().secret;
    httplib::Client client("127.0.0.1", Address::parse(address).port);
    configure(client, kPatience);
    const std::string proof = client.Get("/challenge", {{kNonceHeader, "1"}})->body;
    const std::string nonce =
        decrypt(secret, proof_context("1"), proof).value_or("").substr(address.size() + 1) +
        fmt::format("-1+{}", life_ns);
    meanwhile();
    std::string body;
    Json::to_msgpack(request, body);
    body = encrypt(secret, request_context(address, path, nonce), body);
    body = client.Post(path, {{kNonceHeader, nonce}}, body, kBinary)->body;
    return Json::from_msgpack(decrypt(secret, reply_context(nonce), body).value_or(""));
  }
  void hold_up_a_commit() {
    up();
    hold_up([&] { EXPECT_THAT([&] { cluster->add_tenant("late"); }, Fails(FF_UNAVAILABLE, "")); });
  }
  // The path to etcd fails with the change's commit on it. Leaves the controller dead.
  void hold_up(const std::function<void()>& change) {
    std::atomic<bool> is_held = false;
    EtcdRelay path(*cluster);
    path.follow([&](const Json& request, const auto& pass_on) {
      if (is_held) return;
      if (!EtcdRelay::writes(request, "receipts/0")) return pass_on();
      held = request;
      is_held = true;
    });
    EXPECT_TRUE(wait_until(kPatience, [&] {
      change();
      return is_held.load();
    }));
    cluster->kill(Role::kController, 0);
  }
  bool lands() {
    return EtcdClient(patient(cluster->config())).call("kv/txn", held).value("succeeded", false);
  }

  Json held;
};

TIMED_SUITE(LateCallTest);

TEST_F(LateCallTest, ADeleteThatHasFailedSparesALaterRegion) {
  up();
  store("data", 100);
  const fairfetch::Job job = impatient_job();
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  EXPECT_EQ(ff_delete(job.get(), "data"), FF_UNAVAILABLE);
  replace("data", 200);
  resume_agent(job);
  expect_stored("data", 200);
}

TEST_F(LateCallTest, APublishThatHasFailedSparesALaterRegion) {
  up();
  const fairfetch::Job job = impatient_job();
  const auto region = job.create("data", {.size_bytes = 1, .replace = 1});
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  EXPECT_EQ(ff_publish(region.get()), FF_UNAVAILABLE);
  replace("data", 200);
  resume_agent(job);
  expect_stored("data", 200);
}

TEST_F(LateCallTest, AKilledProgramsChangeIsNotSentAfterItsEnd) {
  up();
  store("data", 100);
  const Signpost attached;
  const Signpost paused;
  {
    const Child program([&] {
      const fairfetch::Job job = attach(0);
      attached.reach();
      paused.await();
      ff_delete(job.get(), "data");
    });
    attached.await();
    cluster->signal(Role::kController, 0, SIGSTOP);
    paused.reach();
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  cluster->signal(Role::kController, 0, SIGCONT);
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  expect_stored("data", 100);
}

TEST_F(LateCallTest, AChangeThatIsHeldUpOnItsWaySparesWhatBeganLater) {
  up();
  store("data", 100);
  const Json resolved = ControllerClient(cluster->config())
                            .call("/region/resolve", {{"tenant", "default"}, {"name", "data"}});
  const Json removal{{"lineage", resolved.at(0)}};
  const Json answer =
      call_after([&] { replace("data", 200); }, "/region/remove", removal, kPatience);
  EXPECT_EQ(answer.value("error", ""), kChangeIsOvertaken);
  expect_stored("data", 200);
  EXPECT_EQ(call_after([&] { store("other", 300); }, "/region/remove", removal, kPatience),
            Json({{"result", true}}));
}

TEST_F(LateCallTest, ADeletionThatIsHeldUpOnItsWaySparesLaterWrites) {
  up();
  store("data", 100);
  const Json resolved = ControllerClient(cluster->config())
                            .call("/region/resolve", {{"tenant", "default"}, {"name", "data"}});
  const Json answer = call_after([&] { load(attach(1).open("data"), 200); }, "/region/remove",
                                 {{"lineage", resolved.at(0)}}, kPatience);
  expect_known_issue([&] { EXPECT_EQ(answer.value("error", ""), kChangeIsOvertaken); });
}

TEST_F(LateCallTest, ADeleteWhoseAgentIsKilledDoesNotReturnWhileAControllerMayHaveIt) {
  up();
  const fairfetch::Job job = impatient_job();
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  expect_delete_to_outwait_a_killed_agent(job);
}

// The kernel closes a killed agent's descriptors in turn. Here its listener stays open for good.
TEST_F(LateCallTest, ADeleteDoesNotTakeADyingAgentsListenerForItsSuccessor) {
  up();
  const fairfetch::Job job = impatient_job();
  const pid_t agent = LocalSocket::connect(agent_socket(directory, 0))->peer();
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, agent, 0)));
  std::vector<FileDescriptor> listeners;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", agent))) {
    const int number = std::stoi(entry.path().filename());
    FileDescriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    int listens = 0;
    socklen_t size = sizeof listens;
    getsockopt(copy.get(), SOL_SOCKET, SO_ACCEPTCONN, &listens, &size);
    if (listens != 0) listeners.push_back(std::move(copy));
  }
  if (listeners.empty()) GTEST_SKIP() << "this user may not take another process's descriptors";
  expect_delete_to_outwait_a_killed_agent(job);
}

TEST_F(LateCallTest, AControllerChangesNothingForACallThatHasExpired) {
  up();
  store("data", 100);
  cluster->add_tenant("guest");
  const OperatorClient operators(cluster->config());
  const Json tenants = operators.tenants();
  for (const auto& [path, request] : std::map<std::string, Json>{
           {"/region/grant",
            {{"owner", "default"}, {"region", "data"}, {"grantee", "guest"}, {"permission", 1}}},
           {"/region/remove", {{"id", 1}}},
           {"/tenant/add", {{"name", "late"}}},
           {"/tenant/set", {{"name", "default"}, {"credential_hash", "old"}}}}) {
    EXPECT_THAT(call_late(path, request).dump(), HasSubstr("expired")) << path;
  }
  EXPECT_EQ(operators.tenants(), tenants);
  expect_stored("data", 100);
}

TEST_F(LateCallTest, AnAgentThatHasBeenReplacedSealsAndDeletesNothing) {
  up();
  store("data", 100);
  const auto earlier = make_catalog_client(cluster->config());
  const JobRef job{9, earlier->register_agent(9, {}, {}).incarnation, 1};
  const RegionId id =
      earlier->create(1, job, {{"table", 1, RegionKind::kSealed}}, kNever).at(0).region.id;
  make_catalog_client(cluster->config())->register_agent(9, {}, {});
  EXPECT_THAT([&] { earlier->publish(job, {{id}}, 0, clock_now() + kSecond); },
              Fails(FF_UNAVAILABLE, ""));
  EXPECT_THAT([&] { earlier->remove(1, {"data"}, false, clock_now() + kSecond); },
              Fails(FF_UNAVAILABLE, ""));
  EXPECT_THAT([&] { return attach().open("table"); }, Fails(FF_NOT_FOUND, "no region"));
  expect_stored("data", 100);
}

TEST_F(LateCallTest, AnAgentOfAnotherClusterIsRefused) {
  up();
  const Json request{{"tenant", 1}, {"name", "data"}, {"cluster", 1}};
  EXPECT_THAT([&] { ask(0, "/region/open", request); }, Fails(FF_UNAVAILABLE, "earlier cluster"));
}

// Every commit is on condition that the head is unchanged.
TEST_F(LateCallTest, SettlingVoidsACommitThatWasHeldUp) {
  up();
  EtcdClient etcd(patient(cluster->config()));
  const std::string head = etcd.read({{"head"}}).at("head");
  ask(0, "/settle", {});
  EXPECT_FALSE(etcd.commit_if({"head", head}, {{"held-up", ""}}));
}

TEST_F(LateCallTest, ACommitThatIsHeldUpIsVoidOnceItsCallHasFailed) {
  hold_up_a_commit();
  const bool has_landed = lands();
  expect_known_issue([&] { EXPECT_FALSE(has_landed); });
}

TEST_F(LateCallTest, NoWriteIsAcknowledgedWhileItsNodesDeletionMayYetLand) {
  up();
  store("data", 100);
  const fairfetch::Job job = impatient_job();
  const fairfetch::Region region = job.open("data");
  hold_up([&] { EXPECT_EQ(ff_delete(job.get(), "data"), FF_UNAVAILABLE); });
  resume_agent(job);
  EXPECT_THROW(write(region, 0, 1), Error);
  restart(Role::kController, 0);
  EXPECT_TRUE(succeeds_in_time([&] { write(region, 0, 2); }));
  EXPECT_FALSE(lands());
}

TEST_F(LateCallTest, AfterAChangeInDoubtNoNameIsOpenedFromMemory) {
  up();
  store("data", 100);
  std::optional<fairfetch::Job> job;
  ASSERT_TRUE(succeeds_in_time([&] {
    job.emplace(
        ff_job_options{.directory = directory.c_str(), .cache_blocks = 16, .timeout_ms = 1000});
  }));
  ff_region* region = nullptr;
  hold_up([&] {
    std::ignore = ff_open(job->get(), "data", &region);
    EXPECT_EQ(ff_delete(job->get(), "data"), FF_UNAVAILABLE);
  });
  ASSERT_TRUE(lands());
  EXPECT_EQ(ff_open(job->get(), "data", &region), FF_UNAVAILABLE);
}

TEST_F(LateCallTest, ACommitThatIsHeldUpIsVoidOnceTheCatalogIsSeenWithoutIt) {
  hold_up_a_commit();
  restart(Role::kController, 0);
  EXPECT_EQ(OperatorClient(patient(cluster->config())).tenants().size(), 1);
  EXPECT_FALSE(lands());
}

TEST_F(LateCallTest, ACommitThatIsHeldUpIsVoidOnceAFullEtcdIsSeenWithoutIt) {
  hold_up_a_commit();
  set_etcd_full(true);
  cluster->start(Role::kController, 0);
  const OperatorClient operators(patient(cluster->config()));
  ASSERT_TRUE(succeeds_in_time([&] { EXPECT_EQ(operators.tenants().size(), 1); }));
  cluster->kill(Role::kController, 0);
  set_etcd_full(false);
  EXPECT_FALSE(lands());
}

TEST_F(LateCallTest, AChangeSucceedsAfterAFullEtcdsAnnouncementWasWithdrawn) {
  hold_up_a_commit();
  set_etcd_full(true);
  cluster->start(Role::kController, 0);
  const OperatorClient operators(patient(cluster->config()));
  ASSERT_TRUE(succeeds_in_time([&] { std::ignore = operators.tenants(); }));
  set_etcd_full(false);
  EXPECT_TRUE(succeeds_in_time([&] { cluster->add_tenant("next"); }));
  EXPECT_FALSE(lands());
  EXPECT_EQ(operators.tenants().size(), 2);
}

TEST(ChangeOrder, AChangeOfAllNamesMeetsEveryOtherOfItsTenant) {
  ChangeOrder order;
  order.note(std::vector<Path>{{1, "table"}, {2, ""}}, 10);
  for (const Path& path : std::vector<Path>{{1, "table"}, {1, ""}, {2, "any"}, {2, ""}}) {
    EXPECT_TRUE(order.is_overtaken({&path, 1}, 9));
    EXPECT_FALSE(order.is_overtaken({&path, 1}, 10));
  }
  EXPECT_FALSE(order.is_overtaken(std::vector<Path>{{1, "other"}, {3, ""}}, 9));
}

TEST(ChangeOrder, ANameThatIsForgottenStillOvertakes) {
  ChangeOrder order;
  const std::vector<Path> table{{1, "table"}};
  order.note(table, 10);
  for (std::size_t at = 0; at < 3 * ChangeOrder::kNamesKept; ++at)
    order.note(std::vector<Path>{{1, std::to_string(at)}}, 5);
  EXPECT_TRUE(order.is_overtaken(table, 9));
  EXPECT_FALSE(order.is_overtaken(table, 11));
  order.restart(20);
  EXPECT_TRUE(order.is_overtaken(table, 11));
}

// Answers no "/change" until it is destroyed.
class HungController {
 public:
  explicit HungController(const std::string& address) : server_({address, "secret", "test"}) {
    server_.handle("/change", [this](const Json& request, Nanos expiry) {
      deadline = expiry;
      released_.wait();
      return request;
    });
    server_.handle("/settle", [this](const Json&) { return ++settlings; });
    server_.start([] { return true; }, [] { return Json(); });
  }
  ~HungController() { released_.count_down(); }

  std::atomic<Nanos> deadline = 0;
  std::atomic<int> settlings = 0;

 private:
  std::latch released_{1};
  AdminServer server_;
};

TIMED_SUITE(ControllerClient);

TEST(ControllerClient, AChangeWithNoAnswerHasExpiredAndIsSettledElsewhere) {
  PortReservations ports;
  ClusterConfig config;
  config.secret = "secret";
  config.timing = config.timing.slowed(20);
  config.controllers = {{.admin = ports.reserve()}, {.admin = ports.reserve()}};
  const HungController first(config.controllers[0].admin);
  const HungController second(config.controllers[1].admin);
  const ControllerClient client(config);
  EXPECT_THAT([&] { client.change("/change", {}, clock_now() + 2 * kSecond); },
              Fails(FF_UNAVAILABLE, "does not answer"));
  EXPECT_LE(first.deadline, clock_now());
  EXPECT_EQ(second.settlings, 1);
  client.settle();
  EXPECT_EQ(first.settlings + second.settlings, 1);
}

TEST(ControllerClient, ARepeatThatFindsItsRegionDeletedLeavesTheChangeInDoubt) {
  PortReservations ports;
  ClusterConfig config;
  config.secret = "secret";
  config.timing = config.timing.slowed(20);
  config.controllers = {{.admin = ports.reserve()}};
  std::atomic<int> calls = 0;
  AdminServer controller({config.controllers[0].admin, config.secret, "test"});
  controller.handle("/change", [&](const Json&) -> Json {
    throw ++calls == 1 ? Error(FF_UNAVAILABLE, "etcd did not answer the commit")
                       : Error(FF_NOT_FOUND, "it is deleted");
  });
  controller.start([] { return true; }, [] { return Json(); });
  const ControllerClient client(config);
  EXPECT_THAT([&] { client.change("/change", {}); },
              Fails(FF_UNAVAILABLE, "may have taken effect"));
  EXPECT_THAT([&] { client.change("/change", {}); }, Fails(FF_NOT_FOUND, "deleted"));
}

TEST(ControllerClient, ACallReachesTheLastControllerHoweverLongTheOthersTake) {
  PortReservations ports;
  ClusterConfig config;
  config.secret = "secret";
  config.timing = config.timing.slowed(20);
  while (config.controllers.size() < 7) config.controllers.push_back({.admin = ports.reserve()});
  const HungController last(config.controllers.back().admin);
  EXPECT_EQ(ControllerClient(config).call("/settle", {}, 1), 1);
}

}  // namespace
}  // namespace ff
