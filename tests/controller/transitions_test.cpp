#include <gmock/gmock.h>

#include <set>

#include "controller/invariants.h"
#include "controller/maps.h"
#include "controller/room.h"

namespace ff {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Follows one shard, which starts with primary 0 and backup 1.
class ShardTest : public testing::Test {
 protected:
  void start(std::size_t servers) { map = first_map(7, entries(servers), 1); }
  void SetUp() override { start(3); }

  void apply(const News& news) {
    map = repair(map, news, reports);
    // A backup on the primary's own host is named only in the second map.
    const bool lacks_a_copy = shard().backup == kNoServer || !map.servers[shard().backup].up ||
                              !map.servers[shard().primary].up;
    if (lacks_a_copy && !map.servers[0].host.empty()) map = repair(map, {}, reports);
    ASSERT_TRUE(map.is_well_formed());
    ASSERT_EQ(repair(map, {}, reports), map) << "a second repair found more to do";
    applied_in = map.epoch;
    map = repair(map, every_server_confirmed(map), reports);
  }
  void suspect(ServerId server) { apply({.up = {{server, false}}}); }
  void hear(ServerId server) { apply({.up = {{server, true}}}); }
  void fill() { apply(every_fill_done(map)); }
  News::Join restart(ServerId server, bool with_data) {
    ServerEntry entry = map.servers[server];
    entry.incarnation += 1000;
    return {entry, with_data ? map.servers[server].incarnation : 0};
  }
  void lose(ServerId server) { apply({.joins = {{server, restart(server, false)}}}); }
  bool outlasts_any_host() {
    std::map<std::string, News> losses;
    for (std::size_t id = 0; id < map.servers.size(); ++id) {
      losses[map.servers[id].host].joins[id] = restart(id, false);
    }
    return std::ranges::all_of(losses, [&](const auto& loss) {
      return repair(map, loss.second, reports).shards[0].reset_epoch == 0;
    });
  }

  [[nodiscard]] const ShardConfig& shard() const { return map.shards[0]; }
  // Such as "0, filling 2".
  [[nodiscard]] std::string roles() const {
    if (shard().backup == kNoServer) return std::to_string(shard().primary) + " alone";
    const char* state = shard().merging ? "merging " : shard().filling ? "filling " : "";
    return std::to_string(shard().primary) + ", " + state + std::to_string(shard().backup);
  }

