// The renaming of a folder, and of regions that have many grants.
#include "base/clock.h"
#include "base/pack.h"
#include "base/random.h"
#include "controller/catalog.h"
#include "controller/maps.h"
#include "fails.h"

namespace ff {
namespace {

using testing::ElementsAre;

class CatalogFoldersTest : public testing::Test {
 protected:
  static constexpr TenantId kAnn = 1;
  static constexpr TenantId kBob = 2;
  static constexpr JobRef kJob{0, 1, 1};
  static constexpr std::size_t kMany = 5000;

  void SetUp() override {
    for (const char* name : {"ann", "bob"}) {
      catalog.add_tenant({.name = name, .credential_hash = name}, edit);
      commit();
    }
    catalog.register_agent({0, 1, 11}, {}, edit);
    commit();
  }

  void commit() {
    while (!edit.empty()) {
      EXPECT_LE(edit.size(), Catalog::kMaxEdit);
      for (const auto& [key, value] : std::exchange(edit, {}))
        catalog.apply(key, stored[key] = value);
      catalog.pursue_intent(edit);
    }
  }
  void make(const std::vector<std::string>& all) {
    for (const std::string& name : all) {
      const RegionRecord draft{{}, {name, 0, RegionKind::kSealed}, kAnn, kJob, ++request};
      const RegionId id = catalog.create(draft, map, edit).id;
      commit();
      catalog.publish(kJob, id, 5, edit);
      commit();
    }
  }
  static std::vector<std::string> numbered(const std::string& folder, std::size_t count) {
    std::vector<std::string> all;
    while (all.size() < count) all.push_back(fmt::format("{}{:05}", folder, all.size()));
    return all;
  }
  bool rename(const std::string& from, const std::string& to) {
    const bool takes_a_right = catalog.rename_folder({kAnn, from, to, true, {}, ++request}, edit);
    commit();
    return takes_a_right;
  }
  void restart() {
    catalog = {};
    for (const auto& [key, value] : stored) catalog.apply(key, value);
  }
  [[nodiscard]] std::vector<std::uint32_t> told(ChangeKind kind) const {
    std::vector<std::uint32_t> subjects;
    for (const CatalogChange& change : catalog.changes_in(edit)) {
      if (change.kind == kind) subjects.push_back(change.subject);
    }
    return subjects;
  }
  [[nodiscard]] std::vector<std::string> names() const {
    std::vector<std::string> all;
    for (const ListedName& each : catalog.list(kAnn, {}, SIZE_MAX).names) all.push_back(each.name);
    return all;
  }
  // Bob may read all but these.
  void revoke(const std::vector<std::string>& all) {
    TenantRecord owner = catalog.tenant(kAnn);
    owner.grants = {{"*", kBob, Permission::kRead}};
    for (const std::string& name : all) owner.grants.push_back({name, kBob, Permission::kNone});
    Catalog::update_tenant(owner, edit);
    commit();
  }

