// The cluster file, sizes, metrics and `top`'s arithmetic.
#include "admin/crypto.h"
#include "admin/metrics.h"
#include "base/files.h"
#include "base/scratch_directory.h"
#include "base/size.h"
#include "cluster/activity.h"
#include "cluster/local_config.h"
#include "fails.h"

namespace ff {
namespace {

using testing::HasSubstr;

TEST(Size, ReadsUnitsAndRefusesTheRest) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("512m"), 512 << 20);
  EXPECT_EQ(parse_size("1.5 GiB"), 3 << 29);
  EXPECT_EQ(parse_size("2KB"), 2048);
  for (const char* text : {"", "G", "-1", "1X", "1GG", "nan", "inf", "0.1", "99999999T"}) {
    EXPECT_THAT([&] { parse_size(text); }, Fails(FF_INVALID, "not a size")) << text;
  }
  EXPECT_EQ(format_size(3 << 29), "1.5 GiB");
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { write_private_file(scratch.path() / "secret", random_token()); }

  ClusterConfig load(const std::string& text) {
    write_private_file(scratch.path() / "c.toml", text);
    return load_config(scratch.path() / "c.toml");
  }

  const std::string minimal = R"(secret_file = "secret"
[[etcd]]
endpoint = "http://:2379"
[[controller]]
address = "7400"
admin = "7401"
[[server]]
address = "[::1]:7410"
admin = "7411"
capacity = "1GiB"
)";
  ScratchDirectory scratch;
};

TEST_F(ConfigTest, APortAloneIsOnLoopbackAndTheTextLoadsAgain) {
  const ClusterConfig config = load(minimal + "[link]\nemulate = true\ndelay_us = 2.5\n");
  EXPECT_EQ(config.controllers[0].listen, "127.0.0.1:7400");
  EXPECT_EQ(config.servers[0].host, "::1");
  EXPECT_EQ(config.servers[0].capacity_blocks, 1 << 18);
  EXPECT_EQ(config.delay_ns, 2500);
  EXPECT_EQ(config.directory, scratch.path());
  EXPECT_EQ(config_text(load(config_text(config))), config_text(config));
}

TEST_F(ConfigTest, MistakesNameTheirLine) {
  const std::map<std::string, std::string> mistakes{
      {"capasity = 1\n", "c.toml:11: unknown key 'capasity'"},
      {"listen = \"x:99999\"\n", "c.toml:11: 'x:99999' is not an address"},
      {"[[node]]\nadmin = \"7401\"\n", "c.toml:12: 127.0.0.1:7401 is used twice"},
      {"[[node]]\nadmin = \"1\"\ncache_limit = \"much\"\n", "c.toml:13: 'much' is not a size"},
      {"[timing]\nsuspect_ms = 60\n", "c.toml:12: suspect_ms must be"},
      {"[agent_cpu]\ndemand_threads = 2\n", "c.toml:12: demand_threads must be"},
      {"[link\n", "c.toml:11:"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { load(minimal + mistake.first); }, Fails(FF_INVALID, mistake.second));
  }
  EXPECT_THAT([&] { load("name = \"a/b\"\n" + minimal); },
              Fails(FF_INVALID, "c.toml:1: a name is"));
  std::filesystem::permissions(scratch.path() / "secret", std::filesystem::perms::all);
  EXPECT_THAT([&] { load(minimal); }, Fails(FF_INVALID, "c.toml:1: every user"));
}

TEST(CpuPlan, ThreadsSpinOnlyWhenEachHasACore) {
  const LocalOptions options{.servers = 2, .nodes = 2, .job_threads = 4};
  EXPECT_EQ(plan_cpus(64, options).agent.partitions, 4);
  EXPECT_EQ(plan_cpus(16, options).agent.partitions, 1);
  EXPECT_EQ(plan_cpus(21, {.servers = 2, .nodes = 3}).server.bulk_threads, 2);
  EXPECT_EQ(plan_cpus(30, {.servers = 2, .nodes = 7, .job_threads = 8}).server.demand_threads, 2);
  EXPECT_EQ(plan_cpus(29, {.servers = 2, .nodes = 7, .job_threads = 8}).server.demand_threads, 1);
  EXPECT_EQ(plan_cpus(64, options).server.bulk_threads, 1);
  EXPECT_EQ(plan_cpus(13, options).server.bulk_threads, 0);
  EXPECT_TRUE(plan_cpus(10, options).server.spin);
  EXPECT_FALSE(plan_cpus(9, options).server.spin);
}

