// A write of many blocks, of which only some could be sent.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim/batches.h"
#include "sim/cluster.h"

namespace ff::sim {
namespace {

class PartialWrite : public testing::Test, public JobPort {
 protected:
  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    status_ = status;
  }
  void wait() { cluster_.world.run_until(cluster_.world.now() + 10 * kMillisecond); }

  Cluster cluster_{{.servers = 3, .nodes = 1}};
  Attachment job_{cluster_.nodes[0], 1, 8, FF_PREFETCH_OFF, *this};
  Batches batches_;
  ff_status status_ = FF_PENDING;
};

TEST_F(PartialWrite, IsUnknownWhenItsJobLeaves) {
  constexpr std::uint32_t kBlocks = 64 * kExtentBlocks;
  cluster_.nodes[0].host().stall(cluster_.servers[2].host().id(), Lane::kDemand);  // No lease.
  const RegionId region = cluster_.create_region();
  job_.open({.id = region, .size_bytes = std::uint64_t{kBlocks} * kBlockBytes, .writable = true});
  wait();
  const ShortBlock data{};
  std::vector<std::byte> patches;
  for (std::uint32_t block = 0; block < kBlocks; block += kExtentBlocks) {
    append_patch(patches, block, 0, data, checksum({region, block}, data));
  }
  batches_.write(job_, {}, std::array{Section{{.region = region, .wants_cache = 1}, patches}},
                 cluster_.world.now());
  wait();
  ASSERT_EQ(status_, FF_PENDING);
  job_.agent().close(job_.job(), region, cluster_.world.now());
  EXPECT_EQ(status_, FF_WRITE_UNKNOWN);
}

}  // namespace
}  // namespace ff::sim
