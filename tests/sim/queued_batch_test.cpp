// A batch that queues behind others of its call may take several timeouts, but only while the
// servers hold the call's claim. Otherwise a snapshot could divide a call that then succeeds.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

class QueuedBatch : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlocks = 1024;
  static constexpr Nanos kTimeoutNs = kSecond;

  // The bulk lane holds it, as a slow path would.
  ScriptedJob::Ticket start_stalled_add() {
    job_.timeout_ns = kTimeoutNs;
    job_.timeouts = 12;
    primary_.stall(node_.id(), Lane::kBulk);
    std::vector<std::uint32_t> blocks(kBlocks);
    std::iota(blocks.begin(), blocks.end(), 0);
    return job_.start_add(blocks, 1);
  }
  Answer release_and_read() {
    primary_.release(node_.id(), Lane::kBulk);
    cluster_.wait(kSecond);
    return ScriptedJob(cluster_, 1, region_).read(0);
  }

  ScriptedCluster cluster_{{.servers = 2, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, kBlocks);
  ScriptedJob job_{cluster_, 0, region_};
  Host& node_ = cluster_.nodes[0].host();
  Host& primary_ = cluster_.servers[cluster_.map().shards[0].primary].host();
};

TEST_F(QueuedBatch, OutlastsItsFirstTimeoutAndClaimAndTakesEffectOnce) {
  const auto ticket = start_stalled_add();
  cluster_.wait(9 * kTimeoutNs);
  EXPECT_FALSE(job_.is_done(ticket));
  EXPECT_EQ(release_and_read(), (Answer{FF_OK, {1}}));
  EXPECT_EQ(job_.await(ticket).status, FF_OK);
}

TEST_F(QueuedBatch, EndsAtItsLatestDeadlineAndIsNotAppliedLater) {
  const auto ticket = start_stalled_add();
  cluster_.wait(13 * kTimeoutNs);
  EXPECT_TRUE(job_.is_done(ticket));
  EXPECT_EQ(job_.await(ticket).status, FF_WRITE_UNKNOWN);
  EXPECT_EQ(release_and_read(), (Answer{FF_OK, {0}}));
}

TEST_F(QueuedBatch, EndsWithinALeaseOnceItsProgramGivesItUp) {
  const auto ticket = start_stalled_add();
  cluster_.wait(4 * kTimeoutNs);
  job_.give_up(ticket);
  cluster_.wait(Timing{}.lease_ns * 3 / 2);
  EXPECT_TRUE(job_.is_done(ticket));
  EXPECT_EQ(release_and_read(), (Answer{FF_OK, {0}}));
}

TEST_F(QueuedBatch, EndsBeforeItsClaimLapsesIfItsPrimaryCannotHearTheAgent) {
  const auto ticket = start_stalled_add();
  cluster_.wait(3 * kTimeoutNs);
  set_cut(node_, primary_, true);
  cluster_.wait(kTimeoutNs + 2 * Timing{}.lease_ns);
  EXPECT_TRUE(job_.is_done(ticket));
  set_cut(node_, primary_, false);
  EXPECT_EQ(job_.await(ticket).status, FF_WRITE_UNKNOWN);
  EXPECT_EQ(release_and_read(), (Answer{FF_OK, {0}}));
}

}  // namespace
}  // namespace ff::sim
