// What keeps a region alive, and what lets it go.
#include "agent_daemon/owned_regions.h"

#include <fcntl.h>

#include <csignal>
#include <latch>
#include <thread>

#include "admin/admin_server.h"
#include "admin/message.h"
#include "agent_daemon/node_holds.h"
#include "base/files.h"
#include "base/pack.h"
#include "base/parallel.h"
#include "cluster/operator_client.h"
#include "control/control_fixture.h"
#include "control/etcd_relay.h"
#include "controller_daemon/etcd_client.h"
#include "daemon/life_sign.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

TEST(LifeSign, OnlyAFreeLockOnThatStartsOwnFileProvesItsEnd) {
  const ScratchDirectory host;
  EXPECT_EQ(LifeSign::of(host.path(), 3, 1), Life::kUnknown);
  {
    const LifeSign sign(host.path(), 3);
    sign.record(7);
    EXPECT_EQ(LifeSign::of(host.path(), 3, 7), Life::kAlive);
    EXPECT_THAT([&] { LifeSign(host.path(), 3); }, Fails(FF_INTERNAL, "can't lock"));
    const ScratchDirectory copy;
    fs::copy(host.path(), copy.path(), fs::copy_options::recursive);
    EXPECT_EQ(LifeSign::of(copy.path(), 3, 7), Life::kUnknown);
  }
  EXPECT_EQ(LifeSign::of(host.path(), 3, 7), Life::kEnded);
  EXPECT_EQ(LifeSign::of(host.path(), 3, 8), Life::kUnknown) << "it has moved to another host";
  EXPECT_EQ(LifeSign(host.path(), 3).history().last_start, 7);
}

class MockCatalog : public CatalogClient {
 public:
  MOCK_METHOD(void, end_agent, (bool), (override));
  MOCK_METHOD(Registration, register_agent, (NodeId, const FolderHistory&, const ServedTerm&),
              (override));
  MOCK_METHOD(TenantInfo, authenticate, (const std::string&), (override));
  MOCK_METHOD(RegionAnswers, create,
              (TenantId, const JobRef&, const std::vector<NewRegion>&, Nanos), (override));
  MOCK_METHOD(RegionAnswers, open, (TenantId, const std::vector<std::string>&), (override));
  MOCK_METHOD(RegionAnswers, reopen, (TenantId, const JobRef&, const std::vector<FullRegionId>&),
              (override));
  MOCK_METHOD(ListPage, list, (TenantId, const ListQuery&), (override));
  MOCK_METHOD(RegionAnswers, publish,
              (const JobRef&, const std::vector<Publication>&, Epoch, Nanos), (override));
  MOCK_METHOD(Epoch, publish_all, (const Intent&, Nanos), (override));
  MOCK_METHOD(RegionAnswers, remove, (TenantId, const std::vector<std::string>&, bool, Nanos),
              (override));
  MOCK_METHOD(void, rename,
              (TenantId, const std::string&, const std::string&, bool, const ChangeId&, Nanos),
              (override));
  MOCK_METHOD(void, rename_folder, (FolderMove, const ChangeId&, Nanos), (override));
  MOCK_METHOD(void, set_time, (TenantId, FullRegionId, Nanos, Nanos), (override));
  MOCK_METHOD(RegionAnswers, swap_restore_marks, (TenantId, const std::vector<MarkSwap>&, Nanos),
              (override));
  MOCK_METHOD(std::uint64_t, count_receipts, (), (override));
  MOCK_METHOD(RegionInfo, grow, (TenantId, const JobRef&, FullRegionId, std::uint64_t, Nanos),
              (override));
  MOCK_METHOD(std::vector<SyncAnswer>, sync,
              (TenantId, const std::vector<RegionId>&, std::uint64_t), (override));
  MOCK_METHOD(void, discard, (const std::vector<Discard>&), (override));
  MOCK_METHOD(HiddenRegion, prolong, (const JobRef&, RegionId, Lifetime), (override));
  MOCK_METHOD(std::vector<HiddenRegion>, hidden_regions, (bool), (override));
  MOCK_METHOD(std::vector<RegionId>, hold, (const std::optional<HoldRecord>&, Sequence),
              (override));
  MOCK_METHOD(Collection, begin_collection, (), (override));
  MOCK_METHOD(std::vector<RegionChange>, collect, (const Collection&, const std::vector<RegionId>&),
              (override));
  MOCK_METHOD(void, prefer, (std::size_t), (override));
  MOCK_METHOD(void, settle, (), (override));
};

auto lists(const std::vector<RegionId>& ids) {
  return testing::Optional(testing::Field(&HoldRecord::regions, ids));
}

