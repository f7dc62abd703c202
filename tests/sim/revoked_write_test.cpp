// What becomes of writes that are under way when their job loses the right to make them.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

// Whether reading is revoked too.
class RevokedWrite : public testing::TestWithParam<bool> {
 protected:
  static RegionInfo granted(RegionInfo region) {
    region.grant = GrantSeen{0, true};
    return region;
  }
  void revoke() {
    cluster.control.edit([](ClusterMap& map) {
      map.tenant_horizon = 2;
      map.losses = {{.tenant = 1, .grants = 1}};
    });
    Agent& agent = job.attachment().agent();
    const Nanos now = cluster.nodes[0].host().clock();
    agent.on_message(kNoLink, Lane::kDemand, MapUpdate{cluster.control.map()}, now);
    agent.end_suspension(agent.suspensions().at(0), GetParam() ? FF_DENIED : FF_OK,
                         {.grant = GrantSeen{1, false}}, now);
  }

  ScriptedCluster cluster{{.servers = 2, .nodes = 2, .shards = 1}};
  const RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob job{cluster, 0, granted(region)};
  ScriptedJob owner{cluster, 1, region};
};

TEST_P(RevokedWrite, ThatWaitsInTheAgentIsNeverSent) {
  job.timeout_ns = 60 * kSecond;
  cluster.servers[0].host().set_paused(true);
  cluster.wait(2 * kSecond);
  const auto write = job.start_write({0}, {7});
  revoke();
  cluster.servers[0].host().set_paused(false);
  EXPECT_EQ(job.await(write).status, GetParam() ? FF_DENIED : FF_READ_ONLY);
  cluster.wait(2 * kSecond);
  EXPECT_EQ(owner.read(0), (ScriptedJob::Answer{FF_OK, {0}}));
}

TEST_P(RevokedWrite, ThatWasSentIsUnknownOnlyOnceNoServerWillApplyIt) {
  const auto write = job.start_write({0}, {7});
  revoke();
  EXPECT_FALSE(job.is_done(write)) << "it is still on the wire";
  EXPECT_EQ(job.await(write).status, FF_WRITE_UNKNOWN);
}

INSTANTIATE_TEST_SUITE_P(, RevokedWrite, testing::Bool());

}  // namespace
}  // namespace ff::sim
