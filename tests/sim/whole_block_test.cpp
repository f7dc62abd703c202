// What makes a lost or damaged block good again, and what a block reads as before its first write.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

// The region has one counter in its last block. The parameter says whether the blocks are lost.
class RuinedBlock : public testing::TestWithParam<bool> {
 protected:
  RuinedBlock() {
    for (const std::uint32_t block : {0, 1}) {
      EXPECT_EQ(job_.write(block, {1, 1}), FF_OK);
      for (ServerHost& server : cluster_.servers) flip_a_bit(server, 0, {region_.id, block}, 0);
    }
    if (!GetParam()) return;
    for (ServerHost& server : cluster_.servers) server.stop(true);
    for (ServerHost& server : cluster_.servers) server.start(nullptr);
    cluster_.wait(3 * kSecond);
  }

  // Sets each of these counters to 5, with a patch of its own.
  ff_status scatter(std::uint32_t block, const std::vector<std::uint16_t>& counters) {
    const std::uint64_t value = 5;
    const Bytes bytes = std::as_bytes(std::span(&value, 1));
    std::vector<std::byte> patches;
    const std::size_t size = counters.size() * (sizeof(PatchHead) + sizeof value);
    append_head(patches, BlockHead{.block = block, .bytes = static_cast<std::uint16_t>(size)});
    for (const std::uint16_t counter : counters) {
      const auto offset = static_cast<std::uint16_t>(counter * sizeof value);
      const std::uint32_t crc = patch_checksum({region_.id, block}, PatchOp::kSet, offset, bytes);
      append_head(patches, PatchHead{offset, sizeof value, crc});
      patches.insert(patches.end(), bytes.begin(), bytes.end());
    }
    return job_.await(job_.start_packed(PatchOp::kSet, block, patches)).status;
  }

  ScriptedCluster cluster_{{.servers = 2, .nodes = 1, .shards = 1}};
  RegionInfo region_{
      .id = cluster_.create_region(), .size_bytes = kBlockBytes + 8, .writable = true};
  ScriptedJob job_{cluster_, 0, region_};
};

TEST_P(RuinedBlock, IsRepairedByRangesThatCoverItInAnyOrder) {
  EXPECT_EQ(scatter(0, {1, 0}), FF_OK);
  EXPECT_EQ(job_.read(0), (Answer{FF_OK, {5, 5}}));
}

TEST_P(RuinedBlock, IsRepairedByAllThatItsRegionHasOfIt) {
  EXPECT_EQ(scatter(1, {0}), FF_OK);
  EXPECT_EQ(job_.read(1), (Answer{FF_OK, {5, 0}}));
}

TEST_P(RuinedBlock, IsNotRepairedByLess) {
  scatter(0, {0, 0});
  EXPECT_EQ(job_.read(0).status, GetParam() ? FF_DATA_LOST : FF_CORRUPT);
}

INSTANTIATE_TEST_SUITE_P(LostOrDamaged, RuinedBlock, testing::Bool());

TEST(RegionShape, HasAFullFirstBlockAndAShortLastOne) {
  const RegionShape shape{.size_bytes = kBlockBytes + 4000 + 300, .block_bytes = 4000};
  EXPECT_EQ(shape.bytes_in(0), kBlockBytes);
  EXPECT_EQ(shape.bytes_in(1), 4000);
  EXPECT_EQ(shape.bytes_in(2), 300);
}

TEST(RegionShape, MayHaveAShortFirstBlock) {
  const RegionShape shape{
      .size_bytes = 3128 + 3000, .block_bytes = 3000, .first_block_bytes = 3128};
  EXPECT_EQ(shape.bytes_in(0), 3128);
  EXPECT_EQ(shape.bytes_in(1), 3000);
}

TEST(UnwrittenBlock, IsZerosThoughItsServersZerosAreDamaged) {
  ScriptedCluster cluster({.servers = 2, .nodes = 1, .shards = 1});
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, 2));
  const Server& primary = *cluster.servers[cluster.map().shards[0].primary].server();
  const auto damage = [&] {
    primary.store().frames().writable(FramePool::kZeros)[8] = std::byte{1};
  };
  damage();
  EXPECT_EQ(job.read(0), (Answer{FF_OK, {}}));
  damage();
  EXPECT_EQ(job.add(1, 3), FF_OK);
  EXPECT_EQ(job.read(1), (Answer{FF_OK, {3, 0}}));
}

}  // namespace
}  // namespace ff::sim