TEST(Metrics, RowsShareAFamilyAndNamesStayText) {
  const Json stats{
      {"up", true},
      {"rows", {{{"name", "a\"}\n\\"}, {"n_total", 1}}, {{"name", "b"}, {"n_total", 2.5}}}}};
  EXPECT_EQ(render_metrics("x", stats), R"(# TYPE x_rows_n_total counter
x_rows_n_total{name="a\"}\n\\"} 1
x_rows_n_total{name="b"} 2.5
# TYPE x_up gauge
x_up 1
)");
}

TEST(Metrics, AHistogramCountsUpToEachBound) {
  LatencyBuckets buckets;
  for (const Nanos value : {Nanos{1000}, Nanos{1001}, Nanos{2000}, 100 * kSecond})
    buckets.record(value);
  const std::string page =
      render_metrics("x", {{"rows", {{{"name", "a"}, {"t_seconds", histogram_json(buckets)}}}}});
  for (const char* part :
       {"# TYPE x_rows_t_seconds histogram\n", "_bucket{name=\"a\",le=\"1e-06\"} 1\n",
        "le=\"2e-06\"} 3\n", "le=\"16.777216\"} 3\n", "le=\"+Inf\"} 4\n",
        "x_rows_t_seconds_sum{name=\"a\"} 100.000004001\n",
        "x_rows_t_seconds_count{name=\"a\"} 4\n"}) {
    EXPECT_THAT(page, HasSubstr(part));
  }
}

TEST(Activity, EachNodeHasItsOwnLink) {
  Snapshot before{.agents = {Json::object(), Json::object()}};
  Snapshot after{.at = 2 * kSecond};
  after.agents.push_back(Json::object());
  after.agents.push_back(
      {{"wire_bytes_total", 1e9},
       {"tenants",
        {{{"tenant", "1"}, {"misses_total", 6}}, {{"tenant", "2"}, {"misses_total", 4}}}}});
  const Json busiest = describe_activity(before, after, 10)["nodes"].at(0);
  EXPECT_EQ(busiest["node"], 1);
  EXPECT_EQ(busiest["gbps"], 4);
  EXPECT_EQ(busiest["utilization"], 0.4);
  EXPECT_EQ(busiest["misses_per_s"], 5);
}

TEST(Activity, SharesAreDueByWeightTimesAccuracy) {
  const auto row = [](const char* id, double accuracy, int blocks) {
    return Json{{"tenant", id}, {"accuracy", accuracy}, {"prefetch_blocks_total", blocks}};
  };
  Snapshot before{.at = kSecond};
  before.servers.push_back({{"tenants", {row("1", 1, 1000), row("3", 1, 7)}}});
  before.servers.emplace_back();
  Snapshot after{.at = 3 * kSecond};
  after.controller = {{"tenants", {{{"tenant", "1"}, {"name", "ann"}, {"weight", 6}}}}};
  after.servers.push_back({{"tenants", {row("1", 0.5, 1200), row("2", 1, 200), row("3", 1, 7)}}});
  after.servers.push_back(Json::object());

  const Json activity = describe_activity(before, after, 25);
  ASSERT_EQ(activity["shares"].size(), 2);
  const Json& ann = activity["shares"][0];
  EXPECT_EQ(ann["tenant"], "ann");
  EXPECT_EQ(ann["share_due"], 0.75);
  EXPECT_EQ(ann["share_got"], 0.5);
  EXPECT_EQ(ann["prefetch_blocks_per_s"], 100);
  EXPECT_EQ(activity["silent"], Json::array({"server 1"}));
}

}  // namespace
}  // namespace ff
