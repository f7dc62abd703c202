#include "controller/catalog.h"

#include <cmath>
#include <numeric>

#include "base/pack.h"
#include "base/table.h"
#include "controller/footprint.h"
#include "controller/maps.h"
#include "controller/names.h"
#include "fails.h"
#include "known_issue.h"

namespace ff {
namespace {

constexpr TenantId kAnn = 1;
constexpr TenantId kBob = 2;
constexpr JobRef kJob{0, 1, 1};

class CatalogTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"ann", "bob"}) add_tenant({.name = name, .credential_hash = name});
    catalog.register_agent({0, 1, 11}, {}, edit);
    commit();
  }

  void commit() {
    for (const auto& [key, value] : std::exchange(edit, {})) catalog.apply(key, value);
  }
  void add_tenant(const TenantRecord& tenant) {
    catalog.add_tenant(tenant, edit);
    commit();
  }
  RegionId stage(const NewRegion& spec, TenantId tenant = kAnn) {
    const RegionInfo info = catalog.create({{}, spec, tenant, kJob, ++request}, map, edit);
    commit();
    return info.id;
  }
  RegionId publish(RegionId id) {
    catalog.publish(kJob, id, 5, edit);
    commit();
    sweep();
    return id;
  }
  // As an earlier release may have.
  RegionId store_unchecked(const std::string& name, TenantId tenant = kAnn) {
    RegionRecord region = catalog.regions().at(publish(stage({"unchecked"}, tenant)));
    region.spec.name = name;
    catalog.apply(fmt::format("region/{}", region.info.id), pack(region));
    return region.info.id;
  }
  void rename(const std::string& from, const std::string& to) {
    catalog.rename({catalog.resolve_own(kAnn, from), to, true, ++request}, edit);
    commit();
  }
  void grant(const std::string& region, Permission permission) {
    catalog.grant(catalog.tenant(kAnn), {region, kBob, permission}, edit);
    commit();
  }
  void remove(RegionId id) {
    catalog.remove(id, edit);
    commit();
  }

  void hold(const HoldRecord& record) {
    catalog.hold(record, edit);
    commit();
  }
  void sweep() {
    catalog.sweep_orphans(edit, LeaseBook());
    commit();
  }
  RegionId new_version() { return publish(stage({"r", 1, RegionKind::kSealed, true})); }
  [[nodiscard]] bool exists(RegionId id) const { return catalog.regions().contains(id); }

  Catalog catalog;
  Edit edit;
  ClusterMap map = first_map(7, entries(3), 0);
  std::uint64_t request = 0;
};

TEST_F(CatalogTest, TheDeletionOfAStateIsAChangeToItsTablesName) {
  const RegionId table = publish(stage({"table", kBlockBytes}));
  NewRegion spec{"sums", kBlockBytes};
  spec.like.region = spec.like.state_of = catalog.regions().at(table).info.full_id();
  const RegionId state = publish(stage(spec));
  catalog.remove(table, edit);
  EXPECT_TRUE(std::ranges::any_of(catalog.changes_in(edit), [&](const CatalogChange& each) {
    return each.subject == state && each.name == Catalog::hash_name(kAnn, "table");
  }));
}

TEST_F(CatalogTest, ACopyKeepsTheExceptionsOfItsSourceUntilItGetsAGrantOfItsOwn) {
  const auto copy = [&](RegionId source, const std::string& name, bool is_state = false) {
    NewRegion spec{name, kBlockBytes};
    spec.like.region = catalog.regions().at(source).info.full_id();
    if (is_state) spec.like.state_of = spec.like.region;
    return publish(stage(spec));
  };
  const RegionId table = publish(stage({"table", kBlockBytes}));
  grant("*", Permission::kWrite);
  grant("table", Permission::kNone);
  const RegionId first = copy(table, "first");
  copy(first, "state", /*is_state=*/true);
  copy(publish(stage({"public", kBlockBytes})), "open");
  remove(table);
  copy(first, "second");
  rename("second", "moved");
  for (const char* name : {"first", "state", "moved"}) {
    EXPECT_EQ(catalog.permission(kBob, kAnn, name), Permission::kNone) << name;
  }
  EXPECT_EQ(catalog.permission(kBob, kAnn, "open"), Permission::kWrite);
  grant("first", Permission::kRead);
  copy(first, "third");
  for (const char* name : {"first", "state", "third"}) {
    EXPECT_EQ(catalog.permission(kBob, kAnn, name), Permission::kRead) << name;
  }
}

TEST_F(CatalogTest, ATenantsMarksOfCheckpointsMakeABoundedNumberOfMetrics) {
  for (int folder = 0; folder < 300; ++folder) {
    for (const char* name : {"table", ".whole-1"}) {
      catalog.publish(kJob, stage({fmt::format("{}/checkpoint-1/{}", folder, name)}), 5, edit, {},
                      /*wall_time=*/1000 - folder);
      commit();
    }
  }
  const auto times = catalog.checkpoint_times(kAnn, [](const RegionInfo&) { return false; });
  EXPECT_EQ(times.size(), 256);
  EXPECT_TRUE(times.contains("299"));
}

class MovedNode : public CatalogTest {
 protected:
  void start(const std::string& boot, std::uint64_t machine) {
    const FolderHistory folder{.own_token = ++request, .boot = boot, .machine = machine};
    catalog.register_agent({0, catalog.incarnation(0) + 1, request, {}, folder}, map, edit);
    commit();
  }
  void stop_with_nothing_open() {
    catalog.end_agent(0, catalog.incarnation(0), edit, /*holds_nothing=*/true);
    commit();
  }
  bool outlasts_a_sweep(RegionId version) {
    sweep();
    return exists(version);
  }
};

TEST_F(MovedNode, AStartOnAnotherMachineIsNoSignThatTheNodesProgramsHaveEnded) {
  start("first", 1);
  const RegionId version = new_version();
  stage({"", 1, RegionKind::kPrivate});
  start("second", 2);
  EXPECT_EQ(catalog.hidden_regions(0).at(0).machine, 1);
  new_version();
  EXPECT_TRUE(exists(version));

  stop_with_nothing_open();
  start("first", 1);
  sweep();
  EXPECT_TRUE(exists(version));
  start("after a reboot", 1);
  sweep();
  EXPECT_FALSE(exists(version));
}

