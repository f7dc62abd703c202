// A read that joins another's request is not given a failure from before it began.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

class LateReader : public testing::Test {
 protected:
  LateReader() { EXPECT_EQ(writer_.write(0, {1}), FF_OK); }

  ServerHost& primary() { return cluster_.servers[cluster_.map().shards[0].primary]; }
  // The first read's answer is on its way while the block is written whole.
  std::pair<Answer, Answer> read_before_and_after_a_write() {
    Host& node = cluster_.nodes[1].host();
    node.stall(primary().host().id(), Lane::kDemand);
    const auto early = reader_.start_read(0);
    cluster_.wait(kMillisecond);
    EXPECT_EQ(writer_.write(0, {2}), FF_OK);
    const auto late = reader_.start_read(0);
    node.release(primary().host().id(), Lane::kDemand);
    return {reader_.await(early), reader_.await(late)};
  }

  ScriptedCluster cluster_{{.servers = 2, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, 1);
  ScriptedJob writer_{cluster_, 0, region_};
  ScriptedJob reader_{cluster_, 1, region_};
};

TEST_F(LateReader, OfALostBlock) {
  for (ServerHost& server : cluster_.servers) server.stop(true);
  for (ServerHost& server : cluster_.servers) server.start(nullptr);
  cluster_.wait(3 * kSecond);
  const auto [early, late] = read_before_and_after_a_write();
  EXPECT_EQ(early.status, FF_DATA_LOST);
  EXPECT_EQ(late, (Answer{FF_OK, {2}}));
}

TEST_F(LateReader, OfADamagedBlock) {
  for (ServerHost& server : cluster_.servers) flip_a_bit(server, 0, {region_.id, 0}, 0);
  ASSERT_EQ(reader_.read(0).status, FF_CORRUPT);
  const auto [early, late] = read_before_and_after_a_write();
  EXPECT_EQ(early.status, FF_CORRUPT);
  EXPECT_EQ(late, (Answer{FF_OK, {2}}));
}

}  // namespace
}  // namespace ff::sim
