// Clusters that earlier releases saved, and those releases' controllers.
#include "base/pack.h"
#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/rollback_check.h"
#include "files/folders.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHead = "/fairfetch/head";

class Formats : public DeploymentTest {
 protected:
  void put_in_place(const std::string& format) {
    const fs::path sample = fs::path(FIXTURES) / ("format-" + format);
    up();
    kill_daemons(*cluster);
    restore(Json::parse(std::ifstream(sample / "etcd.json")));
    fs::copy(sample, directory, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  }
};

class SavedCluster : public Formats, public testing::WithParamInterface<std::string> {};

TIMED_SUITE(SavedCluster);

// The release with each format wrote these files, with `put`, `tenant add`, `region grant` and
// `cluster down`. In "3-admitted" each server was last stopped just as it was admitted, which only
// its note of owners shows. Never regenerate one.
TEST_P(SavedCluster, OpensWhole) {
  put_in_place(GetParam());
  for (int start = 0; start < 2; ++start) {
    up();
    EXPECT_EQ(read(attach().open("shared"), 1), 101);
    EXPECT_EQ(read(attach(1).open("sealed"), 0), 200);
    const Json tenants = OperatorClient(cluster->config()).tenants();
    EXPECT_EQ(tenants[0]["grants"][0]["grantee"], "guest");
    EXPECT_EQ(tenants[1]["weight"], 2);
    EXPECT_EQ(read(attach().create("", {1, FF_REGION_PRIVATE}), 0), 0);
    cluster->down();
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, SavedCluster,
                         testing::Values("1", "2", "3", "3-admitted", "4", "4-trained", "5",
                                         "5-released", "6", "7", "7-keyed"));

// A program had also renamed a region, deleted one, and taken a step of Adagrad with gradients
// of 3.
TIMED_TEST_F(Formats, TheFifthKeepsItsGrantsReceiptsAndStates) {
  put_in_place("5");
  up();
  const Json grants = OperatorClient(cluster->config()).tenants()[0]["grants"];
  ASSERT_EQ(grants.size(), 3);
  EXPECT_EQ(grants[1]["region"], "a-name-that-is-too-long-to-stay-in-the-record-of-its-owner");
  EXPECT_EQ(grants[2]["read"], false);
  EXPECT_GE(ControllerClient(cluster->config()).call("/receipts", Json::object(), kPatience), 6);

  const fairfetch::Job job = attach();
  const std::string state = fmt::format(".state/{}.adagrad", job.open("table").id());
  std::array<float, kBlockBytes / sizeof(float)> sums{};
  const fairfetch::Region region = job.open(state);
  region.read(region.info().blocks - 1, std::as_writable_bytes(std::span(sums)));
  EXPECT_EQ(std::ranges::count(sums, 9.0F), 2);
  job.remove("table");
  EXPECT_THAT([&] { return job.open(state); }, Fails(FF_NOT_FOUND, ""));
}

// A table had taken a step of Adagrad with gradients of 3, and been copied by a snapshot, and that
// by `get`. Its folder was renamed after the guest had lost its right to it.
TIMED_TEST_F(Formats, TheFifthAsReleasedKeepsItsSnapshotsStatesAndRevocationsInTheSeventh) {
  put_in_place("5-released");
  up();
  const fairfetch::Job job = attach();
  job.rename_folder("model", "moved");
  put_folder(job, "again", directory / "copy", {});
  cluster->down();
  up();
  for (const char* table : {"moved/table", "epoch/table", "again/table"}) {
    const fairfetch::Job later = attach();
    const fairfetch::Region state =
        later.open(fmt::format(".state/{}.adagrad", later.open(table).id()));
    std::array<float, kBlockBytes / sizeof(float)> sums{};
    state.read(state.info().blocks - 1, std::as_writable_bytes(std::span(sums)));
    EXPECT_EQ(std::ranges::count(sums, 9.0F), 2) << table;
  }
  const Json revocation = OperatorClient(cluster->config()).tenants()[0]["grants"].back();
  EXPECT_EQ(revocation["region"], "moved/table");
  EXPECT_EQ(revocation["read"], false);
  std::string head;
  ASSERT_TRUE(absl::Base64Unescape(back_up().at(kHead).get<std::string>(), &head));
  EXPECT_EQ((unpack<std::pair<Head, std::uint32_t>>(head).second), 8);
}

// Controllers of formats 1 and 2 read the head so, before they use any record.
TEST_F(Formats, EarlierControllersCannotReadTheHead) {
  up();
  std::string head;
  ASSERT_TRUE(absl::Base64Unescape(back_up().at(kHead).get<std::string>(), &head));
  using EarlierHead = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>;
  EXPECT_THROW(unpack<EarlierHead>(head), Error);
}

// They list no controllers.
TIMED_TEST_F(Formats, EarlierRecordsNeedNoAdoptionIfAServerIsWhereItWas) {
  up();
  store("a", 100);
  forget_mark();
  Json records = back_up();
  std::string bytes;
  ASSERT_TRUE(absl::Base64Unescape(records.at(kHead).get<std::string>(), &bytes));
  Head head = unpack_head(bytes);
  head.controllers.clear();
  records[kHead] = absl::Base64Escape(pack(std::tuple(head, 3)));
  restore(records);

  const std::string in_place = text_of(directory / "cluster.toml");
  change_config([](ClusterConfig& config) {
    std::ranges::rotate(config.servers, config.servers.begin() + 1);
  });
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(has_problem(*cluster, "with other servers"));
  EXPECT_EQ(back_up(), records);
  cluster->kill(Role::kController, 0);
  write_private_file(directory / "cluster.toml", in_place);
  restart(Role::kController, 0);
  expect_stored("a", 100);
}

TIMED_TEST_F(Formats, RecordsOfALaterOneAreRefusedAndLeftAlone) {
  up();
  forget_mark();
  Json records = back_up();
  records[kHead] = absl::Base64Escape(pack(std::tuple(Head{1, 1, 1}, kRecordsFormat + 1)));
  restore(records);
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(has_problem(*cluster, "this release reads formats up to"));
  EXPECT_EQ(back_up(), records);
}

}  // namespace
}  // namespace ff
