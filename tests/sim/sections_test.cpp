// Batches that write several regions, and that the agent sends from the program's own memory.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class Sections : public testing::Test, public JobPort {
 protected:
  static constexpr std::uint32_t kBlocks = 1000;  // An add to each takes the bulk lane.

  void open() {
    for (const RegionInfo& region : regions_) job_.open(region);
    cluster_.wait(10 * kMillisecond);
  }
  void complete(std::uint64_t /*token*/, ff_status status, Bytes data) override {
    EXPECT_EQ(std::exchange(status_, status), FF_PENDING);
    if (!data.empty()) blamed_ = read_head<RegionId>(data);
  }

  static std::vector<std::byte> adds(RegionId region, std::uint32_t first_block) {
    const std::array<std::uint64_t, 1> one{1};
    const Bytes bytes = std::as_bytes(std::span(one));
    std::vector<std::byte> patches;
    for (std::uint32_t block = first_block; block < first_block + kBlocks; ++block) {
      append_patch(patches, block, 0, bytes, patch_checksum({region, block}, kAdd, 0, bytes));
    }
    return patches;
  }
  // Adds one to each block of both regions.
  std::span<std::byte> start() {
    const std::array patches{adds(regions_[0].id, 0), adds(regions_[1].id, 0)};
    const std::array sections{Section{{.region = regions_[0].id, .op = kAdd}, patches[0]},
                              Section{{.region = regions_[1].id, .op = kAdd}, patches[1]}};
    const Nanos clock = cluster_.nodes[0].host().clock();
    return batches_.write(job_, {.deadline = clock + 2 * kSecond}, sections, clock);
  }
  ff_status await() {
    cluster_.await([&] { return status_ != FF_PENDING; });
    return status_;
  }
  std::uint64_t count(std::size_t region) {
    return readers_.emplace_back(cluster_, 1, regions_[region]).read(kBlocks - 1).row[0];
  }
  RegionInfo region_on(ServerId primary) {
    RegionInfo region = ScriptedJob::shared_region(cluster_, kBlocks);
    const auto& shards = cluster_.map().shards;
    region.shards = {static_cast<ShardId>(std::ranges::find_if(shards,
                                                               [&](const ShardConfig& shard) {
                                                                 return shard.primary == primary &&
                                                                        shard.backup != kLast;
                                                               }) -
                                          shards.begin())};
    return region;
  }

  static constexpr PatchOp kAdd = PatchOp::kAddInt64;
  static constexpr ServerId kLast = 2;  // It has no copy of the first region.
  ScriptedCluster cluster_{{.servers = 3}};
  std::array<RegionInfo, 2> regions_{region_on(0), region_on(kLast)};
  Attachment job_{cluster_.nodes[0], 1, 8, FF_PREFETCH_OFF, *this};
  std::deque<ScriptedJob> readers_;
  Batches batches_;
  ff_status status_ = FF_PENDING;
  RegionId blamed_ = 0;
};

TEST_F(Sections, ABatchEndsOnlyWithItsLastSection) {
  open();
  Host& slow = cluster_.servers[kLast].host();
  slow.stall(cluster_.nodes[0].host().id(), Lane::kBulk);
  start();
  EXPECT_EQ(count(0), 1);
  EXPECT_EQ(status_, FF_PENDING);
  slow.release(cluster_.nodes[0].host().id(), Lane::kBulk);
  EXPECT_EQ(await(), FF_OK);
  EXPECT_EQ(count(1), 1);
}

TEST_F(Sections, NoneIsWrittenIfOneIsRefused) {
  open();
  job_.agent().close(job_.job(), regions_[1].id, cluster_.nodes[0].host().clock());
  start();
  EXPECT_EQ(await(), FF_NOT_FOUND);
  EXPECT_EQ(blamed_, regions_[1].id);
  EXPECT_EQ(count(0), 0);
}

// Else the program would take it that nothing was written, and add again.
TEST_F(Sections, OneThatIsNeverSentLeavesTheBatchUnknown) {
  cluster_.nodes[0].host().stall(cluster_.servers[kLast].host().id(), Lane::kDemand);
  open();  // With no lease from that server.
  start();
  cluster_.wait(10 * kMillisecond);
  job_.agent().close(job_.job(), regions_[1].id, cluster_.nodes[0].host().clock());
  EXPECT_EQ(await(), FF_WRITE_UNKNOWN);
  EXPECT_EQ(count(0), 1);
  EXPECT_EQ(count(1), 0);
}

// It could otherwise store blocks that count towards no quota.
TEST_F(Sections, AProgramCannotRedirectWhatTheAgentHasChecked) {
  open();
  cluster_.servers[kLast].host().stall(cluster_.nodes[0].host().id(), Lane::kBulk);
  const std::span<std::byte> batch = start();
  const std::vector<std::byte> beyond = adds(regions_[1].id, kBlocks);
  std::ranges::copy(beyond, batch.last(beyond.size()).begin());
  cluster_.servers[kLast].stop(true);  // So that the agent sends those bytes again.
  EXPECT_EQ(await(), FF_WRITE_UNKNOWN);
  for (ServerId server = 0; server < kLast; ++server) {
    cluster_.servers[server].server()->for_each_block(
        regions_[1].shards[0],
        [](const BlockCopy& stored) { EXPECT_LT(stored.key.block, kBlocks); });
  }
  EXPECT_EQ(count(1), 0);
}

}  // namespace
}  // namespace ff::sim
