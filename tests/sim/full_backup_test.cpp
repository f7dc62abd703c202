// New blocks race for a backup's last room, and it refuses some.
#include <gtest/gtest.h>

#include <numeric>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

class RefusedBlock : public testing::Test {
 protected:
  static constexpr std::uint32_t kRoom = 64;
  static constexpr std::uint32_t kOld = 8;
  static constexpr std::uint32_t kRefused = kRoom + 10;

  // One batch updates the old blocks, and has more new ones than fit.
  RefusedBlock() {
    ServerHost& backup = cluster_.servers[cluster_.map().shards[0].backup];
    const SavedData saved = backup.save();
    backup.stop(true);
    backup.set_capacity(kRoom);
    backup.start(&saved);
    cluster_.wait(3 * kSecond);
    EXPECT_EQ(job_.await(job_.start_write(first_blocks(kOld), {1})).status, FF_OK);
    batch_ = job_.start_write(first_blocks(2 * kRoom), {2});
    cluster_.wait(20 * kMillisecond);
  }

  static std::vector<std::uint32_t> first_blocks(std::uint32_t count) {
    std::vector<std::uint32_t> blocks(count);
    std::iota(blocks.begin(), blocks.end(), 0);
    return blocks;
  }

  ScriptedCluster cluster_{{.servers = 2, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, 4096);
  ScriptedJob job_{cluster_, 0, region_};
  ScriptedJob other_{cluster_, 1, region_};
  ScriptedJob::Ticket batch_ = 0;
};

TEST_F(RefusedBlock, LeavesTheOthersOfItsBatchInUse) {
  EXPECT_EQ(other_.read(0), (Answer{FF_OK, {2}}));
  EXPECT_EQ(other_.write(1, {3}), FF_OK);
  EXPECT_EQ(other_.add(2, 1), FF_OK);
  EXPECT_EQ(job_.await(batch_).status, FF_WRITE_UNKNOWN);
}

TEST_F(RefusedBlock, ReadsAsUnwrittenUntilThereIsRoom) {
  EXPECT_EQ(other_.read(kRefused), (Answer{FF_OK, {}}));
  EXPECT_EQ(job_.await(batch_).status, FF_WRITE_UNKNOWN);
  ServerHost& backup = cluster_.servers[cluster_.map().shards[0].backup];
  const SavedData saved = backup.save();
  backup.stop(true);
  cluster_.wait(2 * kSecond);
  EXPECT_EQ(other_.read(kRefused), (Answer{FF_OK, {}}));
  backup.set_capacity(4 * kRoom);
  backup.start(&saved);
  ASSERT_TRUE(cluster_.await_whole());
  EXPECT_EQ(other_.read(kRefused), (Answer{FF_OK, {2}}));
}

TEST_F(RefusedBlock, CanBeReadAfterItsPrimaryHasRestarted) {
  EXPECT_EQ(job_.await(batch_).status, FF_WRITE_UNKNOWN);
  ServerHost& primary = cluster_.servers[cluster_.map().shards[0].primary];
  const SavedData saved = primary.save();
  primary.stop(true);
  primary.start(&saved);
  cluster_.wait(3 * kSecond);
  EXPECT_EQ(other_.read(0), (Answer{FF_OK, {2}}));
  EXPECT_EQ(other_.read(kRefused), (Answer{FF_OK, {}}));
}

TEST_F(RefusedBlock, CanBeReadThoughTheRefusalWasLost) {
  constexpr std::uint32_t kNew = 3 * kRoom;
  Host& primary = cluster_.servers[cluster_.map().shards[0].primary].host();
  Host& backup = cluster_.servers[cluster_.map().shards[0].backup].host();
  const auto reset_links = [&] {
    while (primary.open_links() != 0) primary.reset_a_link();
  };
  primary.stall(backup.id(), Lane::kDemand);
  reset_links();  // So it forgets that the backup is full.
  const auto write = job_.start_write({kNew}, {3});
  cluster_.wait(200 * kMillisecond);
  reset_links();
  primary.release(backup.id(), Lane::kDemand);
  EXPECT_EQ(other_.read(kNew), (Answer{FF_OK, {}}));
  EXPECT_EQ(job_.await(write).status, FF_WRITE_UNKNOWN);
}

TEST_F(RefusedBlock, GathersNoCommitsThatOtherWritesWouldLack) {
  job_.timeout_ns = 4 * kMillisecond;
  for (int round = 0; round < 70; ++round) {
    for (int add = 0; add < 1000; ++add) job_.start_add({kRefused}, 1);
    cluster_.wait(15 * kMillisecond);
  }
  EXPECT_EQ(other_.write(0, {3}), FF_OK);
}

TEST_F(RefusedBlock, GathersNoWritesThatWouldFillItsTenantsRoomAtTheServer) {
  std::vector<std::uint32_t> blocks = first_blocks(2 * kRoom);
  blocks.erase(blocks.begin(), blocks.begin() + kRoom);
  std::vector<std::byte> patches;
  const ScriptedJob::Row row{};
  const Bytes bytes = std::as_bytes(std::span(row));
  for (const std::uint32_t block : blocks) {
    constexpr int kRepeats = 80;  // To make the message long.
    const PatchHead head{0, sizeof row, checksum({region_.id, block}, bytes)};
    append_head(patches, BlockHead{.block = block, .bytes = kRepeats * (sizeof head + sizeof row)});
    for (int repeat = 0; repeat < kRepeats; ++repeat) {
      append_head(patches, head);
      patches.insert(patches.end(), bytes.begin(), bytes.end());
    }
  }
  job_.timeout_ns = 10 * kMillisecond;
  for (std::size_t sent = 0; sent < std::size_t{66} << 20; sent += patches.size()) {
    job_.await(job_.start_packed(PatchOp::kSet, blocks.front(), patches));
  }
  EXPECT_EQ(other_.write(0, {3}), FF_OK);
}

TEST(ShardWithoutRoom, ServesABlockWhoseWriteWasUnderWay) {
  ScriptedCluster cluster({.servers = 2, .shards = 1});
  const RegionInfo region = ScriptedJob::shared_region(cluster, 256);
  ScriptedJob writer(cluster, 0, region);
  ScriptedJob reader(cluster, 1, region);
  for (std::uint32_t block = 0; block < 256; ++block) ASSERT_EQ(writer.write(block, {1}), FF_OK);
  ServerHost& backup = cluster.servers[cluster.map().shards[0].backup];
  backup.host().set_paused(true);
  writer.start_write({0}, {2});
  cluster.wait(kMillisecond);
  backup.stop(false);
  backup.set_capacity(64);
  backup.start(nullptr);
  cluster.wait(3 * kSecond);
  ASSERT_EQ(reader.read(1), (Answer{FF_OK, {1}}));
  expect_known_issue([&] { EXPECT_EQ(reader.read(0).status, FF_OK); });
}

}  // namespace
}  // namespace ff::sim