std::vector<Discard> only(const JobRef& job, RegionId region) { return {{job, region}}; }

TIMED_SUITE(OwnedRegions);

TEST(OwnedRegions, WhatACreateWithNoAnswerLeftGoesAndNothingElseOfItsJob) {
  constexpr JobRef kJob{0, 1, 5};
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  OwnedRegions claims(catalog, {0, 1}, roll, 1);
  const Signature process = roll.sign(1, getpid(), 0);
  const std::vector<HiddenRegion> both{{7, kJob, process.owner()}, {8, kJob, process.owner()}};
  EXPECT_CALL(catalog, create).WillOnce(testing::Throw(Error(FF_UNAVAILABLE, "silence")));
  EXPECT_THAT([&] { claims.create(1, kJob, {}, kNever, process); },
              Fails(FF_UNAVAILABLE, "silence"));

  // The catalog lists the second region before its creator has heard of it.
  EXPECT_CALL(catalog, hidden_regions(true)).WillOnce(testing::Return(both));
  EXPECT_CALL(catalog, create).WillOnce([&] {
    claims.sweep();
    claims.retry();
    return RegionAnswers{{.region = {8, 1, RegionKind::kPrivate}}};
  });
  claims.create(1, kJob, {}, kNever, process);
  EXPECT_CALL(catalog, discard(only(kJob, 7)));
  claims.sweep();
  claims.retry();
}

TEST(OwnedRegions, OnlyWhatNoReturningJobWantsIsGivenUp) {
  constexpr JobRef kBack{0, 1, 5};
  constexpr JobRef kGone{0, 1, 6};
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  Roll earlier(host.path(), 0);
  std::optional absentee = earlier.sign(1, getpid(), 0);
  absentee->own(10);
  absentee->hold(8);
  Roll roll(host.path(), 0);
  const Registration start{0, 2, {7, 8}, 0, {{1, {}, {7}}, {1, absentee->owner(), {8}}}};
  NodeLeases leases;
  OwnedRegions claims(catalog, start, roll, 1);
  NodeHolds holds(catalog, start, roll, leases, {host.path(), 0, 0});
  const Signature back = roll.sign(1, getpid(), 1);
  back.own(9);
  holds.hold(1, 7, back.owner());
  EXPECT_CALL(catalog, hold(lists({7, 8}), 0));
  holds.sweep(/*is_in_grace=*/false);
  holds.retry();
  EXPECT_CALL(catalog, hidden_regions(false))
      .WillOnce(testing::Return(
          std::vector<HiddenRegion>{{9, kBack, back.owner()}, {10, kGone, absentee->owner()}}));
  claims.sweep();
  claims.retry();
  EXPECT_CALL(catalog, discard(only(kGone, 10)));
  EXPECT_CALL(catalog, hold(lists({7}), 0));
  absentee.reset();
  holds.sweep(/*is_in_grace=*/false);
  holds.retry();
  claims.sweep();
  claims.retry();
}

