// Single writes that end on their two copies' receipts.
#include <gtest/gtest.h>

#include "sim/batches.h"
#include "sim/cluster.h"
#include "workload/content.h"

namespace ff::sim {
namespace {

constexpr Nanos kHopNs = 100 * kMicrosecond;
constexpr BlockKey kKey{1, 0};

class Program : JobPort {
 public:
  Program(Cluster& cluster, std::size_t node)
      : cluster_(cluster), job_(cluster.nodes[node], 1, 8, FF_PREFETCH_OFF, *this) {}

  void open() { job_.open({.id = kKey.region, .size_bytes = kBlockBytes, .writable = true}); }
  void start_write(std::uint64_t value) {
    ShortBlock block;
    fill_block(block, kKey, value);
    is_done_ = false;
    job_.write(0, kKey, block, kSecond);
  }
  void start_patch() {
    const std::array<std::byte, 4> bytes{};
    std::vector<std::byte> patches;
    append_patch(patches, kKey.block, 0, bytes, patch_checksum(kKey, PatchOp::kSet, 0, bytes));
    batches_.write(job_, {0, kKey}, PatchOp::kSet, patches, cluster_.world.now());
  }
  Nanos hops_to_write(std::uint64_t value) {
    const Nanos start = cluster_.world.now();
    start_write(value);
    EXPECT_TRUE(await(kSecond));
    return (cluster_.world.now() - start) / kHopNs;
  }
  std::uint64_t read() {
    is_done_ = false;
    job_.read(0, kKey, kSecond);
    EXPECT_TRUE(await(kSecond));
    return value_;
  }
  bool await(Nanos limit_ns) {
    return cluster_.run_until([this] { return is_done_; }, kMicrosecond, limit_ns);
  }
  [[nodiscard]] bool has_cached() const {
    ShortBlock block;
    return job_.copy(kKey, block).has_value();
  }

 private:
  void complete(std::uint64_t /*token*/, ff_status status, Bytes data) override {
    EXPECT_EQ(status, FF_OK);
    is_done_ = true;
    if (status == FF_OK && !data.empty()) value_ = version_of(data, kKey).value_or(0);
  }

  Cluster& cluster_;
  Attachment job_;
  Batches batches_;
  bool is_done_ = false;
  std::uint64_t value_ = 0;
};

class Receipts : public testing::Test {
 protected:
  Receipts() {
    cluster_.create_region();
    writer_.open();
    other_.open();
    rest();
    writer_.hops_to_write(1);  // The copies connect.
    rest();
  }

  void rest() { cluster_.world.run_until(cluster_.world.now() + 30 * kMillisecond); }
  [[nodiscard]] const ShardConfig& shard() const {
    const RegionInfo region{.id = kKey.region, .size_bytes = kBlockBytes};
    return cluster_.map().shards[region.shard_of(kKey.block, cluster_.map().shards.size())];
  }
  Host& host_of(ServerId server) { return cluster_.servers[server].host(); }

  Cluster cluster_{{.world = {.delay_ns = kHopNs}, .servers = 2, .nodes = 2}};
  Program writer_{cluster_, 0};
  Program other_{cluster_, 1};
};

TEST_F(Receipts, SaveAHopThoughTheWriterHasTheBlockCached) {
  ASSERT_TRUE(writer_.has_cached());
  EXPECT_EQ(writer_.hops_to_write(2), 3);
  EXPECT_TRUE(writer_.has_cached());
  EXPECT_EQ(writer_.read(), 2);
  EXPECT_EQ(other_.read(), 2);
}

TEST_F(Receipts, AreNotGivenWhileAnotherNodeHasTheBlock) {
  ASSERT_EQ(other_.read(), 1);
  EXPECT_EQ(writer_.hops_to_write(2), 4);
  EXPECT_EQ(other_.read(), 2);
}

TEST_F(Receipts, ThePrimarysAloneEndsNothing) {
  host_of(shard().backup).stall(host_of(shard().primary).id(), Lane::kDemand);
  writer_.start_write(2);
  EXPECT_FALSE(writer_.await(20 * kHopNs));
  EXPECT_FALSE(writer_.has_cached());
  host_of(shard().backup).release(host_of(shard().primary).id(), Lane::kDemand);
  EXPECT_TRUE(writer_.await(2 * kHopNs));
}

TEST_F(Receipts, AreNotNeededIfTheBackupCannotReachTheWriter) {
  cluster_.nodes[0].host().stall(host_of(shard().backup).id(), Lane::kDemand);
  EXPECT_EQ(writer_.hops_to_write(2), 4);
}

TEST_F(Receipts, CacheNothingThatWasInvalidatedBetweenThem) {
  const HostId backup = host_of(shard().backup).id();
  host_of(shard().primary).stall(backup, Lane::kDemand);
  cluster_.nodes[0].host().stall(backup, Lane::kDemand);
  writer_.start_write(2);
  ASSERT_FALSE(writer_.await(5 * kHopNs));
  other_.start_patch();
  ASSERT_FALSE(writer_.await(5 * kHopNs));
  cluster_.nodes[0].host().release(backup, Lane::kDemand);
  EXPECT_TRUE(writer_.await(kHopNs));
  EXPECT_FALSE(writer_.has_cached());
}

TEST_F(Receipts, LeaveTheWriteOnTheBackupIfThePrimaryDiesAtOnce) {
  ASSERT_EQ(writer_.hops_to_write(2), 3);
  cluster_.servers[shard().primary].stop(/*host_stays_up=*/true);
  EXPECT_EQ(other_.read(), 2);
}

}  // namespace
}  // namespace ff::sim
