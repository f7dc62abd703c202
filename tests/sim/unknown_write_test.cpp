// A write whose outcome was reported as unknown never replaces one that is made afterwards.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

// The parameter is the node of the later write. The first is on the bulk lane, which is stalled.
class UnknownWrite : public testing::TestWithParam<std::size_t> {
 protected:
  ScriptedJob::Ticket start_stalled_write() {
    primary_.stall(cluster_.nodes[0].host().id(), Lane::kBulk);
    std::vector<std::uint32_t> blocks(kBlocks);
    std::iota(blocks.begin(), blocks.end(), 0);
    const auto ticket = first_.start_write(blocks, {1});
    cluster_.wait(kMillisecond);
    return ticket;
  }
  void expect_a_later_write_to_stay() {
    ScriptedJob later(cluster_, GetParam(), region_);
    EXPECT_EQ(later.write(0, {2}), FF_OK);
    primary_.release(cluster_.nodes[0].host().id(), Lane::kBulk);
    cluster_.wait(kSecond);
    EXPECT_EQ(later.read(0), (Answer{FF_OK, {2}}));
  }
  // As the library does, by the agent's clock.
  void await_end_of_writes() {
    const Nanos end = first_.attachment().leases().writes_end;
    cluster_.await([&] { return cluster_.nodes[0].host().clock() >= end; });
  }

  static constexpr std::uint32_t kBlocks = 1024;

  ScriptedCluster cluster_{{.servers = 2, .shards = 1, .max_drift_ppm = 10'000}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, kBlocks);
  ScriptedJob first_{cluster_, 0, region_};
  Host& primary_ = cluster_.servers[cluster_.map().shards[0].primary].host();
};

TEST_P(UnknownWrite, ThatTimedOut) {
  // Two, since a later write of the node takes the place of only one.
  for (const auto ticket : {start_stalled_write(), start_stalled_write()}) {
    EXPECT_EQ(first_.await(ticket).status, FF_WRITE_UNKNOWN);
  }
  primary_.release(cluster_.nodes[0].host().id(), Lane::kBulk);  // One of the two stalls.
  expect_a_later_write_to_stay();
}

TEST_P(UnknownWrite, WhoseAgentDied) {
  first_.timeout_ns = 60 * kSecond;
  start_stalled_write();
  cluster_.nodes[0].stop(false);
  await_end_of_writes();
  cluster_.nodes[0].start();
  cluster_.wait(100 * kMillisecond);
  expect_a_later_write_to_stay();
}

TEST_P(UnknownWrite, ThatItsProgramGaveUp) {
  first_.timeout_ns = 60 * kSecond;
  const auto ticket = start_stalled_write();
  first_.give_up(ticket);
  await_end_of_writes();
  expect_a_later_write_to_stay();
  EXPECT_EQ(first_.await(ticket).status, FF_WRITE_UNKNOWN);
}

TEST_P(UnknownWrite, WhoseRegionWasClosed) {
  first_.timeout_ns = 60 * kSecond;
  start_stalled_write();
  const auto ticket = first_.start_write({0}, {1});
  Attachment& job = first_.attachment();
  job.agent().close(job.job(), region_.id, cluster_.nodes[0].host().clock());
  EXPECT_EQ(first_.await(ticket).status, FF_WRITE_UNKNOWN);
  await_end_of_writes();
  expect_a_later_write_to_stay();
}

TEST_P(UnknownWrite, IsNotOneThatIsMerelySlow) {
  first_.timeout_ns = 60 * kSecond;
  const auto ticket = start_stalled_write();
  cluster_.wait(5 * kSecond);
  primary_.release(cluster_.nodes[0].host().id(), Lane::kBulk);
  EXPECT_EQ(first_.await(ticket).status, FF_OK);
  EXPECT_EQ(first_.attachment().agent().counters().write_retries, 0);
}

INSTANTIATE_TEST_SUITE_P(BeforeOneOfNode, UnknownWrite, testing::Values(0, 1));

}  // namespace
}  // namespace ff::sim