TEST(OwnedRegions, ManyProcessesWithManyRegionsKeepNobodyFromOpeningOne) {
  Registration start{0, 2};
  for (RegionId id = 0; id < kOwnRegionsPerTenant; ++id) start.held.push_back(100'000 + id);
  for (pid_t pid = 1; pid <= 64; ++pid) start.holders.push_back({1, {.pid = pid}, start.held});
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  NodeLeases leases;
  NodeHolds holds(catalog, start, roll, leases, {host.path(), 0, 0});
  EXPECT_CALL(catalog, hold).WillOnce([&](const auto& record, Sequence) {
    EXPECT_LT(pack(*record).size(), kMaxRequestBytes);
    EXPECT_TRUE(record->regions == start.held);
    EXPECT_TRUE(record->holders.at(0).tenant == 1 && record->holders.at(0).regions == start.held);
    return std::vector<RegionId>();
  });
  holds.hold(2, start.held[0], {});
  holds.secure({start.held[0]});
}

TIMED_SUITE(NodeHolds);

TEST(NodeHolds, AnHeirsVersionStaysInTheFileWhenItsParentReturnsWithoutIt) {
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  const Owner parent = roll.sign(1, getpid(), 0, /*link=*/5).owner();
  const Signature heir(
      FileDescriptor(
          open(fmt::format("/proc/self/fd/{}", roll.child_locks_file(1)).c_str(), O_RDONLY)),
      {});
  heir.hold(7);
  for (const RegionId region : {7, 8}) HoldsFile(host.path(), 0, 0).add({1, region, parent});
  NodeLeases leases;
  NodeHolds(catalog, {0, 2}, roll, leases, {host.path(), 0, 0}).note_return(1, parent);
  const HoldsFile::Entries left = HoldsFile::read(host.path(), 0, 0).value();
  ASSERT_EQ(left.size(), 1);
  EXPECT_EQ(left.begin()->second.region, 7);
}

TEST(NodeHolds, AReplacedVersionOpensThoughEtcdIsLateOnce) {
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  NodeLeases leases;
  NodeHolds holds(catalog, {0, 1}, roll, leases, {host.path(), 0, 0});
  for (const RegionId region : {7, 8}) holds.hold(1, region, {});
  EXPECT_CALL(catalog, hold(lists({7, 8}), 0))
      .WillOnce(testing::Throw(Error(FF_UNAVAILABLE, "etcd does not answer")))
      .WillOnce(testing::Return(std::vector<RegionId>{8}))
      .WillOnce(testing::Throw(Error(FF_DENIED, "another secret")));
  EXPECT_THAT(holds.secure({7, 8}), testing::ElementsAre(8));
  EXPECT_THAT([&] { holds.secure({7}); }, Fails(FF_DENIED, "secret"));
}

TEST(NodeHolds, AStoredVersionOpensThoughEtcdIsFull) {
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  NodeLeases leases;
  NodeHolds holds(catalog, {0, 1}, roll, leases, {host.path(), 0, 0});
  holds.hold(1, 7, {});
  EXPECT_CALL(catalog, hold(lists({7}), 0))
      .WillOnce(testing::Return(std::vector<RegionId>{}))
      .WillOnce(testing::Throw(Error(FF_UNAVAILABLE, "etcd is full")));
  for (int worker = 0; worker < 3; ++worker) EXPECT_THAT(holds.secure({7}), testing::IsEmpty());

  // A record that lacks it may have been stored, though no answer came.
  holds.release(1, 7, {});
  EXPECT_CALL(catalog, hold(lists({}), 0)).WillOnce(testing::Throw(Error(FF_UNAVAILABLE, "late")));
  holds.retry();
  holds.hold(1, 7, {});
  EXPECT_CALL(catalog, hold(lists({7}), 0)).WillOnce(testing::Return(std::vector<RegionId>{7}));
  EXPECT_THAT(holds.secure({7}), testing::ElementsAre(7));
}

TEST(NodeHolds, OpeningsThatComeDuringACommitShareTheNext) {
  constexpr int kProcesses = 32;
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  NodeLeases leases;
  NodeHolds holds(catalog, {0, 1}, roll, leases, {host.path(), 0, 0});
  std::latch arrivals(kProcesses);
  std::atomic<int> commits = 0;
  EXPECT_CALL(catalog, hold).WillRepeatedly([&](const auto& record, Sequence) {
    arrivals.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    ++commits;
    return record.value().regions;
  });
  parallel_for(kProcesses, kProcesses, [&](std::size_t process) {
    const auto region = static_cast<RegionId>(process + 1);
    holds.hold(1, region, {});
    arrivals.count_down();
    EXPECT_THAT(holds.secure({region}), testing::Contains(region));
  });
  EXPECT_LT(commits, kProcesses);
}

TEST(OwnedRegions, JobsTimeToComeBackPassesOnlyWhileAControllerAnswers) {
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  OwnedRegions claims(catalog, {0, 2, {7}}, roll, 2);
  EXPECT_CALL(catalog, hidden_regions)
      .Times(5)
      .WillOnce(testing::Return(std::vector<HiddenRegion>{}))
      .WillRepeatedly(testing::Throw(Error(FF_UNAVAILABLE, "silence")));
  for (int turn = 0; turn < 5; ++turn) {
    claims.sweep();
    claims.retry();
  }
  NodeLeases leases;
  NodeHolds holds(catalog, {0, 2, {7}}, roll, leases, {host.path(), 0, 0});
  holds.sweep(claims.is_in_grace());
  holds.retry();
  EXPECT_CALL(catalog, hidden_regions);
  EXPECT_CALL(catalog, hold(lists({}), 0));
  claims.sweep();
  holds.sweep(claims.is_in_grace());
  holds.retry();
}

TEST(OwnedRegions, AStopDoesNotWaitForTheRestOfABacklog) {
  constexpr JobRef kJob{0, 1, 5};
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  OwnedRegions claims(catalog, {0, 1}, roll, 1);
  std::stop_source stop;
  EXPECT_CALL(catalog, discard(only(kJob, 1)))
      .WillOnce(testing::Throw(Error(FF_UNAVAILABLE, "silence")));
  constexpr RegionId kLast = OwnedRegions::kDiscardsInACall + 1;
  for (RegionId region = 1; region <= kLast; ++region) claims.discard(kJob, region);
  EXPECT_CALL(catalog, discard(testing::SizeIs(kLast - 1))).WillOnce([&] { stop.request_stop(); });
  claims.retry(stop.get_token());
  EXPECT_CALL(catalog, discard(only(kJob, kLast + 1)));
  claims.discard(kJob, kLast + 1);  // It joins no backlog, now that the controllers answer.
  EXPECT_CALL(catalog, discard(only(kJob, kLast)));
  claims.retry();
}

TEST(OwnedRegions, AJobThatIsAlwaysCreatingKeepsNothingThatItsProcessesHaveLeft) {
  constexpr JobRef kJob{0, 1, 5};
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  OwnedRegions claims(catalog, {0, 1}, roll, 1);
  const Signature process = roll.sign(1, getpid(), 0);
  claims.watch({7, kJob, process.owner()});
  EXPECT_CALL(catalog, discard(only(kJob, 7)));
  EXPECT_CALL(catalog, create).WillOnce([&] {
    claims.sweep();
    claims.retry();
    return RegionAnswers{};
  });
  claims.create(1, kJob, {}, kNever, process);
}

TEST(NodeHolds, AVersionIsStoredOnlyOnceItIsReplacedEvenIfThatOvertakesItsOpening) {
  testing::StrictMock<MockCatalog> catalog;
  const ScratchDirectory host;
  const Roll roll(host.path(), 0);
  NodeLeases leases;
  leases.end_collection({}, 4, 0);
  NodeHolds holds(catalog, {0, 1}, roll, leases, {host.path(), 0, 0});
  {
    const NodeLeases::Opening opening(leases);
    holds.hold(1, 7, {});
    leases.on_news({.to = 5, .changes = {{5, 8, ChangeKind::kReplaced}}}, 0);
    holds.settle();
    holds.hold(1, 8, {});
  }
  EXPECT_EQ(leases.settled(), 4);
  EXPECT_CALL(catalog, hold(lists({8}), 5));
  holds.settle();
  EXPECT_EQ(leases.settled(), 5);
  holds.release(1, 7, {});
  holds.settle();
  EXPECT_CALL(catalog, hold(lists({}), 0));
  holds.release(1, 8, {});
  holds.settle();
}

class OwnedRegionsTest : public ControlTest {
 protected:
  void publish(const fairfetch::Job& job, std::uint64_t base) {
    const auto region = job.create("table", {kFew * kBlockBytes, FF_REGION_SEALED, 1});
    load(region, base);
    region.seal();
  }
  // For the daemons that start from now on.
  void set_reap_after(Nanos reap_after_ns) {
    ClusterConfig config = cluster->config();
    config.reap_after_ns = reap_after_ns;
    write_private_file(directory / "cluster.toml", config_text(config));
  }
  void restart_controller() {
    cluster->kill(Role::kController, 0);
    restart(Role::kController, 0);
  }
  std::size_t regions() { return OperatorClient(cluster->config()).regions().size(); }
  // A region that needs the room of node 1's doubted version is refused it, until an operator has
  // done as the refusal says.
  void free_a_versions_room(std::uint64_t used_blocks) {
    const OperatorClient operators(cluster->config());
    operators.set_tenant("default", {.quota_bytes = used_blocks * kBlockBytes});
    const std::size_t before = regions();
    const fairfetch::Job job = attach();
    const auto create = [&] { return job.create("", {kFew * kBlockBytes, FF_REGION_PRIVATE}); };
    ASSERT_TRUE(wait_until(kPatience, [&] {
      return testing::Value(create, Fails(FF_FULL, "`fairfetch region delete --kept-for 1`"));
    }));
    EXPECT_EQ(operators.remove_versions_kept_for({0}), 0);
    EXPECT_EQ(regions(), before);
    EXPECT_EQ(operators.remove_versions_kept_for({1}), 1);
    EXPECT_EQ(regions(), before - 1);
    EXPECT_NO_THROW(std::ignore = create());
  }
  // The agent crashes, and the version is replaced before its reader has come back.
  ff_status read_after_losing(const std::vector<std::string>& files) {
    up();
    publish(attach(), 100);
    const fairfetch::Region reader = attach(1).open("table");
    cluster->kill(Role::kAgent, 1);
    for (const std::string& file : files) fs::remove(directory / file);
    restart(Role::kAgent, 1);
    publish(attach(), 200);
    publish(attach(), 300);
    // Once the second version has gone, the node has spoken of the first too.
    EXPECT_TRUE(wait_until(kPatience, [&] { return regions() < 3; }));
    return ff_read(reader.get(), 5, Stamped().words.data());
  }
  bool comes_to_be_listed_in(std::vector<RegionId> HoldRecord::*list) {
    EtcdClient etcd(patient(cluster->config()));
    return wait_until(2 * kPatience, [&] {
      const auto found = etcd.read({{"holds/1"}});
      return !found.empty() && !(unpack<HoldRecord>(found.begin()->second).*list).empty();
    });
  }
  void let_reapers_look() {
    std::this_thread::sleep_for(std::chrono::nanoseconds(4 * cluster->config().timing.lease_ns));
  }

  static constexpr std::uint64_t kFew = 16;
};

TEST_F(OwnedRegionsTest, ATenantListsAllItsRegionsHoweverManyMessagesThatTakes) {
  up();
  const fairfetch::Job job = attach();
  EXPECT_THAT(job.regions(), testing::IsEmpty());
  constexpr std::size_t kNames = 320;
  const auto name = [](std::size_t index) { return fmt::format("{:0200}", index); };
  for (std::size_t index = 0; index < kNames; ++index) {
    std::ignore = job.create(name(index), {.size_bytes = index});
  }
  const auto hidden = job.create("hidden", {1, FF_REGION_SEALED});
  const std::vector<ff_region_entry> listed = attach(1).regions();
  ASSERT_EQ(listed.size(), kNames);
  for (std::size_t index = 0; index < kNames; ++index) {
    EXPECT_EQ(listed[index].name, name(index));
    EXPECT_EQ(listed[index].size_bytes, index);
  }
}

TIMED_TEST_F(OwnedRegionsTest, ReadersKeepTheirVersionsWhileNewOnesArePublished) {
  up();
  constexpr std::uint64_t kVersions = 30;
  publish(attach(), 0);
  std::atomic<bool> is_done = false;
  parallel_for(5, 5, [&](std::size_t thread) {
    const fairfetch::Job job = attach(thread % 2);
    for (std::uint64_t version = 1; thread == 0 && version <= kVersions; ++version) {
      EXPECT_NO_THROW(publish(job, version * kFew));
    }
    if (thread == 0) is_done = true;
    while (!is_done) {
      const fairfetch::Region region = job.open("table");
      const std::uint64_t base = read(region, 0);
      for (std::uint64_t block = 1; block < kFew; ++block) {
        std::this_thread::sleep_for(std::chrono::milliseconds(thread));
        EXPECT_EQ(read(region, block), base + block);
      }
    }
  });
  EXPECT_EQ(regions(), 1);
}

TIMED_TEST_F(OwnedRegionsTest, AVersionThatWasClosedWhileTheControllersWereAwayGoesLater) {
  up();
  publish(attach(), 100);
  const fairfetch::Job job = attach(1);
  std::optional reader = job.open("table");
  publish(attach(), 200);
  cluster->kill(Role::kController, 0);
  reader.reset();
  restart(Role::kController, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 1; }));
}

