// What becomes of open handles when their regions, grants or credentials end.
#include <csignal>

#include "admin/crypto.h"
#include "cluster/operator_client.h"
#include "cluster/ports.h"
#include "control/deployment_fixture.h"
#include "controller/enforcement.h"
#include "controller_daemon/forget_call.h"
#include "daemon/catalog_client.h"
#include "known_issue.h"
#include "protocol/permit.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class CutOffTest : public DeploymentTest {
 protected:
  // With time enough for a map to reach a daemon that waits for a core.
  void SetUp() override {
    LocalOptions slow = options(directory, controllers);
    slow.slowdown = 4;
    slow.servers = servers;
    cluster.emplace(slow);
    guest = cluster->add_tenant("guest");
  }
  fairfetch::Job attach_as(const std::string& credential, std::uint32_t timeout_ms = 30'000) {
    return fairfetch::Job({.directory = directory.c_str(),
                           .node = 1,
                           .credential = credential.c_str(),
                           .cache_blocks = 256,
                           .timeout_ms = timeout_ms});
  }
  [[nodiscard]] OperatorClient operators() const { return OperatorClient(cluster->config()); }
  static void seal(const fairfetch::Job& job, std::uint64_t base) {
    const auto region = job.create("table", {16 * kBlockBytes, FF_REGION_SEALED, 1});
    load(region, base);
    region.seal();
  }
  static Status try_read(const fairfetch::Region& region) {
    return ff_read(region.get(), 0, Stamped().words.data());
  }
  static Status try_gather(const fairfetch::Region& region) {
    const std::array<std::uint64_t, 2> offsets{3 * kBlockBytes, 7 * kBlockBytes};
    return ff_gather(region.get(), offsets.data(), offsets.size(), 8, Stamped().words.data());
  }
  static Status try_write(const fairfetch::Region& region) {
    return ff_write(region.get(), 1, Stamped().words.data());
  }
  // Leaves a block and some rows in the cache.
  static fairfetch::Region warm(fairfetch::Region region) {
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(try_read(region), FF_OK);
      EXPECT_EQ(try_gather(region), FF_OK);
    }
    return region;
  }
  static void expect_refused(const fairfetch::Region& region, Status status) {
    EXPECT_EQ(try_read(region), status);
    EXPECT_EQ(try_gather(region), status);
    if (region.info().writable != 0) {
      EXPECT_EQ(try_write(region), status);
    }
  }
  // For a job that gives up soon, and so may have to try again on a busy machine.
  static fairfetch::Region warm_patiently(fairfetch::Region region) {
    EXPECT_TRUE(wait_until(kPatience, [&] {
      return try_gather(region) == FF_OK && try_read(region) == FF_OK &&
             ff_peek(region.get(), 0, nullptr) == FF_OK;
    }));
    return region;
  }
  static void outwait_permit() { std::this_thread::sleep_for(std::chrono::nanoseconds(kPermitNs)); }
  static void expect_nothing_served(const fairfetch::Region& region) {
    EXPECT_NE(ff_peek(region.get(), 0, nullptr), FF_OK);
    const std::jthread gather([&] { EXPECT_NE(try_gather(region), FF_OK); });
    const std::jthread cached([&] { EXPECT_NE(try_read(region), FF_OK); });
    EXPECT_NE(ff_read(region.get(), 9, Stamped().words.data()), FF_OK);
  }
  // It leaves out the caller's wait.
  void revoke_at_controller_0(const char* region) {
    ask(0, "/region/grant",
        {{"owner", "default"}, {"region", region}, {"grantee", "guest"}, {"permission", 0}});
  }
  // Whether a revocation is answered with no time for its caller to wait out.
  bool waits_for_no_node() {
    const Json request{
        {"owner", "default"}, {"region", "*"}, {"grantee", "guest"}, {"permission", 0}};
    return !ask(0, "/region/grant", request).contains("wait_ns");
  }
  // A new secret for the controller and these servers cuts the others off, as a partition would.
  ClusterConfig cut_off_all_but(const std::vector<ServerId>& rest) {
    cluster->stop(Role::kController, 0);
    for (const ServerId id : rest) cluster->stop(Role::kServer, id);
    write_private_file(directory / "secret", random_token());
    cluster->start(Role::kController, 0);
    for (const ServerId id : rest) cluster->start(Role::kServer, id);
    return load_config(directory / "cluster.toml");
  }

  static constexpr std::uint32_t kImpatientMs = 3000;
  std::size_t controllers = 1;
  std::size_t servers = 3;
  std::string guest;
};