  ClusterMap map;
  Holdings reports{4};
  Epoch applied_in = 0;  // The last news, before its servers were confirmed.
};

TEST_F(ShardTest, TheBackupTakesOverAndTheOldPrimaryIsKeptUntilTheFillEnds) {
  suspect(0);
  EXPECT_EQ(roles(), "1, filling 2");
  EXPECT_THAT(shard().bases, ElementsAre(0));
  EXPECT_EQ(shard().epoch, 2);
  fill();
  EXPECT_EQ(roles(), "1, 2");
  EXPECT_THAT(shard().bases, IsEmpty());
  EXPECT_EQ(shard().epoch, 2);
}

TEST_F(ShardTest, AFillOfAnOlderEpochCountsForNothing) {
  suspect(1);
  apply({.filled = {{0, 1}}});
  EXPECT_EQ(roles(), "0, filling 2");
}

TEST_F(ShardTest, AGoneCopyNeverBecomesABase) {
  lose(0);
  EXPECT_EQ(shard().primary, 1);
  EXPECT_TRUE(shard().filling);
  EXPECT_THAT(shard().bases, IsEmpty());
}

TEST_F(ShardTest, APauseAndThenACrashEndInAMerge) {
  suspect(1);
  lose(0);
  hear(1);
  EXPECT_EQ(roles(), "0, merging 2") << "an empty primary must not count as being back";
  fill();
  EXPECT_EQ(shard().primary, 2);
  EXPECT_THAT(shard().bases, IsEmpty());
}

TEST_F(ShardTest, AMergeIsCalledOffWhenThePrimaryIsBack) {
  suspect(1);
  suspect(0);
  EXPECT_EQ(roles(), "0, merging 2");
  hear(0);
  EXPECT_EQ(roles(), "0, filling 2");
  EXPECT_EQ(shard().epoch, applied_in);
}

TEST_F(ShardTest, EverySuspectedFillerJoinsTheBasesAndOneLossEmptiesThem) {
  start(4);
  suspect(1);
  const ServerId filler = shard().backup;
  suspect(filler);
  EXPECT_THAT(shard().bases, ElementsAre(1, filler));
  lose(filler);
  EXPECT_THAT(shard().bases, IsEmpty());
}

TEST_F(ShardTest, TheLastFullCopyIsWaitedForAndItsLossIsRecorded) {
  lose(1);
  suspect(0);
  EXPECT_EQ(shard().primary, 0);
  EXPECT_FALSE(shard().merging);
  EXPECT_EQ(shard().reset_epoch, 0);
  lose(0);
  EXPECT_EQ(shard().reset_epoch, applied_in);
  EXPECT_GT(shard().lost_below, 1'000'000);
}

TEST_F(ShardTest, AGoneCopysSaveCountsUntilTheOtherIsUpAgain) {
  const std::array first{map.servers[0].incarnation, map.servers[1].incarnation};
  apply({.up = {{0, false}, {1, false}}});
  lose(0);
  const ClusterMap halfway = map;
  lose(1);
  EXPECT_THAT(shard().eras.at(0).successors, ElementsAre(first[0], first[1]));

  map = halfway;
  hear(1);
  lose(1);
  EXPECT_THAT(shard().eras.at(0).successors, ElementsAre(first[1]));
}

TEST_F(ShardTest, AGoneCopysSaveCountsWhileTheOtherIsSilentAndNotYetSuspected) {
  const std::uint64_t first = map.servers[0].incarnation;
  map = repair(map, {.joins = {{0, restart(0, false)}}, .silent = {1}});
  EXPECT_THAT(shard().eras.at(0).successors, ElementsAre(first));
  map = repair(map, {});
  EXPECT_THAT(shard().eras, IsEmpty());
}

TEST_F(ShardTest, ABasesSaveCountsOnlyIfThePrimaryHadNoBackupToWriteWith) {
  for (const std::size_t servers : {2, 3}) {
    start(servers);
    const std::uint64_t base = map.servers[0].incarnation;
    suspect(0);
    if (servers == 3) lose(2);
    apply({.up = {{1, false}}});
    lose(0);
    lose(1);
    EXPECT_EQ(std::ranges::count(shard().eras.at(0).successors, base), servers == 2 ? 1 : 0);
  }
}

TEST_F(ShardTest, TheSaveOfALoneBaseCountsWhateverHasBecomeOfThePrimary) {
  for (const bool keeps_its_data : {false, true}) {
    start(2);
    const std::uint64_t base = map.servers[0].incarnation;
    suspect(0);
    apply({.joins = {{1, restart(1, keeps_its_data)}}});
    if (keeps_its_data) apply({.up = {{1, false}}});
    lose(0);
    if (keeps_its_data) lose(1);
    EXPECT_THAT(shard().eras.at(0).successors, testing::Contains(base)) << keeps_its_data;
  }
}

TEST_F(ShardTest, AStandInThatSavedNoBlockTakesNoOtherBaseWithIt) {
  for (const bool is_merging : {false, true}) {
    start(3);
    suspect(0);
    suspect(2);
    ASSERT_THAT(shard().bases, ElementsAre(0, 2));
    is_merging ? lose(1) : suspect(1);
    const ClusterMap before = map;
    apply({.joins = {{2, restart(2, false)}}, .saved_shards = {{2, {}}}});
    EXPECT_THAT(shard().bases, ElementsAre(0));
    EXPECT_TRUE(shard().solo);
    EXPECT_GT(shard().epoch, before.shards[0].epoch);
    map = before;
    apply({.joins = {{2, restart(2, false)}}, .saved_shards = {{2, {0}}}});
    EXPECT_THAT(shard().bases, IsEmpty());
  }
}

TEST_F(ShardTest, AHostThatDiedUnnoticedIsGivenNoSecondCopy) {
  std::vector<ServerEntry> servers = entries(3);
  for (const ServerId id : {0, 1, 2}) servers[id].host = id < 2 ? "dead" : "saved";
  map = first_map(7, servers, 1);
  map = repair(map, {.up = {{2, false}}});
  map = repair(map, {.behind = {0, 1}});
  EXPECT_FALSE(shard().has_role(0) && shard().has_role(1)) << roles();
  const ShardConfig later = repair(map, {}).shards[0];
  EXPECT_TRUE(later.has_role(0) && later.has_role(1)) << "once it has shown that it lives";
  apply({.joins = {{0, restart(0, false)}, {1, restart(1, false)}, {2, restart(2, true)}}});
  EXPECT_EQ(shard().reset_epoch, 0);
}

TEST_F(ShardTest, ADrainingServerOfARackThatDiedUnnoticedIsGivenNoSecondCopy) {
  start(4);
  for (const ServerId id : {0, 1, 2, 3}) {
    map.servers[id].rack = id == 1 ? "saved" : "dead";
    map.servers[id].host = std::to_string(id % 3);
  }
  map.shards.push_back({.epoch = map.epoch, .primary = 2, .backup = 1});
  map.servers[2].draining = true;
  map = repair(map, {.up = {{1, false}}});
  map = repair(map, {.behind = {0, 2, 3}});
  EXPECT_FALSE(shard().has_role(2) || shard().has_role(3)) << roles();
  EXPECT_EQ(repair(map, {.behind = {3}}).shards[0].backup, 2) << "once it has shown that it lives";
}

// The shard is on 0 and 1, and server 2 is on 0's host.
class TwoHosts : public ShardTest {
 protected:
  void start_with_primary(ServerId primary) {
    start(3);
    for (const ServerId id : {0, 1, 2}) map.servers[id].host = std::to_string(id % 2);
    map.shards[0].primary = primary;
    map.shards[0].backup = 1 - primary;
  }
};

TEST_F(TwoHosts, AServerThatIsBackMakesUpForADeathInItsAbsence) {
  for (const ServerId primary : {0, 1}) {
    start_with_primary(primary);
    map = repair(repair(repair(map, {.up = {{1, false}}}), {.behind = {2}}), {});
    suspect(0);
    apply({.joins = {{1, restart(1, true)}}});
    EXPECT_TRUE(shard().merging) << roles();
  }
}

TEST_F(TwoHosts, TheSaveOfTheLastCopyCounts) {
  for (const ServerId primary : {0, 1}) {
    start_with_primary(primary);
    const std::uint64_t saved = map.servers[1].incarnation;
    map = repair(repair(map, {.up = {{1, false}}}), {});
    suspect(0);
    apply({.joins = {{1, restart(1, false)}}, .reported = {{2, map.epoch}}});
    lose(0);
    EXPECT_THAT(shard().eras.at(0).successors, testing::Contains(saved));
  }
}

TEST_F(TwoHosts, NoShardWaitsForTheProofOfASilentServer) {
  start_with_primary(1);
  map = repair(map, {.up = {{1, false}}, .silent = {2}, .behind = {2}});
  EXPECT_EQ(roles(), "0 alone");
}

// The shard is on 0 and 1. Server 3 is the other one of 1's rack, and 1 is drained.
class DrainAmongRacks : public ShardTest {
 protected:
  void SetUp() override {
    start(4);
    for (const ServerId id : {0, 1, 2, 3}) map.servers[id].rack = std::to_string(id % 2);
    ASSERT_EQ(roles(), "0, 1");
    map.servers[1].draining = true;
  }
};

TEST_F(DrainAmongRacks, IsUndoneIfTheTargetGoesDown) {
  map = rebalance(map);
  ASSERT_EQ(roles(), "0, filling 3");
  map = repair(repair(map, {.up = {{3, false}}}), {});
  fill();
  EXPECT_EQ(roles(), "0, 1");
  EXPECT_EQ(rebalance(map), map);
}

TEST_F(DrainAmongRacks, LeavesItsServerToStandInForTheOtherOfItsRack) {
  map.shards.push_back({.epoch = map.epoch, .primary = 0, .backup = 3});
  map = repair(repair(map, {.up = {{3, false}}}), {});
  EXPECT_EQ(map.shards[1].backup, 1);
}

TEST_F(DrainAmongRacks, WaitsWhileTheTargetHasNoRoom) {
  reports[0] = reports[1] = {{.shard = 0, .blocks = 100}};
  map.servers[3].capacity_blocks = 99;
  EXPECT_EQ(rebalance(map, reports), map);
  map.servers[3].capacity_blocks = 1000;
  map = rebalance(map, reports);
  EXPECT_EQ(roles(), "0, filling 3");
}

TEST_F(ShardTest, APrimaryThatServedAloneIsNotMergedAwayWhileItMayLive) {
  start(2);
  suspect(1);
  EXPECT_EQ(roles(), "0 alone");
  apply({.up = {{0, false}, {1, true}}});
  EXPECT_EQ(roles(), "0, filling 1");
  lose(0);
  EXPECT_EQ(roles(), "0, merging 1");
}

TEST_F(ShardTest, TwoSuspectsKeepTheirRolesAndResumeUnderANewEpoch) {
  apply({.up = {{0, false}, {1, false}}});
  EXPECT_EQ(roles(), "0, 1");
  apply({.joins = {{0, restart(0, true)}, {1, restart(1, true)}}});
  EXPECT_EQ(roles(), "0, 1");
  EXPECT_EQ(shard().epoch, applied_in);
}

TEST_F(ShardTest, AServerThatIsBackGetsNoCopyUntilItHasSeenThatItIs) {
  start(2);
  suspect(1);
  const ClusterMap alone = map;
  for (const News& back : {News{.up = {{1, true}}}, News{.joins = {{1, restart(1, false)}}}}) {
    map = repair(alone, back);
    EXPECT_EQ(roles(), "0 alone");
    map = repair(map, {.confirmed = {1}});
    EXPECT_EQ(roles(), "0, filling 1");
  }
}

// Each layout of four servers on hosts, after each series of three short pauses.
TEST_F(ShardTest, ThatCountsAsSafeOutlastsTheLossOfAnyHost) {
  constexpr int kServers = 4;
  const auto digit = [](int number, int place) { return number >> (2 * place) & 3; };
  int safe_moves = 0;
  for (int layout = 0; layout < 1 << 6; ++layout) {
    for (int pauses = 0; pauses < 1 << 6; ++pauses) {
      std::vector<ServerEntry> servers = entries(kServers);
      for (int id = 0; id < kServers; ++id) servers[id].host = std::to_string(digit(layout, id));
      map = first_map(7, servers, 1);
      for (int step = 0; step < 3; ++step) {
        suspect(digit(pauses, step));
        hear(digit(pauses, step));
        if (is_degraded(map, shard()) || is_on_one_host(map, shard())) continue;
        safe_moves += shard().filling ? 1 : 0;
        ASSERT_TRUE(outlasts_any_host()) << layout << " " << pauses;
      }
    }
  }
  EXPECT_GT(safe_moves, 0);
}

TEST_F(ShardTest, ALoneServerKeepsOneCopyUntilAnotherJoins) {
  start(1);
  EXPECT_FALSE(is_degraded(map, shard()));
  apply({.joins = {{1, {entry_of(1)}}}});
  EXPECT_EQ(map.copies, 2);
  EXPECT_EQ(roles(), "0, filling 1");
}

TEST_F(ShardTest, ACopyIsNotNamedWhereItWouldNotFit) {
  map.servers[2].capacity_blocks = 50;
  reports[0] = {{.blocks = 51}};
  suspect(1);
  EXPECT_EQ(roles(), "0 alone");
  EXPECT_EQ(count_without_room(map, reports), 1);
  reports[0] = {{.blocks = 50}};
  apply({});
  EXPECT_EQ(roles(), "0, filling 2");
  EXPECT_EQ(count_without_room(map, reports), 0);
}

// A former primary keeps the blocks of writes that it never replicated, and no fill copies those.
TEST_F(ShardTest, ACopyNeedsRoomOnlyForWhatThePrimaryHas) {
  map.servers[2].capacity_blocks = 50;
  reports[0] = {{.blocks = 50}};
  reports[1] = {{.blocks = 52}};
  suspect(1);
  EXPECT_EQ(roles(), "0, filling 2");
}

TEST_F(ShardTest, AnotherCopysSpareBlocksTakeOnlyItsOwnRoom) {
  map.shards.push_back({.epoch = 1, .primary = 2, .backup = 0});
  map.servers[2].capacity_blocks = 50;
  reports[0] = {{.blocks = 30}, {.shard = 1, .blocks = 22}};
  reports[2] = {{.shard = 1, .blocks = 20}};
  suspect(1);
  EXPECT_EQ(roles(), "0, filling 2");
}

TEST_F(ShardTest, AFillThatFallsShortIsGivenUpAndItsWritesAreKept) {
  suspect(1);
  reports[2] = {{.is_short = true}};
  apply({});
  EXPECT_EQ(roles(), "0 alone");
  EXPECT_THAT(shard().bases, ElementsAre(1, 2));
}

TEST_F(ShardTest, AFullBackupThatFallsShortStaysUntilAnotherServerHasRoom) {
  suspect(2);
  reports[1] = {{.is_short = true}};
  apply({});
  EXPECT_EQ(roles(), "0, 1");
  EXPECT_EQ(count_without_room(map, reports), 1);
  hear(2);
  EXPECT_EQ(roles(), "0, filling 2");
  EXPECT_THAT(shard().bases, ElementsAre(1));
}

TEST_F(ShardTest, AMergeWithNoRoomMovesToTheGonePrimarysSuccessor) {
  suspect(1);
  hear(1);
  reports[1] = reports[2] = {{.is_short = true}};
  lose(0);
  EXPECT_EQ(roles(), "2, merging 0");
  EXPECT_FALSE(shard().is_full_copy(2));
  EXPECT_THAT(shard().bases, ElementsAre(1, 2));
  reports = {};
  fill();
  EXPECT_EQ(shard().primary, 0);
  EXPECT_EQ(shard().reset_epoch, 0);
}

TEST_F(ShardTest, AFillIsDegradedUnlessItsBasesAreUp) {
  suspect(1);
  EXPECT_TRUE(is_degraded(map, shard()));
  hear(1);
  EXPECT_FALSE(is_degraded(map, shard()));
  EXPECT_FALSE(is_whole(map, shard()));
  lose(1);
  EXPECT_TRUE(is_degraded(map, shard()));
}

TEST_F(ShardTest, AChangeThatDropsAFullCopyBreaksAnInvariant) {
  ClusterMap next = repair(map, {.up = {{1, false}}});
  next.shards[0].bases.clear();
  next.shards[0].base_epoch = 0;
  EXPECT_THROW(check_step(map, {}, next), std::logic_error);
}

ClusterMap settle(ClusterMap map) {
  for (int round = 0; round < 200; ++round) {
    const Epoch before = map.epoch;
    map = rebalance(repair(map, every_fill_done(map)));
    if (map.epoch == before) return map;
  }
  ADD_FAILURE() << "balancing does not end";
  return map;
}

struct Share {
  int led = 0;
  int held = 0;
  std::set<ServerId> partners;
};

std::vector<Share> shares(const ClusterMap& map) {
  std::vector<Share> all(map.servers.size());
  for (const ShardConfig& shard : map.shards) {
    ++all[shard.primary].led;
    ++all[shard.primary].held;
    ++all[shard.backup].held;
    all[shard.primary].partners.insert(shard.backup);
    all[shard.backup].partners.insert(shard.primary);
  }
  return all;
}

TEST(Placement, TheFirstMapIsEvenAndSpreadsEachServersCopies) {
  for (const std::size_t servers : {2, 3, 7, 13, 120}) {
    const ClusterMap map = first_map(7, entries(servers), 0);
    const double each = static_cast<double>(map.shards.size()) / static_cast<double>(servers);
    for (ServerId id = 0; const Share& server : shares(map)) {
      const auto members =
          std::ranges::count(map.servers, map.servers[id++].group, &ServerEntry::group);
      EXPECT_NEAR(server.led, each, 2);
      EXPECT_NEAR(server.held, 2 * each, 3);
      EXPECT_EQ(server.partners.size(), members - 1);
    }
    EXPECT_EQ(rebalance(map), map);
  }
}

TEST(Placement, CopiesAreOnDifferentHostsAndFollowCapacity) {
  std::vector<ServerEntry> servers = entries(6);
  for (std::size_t id = 0; id < servers.size(); ++id) servers[id].host = std::to_string(id / 2);
  servers[0].capacity_blocks /= 2;
  ClusterMap map = first_map(7, servers, 0);
  EXPECT_NEAR(shares(map)[0].held, shares(map)[1].held / 2.0, 2);
  map = settle(repair(map, {.up = {{3, false}}}));
  for (const ShardConfig& shard : map.shards) EXPECT_NE(shard.primary / 2, shard.backup / 2);
}

TEST(Placement, ADeadServersRebuildIsSharedByMany) {
  const ClusterMap map =
      repair(first_map(7, entries(120), 0, /*group_size=*/120), {.up = {{5, false}}});
  std::map<ServerId, int> work;
  for (const ShardConfig& shard : map.shards) {
    if (!shard.filling) continue;
    ++work[shard.primary];
    ++work[shard.backup];
  }
  for (const auto& [server, fills] : work) EXPECT_LE(fills, 4) << server;
}

TEST(Placement, ANewServerGetsItsShareAndADrainingOneIsEmptied) {
  ClusterMap map = settle(repair(first_map(7, entries(3), 0), {.joins = {{3, {entry_of(3)}}}}));
  EXPECT_NEAR(shares(map)[3].held, 128, 3);
  EXPECT_NEAR(shares(map)[3].led, 64, 3);
  map.servers[0].draining = true;
  const ClusterMap moving = rebalance(map);
  for (const ShardConfig& shard : moving.shards) {
    EXPECT_EQ(shard.filling, shard.is_base(0)) << "a moving copy is kept until its fill ends";
  }
  EXPECT_EQ(shares(settle(map))[0].held, 0);
}

}  // namespace
}  // namespace ff