TIMED_TEST_F(OwnedRegionsTest,
             AVersionStaysWithAPausedNodeAndWithAVanishedOneUntilAnOperatorFreesIt) {
  up();
  publish(attach(), 100);
  const fairfetch::Region reader = attach(1).open("table");
  const fairfetch::Region own = attach(1).create("", {1, FF_REGION_PRIVATE});
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  // A new controller has no link to it.
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  restart_controller();
  let_reapers_look();
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(read(reader, 5), 105);
  EXPECT_EQ(regions(), 3);

  // As from another host, nothing proves its death, so its private region stays.
  fs::remove(directory / "run" / "agent-1.life");
  cluster->kill(Role::kAgent, 1);
  let_reapers_look();
  let_reapers_look();
  EXPECT_EQ(regions(), 3);
  free_a_versions_room(2 * kFew + 1);
}

class VanishedNodeTest : public OwnedRegionsTest {
 protected:
  // Node 1 has the replaced version open, and its agent gets the signal.
  fairfetch::Region vanish(int signal) {
    up();
    publish(attach(), 100);
    fairfetch::Region reader = attach(1).open("table");
    publish(attach(), 200);
    EXPECT_TRUE(comes_to_be_listed_in(&HoldRecord::regions));
    fs::remove(directory / "run" / "agent-1.life");  // As from another host.
    cluster->signal(Role::kAgent, 1, signal);
    for (std::size_t id = 0; signal == SIGSTOP && id < cluster->config().servers.size(); ++id) {
      cluster->stop(Role::kServer, id);  // That ends its link.
      restart(Role::kServer, id);
      cluster->wait_healthy();
    }
    set_reap_after(kMillisecond);
    restart_controller();
    EXPECT_TRUE(comes_to_be_listed_in(&HoldRecord::doubted));
    return reader;
  }
};

