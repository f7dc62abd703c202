// Many regions that get their names at one moment.
#include "admin/admin_client.h"
#include "base/pack.h"
#include "client/c_api_regions.h"
#include "client/c_api_versions.h"
#include "control/control_fixture.h"
#include "control/etcd_relay.h"
#include "controller/catalog_keys.h"
#include "controller_daemon/etcd_client.h"
#include "daemon/catalog_client.h"

namespace ff {
namespace {

class PublishAllTest : public ControlTest {
 protected:
  // Each record has one of etcd's keys to itself, so they need many commits.
  static constexpr std::size_t kCount = 200;

  static std::string name(std::size_t at) { return fmt::format("a/{:0700}", at); }
  // Their size tells their generation.
  static std::vector<ff_region*> stage(const fairfetch::Job& job, std::uint64_t size_bytes,
                                       int replace) {
    std::vector<std::string> names;
    std::vector<const char*> texts;
    names.reserve(kCount);
    while (names.size() < kCount) texts.push_back(names.emplace_back(name(names.size())).c_str());
    const std::vector<ff_region_options> options(
        kCount, {.size_bytes = size_bytes, .kind = FF_REGION_SEALED, .replace = replace});
    std::vector<ff_region*> regions(kCount);
    EXPECT_EQ(
        ff_create_many(job.get(), texts.data(), options.data(), kCount, regions.data(), nullptr),
        FF_OK);
    return regions;
  }
  static std::uint64_t generation(const fairfetch::Job& job, std::size_t at) {
    return job.open(name(at)).info().size_bytes;
  }
  void take_no_commit_after(const std::string& key) {
    relay.value().follow([key, has_key = false](const Json& request, const auto& pass_on) mutable {
      if (!has_key || !EtcdRelay::writes(request, "head")) pass_on();
      has_key |= EtcdRelay::writes(request, key);
    });
  }
  // etcd takes the intent of a second generation, and no commit after it.
  void interrupt_an_intent() {
    up();
    publish_all(stage(attach(), 1, /*replace=*/1));
    relay.emplace(*cluster);
    const fairfetch::Job job = attach();
    const auto regions = stage(job, 2, /*replace=*/1);
    take_no_commit_after("intent");
    EXPECT_THAT([&] { publish_all(regions); }, Fails(FF_UNAVAILABLE, ""));
  }
  void expect_second_generation() {
    const auto catalog = make_catalog_client(cluster->config());
    for (const RegionAnswer& answer : catalog->open(1, {name(0), name(kCount - 1)}))
      EXPECT_EQ(answer.region.size_bytes, 2) << answer.refusal;
    EXPECT_EQ(catalog->list(1, {.prefix = name(kCount - 1)}).names.at(0).size_bytes, 2);
  }
  // Each name has an intent of its own, and all wait for the ledger together. Gives their answers.
  Json publish_apart(const std::vector<std::string>& names) {
    const ControllerClient controllers(cluster->config());
    const JobRef job{9};
    Json each = Json::array();
    for (const std::string& text : names) {
      const RegionRecord draft{
          .spec = {text, 1}, .tenant = 1, .creator = job, .request = each.size() + 1};
      const std::string made =
          controllers.call("/region/create", {{"draft", pack(draft)}}, kPatience);
      const Intent intent{.job = job, .regions = {unpack<RegionInfo>(made).id}};
      each.push_back(Json::object({{"intent", pack(intent)}}));
    }
    const Json reply = controllers.call("/region/publish_all", {{"each", each}}, kPatience);
    return reply.is_object() ? reply.at("reply") : reply;
  }

