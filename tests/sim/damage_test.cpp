// A sealed block that is damaged at a server.
#include <gtest/gtest.h>

#include "sim/replay/data.h"
#include "workload/content.h"

namespace ff::sim {
namespace {

class Damage : public testing::Test, public JobPort {
 protected:
  Damage() { job_.open(region_); }

  void complete(std::uint64_t token, ff_status status, Bytes data) override {
    status_ = status;
    if (status != FF_OK) return;
    EXPECT_TRUE(std::ranges::equal(data, content(BlockKey::from_bits(token))));
  }
  static ShortBlock content(BlockKey key) {
    ShortBlock data;
    fill_block(data, key, 0);
    return data;
  }
  void damage(std::uint32_t block, ServerId ShardConfig::*copy) {
    const BlockKey key{region_.id, block};
    const ShardId shard = region_.shard_of(block, cluster_.map().shards.size());
    const Server& server = *cluster_.servers[cluster_.map().shards[shard].*copy].server();
    server.for_each_block(shard, [&](const BlockCopy& stored) {
      if (stored.key == key) const_cast<std::byte&>(stored.data[0]) ^= std::byte{1};
    });
  }
  ff_status read(std::uint32_t block, bool is_hinted) {
    const BlockKey key{region_.id, block};
    if (is_hinted) {
      job_.prefetch({&key, 1}, PrefetchKind::kHint);
      cluster_.world.run_until(cluster_.world.now() + 15 * kMicrosecond);
    }
    status_ = FF_PENDING;
    job_.read(key.bits(), key, kSecond);
    cluster_.run_until([&] { return status_ != FF_PENDING; }, kMillisecond, 2 * kSecond);
    return status_;
  }

  Cluster cluster_{{.servers = 3, .nodes = 1}};
  RegionInfo region_ = load_regions(cluster_, {{"sealed", 128, true}}).front();
  Attachment job_{cluster_.nodes[0], 1, 64, FF_PREFETCH_OFF, *this};
  ff_status status_ = FF_PENDING;
};

TEST_F(Damage, ToOneCopyCostsNoRead) {
  for (std::uint32_t block = 0; block < 8; ++block) {
    damage(block, block % 2 == 0 ? &ShardConfig::primary : &ShardConfig::backup);
    EXPECT_EQ(read(block, block >= 4), FF_OK) << block;
  }
  EXPECT_GE(
      job_.agent().counters().corrupt_blocks + job_.request_buffers().counts().corrupt_answers, 4);
}

TEST_F(Damage, ToBothCopiesIsReported) {
  for (const std::uint32_t block : {0, 1}) {
    damage(block, &ShardConfig::primary);
    damage(block, &ShardConfig::backup);
    EXPECT_EQ(read(block, block == 1), FF_CORRUPT);
  }
}

}  // namespace
}  // namespace ff::sim
