// Paths, listings, renaming, growth and calls on many regions, through the library on two nodes.
#include <csignal>

#include "base/files.h"
#include "cluster/operator_client.h"
#include "control/control_fixture.h"
#include "controller_daemon/etcd_client.h"

namespace ff {
namespace {

using testing::ElementsAre;

class NamesTest : public ControlTest {
 protected:
  void SetUp() override { up(); }
  static void seal(const fairfetch::Job& job, const std::string& name, std::uint64_t value) {
    const auto region = job.create(name, {kBlockBytes, FF_REGION_SEALED, 1});
    load(region, value);
    region.seal();
  }
  static std::vector<std::string> list(const fairfetch::Job& job, const std::string& prefix,
                                       bool by_folder) {
    std::vector<std::string> names;
    job.list(prefix, by_folder, [&](const ff_entry& entry) { names.emplace_back(entry.name); });
    return names;
  }
  fairfetch::Job attach_as(const std::string& credential) {
    return fairfetch::Job({.directory = directory.c_str(),
                           .node = 1,
                           .credential = credential.c_str(),
                           .cache_blocks = 256,
                           .timeout_ms = 30'000});
  }
};

TEST_F(NamesTest, ARenamedRegionKeepsItsHandlesAndSoDoesTheSealedOneThatItReplaces) {
  const fairfetch::Job job = attach();
  const fairfetch::Job other = attach(1);
  seal(job, "sales/2020/part", 1);
  seal(job, "sales/draft", 2);
  const auto old = other.open("sales/2020/part");
  const auto draft = other.open("sales/draft");
  EXPECT_THAT(list(other, "sales/", true), ElementsAre("sales/2020/", "sales/draft"));
  EXPECT_THAT([&] { job.rename("sales/draft", "sales/2020/part"); }, Fails(FF_EXISTS, "part"));
  job.rename("sales/draft", "sales/2020/part", true);
  EXPECT_EQ(read(other.open("sales/2020/part"), 0), 2);
  EXPECT_THAT([&] { return other.open("sales/draft"); }, Fails(FF_NOT_FOUND, "no region"));
  EXPECT_EQ(read(old, 0), 1);
  EXPECT_EQ(read(draft, 0), 2);
  EXPECT_THAT(list(other, "", false), ElementsAre("sales/2020/part"));
}

TEST_F(NamesTest, AnUnlinkedRegionLastsUntilItIsClosedWhateverBecomesOfItsName) {
  const fairfetch::Job job = attach();
  seal(job, "file", 1);
  std::optional open = attach(1).open("file");
  ASSERT_EQ(ff_unlink(job.get(), "file"), FF_OK);
  EXPECT_THAT([&] { return attach(1).open("file"); }, Fails(FF_NOT_FOUND, "no region"));
  seal(job, "file", 2);
  job.remove("file");
  EXPECT_EQ(read(*open, 0), 1);
  open.reset();
  EXPECT_EQ(status_of(*cluster)["regions"], 0);
}

class NamesAtRest : public NamesTest {
 protected:
  void SetUp() override { up_with_no_failover(); }
};

TIMED_TEST_F(NamesAtRest, OpeningCommitsNothingAndNoChangeOfARegionMakesAMap) {
  const fairfetch::Job job = attach();
  const Json epoch = status_of(*cluster)["epoch"];
  seal(job, "file", 1);
  const auto head = EtcdClient(patient(cluster->config())).read({{"head"}});
  EXPECT_EQ(read(attach(1).open("file"), 0), 1);
  EXPECT_EQ(EtcdClient(patient(cluster->config())).read({{"head"}}), head);

  cluster->signal(Role::kAgent, 1, SIGSTOP);  // It has none of these, and is not waited for.
  std::ignore = job.create("", {1, FF_REGION_PRIVATE});
  for (const std::uint64_t version : {1, 2}) seal(job, "other", version);
  EXPECT_EQ(status_of(*cluster)["epoch"], epoch);
  EXPECT_EQ(status_of(*cluster)["regions"], 2);
  cluster->signal(Role::kAgent, 1, SIGCONT);
}

TIMED_TEST_F(NamesTest, ANodeThatWasPausedOpensTheLatestVersion) {
  const fairfetch::Job job = attach();
  const fairfetch::Job other = attach(1);
  seal(job, "file", 1);
  std::ignore = other.open("file");
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  seal(job, "file", 2);
  cluster->signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(read(other.open("file"), 0), 2);
}

TIMED_TEST_F(NamesTest, ManyVersionsThatAreReplacedWhileTheAgentIsDeadStayOpen) {
  const fairfetch::Job job = attach();
  const fairfetch::Job other = attach(1);
  std::vector<fairfetch::Region> open;
  while (open.size() < 40) {
    seal(job, std::to_string(open.size()), open.size());
    open.push_back(other.open(std::to_string(open.size())));
  }
  open.pop_back();
  cluster->kill(Role::kAgent, 1);
  for (const char* name : {"38", "39"}) seal(job, name, 100);
  ASSERT_TRUE(status_comes_to([](const Json& status) { return status["regions"] == 41; }));
  restart(Role::kAgent, 1);
  seal(job, "37", 100);
  EXPECT_EQ(read(open[37], 0), 37);
  EXPECT_EQ(read(open[38], 0), 38);
}

TEST_F(NamesTest, AGranteeLosesARegionThatIsRenamedAndCannotHideTheOthers) {
  const fairfetch::Job job = attach();
  const fairfetch::Job guest = attach_as(cluster->add_tenant("guest"));
  for (const char* name : {"a/moved", "a/kept"}) {
    seal(job, name, 1);
    cluster->grant("default", name, "guest", false);
  }
  const auto moved = guest.open("default/a/moved");
  EXPECT_EQ(read(moved, 0), 1);
  job.rename("a/moved", "b");
  EXPECT_EQ(ff_read(moved.get(), 0, Stamped().words.data()), FF_DENIED);
  EXPECT_EQ(read(guest.open("default/a/kept"), 0), 1);
  EXPECT_THAT([&] { seal(guest, "default/a/kept", 2); }, Fails(FF_INVALID, "would hide"));
  EXPECT_EQ(read(guest.open("default/a/kept"), 0), 1);

  EXPECT_EQ(read(job.open("default/b"), 0), 1);
  seal(attach(1), "/default/b", 2);
  EXPECT_EQ(read(job.open("default/b"), 0), 2) << "a new folder ends what a node remembers";
}

TEST_F(NamesTest, ARegionGrowsUnderHandlesOnEveryNodeWithinItsQuota) {
  const auto own = attach().create("log", {.size_bytes = 100});
  const auto reader = attach(1).open("log");
  const auto writer = attach(1).open("log");
  EXPECT_EQ(ff_read(reader.get(), 70, Stamped().words.data()), FF_OUT_OF_RANGE);
  own.grow(80 * kBlockBytes);
  write(writer, 70, 7);
  EXPECT_EQ(read(reader, 70), 7);
  EXPECT_EQ(read(own, 71), 0);
  writer.grow(90 * kBlockBytes);
  own.grow(1);
  reader.refresh();
  EXPECT_EQ(own.info().blocks, 90);
  EXPECT_EQ(reader.info().blocks, 90);
  EXPECT_EQ(attach(1).open("log").info().blocks, 90);

  EXPECT_THAT([&] { own.grow(std::uint64_t{1} << 42); }, Fails(FF_FULL, "full"));
  OperatorClient(cluster->config()).set_tenant("default", {.quota_bytes = 100 * kBlockBytes});
  EXPECT_THAT([&] { own.grow(100 * kBlockBytes + 1); }, Fails(FF_FULL, "quota"));
}

TEST_F(NamesTest, ASealedRegionGrowsOnlyWhileItIsLoaded) {
  const auto region = attach().create("file", {0, FF_REGION_SEALED});
  region.grow(3 * kBlockBytes);
  load(region, 10);
  region.seal();
  EXPECT_THAT([&] { region.grow(4 * kBlockBytes); }, Fails(FF_READ_ONLY, "sealed"));
  EXPECT_EQ(read(attach(1).open("file"), 2), 12);
}

TEST_F(NamesTest, ManyRegionsOpenAtOnceHoweverLongTheirDescriptions) {
  ClusterConfig wide = cluster->config();
  wide.shards = 1024;
  cluster->erase();
  cluster.reset();
  std::filesystem::create_directories(directory);
  write_private_file(directory / "cluster.toml", config_text(wide));
  write_private_file(directory / "secret", wide.secret);
  up();
  ASSERT_EQ(cluster->config().shards, wide.shards);
  const fairfetch::Job job = attach();
  std::ignore = job.create("part", {.size_bytes = 1, .pinned = 1});
  const std::vector<const char*> names(128, "part");
  std::vector<ff_region*> regions(names.size());
  ASSERT_EQ(ff_open_many(job.get(), names.data(), names.size(), regions.data(), nullptr), FF_OK);
  EXPECT_EQ(ff_region_id(regions.back()), job.open("part").id());
}

TIMED_TEST_F(NamesTest, ADeletedRegionIsNotFoundAfterItsAgentHasRestarted) {
  const fairfetch::Job job = attach();
  const auto region = job.create("table", {1, FF_REGION_SEALED});
  region.seal();
  ASSERT_EQ(ff_delete(job.get(), "table"), FF_OK);
  cluster->stop(Role::kAgent, 0);
  restart(Role::kAgent, 0);
  EXPECT_EQ(ff_sync_region(region.get()), FF_NOT_FOUND);
}

TEST_F(NamesTest, ADeletedRegionHasNoSizeToRefresh) {
  const auto region = attach().create("log", {1});
  ASSERT_EQ(ff_delete(attach(1).get(), "log"), FF_OK);
  EXPECT_EQ(ff_refresh(region.get()), FF_NOT_FOUND);
}

TEST_F(NamesTest, EachOfManyRegionsHasItsOwnOutcome) {
  constexpr std::size_t kCount = 300;
  constexpr std::size_t kBad = 200;
  std::vector<std::string> texts(kCount);
  std::vector<const char*> names;
  for (std::string& text : texts) {
    text = names.size() == kBad ? "many//" : fmt::format("many/{:0500}", names.size());
    names.push_back(text.c_str());
  }
  std::vector<ff_region*> regions(kCount);
  std::vector<ff_status> statuses(kCount);
  const auto expect_one_failure = [&](ff_status first) {
    EXPECT_EQ(first, FF_INVALID) << ff_last_error();
    EXPECT_EQ(statuses[kBad], FF_INVALID);
    EXPECT_EQ(std::ranges::count(statuses, FF_OK), kCount - 1);
  };
  const fairfetch::Job job = attach();
  const fairfetch::Job other = attach(1);
  const std::vector<ff_region_options> options(kCount, {kBlockBytes, FF_REGION_SEALED});
  expect_one_failure(ff_create_many(job.get(), names.data(), options.data(), kCount, regions.data(),
                                    statuses.data()));
  EXPECT_THAT(ff_last_error(), testing::HasSubstr("many//"));
  EXPECT_THAT(list(other, "", false), testing::IsEmpty());
  const std::uint64_t last = ff_region_id(regions.back());
  expect_one_failure(ff_publish_many(regions.data(), kCount, statuses.data()));
  EXPECT_EQ(list(other, "many/", true).size(), kCount - 1);
  EXPECT_THAT([&] { return other.regions(); }, Fails(FF_LIMIT, "ff_list_page"));
  expect_one_failure(
      ff_open_many(other.get(), names.data(), kCount, regions.data(), statuses.data()));
  EXPECT_EQ(ff_region_id(regions.back()), last);
  expect_one_failure(ff_delete_many(job.get(), names.data(), kCount, statuses.data()));
  EXPECT_EQ(ff_read(regions.back(), 0, Stamped().words.data()), FF_NOT_FOUND);
}

}  // namespace
}  // namespace ff
