// A large cluster whose controller is behind a narrow link.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr ServerId kManyServers = 48;
constexpr ServerId kMostOfThem = 40;

class ControlTraffic : public testing::Test {
 protected:
  static ClusterOptions large_cluster() {
    return {.world = {.delay_ns = 2 * kMillisecond},
            .servers = kManyServers,
            .nodes = 48,
            .controller_gbps = 0.1};
  }

  // Each takes 12 bytes.
  void change_weights(TenantId tenants) {
    weight_ += 1;
    cluster.control.edit([&](ClusterMap& map) {
      map.weights.clear();
      for (TenantId id = 1; id <= tenants; ++id) map.weights.push_back({id, weight_});
    });
  }
  void set_heard(ServerId id, bool is_heard) {
    Host& controller = cluster.control.host(0);
    const HostId from = cluster.servers[id].host().id();
    is_heard ? controller.release(from, Lane::kDemand) : controller.stall(from, Lane::kDemand);
  }
  void set_most_heard(bool are_heard) {
    for (ServerId id = 0; id < kMostOfThem; ++id) set_heard(id, are_heard);
  }
  std::ptrdiff_t servers_up() {
    return std::ranges::count(cluster.map().servers, true, &ServerEntry::up);
  }
  bool all_have(Epoch epoch) {
    return std::ranges::all_of(cluster.nodes, [&](const NodeHost& node) {
      return !node.host().is_running() || node.leases()->routes.epoch() >= epoch;
    });
  }
  // From a server's death until every running node knows of it.
  Nanos failover_ns(ServerId id) {
    const Nanos start = cluster.world.now();
    cluster.servers[id].stop(/*host_stays_up=*/true);
    EXPECT_TRUE(cluster.await([&] { return !cluster.map().servers[id].up; }));
    EXPECT_TRUE(cluster.await([this, epoch = cluster.map().epoch] { return all_have(epoch); }));
    return cluster.world.now() - start;
  }
  std::uint64_t sent_bytes() {
    const auto& bytes = cluster.control.host(0).traffic().bytes;
    return std::reduce(bytes.begin(), bytes.end());
  }

  ScriptedCluster cluster{large_cluster()};

 private:
  double weight_ = 1.5;
};

TEST_F(ControlTraffic, AFailoverDoesNotWaitBehindEarlierMaps) {
  const std::uint64_t before = sent_bytes();
  for (int map = 0; map < 40; ++map) {
    change_weights(1);
    cluster.wait(50 * kMillisecond);
  }
  EXPECT_LT(sent_bytes() - before, 2 << 20);
  EXPECT_LT(failover_ns(7), 100 * kMillisecond);
}

TEST_F(ControlTraffic, AFailoverDoesNotWaitBehindMoreChangesThanTheLinkCarries) {
  for (int map = 0; map < 40; ++map) {
    change_weights(3000);  // The link needs 0.3 s for each.
    cluster.wait(50 * kMillisecond);
  }
  EXPECT_LT(failover_ns(7), 500 * kMillisecond);
  EXPECT_EQ(servers_up(), kManyServers - 1);
}

TEST_F(ControlTraffic, APermitDoesNotWaitForEveryonesMaps) {
  change_weights(20000);  // 1.8 s.
  const Epoch epoch = cluster.map().epoch;
  const LeaseTable& first = *cluster.nodes[0].leases();
  const auto has_it = [&](const NodeHost& node) { return node.leases()->routes.epoch() == epoch; };
  ASSERT_TRUE(cluster.await([&] { return has_it(cluster.nodes[0]); }));
  const Nanos permit_end = first.permit_end();
  cluster.wait(150 * kMillisecond);
  EXPECT_GT(first.permit_end(), permit_end);
  EXPECT_FALSE(all_have(epoch));
}

TEST_F(ControlTraffic, APausedDaemonIsSentLittleAndThenTheNewest) {
  for (NodeHost& node : cluster.nodes) node.host().set_paused(true);
  const auto& sent = cluster.control.host(0).traffic().messages[Message(MapDelta{}).index()];
  const std::uint64_t before = sent;
  constexpr int kMaps = 20;
  for (int map = 0; map < kMaps; ++map) {
    change_weights(1000);
    cluster.wait(200 * kMillisecond);
  }
  EXPECT_LE(sent - before, kMaps * kManyServers + 2 * cluster.nodes.size());
  for (NodeHost& node : cluster.nodes) node.host().set_paused(false);
  cluster.wait(200 * kMillisecond);
  EXPECT_TRUE(all_have(cluster.map().epoch));
}

TEST_F(ControlTraffic, SilentDaemonsHoldUpNoOthers) {
  for (NodeId id = 0; id < kMostOfThem; ++id) cluster.nodes[id].host().set_paused(true);
  change_weights(6000);
  cluster.wait(kSecond);
  EXPECT_TRUE(all_have(cluster.map().epoch));
}

