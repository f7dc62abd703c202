// An agent whose round trips and timeouts are a hundred times the usual, in simulated time.
#include <gtest/gtest.h>

#include "sim/replay/data.h"

namespace ff::sim {
namespace {

constexpr Nanos kDelayNs = kMillisecond;

class LongPath : public testing::Test, public JobPort {
 protected:
  LongPath() {
    job_.open(load_regions(cluster_, {{"table", kExtentBlocks, true, 0}}).front());
    wait(cluster_.options.timing.heartbeat_ns);
  }

  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    EXPECT_EQ(status, FF_OK);
  }
  void wait(Nanos duration_ns) { cluster_.world.run_until(cluster_.world.now() + duration_ns); }

  Cluster cluster_{ClusterOptions{
      .world = {.delay_ns = kDelayNs}, .servers = 2, .nodes = 1, .timing = Timing{}.slowed(100)}};
  Attachment job_{cluster_.nodes[0], 1, 256, FF_PREFETCH_OFF, *this};
};

TEST_F(LongPath, AFewMissesShowThatALatePrefetchIsWorthItsWait) {
  constexpr std::uint32_t kMisses = 3;
  for (std::uint32_t block = 0; block < kExtentBlocks; ++block) {
    if (block >= kMisses) job_.prefetch(std::array{BlockKey{1, block}}, PrefetchKind::kHint);
    wait(kDelayNs);
    job_.read(0, {1, block}, kSecond);
    wait(10 * kDelayNs);
  }
  // The first prefetch has to open its read link.
  EXPECT_LE(job_.stats().fetched_blocks, kExtentBlocks + 2);
}

}  // namespace
}  // namespace ff::sim