  std::optional<EtcdRelay> relay;
};

TIMED_TEST_F(PublishAllTest, LookupsShowAnIntentWholeWhileEtcdTakesNoneOfItsSteps) {
  interrupt_an_intent();
  expect_second_generation();
  relay.value().follow({});
  store("later", 100);
  expect_second_generation();
}

TIMED_TEST_F(PublishAllTest, TheNextControllerFinishesAKilledOnesIntent) {
  interrupt_an_intent();
  cluster->kill(Role::kController, 0);
  restart(Role::kController, 0);
  expect_second_generation();
  store("later", 100);
}

TIMED_TEST_F(PublishAllTest, AFolderIsRenamedWholeThoughItsControllerIsKilledHalfWay) {
  up();
  publish_all(stage(attach(), 1, /*replace=*/1));
  relay.emplace(*cluster);
  const fairfetch::Job job = attach();
  take_no_commit_after(move_key(1));
  // The move is committed, but the controller may need another commit to answer.
  EXPECT_THAT(ff_rename_folder(job.get(), "a", "b", 0), testing::AnyOf(FF_OK, FF_UNAVAILABLE));
  const auto expect_moved = [&] {
    const auto catalog = make_catalog_client(cluster->config());
    EXPECT_THAT(catalog->list(1, {.prefix = "a/"}).names, testing::IsEmpty());
    EXPECT_EQ(catalog->list(1, {.prefix = 'b' + name(kCount - 1).substr(1)}).names.size(), 1);
  };
  EtcdClient etcd(patient(cluster->config()));
  const auto has_move = [&] { return !etcd.read({{move_key(1)}}).empty(); };
  expect_moved();
  cluster->kill(Role::kController, 0);
  ASSERT_TRUE(has_move()) << "the records have followed already";
  restart(Role::kController, 0);
  store("later", 100);
  expect_moved();

  EXPECT_TRUE(wait_until(kPatience, [&] { return !has_move(); }));
  cluster->kill(Role::kController, 0);
  restart(Role::kController, 0);
  expect_moved();
}

TEST_F(PublishAllTest, EveryControllerShowsAFolderWhereItIsWhileItsRecordsFollow) {
  up(3);
  const fairfetch::Job job = attach();
  publish_all(stage(job, 1, /*replace=*/1));
  const auto catalog = make_catalog_client(cluster->config());
  const std::array folders{"a", "b", "c"};
  for (std::size_t turn = 0; turn < 12; ++turn) {
    const std::string old_folder = folders.at(turn % 3);
    const std::string new_folder = folders.at((turn + 1) % 3);
    job.rename_folder(old_folder, new_folder);
    std::ignore = job.create(old_folder + "/later", {2});
    for (const std::size_t controller : {0, 1, 2}) {
      catalog->prefer(controller);
      EXPECT_EQ(catalog->list(1, {.prefix = old_folder}).names.size(), 1);
      for (const std::size_t at : {std::size_t{0}, kCount - 1})
        EXPECT_EQ(catalog->open(1, {new_folder + name(at).substr(1)}).at(0).status, FF_OK);
    }
    job.remove(old_folder + "/later");
  }
}

TEST_F(PublishAllTest, AProgramsRepeatOfARenamingTakesNothingThatHasGotTheOldName) {
  up();
  const fairfetch::Job job = attach();
  std::ignore = job.create("a/x", {1});
  ChangeId of_folder;
  ChangeId of_region;
  ASSERT_EQ(begin_change(job.get(), &of_folder), FF_OK);
  ASSERT_EQ(begin_change(job.get(), &of_region), FF_OK);
  const auto rename_both = [&] {
    EXPECT_EQ(rename_folder(job.get(), "a/", "b/", false, of_folder), FF_OK);
    EXPECT_EQ(rename_region(job.get(), "/b/x", "/y", true, of_region), FF_OK);
  };
  rename_both();
  rename_both();
  for (const char* name : {"a/x", "b/x"}) std::ignore = job.create(name, {2});
  rename_both();
  for (const char* name : {"a/x", "b/x"}) EXPECT_EQ(job.open(name).info().size_bytes, 2);
  EXPECT_EQ(job.open("y").info().size_bytes, 1);
}

TEST_F(PublishAllTest, IntentsThatComeTogetherAreAllCarriedOut) {
  up();
  const std::vector<std::string> names{"a", "b", "c"};
  publish_apart(names);
  for (const std::string& each : names) EXPECT_EQ(attach().open(each).info().size_bytes, 1);
}

TEST_F(PublishAllTest, NothingTakesANameBetweenAnIntentAndItsSteps) {
  up();
  const Json rival = publish_apart({"best", "best"}).at(1);
  ASSERT_TRUE(rival.is_object());
  EXPECT_EQ(rival.at("status"), FF_EXISTS);
}

TEST_F(PublishAllTest, OneNameThatIsTakenLeavesAllHidden) {
  up();
  const fairfetch::Job job = attach();
  const auto regions = stage(job, 1, /*replace=*/0);
  std::ignore = job.create(name(kCount - 1), {2});
  EXPECT_THAT([&] { publish_all(regions); }, Fails(FF_EXISTS, "exists"));
  EXPECT_THAT([&] { generation(job, 0); }, Fails(FF_NOT_FOUND, ""));
  ASSERT_EQ(ff_delete(job.get(), name(kCount - 1).c_str()), FF_OK);
  publish_all(regions);
  EXPECT_EQ(generation(job, 0), 1);
  EXPECT_EQ(generation(job, kCount - 1), 1);
  EXPECT_FALSE(regions.back()->handle->writable);
}

TEST_F(PublishAllTest, NobodySeesTheFirstNameNewAndThenTheLastOld) {
  constexpr std::uint64_t kGenerations = 4;
  up(3);
  publish_all(stage(attach(), 1, /*replace=*/1));
  const std::jthread reader([&](const std::stop_token& stop) {
    const auto catalog = make_catalog_client(cluster->config());
    catalog->prefer(1);
    const auto size_of = [&](std::size_t at) {
      return catalog->open(1, {name(at)}).front().region.size_bytes;
    };
    while (!stop.stop_requested()) {
      const std::uint64_t first = size_of(0);
      ASSERT_GE(size_of(kCount - 1), first);
    }
  });
  for (std::uint64_t next = 2; next <= kGenerations; ++next) {
    publish_all(stage(attach(), next, /*replace=*/1));
    EXPECT_EQ(generation(attach(1), kCount - 1), next);
  }
}

}  // namespace
}  // namespace ff