TEST_F(MovedNode, OnlyARebootOfTheMachineThatItLeftEndsTheDoubt) {
  start("first", 1);
  const RegionId version = new_version();
  start("second", 2);
  new_version();
  start("second, after a reboot", 2);
  EXPECT_TRUE(outlasts_a_sweep(version));
  stop_with_nothing_open();
  start("first, after a reboot", 1);
  EXPECT_FALSE(outlasts_a_sweep(version));
}

TEST_F(MovedNode, ADoubtFromALostFolderStaysWithItsMachine) {
  start("first", 1);
  const RegionId version = new_version();
  start("first", 1);
  new_version();
  stop_with_nothing_open();
  for (const char* boot : {"second", "second, after a reboot"}) start(boot, 2);
  EXPECT_TRUE(outlasts_a_sweep(version));
}

TEST_F(MovedNode, ADoubtForSeveralMachinesEndsOnceEachHasRebooted) {
  start("first", 1);
  const RegionId version = new_version();
  start("second", 2);
  new_version();
  start("first, after a reboot", 1);
  EXPECT_TRUE(outlasts_a_sweep(version));
  stop_with_nothing_open();
  start("second, after a reboot", 2);
  EXPECT_FALSE(outlasts_a_sweep(version));
}

TEST_F(MovedNode, ItsRecordStaysSmallHoweverManyMachinesItHasLeft) {
  const RegionId version = new_version();
  for (std::uint64_t machine = 1; machine <= 100; ++machine)
    start(std::to_string(machine), machine);
  new_version();
  EXPECT_LT(pack(catalog.agents().at(0)).size(), 256);
  for (std::uint64_t machine = 1; machine < 100; ++machine) {
    stop_with_nothing_open();
    start("after a reboot", machine);
  }
  EXPECT_TRUE(outlasts_a_sweep(version));
}

TEST_F(MovedNode, NoRebootEndsADoubtThatFormat5RecordedForNoMachine) {
  start("first", 1);
  const RegionId version = new_version();
  const AgentRecord last = catalog.agents().at(0);
  catalog.apply("agent/0", pack(std::tuple(last.node, last.incarnation, last.request, last.served,
                                           last.run, 0, false, 0, 0, false, last.folder, false,
                                           /*doubts_below=*/version + 1, 0)));
  new_version();
  start("after a reboot", 1);
  EXPECT_TRUE(outlasts_a_sweep(version));
}

TEST_F(CatalogTest, AFolderIsNotNarrowedWhileItsFilesWouldStayWritable) {
  for (const char* name : {"folder/", "folder/file"}) publish(stage({name}));
  grant("folder/file", Permission::kWrite);
  grant("folder/", Permission::kRead);  // That takes nothing away.
  for (const char* name : {"folder/", "*"}) grant(name, Permission::kWrite);
  grant("folder/file", Permission::kRead);
  EXPECT_THAT([&] { grant("folder/", Permission::kRead); }, Fails(FF_INVALID, "is a folder"));
}

TEST_F(CatalogTest, AFolderIsNotRevokedWhileItsFilesWouldStayReadable) {
  for (const char* name : {"folder/", "folder/file"}) publish(stage({name}));
  for (const char* granted : {"*", "folder/file"}) {
    for (const char* name : {"folder/", granted}) grant(name, Permission::kRead);
    EXPECT_THAT([&] { grant("folder/", Permission::kNone); }, Fails(FF_INVALID, "is a folder"));
    for (const char* name : {granted, "folder/"}) grant(name, Permission::kNone);
    EXPECT_THAT([&] { return catalog.open(kBob, "ann/folder/"); }, Fails(FF_DENIED, "no grant"));
  }
}

TEST_F(CatalogTest, ARegionIsHiddenUntilPublishedAndThenReplacesTheOldOne) {
  const RegionId old = publish(stage({"r"}));
  EXPECT_THAT([&] { stage({"r"}); }, Fails(FF_EXISTS, "'r'"));
  const RegionId next = stage({"r", 10, RegionKind::kSealed, true});
  EXPECT_EQ(catalog.open(kAnn, "r").id, old);
  publish(next);
  const RegionInfo info = catalog.open(kAnn, "r");
  EXPECT_EQ(info.id, next);
  EXPECT_FALSE(info.writable);
  EXPECT_EQ(info.sealed_epoch, 5);
  EXPECT_EQ(catalog.regions().size(), 1);
}

TEST_F(CatalogTest, ASealThatNamesItsPredecessorReplacesNoOther) {
  const auto seal = [&](RegionId id, FullRegionId predecessor) {
    const FullRegionId sealed = catalog.publish(kJob, id, 5, edit, predecessor).full_id();
    commit();
    return sealed;
  };
  const RegionId first = stage({"r", 1, RegionKind::kSealed, true});
  const RegionId second = stage({"r", 2, RegionKind::kSealed, true});
  const FullRegionId winner = seal(first, 0);
  EXPECT_THAT([&] { seal(second, 0); }, Fails(FF_EXISTS, "another version"));
  seal(second, winner);
  EXPECT_EQ(seal(first, 0), winner);
  EXPECT_EQ(catalog.open(kAnn, "r").id, second);
}

TEST_F(CatalogTest, OnlyAHiddenRegionGivesItsRoomToAnother) {
  const auto stage_for = [&](RegionId old) {
    return stage({.name = "r",
                  .size_bytes = 1,
                  .kind = RegionKind::kSealed,
                  .replace = true,
                  .in_place_of = old});
  };
  const RegionId hidden = stage_for(0);
  const RegionId published = publish(stage_for(hidden));
  stage_for(published);
  EXPECT_FALSE(exists(hidden));
  EXPECT_TRUE(exists(published));
}

TEST_F(CatalogTest, RepeatedCallsChangeNothingMore) {
  const RegionId id = stage({"r"});
  EXPECT_EQ(catalog.create({{}, {"r"}, kAnn, kJob, request}, map, edit).id, id);
  publish(id);
  catalog.publish(kJob, id, 9, edit);
  catalog.discard(kJob, id, edit);
  catalog.add_tenant({.name = "ann", .credential_hash = "ann"}, edit);
  EXPECT_TRUE(catalog.register_agent({0, 1, 11}, {}, edit));
  EXPECT_FALSE(catalog.register_agent({0, 1, 12}, {}, edit));
  EXPECT_TRUE(edit.empty());

  remove(id);
  const RegionId successor = publish(stage({"r"}));
  remove(id);
  EXPECT_THAT([&] { publish(id); }, Fails(FF_NOT_FOUND, "deleted"));
  EXPECT_EQ(catalog.open(kAnn, "r").id, successor);
}

