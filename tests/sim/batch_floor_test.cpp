// What batches get of a node's link while single reads fill it.
#include <gtest/gtest.h>

#include "sim/replay/data.h"

namespace ff::sim {
namespace {

constexpr std::uint32_t kBlocks = 1 << 14;

// Keeps a number of reads under way, none of which hits.
class Reader : JobPort {
 public:
  Reader(NodeHost& node, TenantId tenant, const RegionInfo& region, std::size_t at_once)
      : job_(node, tenant, 512, FF_PREFETCH_OFF, *this), region_(region.id), at_once_(at_once) {
    job_.open(region);
  }

  void step() {
    for (; asked_ < ended_ + at_once_; ++asked_) {
      const auto block = static_cast<std::uint32_t>(asked_ * (kExtentBlocks + 1) % kBlocks);
      job_.read(asked_, {region_, block}, 10 * kSecond);
    }
  }

  std::size_t arrived = 0;

 private:
  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    ++ended_;
    arrived += status == FF_OK ? 1 : 0;
  }

  Attachment job_;
  RegionId region_;
  std::size_t at_once_;
  std::size_t asked_ = 0;
  std::size_t ended_ = 0;
};

// Two jobs of these tenants read batches, beside four tenants with eight single reads each.
double part_of_batches(TenantId first, TenantId second) {
  Cluster cluster({.servers = 3, .nodes = 1, .capacity_blocks = kBlocks, .link = {0.2}});
  const RegionInfo region = load_regions(cluster, {{"data", kBlocks, true}}).front();
  std::deque<Reader> readers;
  for (const TenantId tenant : {first, second}) {
    readers.emplace_back(cluster.nodes[0], tenant, region, 256);
  }
  for (const TenantId tenant : {3, 4, 5, 6}) {
    readers.emplace_back(cluster.nodes[0], tenant, region, 8);
  }
  for (const Nanos period : {500 * kMillisecond, kSecond}) {
    for (Reader& reader : readers) reader.arrived = 0;
    for (const Nanos end = cluster.world.now() + period; cluster.world.now() < end;) {
      for (Reader& reader : readers) reader.step();
      cluster.world.run_until(cluster.world.now() + 100 * kMicrosecond);
    }
  }
  std::size_t all = 0;
  for (const Reader& reader : readers) all += reader.arrived;
  EXPECT_GT(all * kWireBlockBytes * 8, 0.15e9) << "the link is not full";
  return static_cast<double>(readers[0].arrived + readers[1].arrived) / static_cast<double>(all);
}

TEST(BatchFloor, OneTenantsBatchesKeepAFifthOfANodesLink) {
  EXPECT_GT(part_of_batches(1, 1), 0.18);
}

TEST(BatchFloor, TwoTenantsBatchesKeepAFifthOfANodesLink) {
  EXPECT_GT(part_of_batches(1, 2), 0.18);
}

}  // namespace
}  // namespace ff::sim