  Catalog catalog;
  Edit edit;
  Edit stored;
  ClusterMap map = first_map(7, entries(3), 0);
  std::uint64_t request = 0;
};

TEST_F(CatalogFoldersTest, OnlyWhatIsInItMovesAndItReplacesAnEmptyOne) {
  make({"a.", "a/", "a/b/c", "a/d", "a0", "e/"});
  EXPECT_FALSE(rename("a/", "e/"));
  EXPECT_THAT(names(), ElementsAre("a.", "a0", "e/", "e/b/c", "e/d"));
}

TEST_F(CatalogFoldersTest, ARefusalOfAnyNameLeavesAll) {
  make({"a/b/c", "a/" + std::string(kMaxPathBytes - 2, 'z'), "empty/", "file", "full/x"});
  const auto refuses = [&](const char* from, const char* to, ff_status status) {
    EXPECT_THAT([&] { rename(from, to); }, Fails(status, "")) << from << " to " << to;
    EXPECT_TRUE(edit.empty());
  };
  refuses("none/", "b/", FF_NOT_FOUND);
  refuses("a/", "a/inner/", FF_INVALID);
  refuses("a/", "longer/", FF_INVALID);
  refuses("a/b/", "a/", FF_EXISTS);
  refuses("a/b/", "full/", FF_EXISTS);
  refuses("a/b/", "file/", FF_INVALID);
  refuses("a/b/", "../", FF_INVALID);
  refuses("a", "b", FF_INVALID);
  refuses("", "b/", FF_INVALID);
  const FolderMove without_replacing{kAnn, "a/b/", "empty/"};
  EXPECT_THAT([&] { catalog.rename_folder(without_replacing, edit); }, Fails(FF_EXISTS, ""));
}

TEST_F(CatalogFoldersTest, NoFolderThatMovesMaySpellATenantsName) {
  catalog.add_tenant({.name = "ann/b/inner", .credential_hash = "other"}, edit);
  commit();
  make({"a/first", "a/inner/x"});
  EXPECT_THAT([&] { rename("a/", "b/"); }, Fails(FF_INVALID, "tenant 'ann/b/inner'"));
}

TEST_F(CatalogFoldersTest, ALargeFolderMovesWholeInOneCommit) {
  make(numbered("a/", kMany));
  rename("a/", "b/");
  EXPECT_EQ(names(), numbered("b/", kMany));
  EXPECT_THAT([&] { rename("a/", "c/"); }, Fails(FF_NOT_FOUND, ""));
}

TEST_F(CatalogFoldersTest, AControllerThatStartsAtAnyPointHasTheSameNames) {
  make({"a/old", "c/x"});
  make(numbered("a/", 2 * Catalog::kMaxEdit));
  rename("a/", "b/");
  make({"a/old"});
  rename("c/", "a/inner/");
  rename("b/", "c/");
  const std::vector<std::string> expected = names();
  EXPECT_THAT(expected, testing::IsSupersetOf({"a/inner/x", "a/old", "c/00000", "c/old"}));
  do {
    restart();
    ASSERT_EQ(names(), expected);
    catalog.retire_moves(edit);
    EXPECT_THAT(catalog.changes_in(edit), testing::IsEmpty());
    commit();
  } while (catalog.has_moves());
  restart();
  EXPECT_EQ(names(), expected);
}

TEST_F(CatalogFoldersTest, NodesHearOfEachRegionOfASmallFolder) {
  make({"a/x", "b", "a/y"});
  catalog.rename_folder({kAnn, "a/", "c/"}, edit);
  EXPECT_THAT(told(ChangeKind::kRenamed), ElementsAre(1, 3));
  EXPECT_THAT(told(ChangeKind::kNewFolder), ElementsAre());
  catalog.rename_folder({kAnn, "a/", "bob/"}, edit = {});
  EXPECT_THAT(told(ChangeKind::kNewFolder), ElementsAre(kAnn));
}

TEST_F(CatalogFoldersTest, ALargeFoldersOwnerAndGranteesForgetAllNames) {
  make(numbered("a/", kMany));
  revoke({});
  catalog.rename_folder({kAnn, "a/", "b/"}, edit);
  EXPECT_THAT(told(ChangeKind::kNewFolder), ElementsAre(kAnn, kBob));
}

// The first region has more open versions than one step moves. That release had checked no name
// after the last.
TEST_F(CatalogFoldersTest, AnIntentOfTheFifthFormatIsCarriedOut) {
  HoldRecord holds{0, 1, 1};
  while (holds.regions.size() < 2 * Catalog::kMaxEdit) {
    const RegionRecord draft{{}, {"a/x", 0, RegionKind::kSealed, true}, kAnn, kJob, ++request};
    holds.regions.push_back(catalog.create(draft, map, edit).id);
    commit();
    catalog.publish(kJob, holds.regions.back(), 5, edit);
    commit();
  }
  make({"a/y", "a/z"});
  const std::tuple folder(kAnn, std::string("a/"), std::string("b/"), true, false, 77,
                          std::string("a/y"));
  edit["intent"] = pack(std::tuple(JobRef{}, std::vector<RegionId>{}, 0, VersionMove{}, folder));
  commit();
  EXPECT_THAT(names(), ElementsAre("a/z", "b/x", "b/y"));
  for (const RegionId id : holds.regions) EXPECT_EQ(catalog.regions().at(id).spec.name, "b/x");
}

TEST_F(CatalogFoldersTest, RevocationsWhoseNamesFitInNoCommitStopTheMove) {
  const std::vector<std::string> files = numbered("a/" + std::string(700, 'x'), 450);
  make(files);
  revoke({});
  for (const std::string& name : files) {
    catalog.grant(catalog.tenant(kAnn), {name, kBob, Permission::kNone}, edit);
    commit();
  }
  EXPECT_THAT([&] { rename("a/", "b/"); }, Fails(FF_LIMIT, "long names"));
}

TEST_F(CatalogFoldersTest, GrantsEndAndFollowAsIfEachRegionWereRenamedAlone) {
  const std::vector<std::string> files = numbered("a/", 4);
  make(files);
  Random random(1);
  for (int turn = 0; turn < 300; ++turn) {
    TenantRecord owner = catalog.tenant(kAnn);
    owner.grants.clear();
    for (const char* name : {"*", "a/00000", "a/00001", "a/gone", "b/00001", "b/00002", "c"}) {
      const auto permission = static_cast<Permission>(random.below(3));
      if (random.below(2) == 0) owner.grants.push_back({name, kBob, permission});
    }
    Catalog::update_tenant(owner, edit);
    commit();
    const Catalog before = catalog;
    bool has_lost = false;
    for (const std::string& name : files) {
      has_lost |= catalog.rename({catalog.resolve_own(kAnn, name), 'b' + name.substr(1)}, edit);
      commit();
    }
    const Catalog singly = std::exchange(catalog, before);
    EXPECT_EQ(rename("a/", "b/"), has_lost);
    for (const char* folder : {"a/", "b/"}) {
      for (const std::string& name : numbered(folder, files.size()))
        ASSERT_EQ(catalog.permission(kBob, kAnn, name), singly.permission(kBob, kAnn, name));
    }
    catalog = before;
  }
}

TEST_F(CatalogFoldersTest, RevocationsFollowOrNothingMoves) {
  const std::vector<std::string> files = numbered("a/", 10);
  make(files);
  std::vector<std::string> revoked = numbered("gone/", kMaxGrantsPerTenant - 2 * files.size());
  revoked.insert(revoked.end(), files.begin(), files.end());
  revoke(revoked);
  EXPECT_THAT([&] { rename("a/", "b/"); }, Fails(FF_LIMIT, "revocations"));
  edit.clear();
  revoke({revoked.begin() + 1, revoked.end()});
  rename("a/", "b/");
  for (const std::string& name : numbered("b/", files.size()))
    EXPECT_EQ(catalog.permission(kBob, kAnn, name), Permission::kNone);
}

// Each is the least of several in this thread's own time, and the two differ about 18 times.
TEST_F(CatalogFoldersTest, ARenamingTakesLessWorkThanASearchOfTheGrantsForEachGrantee) {
  make({"a"});
  TenantRecord owner = catalog.tenant(kAnn);
  while (catalog.tenants().size() < kMaxTenants) {
    const std::string name = std::to_string(catalog.tenants().size());
    catalog.add_tenant({.name = name, .credential_hash = name}, edit);
    commit();
    owner.grants.push_back({"a", catalog.tenant(name).id, Permission::kRead});
  }
  Catalog::update_tenant(owner, edit);
  commit();
  const auto work_of = [](const auto& call) {
    Nanos least = kNever;
    for (int turn = 0; turn < 3; ++turn) {
      const Nanos start = read_clock(CLOCK_THREAD_CPUTIME_ID);
      call();
      least = std::min(least, read_clock(CLOCK_THREAD_CPUTIME_ID) - start);
    }
    return least;
  };
  const Nanos renaming = work_of([&] {
    Edit trial;
    catalog.rename({catalog.resolve_own(kAnn, "a"), "b", false, 1}, trial);
  });
  const Nanos searching = work_of([&] {
    for (const RegionGrant& grant : owner.grants)
      EXPECT_EQ(catalog.permission(grant.grantee, kAnn, "a"), Permission::kRead);
  });
  EXPECT_LT(renaming, searching);
}

}  // namespace
}  // namespace ff
