// Clusters that run out of room, and get it back. The store asserts its capacity at every block.
#include <gtest/gtest.h>

#include "controller/transitions.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

constexpr std::uint64_t kCapacity = 128;

// Four servers, whose two regions fill two copies' worth of three and a half.
class FullCluster : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlocks = 105;

  FullCluster() {
    for (const RegionId region : {kept_, other_}) write_all(region, 1);
  }

  static BlockKey key(RegionId region, std::uint32_t index) {
    return {region, index * kExtentBlocks};
  }
  void write_all(RegionId region, std::uint64_t value) {
    for (std::uint32_t index = 0; index < kBlocks; ++index) {
      ASSERT_EQ(cluster_.write(key(region, index), value), FF_OK) << index;
    }
  }
  void expect_all(RegionId region, std::uint64_t value) {
    for (std::uint32_t index = 0; index < kBlocks; ++index) {
      ASSERT_EQ(cluster_.read(key(region, index)), (ScriptedCluster::Answer{FF_OK, value}))
          << index;
    }
  }
  std::size_t without_room() {
    Holdings holdings;
    for (const ServerHost& host : cluster_.servers) {
      holdings.push_back(host.server() != nullptr ? host.server()->store().holdings()
                                                  : std::vector<Holding>{});
    }
    return count_without_room(cluster_.map(), holdings);
  }
  void expect_map_to_rest() {
    cluster_.wait(3 * kSecond);
    const Epoch epoch = cluster_.map().epoch;
    cluster_.wait(3 * kSecond);
    EXPECT_EQ(cluster_.map().epoch, epoch);
  }

  void run_out_of_room() {
    cluster_.servers[0].stop(true);
    expect_map_to_rest();
    const auto degraded = std::ranges::count_if(cluster_.map().shards, [&](const auto& shard) {
      return is_degraded(cluster_.map(), shard);
    });
    EXPECT_GT(degraded, 0);
    EXPECT_EQ(without_room(), degraded);
    for (const ServerId id : {1, 2, 3}) {
      EXPECT_LE(cluster_.servers[id].server()->store().size(), kCapacity);
      EXPECT_GE(cluster_.servers[id].server()->store().size(), kCapacity * 9 / 10);
    }
    for (const RegionId region : {kept_, other_}) expect_all(region, 1);
  }
  void expect_healing() {
    ASSERT_TRUE(cluster_.await_whole());
    expect_all(kept_, 1);
    write_all(kept_, 2);
    expect_all(kept_, 2);
    expect_map_to_rest();
    EXPECT_EQ(without_room(), 0);
  }

  ScriptedCluster cluster_{
      {.servers = 4, .spare_servers = 1, .nodes = 1, .shards = 64, .capacity_blocks = kCapacity}};
  RegionId kept_ = cluster_.open_region(kBlocks * kExtentBlocks);
  RegionId other_ = cluster_.open_region(kBlocks * kExtentBlocks);
};

TEST_F(FullCluster, HealsWhenTheLostServerReturns) {
  run_out_of_room();
  cluster_.servers[0].start(nullptr);
  expect_healing();
}

TEST_F(FullCluster, HealsWhenAServerIsAdded) {
  run_out_of_room();
  cluster_.servers[4].start(nullptr);
  expect_healing();
}

TEST_F(FullCluster, HealsWhenARegionIsDeleted) {
  run_out_of_room();
  cluster_.delete_region(other_);
  expect_healing();
}

TEST_F(FullCluster, TakesOverwritesWhereThereAreTwoCopiesAndSendsNoOthers) {
  run_out_of_room();
  const RegionInfo region{.id = kept_};
  for (std::uint32_t index = 0; index < kBlocks; ++index) {
    const BlockKey block = key(kept_, index);
    const bool has_two =
        cluster_.map().shards[region.shard_of(block.block, 64)].backup != kNoServer;
    EXPECT_EQ(cluster_.write(block, 2), has_two ? FF_OK : FF_TIMEOUT);
    EXPECT_EQ(cluster_.read(block), (ScriptedCluster::Answer{FF_OK, has_two ? 2U : 1U}));
  }
}

TEST_F(FullCluster, ADrainKeepsTwoCopiesAndEndsOnceThereIsRoom) {
  cluster_.control.edit([](ClusterMap& next) { next.servers[0].draining = true; });
  expect_map_to_rest();
  EXPECT_TRUE(cluster_.is_whole());
  const BlockStore& drained = cluster_.servers[0].server()->store();
  EXPECT_GT(drained.size(), 0);
  cluster_.delete_region(other_);
  EXPECT_TRUE(cluster_.await([&] { return drained.size() == 0; }));
  expect_healing();
}

TEST_F(FullCluster, NothingIsDegradedWhileAReturnedServerTakesItsShare) {
  cluster_.delete_region(other_);
  cluster_.servers[0].stop(true);
  ASSERT_TRUE(cluster_.await_whole());
  cluster_.on_map = [](const ClusterMap* /*old*/, const ClusterMap& next, Nanos /*now*/) {
    for (const ShardConfig& shard : next.shards) EXPECT_FALSE(is_degraded(next, shard));
  };
  cluster_.servers[0].start(nullptr);
  expect_map_to_rest();
  EXPECT_GT(cluster_.servers[0].server()->store().size(), kBlocks / 4);
}

// The primary has room to spare, so only the backup's notice can stop a write in time.
TEST(FullBackup, HasNewBlocksRefusedAndLeavesThemReadable) {
  ScriptedCluster cluster({.servers = 2, .nodes = 1, .shards = 1});
  ServerHost& backup = cluster.servers[cluster.map().shards[0].backup];
  const SavedData saved = backup.save();
  backup.stop(true);
  backup.set_capacity(kCapacity);
  backup.start(&saved);
  cluster.wait(3 * kSecond);
  ASSERT_EQ(cluster.map().servers[cluster.map().shards[0].backup].capacity_blocks, kCapacity);

  BlockKey key{cluster.open_region(2 * kCapacity), 0};
  const BlockKey later{cluster.open_region(1), 0};
  while (cluster.write(key, 1) == FF_OK) ++key.block;
  EXPECT_GE(key.block, kCapacity * 9 / 10);
  EXPECT_EQ(cluster.write(later, 1), FF_FULL);
  EXPECT_EQ(cluster.read(key), (ScriptedCluster::Answer{FF_OK, 0}));
  EXPECT_EQ(cluster.write({key.region, 0}, 2), FF_OK);
  cluster.delete_region(key.region);
  cluster.wait(200 * kMillisecond);
  EXPECT_EQ(cluster.write(later, 1), FF_OK);
}

}  // namespace
}  // namespace ff::sim
