// A save is believed only while it is sure to have every acknowledged write.
#include <gtest/gtest.h>

#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

class TrustedSave : public testing::Test {
 protected:
  TrustedSave() { EXPECT_EQ(cluster_.write(key_, 1), FF_OK); }

  [[nodiscard]] const ShardConfig& shard() const { return cluster_.map().shards[0]; }

  ScriptedCluster cluster_{{.servers = 2, .nodes = 1, .shards = 1}};
  BlockKey key_{cluster_.open_region(1), 0};
  ServerHost& primary_ = cluster_.servers[shard().primary];
  ServerHost& backup_ = cluster_.servers[shard().backup];
};

// Were the shard lost next, that save would be given back, and undo the write.
TEST_F(TrustedSave, OfABackupThatWentWhileItsPrimaryWasSilentKeepsWritesOut) {
  Host& controller = cluster_.control.host(0);
  const std::uint64_t saved_incarnation = backup_.incarnation();
  for (const Lane lane : {Lane::kDemand, Lane::kBulk}) controller.stall(primary_.host().id(), lane);
  backup_.stop(true);
  cluster_.wait(kSecond);
  backup_.start(nullptr);
  ASSERT_TRUE(cluster_.await([&] { return shard().backup != kNoServer && !shard().filling; }));
  cluster_.wait(10 * kMillisecond);
  cluster_.control.set_store_down(true);  // Or the primary would be replaced.
  ASSERT_EQ(primary_.server()->map()->shards, cluster_.map().shards);
  ASSERT_EQ(shard().eras.size(), 1);
  ASSERT_EQ(shard().eras[0].successors, std::vector{saved_incarnation});
  EXPECT_NE(cluster_.write(key_, 2), FF_OK);

  for (const Lane lane : {Lane::kDemand, Lane::kBulk})
    controller.release(primary_.host().id(), lane);
  cluster_.wait(100 * kMillisecond);
  cluster_.control.set_store_down(false);
  EXPECT_EQ(cluster_.write(key_, 3), FF_OK);
  EXPECT_TRUE(shard().eras.empty());
}

// It takes writes from the moment that it sees the map, which neither its file nor a controller
// need have heard of.
TEST_F(TrustedSave, IsNotOneWhoseServerWasKilledAsItRejoined) {
  const SavedData saved = backup_.save();
  const ServerId id = shard().backup;
  backup_.stop(true);
  backup_.start(&saved);
  ASSERT_TRUE(cluster_.await(
      [&] { return cluster_.map().servers[id].incarnation == backup_.incarnation(); }));
  cluster_.control.set_store_down(true);
  cluster_.control.host(0).stall(backup_.host().id(), Lane::kDemand);
  ASSERT_EQ(cluster_.write(key_, 2), FF_OK);
  ASSERT_NE(cluster_.map().servers[id].unconfirmed_since, 0);
  backup_.stop(true);
  cluster_.control.host(0).release(backup_.host().id(), Lane::kDemand);
  cluster_.control.set_store_down(false);
  backup_.start(&saved);
  cluster_.wait(2 * kSecond);
  ASSERT_TRUE(cluster_.await_whole());
  primary_.stop(true);
  primary_.start(nullptr);
  cluster_.wait(2 * kSecond);
  EXPECT_EQ(cluster_.read(key_), (ScriptedCluster::Answer{FF_OK, 2}));
}

}  // namespace
}  // namespace ff::sim
