#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

bool has_leases_after_a_seal(int other_handles) {
  ScriptedCluster cluster({});
  RegionInfo region = ScriptedJob::shared_region(cluster, 4);
  region.kind = RegionKind::kSealed;
  ScriptedJob program(cluster, 0, region);
  Attachment& job = program.attachment();
  for (int count = 0; count < other_handles; ++count) job.open(region);
  Host& host = cluster.nodes[0].host();
  job.agent().update(job.job(), as_published(region, 1), host.clock());
  cluster.wait(5 * kSecond);
  return job.leases().route(0, host.clock()).server != kNoServer;
}

TEST(Seal, EndsItsRegionsLeasesOnlyIfNoOtherHandleReadsUnderThem) {
  EXPECT_FALSE(has_leases_after_a_seal(0));
  EXPECT_TRUE(has_leases_after_a_seal(1));
}

}  // namespace
}  // namespace ff::sim
