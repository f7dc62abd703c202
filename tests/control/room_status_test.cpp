// What `status` says where room or hosts are short.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/admin_server.h"
#include "base/files.h"
#include "base/scratch_directory.h"
#include "cluster/ports.h"
#include "controller/maps.h"
#include "controller_daemon/cluster_status.h"

namespace ff {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

class RoomStatusTest : public testing::Test {
 protected:
  void found(std::string_view hosts) {
    std::vector<ServerEntry> servers = entries(hosts.size());
    for (std::size_t id = 0; id < hosts.size(); ++id) servers[id].host = hosts[id];
    map = first_map(7, servers, 0);
  }
  void join(std::uint64_t capacity_blocks) {
    map.servers.push_back(entry_of(map.servers.size()));
    map.servers.back().host = "b";
    map.servers.back().capacity_blocks = capacity_blocks;
    map.servers.back().up = true;
  }
  void reserve(std::uint64_t blocks) {
    Edit edit;
    state.catalog.add_tenant({.name = "ann"}, edit);
    for (const auto& [key, value] : std::exchange(edit, {})) state.catalog.apply(key, value);
    state.catalog.create({{}, {"data", blocks * kBlockBytes}, 1, {}, 1}, map, edit);
    for (const auto& [key, value] : edit) state.catalog.apply(key, value);
  }
  [[nodiscard]] std::vector<ServerReport> reports() const {
    std::vector<ServerReport> all;
    all.reserve(map.servers.size());
    for (const ServerEntry& server : map.servers) {
      all.push_back({.heard = true, .incarnation = server.incarnation});
    }
    return all;
  }
  Json status() {
    state.map = std::make_shared<ClusterMap>(map);
    return describe_cluster(state, reports(), false);
  }

  ClusterMap map;
  Ledger::State state;
};

TEST_F(RoomStatusTest, CopiesThatShareAHostAreDegradedOnceThereIsAnother) {
  found("aa");
  reserve(kCapacityBlocks / 2);
  EXPECT_EQ(status()["degraded_shards"], 0);
  EXPECT_EQ(status()["balanced"], true);
  join(100);
  EXPECT_EQ(status()["degraded_shards"], map.shards.size());
  EXPECT_EQ(status()["balanced"], false);
  EXPECT_THAT(status()["problems"].dump(), HasSubstr("both copies on one host"));
}

TEST_F(RoomStatusTest, ACopyThatIsStillBeingRepairedIsDegraded) {
  found("abc");
  state.map = std::make_shared<ClusterMap>(map);
  std::vector<ServerReport> all = reports();
  all[map.shards[0].backup].holdings = {{.shard = 0, .blocks = 1, .is_damaged = true}};
  const Json described = describe_cluster(state, all, false);
  EXPECT_EQ(described["degraded_shards"], 1);
  EXPECT_EQ(described["balanced"], false);
}

TEST_F(RoomStatusTest, ShardsThatAwaitAServerAreDegradedAndNameIt) {
  found("abcd");
  map = repair(map, {.up = {{1, false}}, .awaited = {{1, true}}});
  const Json absent = status()["servers"][1];
  EXPECT_GT(absent["rebuilds_put_off"], 0);
  EXPECT_EQ(absent["rebuilds_put_off"], absent["shards_held"]);
  EXPECT_EQ(absent["rebuilds_put_off"], status()["degraded_shards"]);
  map = repair(map, {.awaited = {{1, false}}});
  EXPECT_EQ(status()["servers"][1]["rebuilds_put_off"], 0);
}

// A merge would have nothing else for the blocks that the new backup has yet to pull.
TEST_F(RoomStatusTest, AMovingShardWhoseBaseIsDamagedIsDegraded) {
  found("abc");
  ShardConfig& shard = map.shards[0];
  shard.bases = {shard.backup};
  shard.backup = 3 - shard.primary - shard.backup;
  shard.filling = true;
  state.map = std::make_shared<ClusterMap>(map);
  std::vector<ServerReport> all = reports();
  EXPECT_EQ(describe_cluster(state, all, false)["degraded_shards"], 0);
  all[shard.bases[0]].holdings = {{.shard = 0, .blocks = 1, .is_damaged = true}};
  EXPECT_EQ(describe_cluster(state, all, false)["degraded_shards"], 1);
}

TEST_F(RoomStatusTest, DamageWaitsForAServerThatIsDownUnlessThatHasCrashed) {
  found("abc");
  join(kCapacityBlocks);
  map.servers[3].up = false;
  state.map = std::make_shared<ClusterMap>(map);
  std::vector<ServerReport> all = reports();
  Holding& holding = all[map.shards[0].primary].holdings.emplace_back(
      Holding{.blocks = 1, .is_damaged = true, .awaits_only_absent = true});
  const auto degraded = [&] { return describe_cluster(state, all, false)["degraded_shards"]; };
  EXPECT_EQ(degraded(), 1);
  all[3].has_crashed = true;
  EXPECT_EQ(degraded(), 0);
  holding.awaits_only_absent = false;
  EXPECT_EQ(degraded(), 1);
}

TEST_F(RoomStatusTest, AServerWhoseLinkWasOnlyResetHasNotCrashed) {
  found("abc");
  const ScratchDirectory host;
  PortReservations ports;
  ClusterConfig config{.directory = host.path()};
  config.servers.push_back({.admin = ports.reserve()});
  const auto has_crashed = [&] {
    std::vector<ServerReport> all = reports();
    all[0].has_crashed = true;
    all[1].holdings = {{.blocks = 1, .is_damaged = true, .awaits_only_absent = true}};
    confirm_crashes(config, all);
    return all[0].has_crashed;
  };
  EXPECT_TRUE(has_crashed());
  {
    const AdminServer admin({config.servers[0].admin, "secret", "server"});
    EXPECT_FALSE(has_crashed()) << "it runs on";
  }
  EXPECT_TRUE(has_crashed());
  write_private_file(host.path() / "server-0.data", "");
  EXPECT_FALSE(has_crashed()) << "it has saved since";
}

TEST_F(RoomStatusTest, ASecondCopyThatIsWithheldIsAProblem) {
  found("a");
  reserve(kCapacityBlocks / 2);
  join(kCapacityBlocks / 8);
  EXPECT_THAT(status()["problems"].dump(), HasSubstr("still have one copy"));
}

TEST_F(RoomStatusTest, AHostWithMostOfTheServersCanBeCutOff) {
  found("aaab");
  std::vector<ServerReport> heard = reports();
  EXPECT_EQ(describe_cut(0, map, heard, false), "");
  heard[3].heard = false;
  EXPECT_EQ(describe_cut(0, map, heard, true), "");
  EXPECT_THAT(describe_cut(0, map, heard, false), HasSubstr("cut off"));
}

}  // namespace
}  // namespace ff
