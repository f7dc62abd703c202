#include "controller/enforcement.h"

#include <gtest/gtest.h>

#include "controller/maps.h"
#include "protocol/permit.h"

namespace ff {
namespace {

// Three servers, and nodes 4 and 5.
class EnforcementTest : public testing::Test {
 protected:
  EnforcementTest() { commit(first_map(1, entries(3), 0)); }

  // With what the controller adds to it.
  void commit(ClusterMap next) {
    next.epoch = map.epoch + 1;
    next.terms = {{1, kTerm}};
    store(enforcement.amend(std::make_shared<ClusterMap>(next), reading(), now));
  }
  // Whether the controller makes a map of its own accord.
  bool amends() {
    const MapPtr next = enforcement.amend(nullptr, reading(), now);
    if (next) store(next);
    return next != nullptr;
  }
  void store(const MapPtr& next) {
    map = *next;
    enforcement.on_map(next);
  }
  [[nodiscard]] StoreReading reading() const { return {now, map.epoch, nodes}; }

  void hear_servers(std::initializer_list<ServerId> ids) {
    for (const ServerId id : ids) {
      enforcement.heard(Heartbeat{.entry = map.servers[id], .map_epoch = map.epoch}, now);
    }
  }
  void hear_node(NodeId node, std::uint64_t term = kTerm) {
    enforcement.heard(MapQuery{map.epoch, node, map.epoch, term}, reading(), now);
  }
  [[nodiscard]] Nanos in_force_at() const {
    return enforcement.reach(map.epoch, nodes, now).in_force_at;
  }

  static constexpr std::uint64_t kTerm = 77;
  std::vector<NodeId> nodes{4, 5};
  Nanos now = 100 * kSecond;
  ClusterMap map;
  Enforcement enforcement{Timing{}};
};

TEST_F(EnforcementTest, AMapIsInForceOnceAllNodesHaveItOrAPermitAfterMostVoters) {
  hear_node(4);
  hear_servers({0});
  EXPECT_EQ(in_force_at(), kNever);
  hear_servers({2});
  EXPECT_EQ(in_force_at(), now + kPermitNs);
  hear_node(5, kTerm + 1);
  EXPECT_EQ(in_force_at(), now + kPermitNs) << "that map is from before a restore";
  hear_node(5);
  EXPECT_EQ(in_force_at(), now);
}

TEST_F(EnforcementTest, APermitRunsFromTheLastReadOfTheStore) {
  const StoreReading read = reading();
  const auto permit = enforcement.heard(MapQuery{.sent_at = 9}, read, now + kSecond);
  EXPECT_EQ(permit.value().asked_at, 9);
  EXPECT_EQ(permit.value().lasts_ns, kPermitTermNs - kSecond);
  EXPECT_FALSE(enforcement.heard(MapQuery{}, read, now + kPermitTermNs));
  EXPECT_FALSE(enforcement.heard(MapQuery{}, StoreReading{}, now));
}

TEST_F(EnforcementTest, AServerThatIsDownKeepsItsVoteEvenIfItIsForgotten) {
  ClusterMap next = map;
  next.servers[0].up = next.servers[1].up = false;
  commit(next);
  hear_servers({2});
  EXPECT_EQ(in_force_at(), kNever);
  next = map;
  next.servers[0].forgotten = next.servers[1].forgotten = true;
  store(std::make_shared<ClusterMap>(next));
  ASSERT_TRUE(amends());
  hear_servers({2});
  EXPECT_EQ(in_force_at(), kNever);
  for (const NodeId node : nodes) hear_node(node);
  ASSERT_TRUE(amends());
  hear_servers({2});
  EXPECT_EQ(in_force_at(), now + kPermitNs);
}

TEST_F(EnforcementTest, TheVotersFromBeforeADrainCountUntilMostOfThemKnow) {
  ClusterMap next = map;
  next.servers[0].draining = next.servers[1].draining = true;
  commit(next);
  hear_servers({2});
  EXPECT_EQ(in_force_at(), kNever);
  EXPECT_FALSE(amends());
  hear_servers({0});
  ASSERT_TRUE(amends());
  hear_servers({2});
  EXPECT_EQ(in_force_at(), now + kPermitNs);
}

TEST_F(EnforcementTest, ARestartInTheSameFolderChangesNoSet) {
  ClusterMap next = map;
  for (ServerEntry& server : next.servers) {
    server.incarnation += 10;
    server.came_empty = true;
    enforcement.heard(Heartbeat{.entry = server, .disk = {.crashed = {server.incarnation - 10}}},
                      now);
  }
  commit(next);
  EXPECT_EQ(map.voters, (Voters{110, 111, 112}));
  EXPECT_TRUE(map.past_voters.empty());
}

TEST_F(EnforcementTest, AControllerThatHearsFewServersTakesNoNodeForAbsent) {
  for (const Nanos end = now + 2 * Enforcement::kAbsentAfterNs; now < end; now += kSecond / 10) {
    hear_servers({0});
    ASSERT_FALSE(amends());
  }
}

TEST_F(EnforcementTest, AnAgentThatStartsLongAfterTheLastOneEndedIsNotAbsent) {
  hear_node(5);
  nodes = {4};
  for (const Nanos end = now + 2 * Enforcement::kAbsentAfterNs; now < end; now += kSecond / 10) {
    hear_servers({0, 1});
    hear_node(4);
    ASSERT_FALSE(amends());
  }
  nodes = {4, 5};
  EXPECT_FALSE(amends());
}

}  // namespace
}  // namespace ff
