// Which copy of a sealed block an agent asks.
#include <gtest/gtest.h>

#include "sim/replay/data.h"

namespace ff::sim {
namespace {

class Routing : public testing::Test, public JobPort {
 protected:
  static constexpr TenantId kTenant = 1;

  Routing() {
    for (const RegionInfo& region :
         load_regions(cluster_, {{"on-0", 128, false, 0},
                                 {"on-1", 128, false, 1},
                                 {"sealed", 32 * kExtentBlocks, true, 0}})) {
      job_.open(region);
    }
    wait(10 * kMillisecond);
  }

  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    EXPECT_EQ(status, FF_OK);
  }
  void wait(Nanos duration_ns) { cluster_.world.run_until(cluster_.world.now() + duration_ns); }
  std::uint64_t demand_at(ServerId server) {
    return blocks_worth(
        cluster_.servers[server].server()->counters().tenants.at(kTenant).demand_bytes);
  }

  Cluster cluster_{{.servers = 2, .nodes = 1, .link = {.gbps = 1}, .single_reads = 64}};
  Attachment job_{cluster_.nodes[0], kTenant, 4096, FF_PREFETCH_OFF, *this};
};

TEST_F(Routing, PrefersACopyWherePrefetchesWaitToOneWhereDemandDoes) {
  std::vector<BlockKey> hints(64);
  for (std::uint32_t block = 0; block < 64; ++block) hints[block] = {2, block};
  job_.prefetch(hints, PrefetchKind::kHint);
  wait(4 * kMillisecond);
  for (std::uint32_t block = 0; block < 64; ++block) job_.read(block, {1, block}, kSecond);
  wait(4 * kMillisecond);

  const std::uint64_t before = demand_at(0);
  for (std::uint32_t extent = 0; extent < 32; ++extent) {
    job_.read(extent, {3, extent * kExtentBlocks}, kSecond);
    wait(100 * kMicrosecond);
  }
  EXPECT_EQ(demand_at(0), before);
  EXPECT_EQ(demand_at(1), 32);
}

}  // namespace
}  // namespace ff::sim
