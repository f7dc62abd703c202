#include "agent/permit_keeper.h"

#include <gtest/gtest.h>

#include "agent/agent.h"
#include "protocol/permit.h"
#include "stub_host.h"

namespace ff {
namespace {

MapPtr map_of(Epoch epoch) {
  return std::make_shared<ClusterMap>(ClusterMap{.cluster_id = 3,
                                                 .epoch = epoch,
                                                 .servers = {{.incarnation = 11}},
                                                 .shards = {{.primary = 0}},
                                                 .terms = {{1, 7}},
                                                 .voters = {11, 12, 13}});
}

class PermitTest : public testing::Test, public StubHost {
 protected:
  PermitTest() { maps.adopt(map_of(5)); }

  void send(LinkId /*link*/, Lane /*lane*/, const Message& message) override {
    if (const auto* query = std::get_if<MapQuery>(&message)) heartbeat = *query;
  }
  Nanos enter() override { return 0; }
  void leave() override {}

  MapFollower maps{*this, {}, kMillisecond};
  const std::unique_ptr<LeaseTable> leases = std::make_unique<LeaseTable>();
  PermitKeeper keeper{0, maps, *leases};
  MapQuery heartbeat;
};

TEST_F(PermitTest, RunsFromTheOldestOfTheVotesThatItNeeds) {
  keeper.on_lease(11, 10 * kSecond, 10 * kSecond);
  keeper.on_lease(99, 11 * kSecond, 11 * kSecond);
  EXPECT_FALSE(leases->has_permit(11 * kSecond));
  keeper.on_lease(13, 12 * kSecond, 12 * kSecond);
  EXPECT_EQ(leases->permit_end(), 10 * kSecond + kPermitTermNs);
}

TEST_F(PermitTest, CountsOnlyFromAControllerWhoseMapLeadsToTheAgents) {
  keeper.on_permit({kSecond, kSecond, 3, 6, 7});
  keeper.on_permit({kSecond, kSecond, 3, 4, 8});
  keeper.on_permit({kSecond, kSecond, 2, 5, 7});
  EXPECT_FALSE(leases->has_permit(kSecond));
  keeper.on_permit({kSecond, kSecond, 3, 4, 7});
  EXPECT_EQ(leases->permit_end(), 2 * kSecond);
}

TEST_F(PermitTest, ANodeConfirmsTheMapThatItHas) {
  Agent agent({.id = 2, .controllers = {"c"}}, *this, *leases);
  agent.on_message(kOnlyLink, Lane::kDemand, MapUpdate{map_of(6)}, kSecond);
  agent.advance(Lane::kDemand, kSecond);
  EXPECT_EQ(heartbeat.node, 2);
  EXPECT_EQ(heartbeat.enforced, 6);
}

}  // namespace
}  // namespace ff
