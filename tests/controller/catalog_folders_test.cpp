// The renaming of a folder, and of regions that have many grants.
#include "base/clock.h"
#include "controller/catalog.h"
#include "controller/maps.h"
#include "fails.h"
#include "known_issue.h"

namespace ff {
namespace {

using testing::ElementsAre;

class CatalogFoldersTest : public testing::Test {
 protected:
  static constexpr TenantId kAnn = 1;
  static constexpr TenantId kBob = 2;
  static constexpr JobRef kJob{0, 1, 1};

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
      for (const auto& [key, value] : std::exchange(edit, {})) catalog.apply(key, value);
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
  bool rename(const std::string& from, const std::string& to, bool merges = false) {
    const bool has_more = catalog.rename_folder({kAnn, from, to, true, merges, ++request}, edit);
    commit();
    return has_more;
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

TEST_F(CatalogFoldersTest, ALargeOneMovesInPartsThatReplaceNothing) {
  make(numbered("a/", kMaxMovedRegions + 1));
  EXPECT_TRUE(rename("a/", "b/"));
  EXPECT_FALSE(rename("a/", "b/", /*merges=*/true));
  EXPECT_EQ(names(), numbered("b/", kMaxMovedRegions + 1));
  make({"a/00000"});
  EXPECT_THAT([&] { rename("a/", "b/", /*merges=*/true); }, Fails(FF_EXISTS, "b/00000"));
}

TEST_F(CatalogFoldersTest, NobodySeesThoseParts) {
  make(numbered("a/", kMaxMovedRegions + 1));
  rename("a/", "b/");
  expect_known_issue([&] { EXPECT_EQ(names().front(), "b/00000"); });
}

TEST_F(CatalogFoldersTest, RevocationsFollowOrNothingMoves) {
  const std::vector<std::string> files = numbered("a/", 10);
  make(files);
  std::vector<std::string> revoked = numbered("gone/", kMaxGrantsPerTenant - 2 * files.size());
  revoked.insert(revoked.end(), files.begin(), files.end());
  revoke(revoked);
  EXPECT_THAT([&] { rename("a/", "b/"); }, Fails(FF_LIMIT, "revocations"));
  revoke({revoked.begin() + 1, revoked.end()});
  EXPECT_FALSE(rename("a/", "b/"));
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