TIMED_SUITE(VanishedNodeTest);

TEST_F(VanishedNodeTest, ItsVersionStaysThoughAnotherRegionNeedsItsRoom) {
  const fairfetch::Region reader = vanish(SIGKILL);
  const fairfetch::Job job = attach();
  const auto expect_refusal = [&](std::uint64_t size_bytes, ff_status status, const char* text) {
    EXPECT_THAT([&] { return job.create("new", {size_bytes}); }, Fails(status, text));
    EXPECT_EQ(regions(), 2);
  };
  expect_refusal(std::uint64_t{1} << 40, FF_FULL, "--kept-for 1");
  expect_refusal(std::uint64_t{1} << 50, FF_LIMIT, "at most");
  OperatorClient(cluster->config()).set_tenant("default", {.quota_bytes = 2 * kFew * kBlockBytes});
  expect_refusal(kFew * kBlockBytes + 1, FF_FULL, "--kept-for 1");
  expect_refusal(kFew * kBlockBytes, FF_FULL, "--kept-for 1");
  restart(Role::kAgent, 1);
  EXPECT_EQ(read(reader, 5), 105);
}

TEST_F(VanishedNodeTest, ItKeepsNoVersionThatIsMadeAfterwards) {
  const fairfetch::Region reader = vanish(SIGKILL);
  for (const std::uint64_t stamp : {300, 400, 500}) publish(attach(), stamp);
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 3; }));
}