TEST_F(CatalogTest, AStrangerLearnsNothingAndAGrantDiesWithItsRegion) {
  const RegionId id = publish(stage({"r"}));
  for (const char* name : {"ann/r", "ann/none"}) {
    EXPECT_THAT([&] { return catalog.open(kBob, name); }, Fails(FF_DENIED, "no grant"));
  }
  grant("r", Permission::kRead);
  EXPECT_FALSE(catalog.open(kBob, "ann/r").writable);
  grant("r", Permission::kWrite);
  EXPECT_TRUE(catalog.open(kBob, "ann/r").writable);
  EXPECT_THAT([&] { return catalog.resolve_own(kBob, "ann/r"); }, Fails(FF_DENIED, "owner"));
  remove(id);
  publish(stage({"r"}));
  EXPECT_THAT([&] { return catalog.open(kBob, "ann/r"); }, Fails(FF_DENIED, "no grant"));
}

TEST_F(CatalogTest, TheMapCountsWhatEachTenantHasLost) {
  publish(stage({"r"}));
  grant("r", Permission::kWrite);
  EXPECT_TRUE(catalog.is_reflected_in(map)) << "new tenants and grants take nothing away";
  EXPECT_FALSE(catalog.open(kAnn, "r").grant);
  const GrantSeen before = catalog.open(kBob, "ann/r").grant.value();
  grant("r", Permission::kRead);
  ASSERT_FALSE(catalog.is_reflected_in(map));
  catalog.reflect_in(map);
  EXPECT_GT(map.losses_of(kBob).grants, before.lost_grants);
  EXPECT_EQ(map.losses_of(kBob).grants, catalog.open(kBob, "ann/r").grant.value().lost_grants);
  EXPECT_EQ(map.losses_of(kAnn), TenantLosses{kAnn});

  add_tenant({.name = "eve", .credential_hash = "eve"});
  const TenantId eve = catalog.tenant("eve").id;
  EXPECT_EQ(map.losses_of(eve), TenantLosses{eve});
  Catalog::remove_tenant(eve, edit);
  commit();
  ASSERT_FALSE(catalog.is_reflected_in(map));
  catalog.reflect_in(map);
  EXPECT_GT(map.losses_of(eve).credentials, 0);
}

TEST_F(CatalogTest, RevokingOneRegionOverridesAGrantOnAll) {
  publish(stage({"r"}));
  publish(stage({"s"}));
  grant("*", Permission::kWrite);
  EXPECT_TRUE(catalog.open(kBob, "ann/r").writable);
  grant("r", Permission::kNone);
  EXPECT_THAT([&] { return catalog.open(kBob, "ann/r"); }, Fails(FF_DENIED, "no grant"));
  EXPECT_TRUE(catalog.open(kBob, "ann/s").writable);
  grant("*", Permission::kNone);
  EXPECT_TRUE(catalog.tenant(kAnn).grants.empty());
}

