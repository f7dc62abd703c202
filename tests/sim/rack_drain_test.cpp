#include <gtest/gtest.h>

#include "controller/capacity.h"
#include "controller/forgetting.h"
#include "controller/room.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

// Servers 0 and 2 are one rack. The operator asks to drain both, and the other rack dies.
TEST(RackDrain, LosesNothingWhenTheOtherRackDies) {
  constexpr std::uint32_t kBlocks = 32 * kExtentBlocks;
  for (Nanos delay_ns = 0; delay_ns < 2 * kSecond; delay_ns += 130 * kMillisecond) {
    ScriptedCluster cluster({.servers = 4, .shards = 8, .racks = 2});
    const RegionId region = cluster.open_region(kBlocks);
    for (BlockKey key{region, 0}; key.block < kBlocks; key.block += kExtentBlocks) {
      ASSERT_EQ(cluster.write(key, 7), FF_OK);
    }
    cluster.control.edit([](ClusterMap& next) {
      for (const ServerId id : {0, 2}) {
        next.servers[id].draining = true;
        try {
          require_copies_to_stay_apart(next, id);
        } catch (const Error&) {
          next.servers[id].draining = false;
        }
      }
    });
    ASSERT_TRUE(cluster.map().servers[0].draining);
    cluster.wait(delay_ns);
    for (const ServerId id : {1, 3}) cluster.servers[id].stop(false);
    for (const ServerId id : {1, 3}) cluster.servers[id].start(nullptr);
    cluster.wait(2 * kSecond);
    ASSERT_TRUE(cluster.await_whole());
    for (BlockKey key{region, 0}; key.block < kBlocks; key.block += kExtentBlocks) {
      ASSERT_EQ(cluster.read(key).value, 7) << "after " << delay_ns << " ns";
    }
  }
}

// Servers 0 and 2 are one rack, and 1 and 3 the other.
class DrainBesideAServerThatIsDown : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.servers[3].stop(true);
    ASSERT_TRUE(cluster_.await([&] { return !cluster_.map().servers[3].up && !has_shards(3); }));
    cluster_.control.edit([](ClusterMap& next) { next.servers[1].draining = true; });
    cluster_.wait(5 * kSecond);
    ASSERT_FALSE(has_shards_in_one_rack());
  }
  bool has_shards(ServerId id) {
    return std::ranges::any_of(cluster_.map().shards,
                               [&](const ShardConfig& shard) { return shard.has_role(id); });
  }
  bool has_shards_in_one_rack() {
    const ClusterMap& map = cluster_.map();
    return std::ranges::any_of(map.shards, std::bind_front(is_in_one_rack, std::cref(map)));
  }

  ScriptedCluster cluster_{{.servers = 4, .shards = 8, .racks = 2}};
};

TEST_F(DrainBesideAServerThatIsDown, KeepsCopiesApartAndEndsOnceThatIsBack) {
  cluster_.servers[3].start(nullptr);
  EXPECT_TRUE(cluster_.await([&] { return !has_shards(1); }));
  EXPECT_FALSE(has_shards_in_one_rack());
}

TEST_F(DrainBesideAServerThatIsDown, IsNotLetGoOnByAPlainDrainOfThat) {
  ClusterMap next = cluster_.map();
  next.servers[3].draining = true;
  EXPECT_THROW(require_copies_to_stay_apart(next, 3), Error);
  next.servers[1].draining = false;
  EXPECT_NO_THROW(require_copies_to_stay_apart(next, 3));
}

TEST_F(DrainBesideAServerThatIsDown, EndsInOneRackOnceThatIsForgotten) {
  cluster_.control.edit([](ClusterMap& next) { forget(next, 3); });
  EXPECT_TRUE(cluster_.await([&] { return !has_shards(1); }));
  EXPECT_TRUE(has_shards_in_one_rack());
}

}  // namespace
}  // namespace ff::sim