TEST_F(VanishedNodeTest, OnceItIsBackItHoldsItsVersionAgain) {
  const fairfetch::Region reader = vanish(SIGSTOP);
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_TRUE(comes_to_be_listed_in(&HoldRecord::regions));
  EXPECT_EQ(read(reader, 5), 105);
}

TIMED_TEST_F(OwnedRegionsTest, AnAgentThatWasPausedForLongKeepsAndFreesVersionsAfterwards) {
  up();
  publish(attach(), 100);
  std::optional reader = attach(1).open("table");
  set_reap_after(kMillisecond);
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  restart_controller();
  publish(attach(), 200);
  publish(attach(), 300);
  // Only its file can show that it does not hold the second.
  EXPECT_TRUE(wait_until(2 * kPatience, [&] { return regions() == 2; }));
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(read(*reader, 5), 105);
  reader.reset();
  ASSERT_TRUE(wait_until(kPatience, [&] { return regions() == 1; }));
  const fairfetch::Region later = attach(1).open("table");
  publish(attach(), 400);
  let_reapers_look();
  EXPECT_EQ(read(later, 5), 305);
}

TIMED_TEST_F(OwnedRegionsTest, APausedAgentThatStaysConnectedKeepsNoLaterVersion) {
  up();
  publish(attach(), 100);
  const fairfetch::Region reader = attach(1).open("table");
  EXPECT_EQ(read(reader, 0), 100);
  set_reap_after(kMillisecond);
  fs::remove(directory / "run" / "agent-1.life");  // As from another host.
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  restart_controller();
  publish(attach(), 200);
  ASSERT_TRUE(comes_to_be_listed_in(&HoldRecord::doubted));
  for (const std::uint64_t stamp : {300, 400, 500}) publish(attach(), stamp);
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 3; }));
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(read(reader, 5), 105);
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 2; }));
}

TIMED_TEST_F(OwnedRegionsTest, AVersionStaysWithANodeThatOnlyTheServersHear) {
  up();
  publish(attach(), 100);
  const fairfetch::Region reader = attach(1).open("table");
  EXPECT_EQ(read(reader, 0), 100);
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  fs::remove(directory / "run" / "agent-1.life");  // As from another host.
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  restart_controller();
  let_reapers_look();
  let_reapers_look();
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(regions(), 2);
  EXPECT_EQ(read(reader, 5), 105);
}

TIMED_TEST_F(OwnedRegionsTest,
             AVanishedNodesVersionCanBeFreedThoughEveryServerIsNewerThanTheController) {
  LocalOptions lone = options(directory);
  lone.servers = 1;
  cluster.emplace(lone);
  set_reap_after(kMillisecond);
  restart_controller();
  cluster->wait_ready(Role::kServer, cluster->add_server());
  cluster->wait_healthy();
  publish(attach(), 100);
  const fairfetch::Region reader = attach(1).open("table");
  publish(attach(), 200);
  cluster->kill(Role::kServer, 0);
  ASSERT_TRUE(status_comes_to([](const Json& status) { return !status["servers"][0]["up"]; }));
  ASSERT_EQ(regions(), 2);
  fs::remove(directory / "run" / "agent-1.life");  // As from another host.
  cluster->kill(Role::kAgent, 1);
  free_a_versions_room(2 * kFew);
}