// The controller sees a weight before it has changed and after it has changed back.
TEST_F(ControlTraffic, ADaemonWhoseMapTheControllerNeverSawGetsTheWhole) {
  change_weights(1);
  cluster.wait(kSecond);
  const auto weights = cluster.map().weights;
  cluster.control.cut_from_store(0, true);
  change_weights(1);
  Agent& agent = *cluster.nodes[0].agent();
  agent.on_message(kNoLink, Lane::kDemand, MapUpdate{cluster.control.map()},
                   cluster.nodes[0].host().clock());
  cluster.control.edit([&](ClusterMap& map) { map.weights = weights; });
  cluster.control.cut_from_store(0, false);
  cluster.wait(100 * kMillisecond);
  EXPECT_TRUE(*agent.map() == cluster.map());
}

TEST_F(ControlTraffic, ServersThatAgentsHearAreNotAllTakenForDead) {
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, 1));
  const Epoch epoch = cluster.map().epoch;
  set_most_heard(false);
  cluster.wait(10 * kSecond);
  EXPECT_EQ(job.write(0, {1}), FF_OK);
  set_most_heard(true);
  cluster.wait(5 * kSecond);
  EXPECT_EQ(cluster.map().epoch, epoch);
}

TEST_F(ControlTraffic, ServersThatAreHeardOnlyInTurnsAreNotTakenForDead) {
  const Epoch epoch = cluster.map().epoch;
  for (ServerId id = 0; id < kManyServers; ++id) set_heard(id, false);
  for (ServerId turn = 0; turn < 2 * kManyServers; ++turn) {
    set_heard(turn % kManyServers, true);
    cluster.wait(100 * kMillisecond);
    set_heard(turn % kManyServers, false);
  }
  EXPECT_EQ(cluster.map().epoch, epoch);
}

TEST_F(ControlTraffic, ANodeThatMissesManyServersGetsNoneTakenOut) {
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, 1));
  const Epoch epoch = cluster.map().epoch;
  for (ServerId id = 0; id < 8; ++id)
    set_cut(cluster.nodes[0].host(), cluster.servers[id].host(), true);
  cluster.wait(5 * kSecond);
  EXPECT_EQ(cluster.map().epoch, epoch);
}

TEST_F(ControlTraffic, AControllerThatTookMostForDeadRecoversByItself) {
  set_most_heard(false);
  ASSERT_TRUE(cluster.await([&] { return servers_up() == kManyServers - kMostOfThem; }));
  cluster.wait(5 * kSecond);
  const Epoch epoch = cluster.map().epoch;
  set_most_heard(true);
  cluster.wait(5 * kSecond);
  EXPECT_EQ(servers_up(), kManyServers);
  EXPECT_TRUE(cluster.is_whole());
  EXPECT_TRUE(all_have(cluster.map().epoch));
  EXPECT_LT(cluster.map().epoch - epoch, 30);
}

// Three groups have a slow server, and one of them has two. Each of the four now and then falls
// silent for long enough to be suspected.
TEST(ControlOnNoisyMachines, SlowServersStayOutAndHealthChecksTakeLittleOfTheLink) {
  ScriptedCluster cluster({.servers = 32, .nodes = 1, .link = {.gbps = 1}});
  const std::array<ServerId, 4> slow{0, 1, 2, 6};
  ASSERT_EQ(cluster.map().servers[2].group, cluster.map().servers[6].group);
  std::map<ServerId, int> returns;
  const auto stall = [&](int times) {
    for (int turn = 0; turn < times; ++turn) {
      for (const ServerId id : slow) cluster.servers[id].host().set_paused(true);
      cluster.wait(100 * kMillisecond);
      for (const ServerId id : slow)
        cluster.servers[id].host().set_paused(turn / 4 % 16 == id && turn % 4 != 3);
      cluster.wait(20 * kMillisecond);
    }
  };
  stall(200);
  cluster.on_map = [&](const ClusterMap* old, const ClusterMap& next, Nanos /*now*/) {
    for (const ServerId id : slow)
      returns[id] += !old->servers[id].up && next.servers[id].up ? 1 : 0;
  };
  const auto& sent = cluster.control.host(0).traffic().bytes[Message(HealthCheck{}).index()];
  const std::uint64_t before = sent;
  stall(200);
  EXPECT_FALSE(cluster.map().servers[0].up || cluster.map().servers[1].up);
  EXPECT_NE(cluster.map().servers[2].up, cluster.map().servers[6].up);
  EXPECT_EQ(returns[0] + returns[1] + std::min(returns[2], returns[6]), 0);
  EXPECT_LT(sent - before, 24 * 125'000'000ULL / 30);
}

}  // namespace
}  // namespace ff::sim