TEST_F(CatalogTest, AdmissionKeepsQuotasAndRoomToRebuildOneServer) {
  add_tenant({.name = "small", .credential_hash = "small", .quota_bytes = 2 * kBlockBytes});
  stage({"a", kBlockBytes + 1}, 3);
  EXPECT_THAT([&] { stage({"b", 1}, 3); }, Fails(FF_FULL, "quota"));

  const RegionId big = stage({"big", 89'000 * kBlockBytes});
  EXPECT_THAT([&] { stage({"more", 1000 * kBlockBytes}); }, Fails(FF_FULL, "cluster is full"));
  remove(big);
  stage({"more", 1000 * kBlockBytes});
  EXPECT_THAT([&] { stage({"huge", ~std::uint64_t{0}}); }, Fails(FF_LIMIT, "at most"));
}

TEST_F(CatalogTest, RoomThatIsOnlyDownIsNotCalledFull) {
  for (ServerEntry& server : map.servers) server.up = false;
  EXPECT_THAT([&] { stage({"r", 1}); }, Fails(FF_UNAVAILABLE, "servers are down"));
  EXPECT_THAT([&] { stage({"r", kCapacityBlocks * kBlockBytes}); }, Fails(FF_FULL, "full"));
}

TEST_F(CatalogTest, APinnedRegionMustFitItsServer) {
  map = first_map(7, entries(8), 0);
  const RegionId id = stage({"a", 60'000 * kBlockBytes, RegionKind::kShared, false, 2});
  for (const ShardId shard : catalog.regions().at(id).info.shards) {
    EXPECT_EQ(map.shards[shard].primary, 2);
  }
  EXPECT_THAT(([&] {
                stage({"b", 60'000 * kBlockBytes, RegionKind::kShared, false, 2});
              }),
              Fails(FF_FULL, "server 2"));
  EXPECT_THAT(([&] {
                stage({"b", 1, RegionKind::kShared, false, 8});
              }),
              Fails(FF_INVALID, "server 8"));
}

TEST_F(CatalogTest, BadNamesAndWeightsAreRefused) {
  for (const std::string& name :
       std::vector<std::string>{"", "/", "a//b", "//a", "a/../b", "a/.", "*", "a\nb", "\xff",
                                std::string(kMaxPathBytes + 1, 'x')}) {
    EXPECT_THAT([&] { stage({name}); }, Fails(FF_INVALID, "name"));
  }
  for (const double weight : {0.0, -1.0, 1e9, std::nan("")}) {
    EXPECT_THAT([&] { add_tenant({.name = "t", .weight = weight}); }, Fails(FF_INVALID, "weight"));
  }
  EXPECT_TRUE(edit.empty());
}

TEST_F(CatalogTest, ANewWeightNeedsANewMap) {
  TenantRecord bob = catalog.tenant(kBob);
  bob.weight = 4;
  Catalog::update_tenant(bob, edit);
  commit();
  EXPECT_FALSE(catalog.is_reflected_in(map));
  catalog.reflect_in(map);
  EXPECT_THAT(map.weights, testing::ElementsAre(TenantWeight{kBob, 4}));
}

TEST_F(CatalogTest, ATenantListsItsOwnPublishedRegionsInPages) {
  for (const char* name : {"c", "a", "b"}) publish(stage({name, 7}));
  stage({"hidden"});
  publish(stage({"his"}, kBob));
  const auto names = [&](const std::string& after, std::size_t bytes) {
    std::string all;
    for (const ListedName& region : catalog.list(kAnn, {.after = after}, bytes).names)
      all += region.name;
    return all;
  };
  EXPECT_EQ(names("", 1000), "abc");
  EXPECT_EQ(names("", 52), "ab");
  EXPECT_EQ(names("b", 52), "c");
  EXPECT_EQ(names("c", 52), "");
  EXPECT_EQ(catalog.list(kAnn, {}, 52).names.at(0).size_bytes, 7);
}

TEST_F(CatalogTest, AReplacedVersionStaysUntilItsLastHolderLetsGo) {
  catalog.register_agent({1, 1, 12}, {}, edit);
  const RegionId old = new_version();
  grant("r", Permission::kRead);
  hold({0, 1, 1, {old}});
  hold({1, 1, 1, {old}});
  const RegionId next = new_version();
  publish(old);  // A late copy.
  sweep();
  EXPECT_EQ(catalog.open(kAnn, "r").id, next);
  EXPECT_EQ(catalog.list(kAnn, {}, 1000).names.size(), 1);
  EXPECT_EQ(catalog.reopen(kBob, {1, 1, 1}, old).id, old);
  EXPECT_EQ(catalog.used_bytes(kAnn), 2 * kBlockBytes);

  hold({0, 1, 3, {}});
  hold({0, 1, 2, {old}});  // Overtaken.
  sweep();
  EXPECT_TRUE(exists(old));
  hold({1, 1, 2, {}});
  sweep();
  EXPECT_FALSE(exists(old));
  EXPECT_EQ(catalog.open(kBob, "ann/r").id, next) << "the grant stays with the name";
}

TEST_F(CatalogTest, HoldsOutliveARestartAndLapseOnlyForReplacedVersions) {
  const RegionId old = new_version();
  hold({0, 1, 1, {old}});
  const RegionId next = new_version();
  hold({0, 1, 2, {old, next}});
  catalog.register_agent({0, 2, 12}, {}, edit);
  commit();
  EXPECT_THAT([&] { hold({0, 1, 3, {}}); }, Fails(FF_UNAVAILABLE, "taken over"));
  catalog.lapse_holds(0, 1, edit);
  sweep();
  EXPECT_TRUE(exists(old));
  catalog.lapse_holds(0, 2, edit);
  commit();
  sweep();
  EXPECT_FALSE(exists(old));
  EXPECT_THAT(catalog.holds().at(0).regions, testing::ElementsAre(next));
}

TEST_F(CatalogTest, ADoubtedVersionGoesOnlyOnTheWordForEveryNodeThatMayHaveItOpen) {
  const RegionId old = new_version();
  hold({0, 1, 1, {old}});
  new_version();
  catalog.doubt_holds(0, 1, {old}, edit);
  for (const std::uint32_t start : {1, 2}) {
    catalog.register_agent({1, start, start, {}, {.boot = "same"}}, map, edit);
    commit();
  }
  sweep();
  EXPECT_FALSE(catalog.has_undecided_room(kAnn));
  EXPECT_THAT(catalog.advice_on_doubts(kAnn, LeaseBook()), testing::HasSubstr("--kept-for 0 1`"));
  EXPECT_EQ(catalog.advice_on_doubts(kBob, LeaseBook()), "");
  for (const NodeId node : {0, 1}) EXPECT_EQ(catalog.remove_doubted({node}, edit, LeaseBook()), 0);
  EXPECT_THAT([&] { catalog.remove_doubted({2}, edit, LeaseBook()); },
              Fails(FF_NOT_FOUND, "node 2"));
  EXPECT_EQ(catalog.remove_doubted({0, 1}, edit, LeaseBook()), 1);
  commit();
  EXPECT_FALSE(exists(old));
}

TEST_F(CatalogTest, AReturningAgentEndsNoDoubtBeforeItHasHeardOfTheReplacement) {
  const RegionId old = new_version();
  catalog.doubt_holds(0, 1, {old}, edit, /*commit=*/8);
  commit();
  new_version();
  for (const Sequence settled : {7, 8}) {
    hold({.node = 0, .incarnation = 1, .sequence = settled, .settled = settled});
    sweep();
    EXPECT_EQ(exists(old), settled < 8);
  }
}

TEST_F(CatalogTest, ADeadAgentsHoldsFitInACommitHoweverManyProcessesItHad) {
  std::vector<RegionId> versions(4000);
  std::iota(versions.begin(), versions.end(), 100'000);
  catalog.add_holds(0, 1, std::vector<Holder>(100, {kAnn, {}, versions}), edit);
  EXPECT_LT(edit.at("holds/0").value().size(), 1 << 20);
  commit();
  EXPECT_EQ(catalog.holds().at(0).regions, versions);
}

TEST_F(CatalogTest, ADeadAgentsHoldsOnManyVersionsFitInACommitAndNoneIsFreed) {
  const RegionId old = new_version();
  std::vector<RegionId> versions(2 * kMaxRegionsPerTenant);
  std::iota(versions.begin(), versions.end(), old);
  catalog.add_holds(0, 1, {{kAnn, {}, versions}}, edit);
  EXPECT_LT(edit.at("holds/0").value().size(), 1 << 20);
  commit();
  new_version();
  EXPECT_TRUE(exists(old));
}

TEST_F(CatalogTest, MoreVersionsThanFitInOneEditAreSweptLater) {
  HoldRecord record{0, 1};
  for (std::size_t version = 0; version < Catalog::kMaxEdit + 10; ++version) {
    record.regions.push_back(new_version());
    ++record.sequence;
    hold(record);
  }
  hold({0, 1, record.sequence + 1, {}});
  sweep();
  EXPECT_EQ(catalog.regions().size(), 10);
  sweep();
  EXPECT_EQ(catalog.regions().size(), 1);
}

TEST_F(CatalogTest, DeletingANameDeletesItsHeldVersionsToo) {
  hold({0, 1, 1, {new_version()}});
  remove(new_version());
  EXPECT_THAT(catalog.regions(), testing::IsEmpty());
}

TEST_F(CatalogTest, APrivateRegionOutlivesARestartForItsJobAlone) {
  const RegionId id = stage({"", 1, RegionKind::kPrivate});
  grant("*", Permission::kWrite);
  catalog.register_agent({0, 2, 12}, {}, edit);
  commit();
  sweep();
  EXPECT_THAT(catalog.hidden_regions(0),
              testing::ElementsAre(testing::Field(&HiddenRegion::job, kJob)));
  EXPECT_TRUE(catalog.reopen(kAnn, kJob, id).writable);
  EXPECT_THAT([&] { return catalog.reopen(kAnn, {0, 2, 1}, id); }, Fails(FF_DENIED, "no grant"));
  EXPECT_THAT([&] { return catalog.reopen(kBob, kJob, id); }, Fails(FF_DENIED, "no grant"));
  catalog.discard(kJob, id, edit);
  commit();
  EXPECT_THAT([&] { return catalog.reopen(kAnn, kJob, id); }, Fails(FF_NOT_FOUND, "deleted"));
}

TEST_F(CatalogTest, ADeletionTakesTheNamesLatestVersionAndNoLaterRegion) {
  const RegionId held = new_version();
  hold({0, 1, 1, {held}});
  const Lineage resolved = catalog.resolve_own(kAnn, "r");
  new_version();
  catalog.remove(resolved, edit);
  commit();
  EXPECT_TRUE(catalog.regions().empty());
  new_version();
  catalog.remove(resolved, edit);
  EXPECT_TRUE(edit.empty());
}

TEST_F(CatalogTest, NoVersionOfADeletedNameOutlivesItBesideALaterRegion) {
  HoldRecord holds{0, 1};
  while (holds.regions.size() < Catalog::kMaxEdit + 10) {
    holds.regions.push_back(new_version());
    ++holds.sequence;
    hold(holds);
  }
  remove(holds.regions.back());
  const RegionId later = stage({"r", 1, RegionKind::kSealed, true});
  catalog.publish(kJob, later, 5, edit);
  commit();
  for (const RegionId id : holds.regions) {
    EXPECT_THAT([&] { return catalog.reopen(kAnn, kJob, id); }, Fails(FF_NOT_FOUND, "deleted"));
  }
  sweep();
  EXPECT_THAT(catalog.regions(), testing::ElementsAre(testing::Key(later)));
}

TEST_F(CatalogTest, VersionsThatWereStoredWithNoLineageStayTogether) {
  const auto store = [&](RegionId id, bool replaced) {
    const auto info = std::tuple(id, 1, RegionKind::kSealed, false, 5, std::vector<ShardId>());
    const auto spec = std::tuple("r", 1, RegionKind::kSealed, true, kNoServer);
    catalog.apply(fmt::format("region/{}", id),
                  pack(std::tuple(info, spec, kAnn, kJob, 100 + id, true, replaced)));
  };
  store(1, true);
  store(2, false);
  catalog.apply("counters", pack(std::tuple(3, 3)));
  hold({0, 1, 1, {1, 2}});
  // Such records don't say whether they were synced, so their successor must be.
  const RegionId next = stage({"r", 1, RegionKind::kSealed, true});
  EXPECT_THAT([&] { publish(next); }, Fails(FF_PENDING, "has been synced"));
  edit.clear();
  catalog.end_sync(next, edit);
  commit();
  publish(next);
  sweep();
  EXPECT_EQ(catalog.regions().size(), 3);
  EXPECT_EQ(catalog.reopen(kAnn, kJob, 1).id, 1);
  catalog.remove(catalog.resolve_own(kAnn, "r"), edit);
  commit();
  EXPECT_TRUE(catalog.regions().empty());
}

TEST_F(CatalogTest, ADeletionGivesNobodyMoreRightsToTheNextRegionOfThatName) {
  grant("*", Permission::kWrite);
  RegionId id = publish(stage({"r"}));
  grant("r", Permission::kRead);
  remove(id);
  id = publish(stage({"r"}));
  EXPECT_FALSE(catalog.open(kBob, "ann/r").writable);
  grant("r", Permission::kNone);
  remove(id);
  id = publish(stage({"r"}));
  EXPECT_THAT([&] { return catalog.open(kBob, "ann/r"); }, Fails(FF_DENIED, "no grant"));
  grant("r", Permission::kWrite);
  remove(id);
  EXPECT_EQ(catalog.tenant(kAnn).grants.size(), 1);
}

TEST_F(CatalogTest, RevocationsOfDeletedRegionsCanBeDroppedOnceTheyFillTheTable) {
  TenantRecord ann = catalog.tenant(kAnn);
  ann.grants = {{"*", kBob, Permission::kRead}};
  while (ann.grants.size() < kMaxGrantsPerTenant) {
    ann.grants.push_back({std::to_string(ann.grants.size()), kBob, Permission::kNone});
  }
  Catalog::update_tenant(ann, edit);
  commit();
  publish(stage({"r"}));
  EXPECT_THAT([&] { grant("r", Permission::kNone); }, Fails(FF_LIMIT, "4095 of these"));
  EXPECT_THAT([&] { grant("never", Permission::kRead); }, Fails(FF_NOT_FOUND, "no region"));
  grant("1", Permission::kNone);
  grant("2", Permission::kWrite);
  grant("r", Permission::kNone);
  for (const char* name : {"1", "2"}) publish(stage({name}));
  for (const char* name : {"ann/1", "ann/r"}) {
    EXPECT_THAT([&] { return catalog.open(kBob, name); }, Fails(FF_DENIED, "no grant"));
  }
  EXPECT_FALSE(catalog.open(kBob, "ann/2").writable);
  grant("*", Permission::kNone);
  EXPECT_THAT(catalog.tenant(kAnn).grants, testing::IsEmpty());
}

TEST_F(CatalogTest, ANameThatManyTenantsMayReadIsUnlinkedInOneSmallEdit) {
  publish(stage({"r"}));
  for (TenantId id = kBob + 1; id < 200; ++id) {
    add_tenant({.name = std::to_string(id), .credential_hash = std::to_string(id)});
    catalog.grant(catalog.tenant(kAnn), {"r", id, Permission::kRead}, edit);
    commit();
  }
  ASSERT_TRUE(catalog.unlink(catalog.resolve_own(kAnn, "r"), edit));
  EXPECT_EQ(edit.size(), 3);
  commit();
  catalog.reflect_in(map);
  EXPECT_EQ(map.losses_of(199).grants, 1);
}

TEST_F(CatalogTest, GrantsOnLongNamesKeepTheirOwnersRecordSmall) {
  const auto name = [](std::size_t number) { return fmt::format("{:0800}", number); };
  TenantRecord of_format_4 = catalog.tenant(kAnn);
  for (std::size_t number = 0; number < 300; ++number) {
    publish(stage({name(number)}));
    if (number < 100) of_format_4.grants.push_back({name(number), kBob, Permission::kRead});
  }
  catalog.apply("tenant/1", pack(of_format_4));
  for (std::size_t number = 100; number < 300; ++number) grant(name(number), Permission::kRead);
  catalog.grant(catalog.tenant(kAnn), {name(0), kBob, Permission::kNone}, edit);
  EXPECT_LT(edit.at("tenant/1").value().size(), 300 * 16);
  commit();
  catalog = Catalog(catalog);
  sweep();
  grant(name(1), Permission::kWrite);
  for (std::size_t number = 0; number < 300; ++number)
    ASSERT_EQ(catalog.permission(kBob, kAnn, name(number)) == Permission::kNone, number == 0);

  grant("*", Permission::kNone);
  std::size_t swept = 0;
  for (; catalog.sweep_orphans(edit, LeaseBook()), !edit.empty(); commit()) swept += edit.size();
  EXPECT_EQ(swept, 301);
}

TEST_F(CatalogTest, NoTenantTakesTheLastRegionIdsFromTheOthers) {
  catalog.apply("counters", pack(std::tuple(3, std::numeric_limits<RegionId>::max() - 100)));
  for (int count = 0; count < 50; ++count) remove(stage({"r"}));
  EXPECT_THAT([&] { stage({"r"}); }, Fails(FF_LIMIT, "its share"));
  for (int count = 0; count < 25; ++count) remove(stage({"r"}, kBob));
}

TEST_F(CatalogTest, ManyTenantsInTurnCannotTakeTheLastRegionIds) {
  catalog.apply("counters", pack(std::tuple(3, std::numeric_limits<RegionId>::max() - (1 << 28))));
  for (int count = 0; count < 1 << 16; ++count) remove(stage({"r"}));
  EXPECT_THAT([&] { stage({"r"}); }, Fails(FF_LIMIT, "its share"));
  EXPECT_TRUE(exists(stage({"r"}, kBob)));
}

TEST_F(CatalogTest, AnOldTenantWhoseNameBeginsWithASlashKeepsItsGrantees) {
  publish(stage({"data"}));
  grant("data", Permission::kRead);
  TenantRecord old = catalog.tenant(kAnn);
  old.name = "/research";
  Catalog::update_tenant(old, edit);
  commit();
  expect_known_issue([&] { EXPECT_NO_THROW(std::ignore = catalog.open(kBob, "/research/data")); });
}

TEST_F(CatalogTest, AnEmptyClusterNeverLacksARegionId) {
  catalog.apply("counters", pack(std::tuple(3, std::numeric_limits<RegionId>::max() - 1)));
  remove(stage({"r"}));
  expect_known_issue([&] { EXPECT_NO_THROW(stage({"r"})); });
}

TEST_F(CatalogTest, AnyNumberOfRegionsThatHaveLostBlocksMayGrow) {
  for (RegionId id = 1; id <= 16'384; ++id) map = list_size({id, 1}, std::move(map));
  expect_known_issue([&] { EXPECT_NO_THROW(list_size({16'385, 1}, map)); });
}

TEST_F(CatalogTest, AnAgentOnAnImageOfARunningNodesMachineTakesTheNodeOver) {
  FolderHistory folder{.last_start = 1, .own_token = 5, .boot = "first", .machine = 1};
  catalog.register_agent({0, 2, 12, {}, folder}, map, edit);
  commit();
  folder = {.last_start = 2, .found_token = 5, .own_token = 6, .boot = "second", .machine = 1};
  const AgentRecord image = catalog.register_agent({0, 3, 13, {}, folder}, map, edit).value();
  EXPECT_EQ(image.takeover, 3);
  // An agent outlives a full stop of the servers.
  edit.clear();
  catalog.note_full_stop(edit);
  commit();
  EXPECT_EQ(catalog.register_agent({0, 3, 13, {}, folder}, map, edit).value().takeover, 3);
}

TEST_F(CatalogTest, AVersionIsReopenedOnlyByWhoeverHasItsKey) {
  request = std::uint64_t{7} << 32;
  const RegionId old = new_version();
  const FullRegionId old_id = catalog.open(kAnn, "r").full_id();
  hold({0, 1, 1, {old}});
  request = std::uint64_t{8} << 32;
  new_version();
  grant("r", Permission::kRead);
  const FullRegionId granted = catalog.open(kBob, "ann/r").full_id();
  for (const FullRegionId guess : {granted - 1, FullRegionId{old}}) {
    EXPECT_THAT([&] { return catalog.reopen(kBob, kJob, guess); }, Fails(FF_NOT_FOUND, "deleted"));
  }
  EXPECT_EQ(catalog.reopen(kAnn, kJob, old_id).id, old);
}

TEST_F(CatalogTest, NewNamesTakeNoC1ControlsAndStoredOnesStillWork) {
  for (const char* name : {"a\u0080", "a\u0085b", "\u009b2J", "\u009f"}) {
    EXPECT_THAT([&] { stage({name}); }, Fails(FF_INVALID, "control character"));
    EXPECT_THAT([&] { add_tenant({.name = name}); }, Fails(FF_INVALID, "control character"));
  }
  stage({"\u00a0\u00e9\u0105\u2085"});
  const RegionRecord stored{{9}, {"a\u009b"}, kAnn, kJob, 99, true};
  catalog.apply("region/9", pack(stored));
  EXPECT_EQ(catalog.open(kAnn, "a\u009b").id, 9);
  EXPECT_EQ(format_table({.rows = {{"a\u009b"}}}), "a\\u009b\n");
}

TEST_F(CatalogTest, ANewRegionsNameMayBeginWithItsOwnTenant) {
  const RegionId id = publish(stage({"ann/r"}));
  EXPECT_EQ(catalog.open(kAnn, "r").id, id);
  EXPECT_THAT([&] { stage({"ann/r"}); }, Fails(FF_EXISTS, "'r'"));
  const RegionId inner = publish(stage({"/ann/r"}));
  EXPECT_EQ(catalog.open(kAnn, "ann/r").id, inner);
}

TEST_F(CatalogTest, ATenantsOwnFolderWinsOverAnotherTenant) {
  const RegionId hers = publish(stage({"x/r"}));
  grant("x/r", Permission::kRead);
  EXPECT_EQ(catalog.open(kBob, "ann/x/r").id, hers);
  for (const char* name : {"/ann/x/r", "nobody/r"}) {
    EXPECT_THAT([&] { return catalog.open(kBob, name); }, Fails(FF_NOT_FOUND, "no region"));
  }
  const RegionId folder = store_unchecked("ann/", kBob);
  EXPECT_THAT([&] { return catalog.open(kBob, "ann/x/r"); }, Fails(FF_NOT_FOUND, "no region"));
  remove(folder);
  EXPECT_EQ(catalog.open(kBob, "ann/x/r").id, hers);
}

TEST_F(CatalogTest, NoNewNameIsBothARegionAndAFolder) {
  const RegionId late = stage({"t/part"});
  const RegionId file = stage({"t", 1});
  EXPECT_THAT(([&] {
                catalog.publish_all({kJob, {late, file}}, edit);
              }),
              Fails(FF_INVALID, "both"));
  publish(file);
  publish(stage({"d/part"}));
  EXPECT_THAT([&] { publish(late); }, Fails(FF_INVALID, "'t' is a region"));
  publish(stage({"other", 1}));
  for (const char* name : {"t/x/y", "t/", "d", "new/", ".."}) {
    EXPECT_THAT(([&] { stage({name, 1, RegionKind::kSealed, true}); }), Fails(FF_INVALID, ""));
    EXPECT_THAT([&] { rename("other", name); }, Fails(FF_INVALID, ""));
  }
  rename("t", "t/part");
  rename("d/part", "d");
  store_unchecked("t");
  for (const char* name : {"t", "t/part"}) publish(stage({name, 1, RegionKind::kSealed, true}));
}

TEST_F(CatalogTest, NoFolderComesToHideAGrantInEitherOrder) {
  const RegionId late = stage({"ann/late"}, kBob);
  const RegionId folder = publish(stage({"ann/"}, kBob));
  EXPECT_THAT([&] { grant("*", Permission::kRead); }, Fails(FF_INVALID, "would hide"));
  remove(folder);
  grant("*", Permission::kWrite);
  EXPECT_THAT([&] { publish(late); }, Fails(FF_INVALID, "would hide"));
  for (const char* name : {"ann/r", "/ann/r"})
    EXPECT_THAT([&] { stage({name}, kBob); }, Fails(FF_INVALID, "would hide"));
  publish(stage({"an/r"}, kBob));
}

TEST_F(CatalogTest, AFullNameMeansOneRegionWhoeverHasWhichFolders) {
  publish(stage({"/bob/r"}));
  EXPECT_EQ(catalog.locate_in_full("bob/r").owner, kBob);
  EXPECT_EQ(catalog.locate_in_full("ann/bob/r").name, "bob/r");
  EXPECT_THAT([&] { return catalog.locate_in_full("gone/r"); }, Fails(FF_NOT_FOUND, "OWNER/NAME"));
  EXPECT_THAT([&] { add_tenant({.name = "ann/bob"}); }, Fails(FF_INVALID, "would hide"));
  add_tenant({.name = "ann/team"});
  EXPECT_THAT([&] { stage({"team/r"}); }, Fails(FF_INVALID, "tenant 'ann/team'"));
  store_unchecked("team/r");
  EXPECT_EQ(catalog.locate_in_full("ann/team/r").owner, kAnn);
  publish(stage({"r"}, catalog.tenant("ann/team").id));
  EXPECT_THAT([&] { return catalog.locate_in_full("ann/team/r"); }, Fails(FF_INVALID, "one of"));
}

TEST_F(CatalogTest, AListingByFolderGivesEachFolderOnceWhateverThePagesSize) {
  for (const char* name : {"a", "a.b", "a/", "a/x", "a/y/1", "a/y/2", "a/y0", "a/z/", "b/x"})
    store_unchecked(name);
  for (const std::size_t bytes : {30, 1000}) {
    const auto names = [&](ListQuery query) {
      std::string all;
      for (ListPage page{.has_more = true}; page.has_more;) {
        page = catalog.list(kAnn, query, bytes);
        for (const ListedName& listed : page.names) all += (query.after = listed.name) + ' ';
      }
      return all;
    };
    EXPECT_EQ(names({"", "", true}), "a a.b a/ b/ ");
    EXPECT_EQ(names({"/a/", "", true}), "a/ a/x a/y/ a/y0 a/z/ ");
    EXPECT_EQ(names({"a/y"}), "a/y/1 a/y/2 a/y0 ");
    EXPECT_EQ(names({"c"}), "");
  }
}

TEST_F(CatalogTest, ARenamingTakesHeldVersionsAlong) {
  const RegionId old = new_version();
  hold({0, 1, 1, {old}});
  const RegionId moved = new_version();
  rename("r", "s");
  const RegionId successor = new_version();
  sweep();
  EXPECT_EQ(catalog.open(kAnn, "s").id, moved);
  remove(successor);
  EXPECT_EQ(catalog.reopen(kAnn, kJob, old).id, old);
  remove(moved);
  EXPECT_THAT(catalog.regions(), testing::IsEmpty());
}

TEST_F(CatalogTest, ARenamingLiftsNoRevocationUnlessTheNewNameIsGranted) {
  for (const char* name : {"secret", "narrow", "shown"}) publish(stage({name}));
  grant("*", Permission::kWrite);
  grant("secret", Permission::kNone);
  grant("narrow", Permission::kRead);
  grant("shown", Permission::kRead);
  const std::string moved(100, 'm');
  rename("secret", moved);
  EXPECT_THAT([&] { return catalog.open(kBob, "ann/" + moved); }, Fails(FF_DENIED, ""));
  rename("narrow", "narrow.old");
  EXPECT_FALSE(catalog.open(kBob, "ann/narrow.old").writable);
  rename(moved, "shown");
  EXPECT_FALSE(catalog.open(kBob, "ann/shown").writable);
}

TEST_F(CatalogTest, RevocationsThatFollowRegionsDoNotPileUp) {
  publish(stage({"draft"}));
  grant("*", Permission::kRead);
  grant("draft", Permission::kNone);
  rename("draft", "kept");
  for (int part = 0; part < 20; ++part) {
    const RegionId id = publish(stage({"draft"}));
    rename("draft", fmt::format("part-{}", part));
    catalog.remove(id, edit);
    commit();
  }
  EXPECT_LE(catalog.tenant(kAnn).grants.size(), 4);
  publish(stage({"draft"}));
  for (const char* name : {"ann/draft", "ann/kept"})
    EXPECT_THAT([&] { return catalog.open(kBob, name); }, Fails(FF_DENIED, ""));
}

TEST_F(CatalogTest, AnEntryThatFollowedOneRegionLiftsNoRevocationOfTheNext) {
  for (const char* name : {"secret", "narrow", "other"}) publish(stage({name}));
  grant("*", Permission::kWrite);
  grant("secret", Permission::kNone);
  for (const char* name : {"narrow", "other"}) grant(name, Permission::kRead);
  rename("narrow", "old");
  for (const char* name : {"secret", "other"}) {  // The first may stay as a version of the second.
    rename(name, "old");
    EXPECT_THAT([&] { return catalog.open(kBob, "ann/old"); }, Fails(FF_DENIED, ""));
  }
}

TEST_F(CatalogTest, AGrantOnAllGivesNoMoreOfAStateThanOfItsTable) {
  const FullRegionId table = catalog.regions().at(publish(stage({"table", 1}))).info.full_id();
  publish(stage({.name = "state", .size_bytes = 1, .like = {.region = table, .state_of = table}}));
  grant("*", Permission::kWrite);
  EXPECT_TRUE(catalog.open(kBob, "ann/state").writable);
  grant("table", Permission::kRead);
  EXPECT_FALSE(catalog.open(kBob, "ann/state").writable);
  grant("table", Permission::kNone);
  EXPECT_THAT([&] { return catalog.open(kBob, "ann/state"); }, Fails(FF_DENIED, ""));
}

TEST_F(CatalogTest, OnlyATablesWritersSetItsRestoreMarkAndNoNodeIsTold) {
  const FullRegionId table = catalog.regions().at(publish(stage({"table", 1}))).info.full_id();
  grant("table", Permission::kRead);
  EXPECT_THAT(
      [&] {
        catalog.swap_restore_mark(kBob, {table, {}, -5}, edit);
      },
      Fails(FF_DENIED, ""));
  grant("table", Permission::kWrite);
  catalog.swap_restore_mark(kBob, {table, {}, -5}, edit);
  EXPECT_TRUE(catalog.changes_in(edit).empty());
  commit();
  EXPECT_EQ(catalog.reopen(kAnn, kJob, table).modified_at, -5);
}

TEST_F(CatalogTest, OfTwoRestoresThatHaveSeenOneMarkOnlyOneChangesIt) {
  const RegionInfo table = catalog.regions().at(publish(stage({"table", 1}))).info;
  const MarkSwap first{table.full_id(), restore_mark_of(table), -5};
  const MarkSwap second{table.full_id(), restore_mark_of(table), -6};
  catalog.swap_restore_mark(kAnn, first, edit);
  commit();
  EXPECT_THAT([&] { catalog.swap_restore_mark(kAnn, second, edit); }, Fails(FF_EXISTS, ""));
  catalog.swap_restore_mark(kAnn, first, edit);  // As after a lost answer.
  EXPECT_TRUE(edit.empty());
}

TEST_F(CatalogTest, AStoredRegionWithAFoldersNameAndBytesCanBeReplaced) {
  RegionRecord old = catalog.regions().at(publish(stage({"d", 1})));
  old.spec.name = "d/";
  catalog.apply(fmt::format("region/{}", old.info.id), pack(old));
  publish(stage({"d/", 2, RegionKind::kSealed, true}));
  EXPECT_EQ(catalog.open(kAnn, "d/").size_bytes, 2);
}

// As another release, with other rules, may have recorded it.
TEST_F(CatalogTest, NoStepOfARecordedIntentIsRefused) {
  const std::vector<RegionId> regions{stage({"a"}), 99, stage({"a/b"})};
  catalog.apply("intent", pack(Intent{kJob, regions, 5}));
  while (catalog.has_intent()) {
    catalog.pursue_intent(edit);
    commit();
  }
  EXPECT_EQ(catalog.open(kAnn, "a/b").id, regions[2]);
}

TEST_F(CatalogTest, AReceiptThatIsForgottenIsNotTakenForAChangeThatWasNeverMade) {
  const Receipts& receipts = catalog.receipts();
  const auto add = [&](bool result) {
    edit.insert(receipts.add({++request}, result));
    commit();
  };
  const ChangeId first{request + 1, receipts.count()};
  EXPECT_FALSE(receipts.result_of(first));
  add(true);
  while (receipts.count() < Receipts::kPages * Receipts::kInAPage) add(false);
  EXPECT_EQ(receipts.result_of(first), true);
  EXPECT_TRUE(receipts.reach_back_to(first));
  add(false);
  EXPECT_FALSE(receipts.result_of(first));
  EXPECT_FALSE(receipts.reach_back_to(first));
  EXPECT_EQ(receipts.result_of({request}), false);
}

TEST_F(CatalogTest, OrphansAreSweptAndTheMapFollows) {
  const RegionId kept = publish(stage({"kept"}));
  const RegionId of_bob = publish(stage({"his"}, kBob));
  const RegionId scratch = stage({"", 1, RegionKind::kPrivate});
  EXPECT_TRUE(catalog.is_reflected_in(map)) << "creating a region needs no new map";

  catalog.discard(kJob, scratch, edit);
  Catalog::remove_tenant(kBob, edit);
  commit();
  catalog.sweep_orphans(edit, LeaseBook());
  commit();
  EXPECT_FALSE(catalog.is_reflected_in(map));
  map.shards[0].reset_epoch = map.epoch;
  catalog.reflect_in(map);
  EXPECT_TRUE(catalog.is_reflected_in(map));
  EXPECT_EQ(map.deletions, 2);
  map.deleted = catalog.deleted_regions();
  EXPECT_FALSE(map.is_deleted(kept));
  EXPECT_TRUE(map.is_deleted(of_bob));
  EXPECT_TRUE(map.is_deleted(scratch));
  EXPECT_EQ(map.shards[0].lost_below, scratch + 1);
}

TEST_F(CatalogTest, ALateWordOfAnAgentsEndDoesNotHideItsSuccessor) {
  catalog.end_agent(0, 1, edit);
  commit();
  EXPECT_TRUE(catalog.nodes().empty());
  catalog.register_agent({0, 2, 12}, {}, edit);
  commit();
  catalog.end_agent(0, 1, edit);
  commit();
  EXPECT_EQ(catalog.nodes(), std::vector<NodeId>{0});
}

}  // namespace
}  // namespace ff