TIMED_TEST_F(OwnedRegionsTest, AProgramKeepsAllItHasHoweverLongItsAgentIsDead) {
  up();
  publish(attach(), 100);
  const fairfetch::Job job = attach(1);
  const fairfetch::Region reader = job.open("table");
  const fairfetch::Region own = job.create("", {1, FF_REGION_PRIVATE});
  write(own, 0, 7);
  std::optional ending = attach(1).create("", {1, FF_REGION_PRIVATE});
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  restart_controller();
  cluster->kill(Role::kAgent, 1);
  ending.reset();
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() < 4; }));
  let_reapers_look();
  restart(Role::kAgent, 1);
  EXPECT_EQ(read(own, 0), 7);
  EXPECT_EQ(read(reader, 5), 105);
}

TIMED_TEST_F(OwnedRegionsTest, AnIdleReaderKeepsItsVersionWhenTheRollIsLost) {
  up();
  publish(attach(), 100);
  std::optional first = attach(1).open("table");
  std::optional reader = attach(1).open("table");
  first.reset();
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  restart_controller();
  cluster->kill(Role::kAgent, 1);
  fs::remove(directory / "agent-1.roll-1");
  let_reapers_look();
  restart(Role::kAgent, 1);
  EXPECT_FALSE(wait_until(kPatience, [&] { return regions() < 2; }));
  EXPECT_EQ(read(*reader, 5), 105);
  reader.reset();
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 1; }));
}

TIMED_TEST_F(OwnedRegionsTest, AnIdleReaderKeepsItsVersionWhenTheFileOfHoldsIsLost) {
  EXPECT_EQ(read_after_losing({"agent-1.holds"}), FF_OK);
}

TIMED_TEST_F(OwnedRegionsTest, AnIdleReaderKeepsItsVersionWhenTheFilesOfHoldsAndOfTheRollAreLost) {
  EXPECT_EQ(read_after_losing({"agent-1.holds", "agent-1.roll-1"}), FF_OK);
  free_a_versions_room(2 * kFew);
}

TIMED_TEST_F(OwnedRegionsTest, AVersionGoesThatIsClosedByAProgramWhichNeverComesBack) {
  up();
  publish(attach(), 100);
  const fairfetch::Job job = attach(1);
  std::optional reader = job.open("table");
  std::optional twin = job.open("table");
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  restart_controller();
  cluster->kill(Role::kAgent, 1);
  twin.reset();
  let_reapers_look();
  EXPECT_EQ(regions(), 2);
  reader.reset();
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 1; }));
}

TIMED_TEST_F(OwnedRegionsTest, ARevokedReaderKeepsNoReplacedVersion) {
  up();
  const std::string guest = cluster->add_tenant("guest");
  publish(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  std::optional own = attach().open("table");
  const fairfetch::Job job({.directory = directory.c_str(),
                            .credential = guest.c_str(),
                            .cache_blocks = 256,
                            .timeout_ms = 30'000});
  const fairfetch::Region reader = job.open("default/table");
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  restart_controller();
  OperatorClient(cluster->config()).grant("default", "table", "guest", Permission::kNone);
  let_reapers_look();
  EXPECT_EQ(read(*own, 5), 105);
  own.reset();
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 1; }));
}

