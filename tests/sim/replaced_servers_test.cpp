// Servers are replaced while they run on, cut off together with node 0.
#include <gtest/gtest.h>

#include "controller/forgetting.h"
#include "protocol/permit.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

enum class Way : std::uint8_t { kForgotten, kAddressMoved };
constexpr std::array kWays{Way::kForgotten, Way::kAddressMoved};

// It has one shard, and block 0 holds 1.
class Island {
 public:
  explicit Island(std::size_t servers) : cluster({.servers = servers, .shards = 1}) {
    EXPECT_EQ(far.write(0, {1}), FF_OK);
    EXPECT_EQ(near.read(0).row[0], 1);
    far.timeout_ns = 3 * kPermitNs;
  }

  void replace(const std::vector<ServerId>& ids, Way way) {
    for (const ServerId id : ids) {
      inside_.push_back(&cluster.servers[id].host());
      predecessors_.push_back(cluster.move_server(id, way == Way::kAddressMoved));
    }
    cut(true);
    for (const ServerId id : ids) {
      if (way == Way::kForgotten) cluster.control.edit([id](ClusterMap& map) { forget(map, id); });
      cluster.servers[id].start(nullptr);
    }
    cluster.wait(kSecond);
  }
  void replace_both_copies(Way way) { replace({shard().primary, shard().backup}, way); }
  void cut(bool is_cut) const {
    for (const auto& outer : cluster.world.hosts()) {
      if (std::ranges::count(inside_, outer.get()) != 0) continue;
      for (Host* inner : inside_) set_cut(*inner, *outer, is_cut);
    }
  }
  void expect_agreement_once_healed() {
    cut(false);
    ASSERT_EQ(far.write(0, {4}), FF_OK);
    EXPECT_EQ(near.read(0), (ScriptedJob::Answer{FF_OK, {4}}));
  }
  [[nodiscard]] const ShardConfig& shard() const { return cluster.map().shards[0]; }

  ScriptedCluster cluster;
  RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob near{cluster, 0, region};
  ScriptedJob far{cluster, 1, region};

 private:
  std::vector<Host*> inside_{&cluster.nodes[0].host()};
  std::deque<ServerHost> predecessors_;
};

TEST(ReplacedServers, HalfOfThemServeNothingOnceTheirShardGoesOnElsewhere) {
  for (const Way way : kWays) {
    Island island(4);
    island.replace_both_copies(way);
    ASSERT_EQ(island.far.write(0, {2}), FF_OK);
    EXPECT_NE(island.near.read(0).status, FF_OK);
    EXPECT_NE(island.near.write(0, {3}), FF_OK);
    island.expect_agreement_once_healed();
  }
}

TEST(ReplacedServers, IfMostOfThemAreTheShardWaitsForTheNode) {
  for (const Way way : kWays) {
    for (const std::size_t servers : {2, 3}) {
      Island island(servers);
      island.replace_both_copies(way);
      EXPECT_NE(island.far.write(0, {2}), FF_OK);
      EXPECT_EQ(island.far.read(0).status, FF_TIMEOUT);
      island.expect_agreement_once_healed();
    }
  }
}

// Node 0 reads on the primary's lease alone, which the base that returns can't end.
TEST(ReplacedServers, APrimaryWithNoBackupServesNothingOnceItsShardIsMerged) {
  for (const Way way : kWays) {
    Island island(2);
    Host& base = island.cluster.servers[island.shard().backup].host();
    set_cut(base, island.cluster.control.host(0), true);
    ASSERT_TRUE(island.cluster.await([&] { return island.shard().solo; }));
    island.cluster.wait(kSecond);
    ASSERT_EQ(island.near.read(0).row[0], 1);
    set_cut(base, island.cluster.control.host(0), false);
    island.replace({island.shard().primary}, way);
    ASSERT_EQ(island.far.add(0, 1), FF_OK);
    EXPECT_NE(island.near.read(0).status, FF_OK);
    EXPECT_EQ(island.far.read(0).row[0], 2);
    island.expect_agreement_once_healed();
  }
}

}  // namespace
}  // namespace ff::sim
