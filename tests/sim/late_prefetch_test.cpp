// Reads of a block whose prefetch has just left its server.
#include <gtest/gtest.h>

#include "sim/replay/data.h"

namespace ff::sim {
namespace {

class LatePrefetch : public testing::Test, public JobPort {
 protected:
  static constexpr Nanos kDelayNs = 20 * kMicrosecond;
  static constexpr Nanos kHoldUpNs = 200 * kMicrosecond;
  static constexpr int kRounds = 32;

  LatePrefetch() {
    job_.open(load_regions(cluster_, {{"data", 128, true}}).front());
    wait(10 * kMillisecond);
  }

  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    EXPECT_EQ(status, FF_OK);
    answered_at_ = cluster_.world.now();
  }
  void wait(Nanos duration_ns) { cluster_.world.run_until(cluster_.world.now() + duration_ns); }

  // Hints the next block, whose answer is held up on the bulk lane, and perhaps reads it just after
  // the server has sent it. Returns the read's time.
  Nanos fetch(Nanos hold_up_ns, bool reads) {
    const HostId server = cluster_.servers[0].host().id();
    Host& node = cluster_.nodes[0].host();
    Access access{.key = {1, next_++}, .outcome = reads ? Outcome::kMiss : Outcome::kHit};
    node.stall(server, Lane::kBulk);
    job_.prefetch({&access.key, 1}, PrefetchKind::kHint);
    wait(kDelayNs + kMicrosecond);
    const Nanos began = cluster_.world.now();
    if (reads) job_.read(0, access.key, kSecond);
    wait(hold_up_ns);
    node.release(server, Lane::kBulk);
    wait(kMillisecond);
    job_.observe({&access, 1});
    return answered_at_ - began;
  }

  Cluster cluster_{{.world = {.delay_ns = kDelayNs}, .servers = 1, .nodes = 1}};
  Attachment job_{cluster_.nodes[0], 1, 1024, FF_PREFETCH_OFF, *this};
  std::uint32_t next_ = 0;
  Nanos answered_at_ = 0;
};

TEST_F(LatePrefetch, CostsNoMoreThanAMissWhileTheBulkLaneIsSlow) {
  for (int round = 0; round < kRounds; ++round) fetch(kHoldUpNs, false);
  const std::uint64_t before = job_.stats().fetched_blocks;
  EXPECT_LT(fetch(kHoldUpNs, true), 2.2 * kDelayNs);
  EXPECT_EQ(job_.stats().fetched_blocks, before + 2);
}

TEST_F(LatePrefetch, IsPromotedAtOnceEvenIfItsServerKeepsBeingStopped) {
  const HostId server = cluster_.servers[0].host().id();
  const auto miss_in_stall = [&] {
    cluster_.nodes[0].host().stall(server, Lane::kDemand);
    job_.read(0, {1, next_++}, kSecond + cluster_.world.now());
    wait(20 * kMillisecond);
    cluster_.nodes[0].host().release(server, Lane::kDemand);
    wait(80 * kMillisecond);
  };
  for (int round = 0; round < kRounds; ++round) fetch(kHoldUpNs, false);
  for (int stall = 0; stall < 10; ++stall) {
    miss_in_stall();
    EXPECT_LT(fetch(kHoldUpNs, true), kHoldUpNs / 2);
  }
}

TEST_F(LatePrefetch, IsSentOnceWhileTheBulkLaneIsPrompt) {
  for (int round = 0; round < kRounds; ++round) EXPECT_LT(fetch(0, true), 1.2 * kDelayNs);
  EXPECT_EQ(job_.stats().fetched_blocks, kRounds);
}

}  // namespace
}  // namespace ff::sim
