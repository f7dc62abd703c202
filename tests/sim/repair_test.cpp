// A server starts from a saved file in which every block is damaged.
#include <gtest/gtest.h>

#include <numeric>

#include "base/checksum.h"
#include "controller/transitions.h"
#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

class Repairing : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlocks = 8192;

  void found(std::size_t servers, std::size_t shards, double gbps) {
    ClusterOptions options{
        .servers = servers, .nodes = 1, .shards = shards, .capacity_blocks = 2 * kBlocks};
    options.link.gbps = gbps;
    cluster_.emplace(options);
    region_ = ScriptedJob::shared_region(*cluster_, kBlocks);
    job_.emplace(*cluster_, 0, region_);
    std::vector<std::uint32_t> blocks(128);
    for (std::uint32_t first = 0; first < kBlocks; first += blocks.size()) {
      std::iota(blocks.begin(), blocks.end(), first);
      ASSERT_EQ(job_->await(job_->start_write(blocks, {0, 77})).status, FF_OK);
    }
  }
  SavedData stop(ServerId id) {
    const SavedData saved = cluster_->servers[id].save();
    cluster_->servers[id].stop(true);
    return saved;
  }
  void restart_damaged(ServerId id) {
    SavedData saved = stop(id);
    for (SavedData::Block& block : saved.blocks) block.data.fill(std::byte{});
    cluster_->servers[id].start(&saved);
  }
  std::size_t damaged_blocks(ServerId id) {
    std::size_t count = 0;
    for (std::size_t shard = 0; shard < cluster_->map().shards.size(); ++shard) {
      cluster_->servers[id].server()->for_each_block(
          static_cast<ShardId>(shard),
          [&](const BlockCopy& copy) { count += checksum(copy.key, copy.data) != copy.crc; });
    }
    return count;
  }
  // The backup has all the damage too, and the primary has repaired its own from a third server.
  void repair_beside_a_paused_backup() {
    found(3, 1, 25);
    const ShardConfig first = cluster_->map().shards[0];
    const SavedData sound = stop(first.backup);
    restart_damaged(first.primary);
    cluster_->wait(3 * kSecond);
    const ShardConfig second = cluster_->map().shards[0];
    ASSERT_EQ(damaged_blocks(second.backup), kBlocks);
    cluster_->servers[second.backup].host().set_paused(true);
    cluster_->servers[first.backup].start(&sound);
    cluster_->wait(200 * kMillisecond);
    ASSERT_EQ(damaged_blocks(first.primary), 0);
    ASSERT_EQ(cluster_->map().shards[0].primary, first.primary);
    ASSERT_EQ(cluster_->map().shards[0].backup, second.backup);
  }
  template <typename Type>
  std::uint64_t sent_by(ServerId id) {
    return cluster_->servers[id].host().traffic().messages[Message(Type{}).index()];
  }

  std::optional<ScriptedCluster> cluster_;
  RegionInfo region_;
  std::optional<ScriptedJob> job_;
};

// The primary never hears that the old backup has the write, and so gives it to the new one too.
TEST_F(Repairing, AnOldCopyThatMergesKeepsItsSoundBytesOfTheSameWrite) {
  found(3, 1, 0.1);
  const ShardConfig first = cluster_->map().shards[0];
  ServerHost& primary = cluster_->servers[first.primary];
  primary.host().stall(cluster_->servers[first.backup].host().id(), Lane::kDemand);
  const auto ticket = job_->start_write({kBlocks - 1}, {0, 78});
  cluster_->wait(20 * kMillisecond);
  cluster_->control.edit([&](ClusterMap& next) {
    next = repair(cluster_->map(), {.up = {{first.backup, false}}});
  });
  ASSERT_EQ(job_->await(ticket).status, FF_OK);
  ASSERT_TRUE(
      cluster_->await([&] { return cluster_->map().servers[first.backup].takes_copies(); }));
  cluster_->wait(20 * kMillisecond);
  ASSERT_EQ(job_->read(kBlocks - 1), (Answer{FF_OK, {0, 78}}));
  const ServerId added = cluster_->map().shards[0].backup;
  ASSERT_NE(added, first.backup);
  flip_a_bit(cluster_->servers[added], 0, {region_.id, kBlocks - 1}, 8);
  ASSERT_EQ(damaged_blocks(added), 1);
  primary.stop(false);
  ASSERT_TRUE(cluster_->await([&] { return cluster_->map().shards[0].primary == first.backup; }));
  cluster_->wait(5 * kSecond);
  EXPECT_EQ(job_->read(kBlocks - 1), (Answer{FF_OK, {0, 78}}));
}