TIMED_TEST_F(OwnedRegionsTest, ARevocationFreesNoReplacedVersionThatASilentNodeHasOpen) {
  up();
  const std::string guest = cluster->add_tenant("guest");
  publish(attach(), 100);
  cluster->grant("default", "table", "guest", false);
  const fairfetch::Region own = attach(1).open("table");
  const fairfetch::Job job(
      {.directory = directory.c_str(), .credential = guest.c_str(), .timeout_ms = 30'000});
  const fairfetch::Region reader = job.open("default/table");
  cluster->stop(Role::kAgent, 1);
  fs::rename(directory / "run/agent-1.life", directory / "aside");  // As from another host.
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  restart_controller();
  OperatorClient(cluster->config()).grant("default", "table", "guest", Permission::kNone);
  let_reapers_look();
  fs::rename(directory / "aside", directory / "run/agent-1.life");
  restart(Role::kAgent, 1);
  EXPECT_EQ(read(own, 5), 105);
}

TIMED_TEST_F(OwnedRegionsTest, ADeadAgentsProgramKeepsVersionsThatAreReplacedWhileTheReaperLooks) {
  constexpr std::size_t kNames = 200;
  up();
  set_reap_after(kMillisecond);
  restart_controller();
  const fairfetch::Job loader = attach();
  const fairfetch::Job job = attach(1);
  const auto replace = [&](std::size_t name) {
    loader.create(std::to_string(name), {1, FF_REGION_SEALED, 1}).seal();
  };
  std::vector<fairfetch::Region> readers;
  parallel_for(kNames, 8, replace);
  while (readers.size() < kNames) readers.push_back(job.open(std::to_string(readers.size())));
  cluster->stop(Role::kAgent, 1);
  EtcdRelay relay(*cluster);
  // So that the replacements span many looks, and one waits behind each of the reaper's commits.
  relay.follow([](const Json&, const auto& pass_on) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    pass_on();
  });
  parallel_for(kNames, 4, replace);
  EXPECT_EQ(regions(), 2 * kNames);
  cluster->kill(Role::kController, 0);
}

TIMED_TEST_F(OwnedRegionsTest, NoControllerDoubtsANodeThatSharesAnothersHost) {
  up(3);
  publish(attach(), 100);
  const fairfetch::Region reader = attach(1).open("table");
  publish(attach(), 200);
  ASSERT_TRUE(comes_to_be_listed_in(&HoldRecord::regions));
  cluster->kill(Role::kController, 1);
  std::atomic<int> questions = 0;
  AdminServer neighbour({cluster->config().controllers[1].admin, cluster->config().secret, "test"});
  neighbour.handle("/agent/hosted", [&](const Json&) { return ++questions > 0; });
  neighbour.start([] { return true; }, [] { return Json(); });
  fs::remove(directory / "run" / "agent-1.life");  // As from another host.
  cluster->kill(Role::kAgent, 1);
  set_reap_after(kMillisecond);
  restart_controller();
  ASSERT_TRUE(wait_until(kPatience, [&] { return questions >= 2; }));
  OperatorClient(cluster->config()).set_tenant("default", {.quota_bytes = 2 * kFew * kBlockBytes});
  EXPECT_THAT([&] { return attach().create("more", {1}); }, Fails(FF_FULL, "quota"));
}

TIMED_TEST_F(OwnedRegionsTest, AnIdleProgramKeepsNoVersionOfAnotherTenant) {
  up();
  const std::string guest = cluster->add_tenant("guest");
  const fairfetch::Job idle({.directory = directory.c_str(),
                             .node = 1,
                             .credential = guest.c_str(),
                             .cache_blocks = 256,
                             .timeout_ms = 30'000});
  publish(attach(), 100);
  std::optional reader = attach(1).open("table");
  publish(attach(), 200);
  set_reap_after(kMillisecond);
  cluster->stop(Role::kAgent, 1);
  restart(Role::kAgent, 1);
  EXPECT_EQ(read(*reader, 5), 105);
  reader.reset();
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == 1; }));
}

TIMED_TEST_F(OwnedRegionsTest, ARepeatedCreateGetsTheRoomOfItsOwnFirstTryAndOfNothingElse) {
  up();
  OperatorClient(cluster->config())
      .set_tenant("default", {.quota_bytes = (kFew + 2) * kBlockBytes});
  const fairfetch::Job job = attach(1);
  const auto own = job.create("", {1, FF_REGION_PRIVATE});
  const auto workers = fairfetch::Job::join(job.token()).create("", {1, FF_REGION_PRIVATE});
  cluster->kill(Role::kAgent, 1);
  // What an agent leaves that is killed between the commit and its reply.
  const AttachCall& call = job.get()->client.link().identity().attach;
  NewRegion first{"", kFew * kBlockBytes, RegionKind::kPrivate};
  first.owner.link = call.link;
  const auto catalog = make_catalog_client(cluster->config());
  catalog->register_agent(9, {}, {});
  catalog->create(1, {1, call.job.incarnation, call.job.number, call.job.key}, {first}, kNever);
  restart(Role::kAgent, 1);

  const auto repeat = [&] { return job.create("", {kFew * kBlockBytes, FF_REGION_PRIVATE}); };
  const auto second = repeat();
  EXPECT_THAT(repeat, Fails(FF_FULL, "quota"));
  for (const auto* region : {&own, &workers, &second}) write(*region, 0, 1);
}

TIMED_TEST_F(OwnedRegionsTest, AnAgentsRestartKeepsItsJobsRegionsAndVersions) {
  up();
  publish(attach(), 100);
  const fairfetch::Job job = attach(1);
  const fairfetch::Region reader = job.open("table");
  const fairfetch::Region own = job.create("", {1, FF_REGION_PRIVATE});
  cluster->stop(Role::kAgent, 1);
  publish(attach(), 200);
  restart(Role::kAgent, 1);
  cluster->kill(Role::kAgent, 1);
  restart(Role::kAgent, 1);
  std::ignore = attach(1).open("table");
  let_reapers_look();
  EXPECT_EQ(regions(), 3);
}

}  // namespace
}  // namespace ff
