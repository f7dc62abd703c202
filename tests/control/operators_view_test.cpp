// What operators see of jobs, regions and servers.
#include <gmock/gmock.h>

#include "control/control_fixture.h"
#include "runtime/control/operator_client.h"
#include "runtime/http/metrics.h"

namespace ff {
namespace {

using OperatorsView = ControlTest;

TEST_F(OperatorsView, RegionsKeepTheTimeOfTheirLastOpeningAcrossARestart) {
  up();
  const auto last_opened = [&](std::size_t row) -> std::int64_t {
    return OperatorClient(cluster->config()).regions().at(row).at("last_opened");
  };
  const std::int64_t start = std::time(nullptr);
  store("idle", 1);
  store("used", 1);
  const std::int64_t stored = std::time(nullptr);
  ASSERT_TRUE(wait_until(kPatience, [&] { return std::time(nullptr) > stored; }));
  expect_stored("used", 1);
  cluster->down();
  up();
  EXPECT_THAT(last_opened(0), testing::AllOf(testing::Ge(start), testing::Le(stored)));
  EXPECT_GT(last_opened(1), stored);
}

TEST_F(OperatorsView, MetricsGiveTrafficByJobAndLatencyByServer) {
  up();
  const auto jobs = [&] { return cluster->stats(Role::kAgent, 0).at("jobs"); };
  store("data", 1);
  ASSERT_TRUE(wait_until(kPatience, [&] { return jobs().empty(); }));
  const fairfetch::Job idle = attach();
  fairfetch::Job busy = attach();
  fairfetch::Region region = busy.open("data");
  read(region, 5);
  load(region, 2);

  const Json rows = jobs();
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows[0]["slot"], "0");  // It was the first job's.
  EXPECT_EQ(rows[0]["fetched_bytes_total"], 0);
  EXPECT_EQ(rows[1]["pid"], getpid());
  EXPECT_GE(rows[1]["fetched_bytes_total"], kBlockBytes);
  EXPECT_GE(rows[1]["written_bytes_total"], kBlocks * kBlockBytes);
  for (const auto& [key, value] : rows[1].items()) {
    EXPECT_TRUE(value.is_string() || !metric_help("fairfetch_agent_jobs_" + key).empty()) << key;
  }
  EXPECT_TRUE(status_comes_to([](const Json& status) {
    return std::ranges::all_of(status["servers"], [](const Json& server) {
      return server["answers_total"] > 0 && server["latency_seconds_total"] > 0;
    });
  }));
}

}  // namespace
}  // namespace ff
