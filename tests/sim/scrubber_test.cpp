// Damage that no read or move would meet.
#include <gtest/gtest.h>

#include "sim/scripted_cluster.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class Scrubbing : public testing::TestWithParam<ServerId> {
 protected:
  static constexpr std::uint32_t kBlocks = 5 * kExtentBlocks;

  // The server is the primary of some of these blocks, and the backup of the others.
  Scrubbing() {
    for (int regions = 0; regions < 2; ++regions) {
      const RegionId region = cluster_.open_region(kBlocks);
      for (std::uint32_t block = 0; block < kBlocks; ++block) {
        keys_.push_back({region, block});
        EXPECT_EQ(cluster_.write(keys_.back(), 7), FF_OK);
      }
    }
  }

  ServerHost& host() { return cluster_.servers[GetParam()]; }
  std::optional<Nanos> age() { return host().server()->scrubber().age(host().host().clock()); }

  ScriptedCluster cluster_{{.servers = 2, .shards = 4}};
  std::vector<BlockKey> keys_;
};

TEST_P(Scrubbing, RepairsEveryBlockOfEitherCopyInEveryPass) {
  for (std::size_t pass = 1; pass <= 2; ++pass) {
    for (ShardId shard = 0; shard < 4; ++shard) {
      for (const BlockKey key : keys_) flip_a_bit(host(), shard, key, pass);
    }
    cluster_.wait(3 * kSecond);
    EXPECT_EQ(host().server()->counters().corrupt_blocks, pass * keys_.size());
  }
  ServerHost& other = cluster_.servers[1 - GetParam()];
  other.stop(false);
  other.start(nullptr);
  cluster_.wait(5 * kSecond);
  for (const BlockKey key : keys_) {
    ASSERT_EQ(cluster_.read(key), (ScriptedCluster::Answer{FF_OK, 7}));
  }
}

TEST_P(Scrubbing, CountsItsAgeFromTheStartOfTheLastWholePass) {
  cluster_.wait(5 * kSecond);
  EXPECT_LT(age().value_or(kNever), 2 * kSecond);
  host().host().set_paused(true);
  cluster_.wait(5 * kSecond);
  EXPECT_GE(age().value_or(0), 5 * kSecond);
}

INSTANTIATE_TEST_SUITE_P(Servers, Scrubbing, testing::Values(0, 1));

}  // namespace
}  // namespace ff::sim
