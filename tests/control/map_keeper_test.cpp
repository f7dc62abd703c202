// A controller's proposal that is overtaken by maps which only follow the catalog.
#include "controller_daemon/map_keeper.h"

#include "admin/admin_client.h"
#include "base/pack.h"
#include "control/control_fixture.h"
#include "controller/maps.h"
#include "controller/transitions.h"

namespace ff {
namespace {

TEST(Renumbering, GivesWhatALaterProposalWouldHaveBeen) {
  ClusterMap map = first_map(7, entries(4), 0);
  map.epoch = 5;
  const std::vector<ServerEntry> others = entries(4);
  const auto empty = [&](ServerId id) {
    News::Join join{others[id]};
    join.entry.incarnation += 100;
    return join;
  };
  for (const News& news : {News{.up = {{0, false}}}, News{.up = {{0, true}}},
                           News{.joins = {{1, empty(1)}, {2, empty(2)}}}}) {
    ClusterMap later = map;
    later.epoch += 3;
    const ClusterMap next = repair(map, news);
    EXPECT_EQ(renumbered(next, later.epoch + 1), repair(later, news));
    map = next;
  }
}

using MapKeeperTest = ControlTest;

TIMED_SUITE(MapKeeperTest);

TEST_F(MapKeeperTest, RevocationsDoNotVoidAProposalAndAChangeOfServersDoes) {
  up();
  store("first", 100);
  ASSERT_EQ(ff_delete(attach().get(), "first"), FF_OK);
  store("data", 100);
  ClusterConfig config = patient(cluster->config());
  const ScratchDirectory elsewhere;
  config.directory = elsewhere.path();
  Ledger ledger(config, 0, [](const MapPtr& /*map*/) {});
  ledger.heard(RollbackCheck::Marks{});
  const auto stored = [&] {
    MapPtr map;
    ledger.update([&](const Ledger::State& state, Edit& /*edit*/) { map = state.map; });
    return map;
  };
  const auto set_draining = [](const ClusterMap& map, ServerId id) {
    auto next = std::make_shared<ClusterMap>(map);
    ++next->epoch;
    next->servers[id].draining = true;
    return next;
  };
  cluster->kill(Role::kController, 0);
  MapPtr base;
  ledger.update_before_roll_call(
      [&](const Ledger::State& state, Edit& /*edit*/) { base = state.map; });
  for (const ServerId id : {0, 1, 2}) {
    ledger.heard(
        Heartbeat{.server = id, .entry = base->servers[id], .cluster_id = base->cluster_id});
  }
  MapKeeper keeper(ledger, config.timing);
  ledger.update([](const Ledger::State& state, Edit& edit) {
    state.catalog.remove(state.catalog.resolve_own(1, "data"), edit);
    TenantRecord tenant = state.catalog.tenant(1);
    ++tenant.lost_grants;
    Catalog::update_tenant(tenant, edit);
  });
  keeper.reflect_catalog();
  ASSERT_GT(stored()->epoch, base->epoch);

  keeper.propose(set_draining(*base, 1));
  keeper.start();
  EXPECT_TRUE(wait_until(kPatience / 3, [&] { return stored()->servers[1].draining; }));
  EXPECT_EQ(stored()->deletions, 2);
  ledger.peek([&](const Ledger::State& state) {
    EXPECT_FALSE(state.stored_map.has_same_servers_as(base->epoch));
  });
}

TEST_F(MapKeeperTest, ACommitChangesARegionOnceAtMost) {
  up();
  store("data", 100);
  const auto renaming = [&](const std::string& from, const std::string& to) {
    return Json{{"renaming", pack(Renaming{{1, from, 1}, to, false, to.size()})}};
  };
  ControllerClient(cluster->config())
      .change("/region/rename",
              {{"each", {renaming("data", "between"), renaming("between", "final")}}});
  EXPECT_THAT(EtcdClient(patient(cluster->config())).read({{kLogPrefix, "~m"}}),
              testing::Contains(testing::Pair(testing::_, testing::HasSubstr("between"))));
}

}  // namespace
}  // namespace ff