TIMED_SUITE(CutOffTest);

TEST_F(CutOffTest, NoCallSucceedsOnceADeletionOrAReplacementHasReturned) {
  const fairfetch::Job owner = attach();
  const fairfetch::Job other = attach(1);
  for (int round = 0; round < 10; ++round) {
    const auto own = warm(owner.create("data", {.size_bytes = 16 * kBlockBytes}));
    const auto shared = warm(other.open("data"));
    if (round % 2 == 0) owner.create("data", {.size_bytes = 1, .replace = 1}).publish();
    if (round % 2 == 1) operators().remove_region("default", "data");
    expect_refused(shared, FF_NOT_FOUND);
    expect_refused(own, FF_NOT_FOUND);
    ff_delete(owner.get(), "data");
  }
}

TEST_F(CutOffTest, ADeletedRegionsBlocksDoNotWaitForASweepOfTheCache) {
  constexpr std::uint64_t kMany = 8192;
  const fairfetch::Job job(
      {.directory = directory.c_str(), .cache_blocks = 2 * kMany, .timeout_ms = 30'000});
  const auto kept = warm(job.create("kept", {.size_bytes = 16 * kBlockBytes}));
  const auto region = warm(job.create("data", {.size_bytes = kMany * kBlockBytes}));
  load(region, 0);
  ASSERT_EQ(ff_delete(job.get(), "data"), FF_OK);
  EXPECT_EQ(ff_peek(region.get(), 0, nullptr), FF_PENDING);
  expect_refused(region, FF_NOT_FOUND);
  EXPECT_EQ(try_read(kept), FF_OK);
}

TEST_F(CutOffTest, ANewRegionWaitsUntilTheServersKnowOfEarlierDeletions) {
  const fairfetch::Job job = attach();
  for (int round = 0; round < 5; ++round) {
    const std::uint64_t room = status_of(*cluster)["servers"][0]["capacity_bytes"];
    write(job.create("", {room / 2, FF_REGION_PRIVATE}), 0, 1);
    std::ignore = job.create(std::to_string(round), {1});
    const Json status = status_of(*cluster);
    for (const Json& server : status["servers"]) EXPECT_EQ(server["deletions_known"], round + 1);
  }
}

TEST_F(CutOffTest, RemovingATenantEndsItsRegionsAtOnce) {
  const fairfetch::Job owner = attach_as(guest);
  std::ignore = owner.create("data", {.size_bytes = 16 * kBlockBytes});
  cluster->grant("guest", "data", "default", true);
  const fairfetch::Job job = attach();
  const auto region = warm(job.open("guest/data"));
  operators().remove_tenant("guest", true);
  expect_refused(region, FF_NOT_FOUND);
}

TEST_F(CutOffTest, ARevocationEndsTheHandlesOfEveryVersionAndNoOthers) {
  const fairfetch::Job owner = attach(1);
  const fairfetch::Job job = attach_as(guest);
  cluster->grant("default", "*", "guest", true);
  seal(owner, 100);
  const auto old = warm(job.open("default/table"));
  seal(owner, 200);
  const auto latest = warm(job.open("default/table"));
  const auto owners = warm(owner.open("table"));
  store("data", 300);
  const auto other = warm(job.open("default/data"));

  operators().grant("default", "table", "guest", Permission::kNone);
  expect_refused(old, FF_DENIED);
  expect_refused(latest, FF_DENIED);
  EXPECT_EQ(read(owners, 0), 200);
  EXPECT_EQ(try_write(other), FF_OK);

  cluster->grant("default", "table", "guest", false);
  EXPECT_EQ(read(job.open("default/table"), 0), 200);
}

TEST_F(CutOffTest, AGrantThatIsNarrowedEndsWritesHoweverOftenTheRegionIsOpened) {
  store("data", 100);
  cluster->grant("default", "data", "guest", true);
  const fairfetch::Job job = attach_as(guest);
  const auto region = warm(job.open("default/data"));
  cluster->grant("default", "data", "guest", false);
  EXPECT_EQ(try_write(region), FF_READ_ONLY);
  std::ignore = job.open("default/data");
  EXPECT_EQ(try_write(region), FF_READ_ONLY);
  EXPECT_EQ(read(region, 0), 100);
}

TEST_F(CutOffTest, ANewCredentialEndsTheJobsOfTheOldOneAlsoOnAPausedNode) {
  const fairfetch::Job job = attach_as(guest);
  seal(job, 100);
  const auto table = warm(job.open("table"));
  const std::string next = random_token();
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  operators().set_tenant("guest", {.credential = next});
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(ff_delete(job.get(), "table"), FF_DENIED);
  const fairfetch::Job successor = attach_as(next);
  const auto again = warm(successor.open("table"));

  expect_refused(table, FF_DENIED);
  EXPECT_THAT([&] { return job.open("table"); }, Fails(FF_DENIED, "credential"));
  EXPECT_EQ(read(again, 0), 100);
}

TEST_F(CutOffTest, CachedSealedBlocksEndWhileTheirAgentIsPaused) {
  const fairfetch::Job job = attach(1);
  seal(attach(), 100);
  const auto table = warm(job.open("table"));
  ASSERT_TRUE(wait_until(kPatience, [&] { return ff_peek(table.get(), 0, nullptr) == FF_OK; }));
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  operators().remove_region("default", "table");
  EXPECT_NE(ff_peek(table.get(), 0, nullptr), FF_OK);
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_TRUE(wait_until(kPatience, [&] { return try_read(table) == FF_NOT_FOUND; }));
}

TEST_F(CutOffTest, ManyDeletionsWaitForASilentNodeOnlyOnce) {
  const fairfetch::Job owner = attach();
  std::vector<std::string> names;
  std::vector<fairfetch::Region> opened;
  while (opened.size() < 3) {
    const std::string& name = names.emplace_back(std::to_string(names.size()));
    if (names.size() % kMaxParts != 1) continue;
    std::ignore = owner.create(name, {.size_bytes = 1});
    opened.push_back(attach(1).open(name));
  }
  std::vector<const char*> texts(names.size());
  std::ranges::transform(names, texts.begin(), &std::string::c_str);
  std::vector<ff_status> statuses(names.size());
  const Nanos paused_at = clock_now();
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  ff_delete_many(owner.get(), texts.data(), texts.size(), statuses.data());
  expect_known_issue([&] {
    EXPECT_EQ(std::ranges::count(statuses, FF_OK), 3);
    EXPECT_LT(clock_now() - paused_at, 2 * kPermitNs);
  });
  cluster->signal(Role::kAgent, 1, SIGCONT);
}

TEST_F(CutOffTest, RevocationsAndDeletionsEndCachedBlocksWhileTheirAgentIsDead) {
  seal(attach(), 100);
  const std::string other = cluster->add_tenant("other");
  for (const char* tenant : {"guest", "other"}) cluster->grant("default", "table", tenant, false);
  const auto revoked = warm_patiently(attach_as(guest, kImpatientMs).open("default/table"));
  const auto expelled = warm_patiently(attach_as(other, kImpatientMs).open("default/table"));
  const auto deleted = warm(attach(1).open("table"));
  cluster->kill(Role::kAgent, 1);
  operators().grant("default", "table", "guest", Permission::kNone);
  operators().set_tenant("other", {.credential = random_token()});
  attach().remove("table");
  EXPECT_NE(ff_peek(deleted.get(), 0, nullptr), FF_OK);
  std::jthread([&] { expect_nothing_served(expelled); }).join();
  expect_nothing_served(revoked);
}

// The next agent confirms the map at once, but has no hold on the last one's caches.
TEST_F(CutOffTest, ADeletionThatTheNextAgentConfirmsEndsTheDeadAgentsCachedBlocks) {
  for (int round = 0; round < 3; ++round) {
    seal(attach(), 100);
    const auto table = warm_patiently(attach(1).open("table"));
    cluster->kill(Role::kAgent, 1);
    std::atomic<bool> has_returned = false;
    const std::jthread deleter([&] {
      EXPECT_NO_THROW(operators().remove_region("default", "table"));
      has_returned = true;
    });
    cluster->start(Role::kAgent, 1);
    while (!has_returned) ff_peek(table.get(), 0, nullptr);
    EXPECT_NE(ff_peek(table.get(), 0, nullptr), FF_OK);
    cluster->wait_ready(Role::kAgent, 1);
  }
}

TEST_F(CutOffTest, ADeletionEndsCachedBlocksThoughTheAgentThatConfirmedItHasDied) {
  seal(attach(), 100);
  const auto table = warm(attach(1).open("table"));
  cluster->kill(Role::kAgent, 1);
  restart(Role::kAgent, 1);
  operators().remove_region("default", "table");
  cluster->kill(Role::kAgent, 1);
  EXPECT_NE(ff_peek(table.get(), 0, nullptr), FF_OK);
}

TEST_F(CutOffTest, ReadsGoOnWithNoControllerWhileMostServersRun) {
  seal(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const auto table = warm(attach_as(guest).open("default/table"));
  cluster->kill(Role::kController, 0);
  cluster->kill(Role::kServer, 0);
  outwait_permit();
  EXPECT_EQ(read(table, 0), 100);
  EXPECT_EQ(read(table, 9), 109);
}

// Stopping controller 1 cuts some daemons off from the controllers.
class PartitionTest : public CutOffTest {
 protected:
  PartitionTest() { controllers = 3; }
  void show_only_controller_1_to(const std::vector<std::pair<Role, std::size_t>>& daemons) {
    change_config([](ClusterConfig& config) { config.controllers = {config.controllers[1]}; });
    for (const auto& [role, id] : daemons) cluster->stop(role, id);
    for (const auto& [role, id] : daemons) cluster->start(role, id);
    for (const auto& [role, id] : daemons) cluster->wait_ready(role, id);
    change_config(
        [&](ClusterConfig& config) { config.controllers = cluster->config().controllers; });
  }
};

TIMED_SUITE(PartitionTest);

TEST_F(PartitionTest, ARevocationReachesANodeThatHearsOnlyTheServers) {
  show_only_controller_1_to({{Role::kAgent, 1}});
  store("data", 100);
  seal(attach(), 200);
  cluster->grant("default", "*", "guest", true);
  const fairfetch::Job job = attach_as(guest);
  const auto own = warm(job.create("own", {.size_bytes = 16 * kBlockBytes}));
  const auto region = warm(job.open("default/data"));
  const auto table = warm(job.open("default/table"));
  cluster->stop(Role::kController, 1);
  ASSERT_EQ(try_write(region), FF_OK);
  operators().grant("default", "data", "guest", Permission::kNone);
  EXPECT_NE(ff_peek(region.get(), 0, nullptr), FF_OK);
  EXPECT_EQ(try_write(own), FF_OK);
  // Only a controller can say which of the grants has ended.
  std::jthread writer([&] { EXPECT_EQ(try_write(region), FF_DENIED); });
  std::jthread reader([&] { EXPECT_EQ(read(table, 0), 200); });
  restart(Role::kController, 1);
}

TEST_F(PartitionTest, ANewCredentialReachesANodeThatHearsOnlyTheServers) {
  show_only_controller_1_to({{Role::kAgent, 1}});
  const fairfetch::Job job = attach_as(guest);
  seal(job, 100);
  const auto table = warm(job.open("table"));
  cluster->stop(Role::kController, 1);
  operators().set_tenant("guest", {.credential = random_token()});
  expect_refused(table, FF_DENIED);
}

TEST_F(CutOffTest, ADeletionWaitsForANodeThatANewControllerHasNotHeardYet) {
  seal(attach(), 100);
  const auto table = warm_patiently(attach(1).open("table"));
  cluster->stop(Role::kController, 0);
  cluster->signal(Role::kAgent, 1, SIGSTOP);  // So that it does not dial the next one.
  restart(Role::kController, 0);
  operators().remove_region("default", "table");
  EXPECT_NE(ff_peek(table.get(), 0, nullptr), FF_OK);
  cluster->signal(Role::kAgent, 1, SIGCONT);
}

// The agent runs, but dials again only at its next heartbeat.
TEST_F(CutOffTest, ADeletionWaitsForARunningNodeThatHasYetToDialANewController) {
  for (int round = 0; round < 3; ++round) {
    seal(attach(), 100);
    const auto table = warm(attach(1).open("table"));
    cluster->stop(Role::kController, 0);
    restart(Role::kController, 0);
    operators().remove_region("default", "table");
    EXPECT_NE(try_read(table), FF_OK);
  }
}

TEST_F(PartitionTest, NoCommandSucceedsWhileANodeAndItsServersCanGoOnWithoutIt) {
  store("data", 100);
  store("other", 200);
  cluster->grant("default", "*", "guest", true);
  show_only_controller_1_to(
      {{Role::kAgent, 1}, {Role::kServer, 0}, {Role::kServer, 1}, {Role::kServer, 2}});
  const auto revoked = warm(attach_as(guest).open("default/data"));
  const auto deleted = warm(attach(1).open("other"));
  cluster->stop(Role::kController, 1);
  const auto is_in_doubt = Fails(FF_UNAVAILABLE, "the change is made, but node 1 ");
  EXPECT_THAT([&] { revoke_at_controller_0("data"); }, is_in_doubt);
  const Json request{{"id", static_cast<RegionId>(deleted.id())}};
  EXPECT_THAT([&] { ask(0, "/region/remove", request); }, is_in_doubt);
  restart(Role::kController, 1);
  EXPECT_TRUE(wait_until(kPatience, [&] { return try_read(revoked) == FF_DENIED; }));
  EXPECT_TRUE(wait_until(kPatience, [&] { return try_read(deleted) == FF_NOT_FOUND; }));
}

TEST_F(CutOffTest, ANodeThatIsCutOffWithAServerStopsServingARevokedJob) {
  seal(attach(), 100);
  attach().create("wide", {kBlocks * kBlockBytes, FF_REGION_SEALED}).seal();
  cluster->grant("default", "*", "guest", false);
  const fairfetch::Job job = attach_as(guest, kImpatientMs);
  const auto table = warm_patiently(job.open("default/table"));
  const auto uncached = job.open("default/wide");
  const ClusterConfig config = cut_off_all_but({1, 2});
  // All that the controller hears have restarted, so it would wait for the other.
  ASSERT_TRUE(succeeds_in_time([&] { forget_servers(config, {0}); }));
  const OperatorClient operators(config);
  ASSERT_TRUE(
      succeeds_in_time([&] { operators.grant("default", "*", "guest", Permission::kNone); }));
  const std::jthread cached([&] { expect_nothing_served(table); });
  // Server 0 has some of these.
  std::array<ff_ticket, kBlocks / kExtentBlocks> tickets{};
  std::array<Stamped, tickets.size()> out;
  for (std::size_t at = 0; at < tickets.size(); ++at)
    ASSERT_EQ(ff_read_start(uncached.get(), at * kExtentBlocks, &out[at], &tickets[at]),
              FF_PENDING);
  for (const ff_ticket ticket : tickets) EXPECT_EQ(ff_wait(job.get(), ticket), FF_TIMEOUT);
}

TEST_F(CutOffTest, NoCommandSucceedsWhileANodeThatIsCutOffAloneMayServe) {
  seal(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const auto revoked = warm_patiently(attach_as(guest, kImpatientMs).open("default/table"));
  const fairfetch::Job owner = attach_as(cluster->add_tenant("owner"), kImpatientMs);
  seal(owner, 200);
  const auto deleted = warm_patiently(owner.open("table"));
  const ClusterConfig config = cut_off_all_but({0, 1, 2});
  const OperatorClient operators(config);
  const std::jthread revoker([&] {
    ASSERT_TRUE(succeeds_in_time([&] { operators.set_tenant("guest", {.weight = 2}); }));
    operators.grant("default", "*", "guest", Permission::kNone);
    expect_nothing_served(revoked);
  });
  const Json request{{"id", static_cast<RegionId>(deleted.id())}};
  ASSERT_TRUE(
      succeeds_in_time([&] { ControllerClient(config).change("/region/remove", request); }));
  expect_nothing_served(deleted);
}

TEST_F(CutOffTest, ACutOffNodeThatWasPausedDuringARevocationServesNothing) {
  seal(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const auto table = warm_patiently(attach_as(guest, kImpatientMs).open("default/table"));
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  const ClusterConfig config = cut_off_all_but({0, 1, 2});
  const OperatorClient operators(config);
  ASSERT_TRUE(
      succeeds_in_time([&] { operators.grant("default", "table", "guest", Permission::kNone); }));
  cluster->signal(Role::kAgent, 1, SIGCONT);
  expect_nothing_served(table);
}

// As on another host, if the cluster file gives that node's admin port with no host.
TEST_F(CutOffTest, ARevocationHoldsOnACutOffNodeWhoseAdminPortSeemsLocalAndClosed) {
  seal(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const auto table = warm_patiently(attach_as(guest, kImpatientMs).open("default/table"));
  ClusterConfig config = cut_off_all_but({0, 1, 2});
  PortReservations closed;
  config.nodes[1].admin = closed.reserve();
  const OperatorClient operators(config);
  ASSERT_TRUE(
      succeeds_in_time([&] { operators.grant("default", "table", "guest", Permission::kNone); }));
  expect_nothing_served(table);
}

TEST_F(CutOffTest, ARevocationHoldsOnACutOffNodeWhoseHoldOnAnOldVersionHasLapsed) {
  seal(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const auto table = warm_patiently(attach_as(guest, kImpatientMs).open("default/table"));
  seal(attach(), 200);
  change_config([](ClusterConfig& config) { config.reap_after_ns = 3 * kSecond; });
  fs::remove(directory / "run" / "agent-1.life");  // As from another host.
  const ClusterConfig config = cut_off_all_but({0, 1, 2});
  const OperatorClient operators(config);
  const std::uint64_t used_bytes = operators.tenants().at(0).at("used_bytes");
  operators.set_tenant("default", {.quota_bytes = used_bytes});
  const auto catalog = make_catalog_client(config);
  catalog->register_agent(9, {}, {});
  catalog->end_agent(true);
  ASSERT_TRUE(succeeds_in_time([&] {
    std::ignore = operators.remove_versions_kept_for({1});
    catalog->create(1, {9}, {{"", 1, RegionKind::kPrivate}}, kNever).front().check();
  }));
  ASSERT_TRUE(
      succeeds_in_time([&] { operators.grant("default", "table", "guest", Permission::kNone); }));
  expect_nothing_served(table);
}

// Node 1 gets maps, but can ask nobody whose right has ended.
class UnaskedTest : public PartitionTest {
 protected:
  // Opens the sealed "table" and the shared "data" there, before it loses the catalog.
  void open_regions(bool hears_a_controller) {
    change_config([&](ClusterConfig& config) {
      for (ServerConfig& server : config.servers) server.admin = closed.reserve();
      for (const int id : {0, 2}) config.controllers[id].admin = closed.reserve();
      if (!hears_a_controller) config.controllers = {config.controllers[1]};
    });
    cluster->stop(Role::kAgent, 1);
    restart(Role::kAgent, 1);
    write_private_file(directory / "cluster.toml", config_text(cluster->config()));
    seal(attach(), 100);
    store("data", 100);
    cluster->grant("default", "*", "guest", true);
    const fairfetch::Job job = attach_as(guest, kImpatientMs);
    table = warm_patiently(job.open("default/table"));
    data = warm_patiently(job.open("default/data"));
    cluster->stop(Role::kController, 1);
  }
  void revoke() { operators().grant("default", "*", "guest", Permission::kNone); }

  PortReservations closed;
  std::optional<fairfetch::Region> table;
  std::optional<fairfetch::Region> data;
};

TIMED_SUITE(UnaskedTest);

TEST_F(UnaskedTest, ARevocationHoldsIfOnlyAServerHasPassedOnTheMap) {
  open_regions(false);
  revoke();
  expect_nothing_served(table.value());
  restart(Role::kController, 1);
  EXPECT_TRUE(wait_until(kPatience, [&] { return try_read(table.value()) == FF_DENIED; }));
}

TEST_F(UnaskedTest, ARevocationHoldsOnceTheNodeHasConfirmedTheMap) {
  open_regions(true);
  revoke();
  expect_nothing_served(table.value());
}

TEST_F(UnaskedTest, ARevokedJobWritesNothingUnderANewerMap) {
  open_regions(true);
  revoke();
  EXPECT_NE(try_write(data.value()), FF_OK);
  restart(Role::kController, 1);
  expect_stored("data", 100);
}

// To the controller, daemons that are paused might be cut off together.
class PairTest : public CutOffTest {
 protected:
  PairTest() { servers = 2; }
};

TIMED_TEST_F(PairTest, AddedServersDoNotHideThatANodeCanGoOnWithTheOldOnes) {
  seal(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const auto table = warm(attach_as(guest).open("default/table"));
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  for (const ServerId id : {0, 1}) cluster->signal(Role::kServer, id, SIGSTOP);
  for (int count = 0; count < 2; ++count) cluster->add_server();
  ASSERT_TRUE(status_comes_to([](const Json& status) {
    const Json& all = status["servers"];
    return all.size() == 4 && !all[0]["heard"] && !all[1]["heard"];
  }));
  EXPECT_THAT([&] { revoke_at_controller_0("*"); },
              Fails(FF_UNAVAILABLE, "node 1 and servers 0, 1 can't be reached"));

  // Once they have heard, the node can go on only until its permit ends.
  for (const ServerId id : {0, 1}) cluster->signal(Role::kServer, id, SIGCONT);
  cluster->wait_healthy();
  EXPECT_TRUE(succeeds_in_time([&] { revoke_at_controller_0("*"); }));
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_TRUE(wait_until(kPatience, [&] { return try_read(table) == FF_DENIED; }));
}

TEST_F(CutOffTest, ACommandNeedsNoServerIfEveryNodeConfirmsIt) {
  store("data", 100);
  for (const ServerId id : {0, 1, 2}) cluster->signal(Role::kServer, id, SIGSTOP);
  EXPECT_NO_THROW(operators().remove_region("default", "data"));
  for (const ServerId id : {0, 1, 2}) cluster->signal(Role::kServer, id, SIGCONT);
}

// With one timeout too short to wait for the node, a call fails if it has to.
TEST_F(CutOffTest, OnlyAPublicationThatEndsHandlesWaitsForASilentNode) {
  const fairfetch::Job job = attach_as(guest, kImpatientMs);
  const auto open = fairfetch::Job({.directory = directory.c_str(), .credential = guest.c_str()})
                        .create("data", {1});
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  for (int version = 0; version < 2; ++version) {
    job.create("table", {1, FF_REGION_SEALED, 1}).seal();
  }
  job.create("other", {.size_bytes = 1, .replace = 1}).publish();
  EXPECT_THAT([&] { job.create("data", {.size_bytes = 1, .replace = 1}).publish(); },
              Fails(FF_UNAVAILABLE, ""));
  cluster->signal(Role::kAgent, 0, SIGCONT);
}

TEST_F(CutOffTest, NoCallWaitsForAnAgentThatHasStoppedUntilItRunsAgain) {
  const fairfetch::Job job = attach_as(guest, kImpatientMs);
  seal(job, 100);
  const auto table = warm(
      fairfetch::Job({.directory = directory.c_str(), .credential = guest.c_str()}).open("table"));
  cluster->stop(Role::kAgent, 0);
  EXPECT_NE(ff_peek(table.get(), 0, nullptr), FF_OK);
  cluster->stop(Role::kController, 0);
  restart(Role::kController, 0);
  operators().set_tenant("guest", {.weight = 2});  // It waits until the controller takes changes.
  EXPECT_TRUE(waits_for_no_node());

  restart(Role::kAgent, 0);
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  EXPECT_THAT([&] { job.remove("table"); }, Fails(FF_UNAVAILABLE, ""));
  cluster->signal(Role::kAgent, 0, SIGCONT);
}

TEST_F(CutOffTest, NoCallWaitsForAnAgentKnownToBeDeadOnceItsPermitHasEnded) {
  seal(attach(), 100);
  const auto table = warm(attach(1).open("table"));
  cluster->kill(Role::kAgent, 1);
  // Before a silent node would be listed as absent.
  EXPECT_TRUE(
      wait_until(Enforcement::kAbsentAfterNs - kPermitNs, [&] { return waits_for_no_node(); }));
  EXPECT_NE(ff_peek(table.get(), 0, nullptr), FF_OK);
}

TEST_F(CutOffTest, AHandleNeverReachesTheRegionThatHasItsIdAfterARestore) {
  const ScratchDirectory backup;
  const auto copy = [](const fs::path& from, const fs::path& to) {
    fs::remove_all(to);
    fs::create_directory(to, from);
    for (const auto& entry : fs::recursive_directory_iterator(from)) {
      const fs::path target = to / entry.path().lexically_relative(from);
      if (entry.is_directory()) fs::create_directory(target, entry.path());
      if (entry.is_regular_file()) fs::copy_file(entry.path(), target);
    }
  };
  cluster->down();
  copy(directory, backup.path());
  up();
  const fairfetch::Job job = attach();
  const auto mine = job.create("mine", {.size_bytes = 16 * kBlockBytes});
  cluster->down();
  cluster.reset();
  copy(backup.path(), directory);
  up();
  store("other", 200);
  const auto other = warm(job.open("other"));
  ASSERT_EQ(static_cast<RegionId>(other.id()), static_cast<RegionId>(mine.id()));
  expect_refused(mine, FF_NOT_FOUND);
  EXPECT_THAT([&] { return job.reopen(mine.id(), "mine"); }, Fails(FF_NOT_FOUND, "deleted"));
  expect_stored("other", 200);
}

}  // namespace
}  // namespace ff