// It takes the link nearly three seconds.
TEST_F(Repairing, SendsEachBlockOnceAndHoldsUpNoRead) {
  found(2, 64, 0.1);
  restart_damaged(0);
  cluster_->wait(700 * kMillisecond);
  const Epoch epoch = cluster_->map().epoch;
  job_->timeout_ns = 100 * kMillisecond;
  constexpr std::uint32_t kReads = 64;
  for (std::uint32_t read = 0; read < kReads; ++read) {
    EXPECT_EQ(job_->read(read * (kBlocks / kReads)), (Answer{FF_OK, {0, 77}}));
  }
  EXPECT_GT(damaged_blocks(0), 0);
  cluster_->wait(5 * kSecond);
  EXPECT_EQ(damaged_blocks(0), 0);
  EXPECT_LE(sent_by<Repair>(1), kBlocks + kReads);
  EXPECT_EQ(cluster_->map().epoch, epoch);
}

TEST_F(Repairing, ABackupConfirmsNoUpdateOfADamagedBlock) {
  found(2, 1, 25);
  const ShardConfig shard = cluster_->map().shards[0];
  cluster_->servers[shard.backup].host().stall(cluster_->servers[shard.primary].host().id(),
                                               Lane::kBulk);
  restart_damaged(shard.backup);
  cluster_->wait(kSecond);
  ASSERT_EQ(job_->add(0, 1), FF_OK);
  EXPECT_EQ(damaged_blocks(shard.backup), kBlocks - 1);
}

TEST_F(Repairing, APrimaryThatHasJustRestartedPassesSoundCopiesOn) {
  found(3, 1, 25);
  const ShardConfig first = cluster_->map().shards[0];
  const SavedData sound = stop(first.backup);
  restart_damaged(first.primary);
  cluster_->wait(3 * kSecond);
  const ShardConfig second = cluster_->map().shards[0];
  ASSERT_EQ(damaged_blocks(second.backup), kBlocks);
  const SavedData damaged = stop(second.primary);
  cluster_->servers[second.primary].start(&damaged);
  cluster_->wait(100 * kMillisecond);
  cluster_->servers[first.backup].start(&sound);
  cluster_->wait(3 * kSecond);
  for (ServerId id = 0; id < 3; ++id) EXPECT_EQ(damaged_blocks(id), 0) << id;
}

// A whole block that waits for a sound copy holds up all others to its backup.
TEST_F(Repairing, WaitsForNoServerThatIsDownBeforeItReplicates) {
  found(3, 1, 0.1);
  const ShardConfig first = cluster_->map().shards[0];
  stop(first.backup);
  ASSERT_TRUE(cluster_->await([&] { return cluster_->map().shards[0].filling; }));
  cluster_->wait(50 * kMillisecond);
  job_->timeout_ns = 200 * kMillisecond;
  const auto damaged = job_->start_add({kBlocks - 1}, 1);
  ServerHost& primary = cluster_->servers[first.primary];
  const std::uint64_t sent = sent_by<ReplicatePatches>(first.primary);
  cluster_->run_until([&] { return sent_by<ReplicatePatches>(first.primary) > sent; }, kMicrosecond,
                      kSecond);
  flip_a_bit(primary, 0, {1, kBlocks - 1}, 8);
  job_->await(damaged);
  EXPECT_EQ(job_->add(kBlocks - 2, 1), FF_OK);
  EXPECT_TRUE(cluster_->map().shards[0].filling);
}

// More blocks are repaired than may be on their way to the backup at once.
TEST_F(Repairing, ABackupThatIsSlowGetsEveryBlockThatItsPrimaryHasRepaired) {
  ASSERT_NO_FATAL_FAILURE(repair_beside_a_paused_backup());
  const ServerId id = cluster_->map().shards[0].backup;
  cluster_->servers[id].host().set_paused(false);
  cluster_->wait(3 * kSecond);
  EXPECT_EQ(damaged_blocks(id), 0);
}

TEST_F(Repairing, KeepsTheSoundCopiesUntilTheBackupHasThem) {
  ASSERT_NO_FATAL_FAILURE(repair_beside_a_paused_backup());
  const ServerId id = cluster_->map().shards[0].backup;
  cluster_->servers[cluster_->map().shards[0].primary].stop(false);
  cluster_->servers[id].host().set_paused(false);
  cluster_->wait(5 * kSecond);
  EXPECT_EQ(damaged_blocks(id), 0);
  EXPECT_EQ(job_->read(kBlocks - 1), (Answer{FF_OK, {0, 77}}));
}

