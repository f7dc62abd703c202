// A block is damaged in a primary's memory, and the shard's other copy is then moved.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

class DamagedPrimary : public testing::Test {
 protected:
  DamagedPrimary() {
    for (const std::uint32_t block : {0, 1}) EXPECT_EQ(cluster_.write({region_, block}, 7), FF_OK);
    const auto block = cluster_.servers[shard_.primary].server()->store().next(0, {});
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): as failing memory would.
    const_cast<std::byte&>(block.value_or(BlockCopy{}).data.front()) ^= std::byte{1};
  }

  // Of each block on the third server, once it is the backup.
  std::vector<bool> soundness() {
    EXPECT_TRUE(cluster_.await(
        [&] { return cluster_.is_whole() && cluster_.map().shards[0].backup == third_; }));
    std::vector<bool> sound;
    cluster_.servers[third_].server()->for_each_block(0, [&](const BlockCopy& copy) {
      sound.push_back(checksum(copy.key, copy.data) == copy.crc);
    });
    return sound;
  }

  ScriptedCluster cluster_{{.servers = 3, .shards = 1}};
  RegionId region_ = cluster_.open_region(2);
  ShardConfig shard_ = cluster_.map().shards[0];
  ServerId third_ = 3 - shard_.primary - shard_.backup;
};

TEST_F(DamagedPrimary, TheOnlySoundCopyIsTakenBeforeADrainDeletesIt) {
  cluster_.control.edit([&](ClusterMap& next) { next.servers[shard_.backup].draining = true; });
  EXPECT_EQ(soundness(), (std::vector{true, true}));
}

TEST_F(DamagedPrimary, WithNoSoundCopyLeftTheOtherBlocksStillGetTwo) {
  cluster_.servers[shard_.backup].stop(true);
  EXPECT_EQ(soundness(), (std::vector{false, true}));
}

TEST_F(DamagedPrimary, ItsSavedDataStillLoads) {
  ServerHost& primary = cluster_.servers[shard_.primary];
  const SavedData saved = primary.save();
  primary.stop(true);
  primary.start(&saved);
  EXPECT_EQ(primary.server()->store().size(), 2);
}

}  // namespace
}  // namespace ff::sim
