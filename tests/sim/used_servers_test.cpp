// A node in a cluster of three groups, whose regions lie in one of them.
#include <gtest/gtest.h>

#include "protocol/permit.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class UsedServers : public testing::Test {
 protected:
  using Servers = std::set<ServerId>;
  static constexpr std::size_t kGroups = 3;
  static constexpr std::size_t kGroupSize = 4;
  static constexpr std::uint32_t kBlocks = 64 * kExtentBlocks;

  [[nodiscard]] Servers servers_of(BandId band) const {
    Servers servers;
    for (const ShardConfig& shard :
         std::span(cluster_.map().shards).subspan(std::size_t{band} * kBandShards, kBandShards)) {
      servers.insert({shard.primary, shard.backup});
    }
    return servers;
  }
  [[nodiscard]] BandId band_of_another_group() const {
    BandId band = 0;
    while (servers_of(band) == servers_of(0)) ++band;
    return band;
  }
  RegionInfo region_in(BandId band) {
    RegionInfo region = ScriptedJob::shared_region(cluster_, kBlocks);
    region.stretches = {{kBlocks, {{band}}}};
    return region;
  }

  [[nodiscard]] Servers lessors() const {
    Servers servers;
    for (ServerId id = 0; id < kGroups * kGroupSize; ++id) {
      if (node_.host().clock() < node_.leases()->until[id]) servers.insert(id);
    }
    return servers;
  }
  // Each has a link, and read links for single reads and for batches.
  [[nodiscard]] std::size_t connections() const {
    return node_.host().open_links() - cluster_.control.size();
  }

  ScriptedCluster cluster_{{.servers = kGroups * kGroupSize, .group_size = kGroupSize}};
  NodeHost& node_ = cluster_.nodes[0];
  RegionInfo region_ = region_in(0);
  ScriptedJob job_{cluster_, 0, region_};
};

TEST_F(UsedServers, AloneAreDialledAndLeased) {
  cluster_.wait(2 * kSecond);
  EXPECT_EQ(job_.write(0, {1}), FF_OK);
  EXPECT_EQ(lessors(), servers_of(0));
  EXPECT_EQ(connections(), 3 * kGroupSize);
  EXPECT_GT(node_.leases()->all_until, node_.host().clock());
}

TEST_F(UsedServers, IncludeThoseThatARegionGrowsOnto) {
  const BandId band = band_of_another_group();
  region_.size_bytes *= 2;
  region_.stretches.push_back({2 * kBlocks, {{band}}});
  job_.attachment().open(region_);
  EXPECT_LE(node_.leases()->all_until, node_.host().clock()) << "it has no lease there yet";
  EXPECT_EQ(job_.write(kBlocks, {1}), FF_OK);
  EXPECT_EQ(lessors().size(), 2 * kGroupSize);
}

TEST_F(UsedServers, IncludeThoseThatAShardMovesTo) {
  ASSERT_EQ(job_.write(0, {1}), FF_OK);
  const ShardId shard = region_.shard_of(0, cluster_.map().shards.size());
  const ShardConfig before = cluster_.map().shards[shard];
  for (const ServerId id : servers_of(0)) {
    if (id == before.primary) continue;
    cluster_.servers[id].stop(true);
    ASSERT_TRUE(cluster_.await_whole());
  }
  EXPECT_EQ(job_.add(0, 1), FF_OK);
  EXPECT_EQ(job_.read(0), (ScriptedJob::Answer{FF_OK, {2}}));
}

TEST_F(UsedServers, AreLeftOnceTheirRegionsAreClosedAndServeThemRightAgain) {
  const RegionInfo other = region_in(band_of_another_group());
  ScriptedJob writer(cluster_, 1, other);
  ScriptedJob reader(cluster_, 0, other);
  ASSERT_EQ(reader.read(0), (ScriptedJob::Answer{FF_OK}));
  node_.agent()->close(reader.attachment().job(), other.id, node_.host().clock());
  cluster_.wait(2 * kSecond);
  EXPECT_EQ(lessors(), servers_of(0));
  cluster_.wait(12 * kSecond);
  EXPECT_EQ(connections(), 3 * kGroupSize);
  ASSERT_EQ(writer.write(0, {1}), FF_OK);
  reader.attachment().open(other);
  EXPECT_EQ(reader.read(0), (ScriptedJob::Answer{FF_OK, {1}}));
}

TEST_F(UsedServers, AreJoinedByVotersOnlyInALongSilenceOfTheControllers) {
  cluster_.control.host(0).set_paused(true);
  cluster_.wait(kSecond);
  EXPECT_EQ(lessors(), servers_of(0));
  for (Nanos waited_ns = 0; waited_ns < 4 * kPermitNs; waited_ns += 10 * kMillisecond) {
    cluster_.wait(10 * kMillisecond);
    ASSERT_TRUE(node_.agent()->has_permit(node_.host().clock())) << waited_ns;
  }
  EXPECT_EQ(job_.write(0, {1}), FF_OK);
  EXPECT_EQ(connections(), (kGroups + 2) * kGroupSize) << "a voter needs no lines";
}

TEST_F(UsedServers, AloneCannotRenewAPermit) {
  set_cut(node_.host(), cluster_.control.host(0), true);
  for (ServerId id = 0; id < kGroups * kGroupSize; ++id) {
    if (!servers_of(0).contains(id)) set_cut(node_.host(), cluster_.servers[id].host(), true);
  }
  cluster_.wait(kPermitNs);
  EXPECT_FALSE(node_.agent()->has_permit(node_.host().clock()));
}

TEST_F(UsedServers, AreNotBlamedForANodeThatReachesNoServer) {
  for (ServerHost& server : cluster_.servers) set_cut(node_.host(), server.host(), true);
  for (int look = 0; look < 100; ++look) {
    cluster_.wait(30 * kMillisecond);
    ASSERT_TRUE(std::ranges::all_of(cluster_.map().servers, &ServerEntry::up));
  }
}

// Of a larger group it would miss too many to be believed, even if it asked no others.
TEST_F(UsedServers, AreNotBlamedForSuchANodeInAGroupOfThree) {
  ScriptedCluster small({.servers = 12, .group_size = 3});
  RegionInfo region = ScriptedJob::shared_region(small, kBlocks);
  region.stretches = {{kBlocks, {{0}}}};
  const ScriptedJob job(small, 0, region);
  small.wait(kSecond);
  for (ServerHost& server : small.servers) set_cut(small.nodes[0].host(), server.host(), true);
  for (int look = 0; look < 100; ++look) {
    small.wait(30 * kMillisecond);
    ASSERT_TRUE(std::ranges::all_of(small.map().servers, &ServerEntry::up));
  }
}

TEST_F(UsedServers, AreAllThatANodeAsksWhenOneOfThemIsOutOfItsReach) {
  const ServerId cut = *servers_of(0).begin();
  set_cut(node_.host(), cluster_.servers[cut].host(), true);
  EXPECT_TRUE(cluster_.await([&] { return !cluster_.map().servers[cut].up; }));
  EXPECT_LE(connections(), 3 * kGroupSize);
}

}  // namespace
}  // namespace ff::sim