// The link would take 0.7 s for their zeros.
TEST_F(Repairing, SeedsUnwrittenBlocksWithoutTheirBytes) {
  found(3, 1, 0.1);
  ScriptedJob fresh(*cluster_, 0, ScriptedJob::shared_region(*cluster_, 2048));
  stop(cluster_->map().shards[0].backup);
  ASSERT_TRUE(cluster_->await([&] { return cluster_->map().shards[0].filling; }));
  cluster_->wait(50 * kMillisecond);
  std::vector<std::uint32_t> blocks(2048);
  std::iota(blocks.begin(), blocks.end(), 0);
  const auto batch = fresh.start_add(blocks, 1);
  cluster_->wait(300 * kMillisecond);
  EXPECT_TRUE(fresh.is_done(batch));
  EXPECT_EQ(fresh.await(batch).status, FF_OK);
  EXPECT_EQ(fresh.read(2047), (Answer{FF_OK, {1}}));
}

// The link takes 0.7 s for their seeds.
TEST_F(Repairing, AScatterToWrittenBlocksDoesNotTimeOutDuringAFill) {
  found(3, 1, 0.1);
  job_->timeout_ns = 300 * kMillisecond;
  std::vector<std::uint32_t> blocks(2048);
  std::iota(blocks.begin(), blocks.end(), 0);
  ASSERT_EQ(job_->await(job_->start_add(blocks, 1)).status, FF_OK);
  stop(cluster_->map().shards[0].backup);
  ASSERT_TRUE(cluster_->await([&] { return cluster_->map().shards[0].filling; }));
  cluster_->wait(50 * kMillisecond);
  const Status status = job_->await(job_->start_add(blocks, 1)).status;
  EXPECT_TRUE(status == FF_OK || status == FF_WRITE_UNKNOWN) << status;
  expect_known_issue([&] { EXPECT_EQ(status, FF_OK); });
}

TEST_F(Repairing, AScatterToBlocksThatTheNewBackupHasPulledDoesNotTimeOutInAFill) {
  found(3, 1, 0.1);
  job_->timeout_ns = 300 * kMillisecond;
  std::vector<std::uint32_t> blocks(2048);
  std::iota(blocks.begin(), blocks.end(), 0);
  stop(cluster_->map().shards[0].backup);
  ASSERT_TRUE(cluster_->await([&] { return cluster_->map().shards[0].filling; }));
  const ShardConfig shard = cluster_->map().shards[0];
  ASSERT_TRUE(cluster_->await([&] { return sent_by<Fill>(shard.primary) > blocks.size(); }));
  EXPECT_EQ(job_->await(job_->start_add(blocks, 1)).status, FF_OK);
  ASSERT_TRUE(cluster_->map().shards[0].filling);
  ASSERT_TRUE(cluster_->await_whole());
  stop(shard.primary);
  job_->timeout_ns = 2 * kSecond;
  EXPECT_EQ(job_->read(2047), (Answer{FF_OK, {1, 77}}));
}

// The fill of a third server ends meanwhile, and the map forgets the one with the sound copies.
TEST_F(Repairing, AReadWaitsForAServerThatIsAwayForAMoment) {
  found(3, 1, 25);
  const ShardConfig first = cluster_->map().shards[0];
  flip_a_bit(cluster_->servers[first.primary], 0, {1, 0}, 8);
  const SavedData sound = stop(first.backup);
  const auto read = job_->start_read(0);
  cluster_->wait(kSecond);
  ASSERT_FALSE(cluster_->map().shards[0].has_role(first.backup));
  cluster_->servers[first.backup].start(&sound);
  EXPECT_EQ(job_->await(read), (Answer{FF_OK, {0, 77}}));
}

// Each part that goes on by itself costs a walk of all that is left.
TEST_F(Repairing, ABatchThatWaitsForSeedsStaysOneAndHoldsUpNoSmallWrite) {
  found(3, 1, 0.1);
  const ShardConfig first = cluster_->map().shards[0];
  stop(first.backup);
  ASSERT_TRUE(cluster_->await([&] { return cluster_->map().shards[0].filling; }));
  cluster_->wait(50 * kMillisecond);
  std::vector<std::uint32_t> blocks(2048);
  std::iota(blocks.begin(), blocks.end(), 1);
  const std::uint64_t sent = sent_by<ReplicatePatches>(first.primary);
  const std::uint64_t seeds = sent_by<Replicate>(first.primary);
  const auto batch = job_->start_add(blocks, 1);
  ASSERT_TRUE(cluster_->await([&] { return sent_by<Replicate>(first.primary) > seeds; }));
  EXPECT_EQ(job_->add(0, 1), FF_OK);
  EXPECT_LT(sent_by<Replicate>(first.primary) - seeds, blocks.size());
  EXPECT_EQ(job_->await(batch).status, FF_OK);
  EXPECT_LT(sent_by<ReplicatePatches>(first.primary) - sent, 16);
}

}  // namespace
}  // namespace ff::sim
