// Real servers that run out of room for the second copies.
#include <nlohmann/json.hpp>

#include "base/scratch_directory.h"
#include "client/cluster_fixture.h"
#include "control/patience.h"

namespace ff {
namespace {

constexpr std::uint64_t kCapacityBlocks = 2048;
constexpr std::uint64_t kBlocks = 2560;  // More than one server holds, and less than two.

void expect_values(const fairfetch::Region& region, std::uint64_t base) {
  std::vector<Stamped> data(kBlocks);
  region.read(first_blocks(kBlocks), std::as_writable_bytes(std::span(data)));
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    ASSERT_EQ(data[block].value(), base + block);
  }
}

TIMED_TEST(NoRoom, IsReportedAndHealsWhenTheServersReturn) {
  constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};
  const ScratchDirectory scratch;
  const LocalOptions options{.directory = scratch.path(),
                             .servers = 4,
                             .nodes = 1,
                             .capacity_blocks = kCapacityBlocks,
                             .server_cpu = kQuiet,
                             .agent_cpu = kQuiet};
  const auto attach = [&] {
    return fairfetch::Job(
        {.directory = options.directory.c_str(), .cache_blocks = 256, .timeout_ms = 30'000});
  };
  std::optional<LocalCluster> cluster(std::in_place, options);
  load(attach().create("data", {.size_bytes = kBlocks * kBlockBytes}), 100);

  cluster->wait_healthy();
  cluster->kill(Role::kServer, 3);
  cluster->wait_healthy();
  cluster->kill(Role::kServer, 2);
  ASSERT_TRUE(wait_until(60 * kSecond, [&] {
    const Json stats = cluster->stats(Role::kController, 0);
    for (const Json& server : stats["servers"]) {
      EXPECT_LE(server["used_bytes"], server["capacity_bytes"]);
    }
    return stats["shards_without_room"] > 0 &&
           stats["shards_without_room"] == stats["degraded_shards"];
  }));
  expect_values(attach().open("data"), 100);

  for (const std::size_t id : {2, 3}) cluster->start(Role::kServer, id);
  cluster->wait_healthy();
  EXPECT_EQ(status_of(*cluster)["shards_without_room"], 0);
  load(attach().open("data"), 5000);
  cluster->down();
  cluster.emplace(options);
  expect_values(attach().open("data"), 5000);
}

}  // namespace
}  // namespace ff
