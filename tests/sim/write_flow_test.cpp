// What many or blocked writes may cost their node and their servers.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class WriteFlow : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlocks =
      4000;  // Of a write, whose message then has 112,000 bytes.

  WriteFlow() { std::iota(blocks_.begin(), blocks_.end(), 0); }

  static std::uint64_t sent_bytes(const Host& host, const Message& kind) {
    return host.traffic().bytes[kind.index()];
  }
  static std::vector<ScriptedJob::Ticket> start_adds(ScriptedJob& job,
                                                     const std::vector<std::uint32_t>& blocks,
                                                     std::size_t count) {
    std::vector<ScriptedJob::Ticket> tickets(count);
    for (auto& ticket : tickets) ticket = job.start_add(blocks, 1);
    return tickets;
  }

  ScriptedCluster cluster_{{.servers = 2, .shards = 1, .capacity_blocks = 4 * kBlocks}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, kBlocks);
  ScriptedJob job_{cluster_, 0, region_};
  Host& node_ = cluster_.nodes[0].host();
  ServerHost& primary_ = cluster_.servers[cluster_.map().shards[0].primary];
  ServerHost& backup_ = cluster_.servers[cluster_.map().shards[0].backup];
  std::vector<std::uint32_t> blocks_ = std::vector<std::uint32_t>(kBlocks);
};

// A block's sharers are kept in one word, which in a large cluster stands for many more.
TEST(Invalidations, GoToNoNodeThatNeverReadTheRegion) {
  constexpr std::size_t kNodes = 200;
  constexpr std::size_t kSharers = 20;
  ScriptedCluster cluster({.servers = 2, .nodes = kNodes, .shards = 1});
  const RegionInfo written = ScriptedJob::shared_region(cluster, 1);
  const RegionInfo other = ScriptedJob::shared_region(cluster, 1);
  std::deque<ScriptedJob> jobs;
  for (std::size_t node = 0; node < kNodes; ++node) {
    ScriptedJob& job = jobs.emplace_back(cluster, node, node < kSharers ? written : other);
    ASSERT_EQ(job.read(0).status, FF_OK);
  }
  ASSERT_EQ(jobs[0].await(jobs[0].start_add({0}, 1)).status, FF_OK);
  const Host& primary = cluster.servers[cluster.map().shards[0].primary].host();
  EXPECT_EQ(primary.traffic().messages[Message(Invalidate{}).index()], kSharers);
  for (std::size_t node = 0; node < kSharers; ++node) EXPECT_EQ(jobs[node].read(0).row[0], 1);
}

TEST_F(WriteFlow, ATenantHasAWindowThatHoldsUpNoOther) {
  ScriptedJob neighbour(cluster_, 0, region_, 2);
  primary_.host().stall(node_.id(), Lane::kBulk);
  const auto tickets = start_adds(job_, blocks_, 100);
  cluster_.wait(20 * kMillisecond);
  const std::uint64_t sent = sent_bytes(node_, Write{});
  EXPECT_LT(sent, 9 << 20);
  const auto theirs = neighbour.start_add(blocks_, 1);
  EXPECT_GT(sent_bytes(node_, Write{}), sent);

  primary_.host().release(node_.id(), Lane::kBulk);
  for (const auto ticket : tickets) EXPECT_EQ(job_.await(ticket).status, FF_OK);
  EXPECT_EQ(neighbour.await(theirs).status, FF_OK);
  EXPECT_EQ(job_.read(kBlocks - 1).row[0], 101);
}

// The writes wait for a paused sharer's lease, so they give their place in the window to others.
TEST_F(WriteFlow, WritesThatWaitAtTheirServerLeaveTheWindow) {
  ScriptedJob sharer(cluster_, 1, region_);
  EXPECT_EQ(sharer.read(0).status, FF_OK);
  ScriptedJob other(cluster_, 0, ScriptedJob::shared_region(cluster_, kBlocks));
  cluster_.nodes[1].host().set_paused(true);
  const auto tickets = start_adds(job_, blocks_, 80);
  EXPECT_EQ(other.await(other.start_add(blocks_, 1)).status, FF_OK);
  EXPECT_FALSE(job_.is_done(tickets.front()));
}

TEST_F(WriteFlow, APrimarySendsASlowBackupOnlySoMuch) {
  std::deque<ScriptedJob> jobs;
  for (TenantId tenant = 1; tenant <= 6; ++tenant) {
    jobs.emplace_back(cluster_, tenant % 2, region_, tenant);
  }
  constexpr std::array kLanes{Lane::kDemand, Lane::kBulk};
  for (const Lane lane : kLanes) backup_.host().stall(primary_.host().id(), lane);
  for (ScriptedJob& job : jobs) start_adds(job, blocks_, 60);
  cluster_.wait(50 * kMillisecond);
  EXPECT_LT(sent_bytes(primary_.host(), ReplicatePatches{}), 52 << 20);  // With their versions.
  for (const Lane lane : kLanes) backup_.host().release(primary_.host().id(), lane);
  for (ScriptedJob& job : jobs) EXPECT_EQ(job.await(60).status, FF_OK);
  EXPECT_EQ(job_.read(0).row[0], 360);
}

TEST_F(WriteFlow, BlockedWritesAreLeftAloneUntilTheyCanBeSent) {
  backup_.stop(true);
  cluster_.wait(kSecond);
  const auto tickets = start_adds(job_, blocks_, 4);
  const AgentCounters& counters = job_.attachment().agent().counters();
  const std::uint64_t routed = counters.routed_write_bytes;
  cluster_.wait(200 * kMillisecond);
  EXPECT_EQ(counters.routed_write_bytes, routed);
  backup_.start(nullptr);
  for (const auto ticket : tickets) EXPECT_EQ(job_.await(ticket).status, FF_OK);
}

TEST_F(WriteFlow, ServersForgetFinishedWrites) {
  for (const auto ticket : start_adds(job_, blocks_, 4))
    EXPECT_EQ(job_.await(ticket).status, FF_OK);
  cluster_.wait(kSecond);
  for (const ServerHost& host : cluster_.servers) {
    std::size_t listed = 0;
    host.server()->for_each_block(0, [&](const BlockCopy& copy) { listed += copy.writes.size(); });
    EXPECT_EQ(listed, 0);
  }
}

}  // namespace
}  // namespace ff::sim
