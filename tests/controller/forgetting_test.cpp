#include "controller/forgetting.h"

#include <gmock/gmock.h>

#include "controller/maps.h"
#include "controller/roll_call.h"
#include "known_issue.h"

namespace ff {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Follows one shard, which starts with primary 0 and backup 1.
class Forgetting : public testing::Test {
 protected:
  void start(std::size_t servers) { map = first_map(7, entries(servers), 1); }
  void SetUp() override { start(4); }

  void apply(News news) {
    withhold_successors(map, news);
    map = repair(map, news);
    ASSERT_EQ(repair(map, {}), map) << "a second repair found more to do";
    map = repair(map, every_server_confirmed(map));
  }
  News::Join successor(ServerId id, const std::string& address, bool with_data = false) {
    return {{.incarnation = ++last_incarnation, .address = address, .capacity_blocks = 1000},
            with_data ? entry_of(id).incarnation : 0};
  }
  [[nodiscard]] bool has_successor(ServerId id) const { return map.servers[id].incarnation > 1000; }
  [[nodiscard]] const ShardConfig& shard() const { return map.shards[0]; }

  ClusterMap map;
  std::uint64_t last_incarnation = 1000;
};

TEST_F(Forgetting, OneCopyLosesNothing) {
  forget(map, 0);
  apply({});
  EXPECT_EQ(shard().primary, 1);
  EXPECT_FALSE(shard().has_role(0));
  EXPECT_EQ(shard().reset_epoch, 0);
  EXPECT_EQ(map.servers[0].incarnation, 0);
}

TEST_F(Forgetting, BothCopiesResetsTheShardOnAServerThatIsHeard) {
  for (const ServerId id : {0, 1}) forget(map, id);
  apply({.silent = {2}});
  EXPECT_EQ(shard().primary, 3);
  EXPECT_TRUE(shard().is_lost(1));
  EXPECT_THAT(shard().eras.front().successors, ElementsAre(100, 101));
}

TEST_F(Forgetting, APrimaryLeavesItsBasesToMergeUntilTheyAreForgottenToo) {
  apply({.up = {{0, false}}});
  forget(map, 1);
  apply({});
  EXPECT_TRUE(shard().merging);
  EXPECT_EQ(shard().reset_epoch, 0);
  EXPECT_THAT(awaited_servers(map), ElementsAre(0));
  forget(map, 0);
  apply({});
  EXPECT_NE(shard().reset_epoch, 0);
  EXPECT_FALSE(is_unavailable(map, shard()));
}

TEST_F(Forgetting, EveryServerWaitsForOneToJoinWhichResumesNothing) {
  start(1);
  forget(map, 0);
  apply({});
  EXPECT_EQ(shard().reset_epoch, 0);
  apply({.joins = {{0, successor(0, "elsewhere", /*with_data=*/true)}}});
  EXPECT_NE(shard().reset_epoch, 0);
  EXPECT_TRUE(map.servers[0].came_empty);
  EXPECT_FALSE(map.servers[0].forgotten);
}

TEST_F(Forgetting, AnIdThatWasForgottenComesBackEmpty) {
  forget(map, 0);
  apply({});
  apply({.joins = {{0, successor(0, "")}}});
  EXPECT_TRUE(map.servers[0].came_empty);
  EXPECT_TRUE(map.servers[0].up);
}

TEST_F(Forgetting, IsNeededOnlyForTheLastCopyToMoveWithoutItsData) {
  apply({.joins = {{0, successor(0, "elsewhere")}}});
  ASSERT_TRUE(has_successor(0));
  const ClusterMap with_one_copy = map;
  for (const News::Join& join : {successor(1, ""), successor(1, "elsewhere", true)}) {
    map = with_one_copy;
    apply({.joins = {{1, join}}});
    EXPECT_TRUE(has_successor(1));
  }
  map = with_one_copy;
  const News moved{.joins = {{1, successor(1, "elsewhere")}}};
  apply(moved);
  EXPECT_FALSE(has_successor(1));
  EXPECT_THAT(awaited_servers(map), ElementsAre(1));
  forget(map, 1);
  apply(moved);
  EXPECT_TRUE(has_successor(1));
  EXPECT_NE(shard().reset_epoch, 0);
}

TEST_F(Forgetting, IsNeededIfBothCopiesMoveAtOnce) {
  apply({.joins = {{0, successor(0, "here")}, {1, successor(1, "there")}}});
  EXPECT_EQ(shard().reset_epoch, 0);
  EXPECT_THAT(awaited_servers(map), ElementsAre(0, 1));
}

// Readers may have only its lease, so a merge would be as wrong as a reset.
TEST_F(Forgetting, IsNeededForAPrimaryThatHasBeenAlone) {
  start(2);
  apply({.up = {{1, false}}});
  apply({.up = {{1, true}}});
  ASSERT_TRUE(shard().solo);
  apply({.joins = {{0, successor(0, "elsewhere")}}});
  EXPECT_FALSE(shard().merging);
  EXPECT_THAT(awaited_servers(map), ElementsAre(0));
}

TEST_F(Forgetting, IsNotAskedForWhileAMergeCanFinish) {
  apply({.up = {{0, false}}});
  apply({.up = {{0, true}}});
  const News moved{.joins = {{1, successor(1, "elsewhere")}}};
  apply(moved);
  ASSERT_TRUE(shard().merging);
  EXPECT_THAT(awaited_servers(map), IsEmpty());
  for (int fill = 0; fill < 2; ++fill) apply(every_fill_done(map));
  apply(moved);
  EXPECT_TRUE(has_successor(1));
  EXPECT_EQ(shard().reset_epoch, 0);
}

TEST_F(Forgetting, ABaseIsALastCopyIfTheMergingBackupHasNoBlock) {
  apply({.up = {{0, false}}});
  apply({.up = {{1, false}}});
  ASSERT_TRUE(shard().merging);
  const ServerId backup = shard().backup;
  for (const ServerId id : {0, 1}) forget(map, id);
  const auto after = [&](Epoch reported, std::uint32_t blocks) {
    Holdings holdings(map.servers.size());
    holdings[backup] = {{0, blocks}};
    return repair(map, {.reported = {{backup, reported}}}, holdings).shards[0];
  };
  EXPECT_EQ(after(map.epoch - 1, 0).reset_epoch, 0) << "it waits for a newer report";
  EXPECT_THAT(after(map.epoch, 0).eras.at(0).successors, ElementsAre(101, 100));
  EXPECT_THAT(after(map.epoch, 1).eras.at(0).successors, ElementsAre(101));
}

class RollCallTest : public Forgetting {
 protected:
  void hear(ServerId id, std::uint64_t incarnation, std::uint64_t cluster_id) {
    roll_call.heard(
        {.server = id, .entry = {.incarnation = incarnation}, .cluster_id = cluster_id});
  }

  RollCall roll_call;
};

TEST_F(RollCallTest, WaitsForEveryHolderUntilItIsBackEmptyOrForgotten) {
  apply({.up = {{0, false}}});
  ASSERT_EQ(shard().backup, 2);
  EXPECT_THAT(roll_call.absent(map), ElementsAre(0, 1, 2));
  hear(1, 5001, 7);
  hear(2, 5002, 0);
  EXPECT_THAT(roll_call.absent(map), ElementsAre(0));
  hear(0, 5000, 8);
  EXPECT_THAT(roll_call.absent(map), ElementsAre(0)) << "that one is another cluster's";
  forget(map, 0);
  EXPECT_THAT(roll_call.absent(map), IsEmpty());
}

TEST_F(RollCallTest, NeedsNoMoreOnceAHolderIsKnownNotToHaveStopped) {
  hear(3, 103, 7);
  EXPECT_THAT(roll_call.absent(map), ElementsAre(0, 1));
  hear(1, 101, 7);
  EXPECT_THAT(roll_call.absent(map), IsEmpty());
}

TEST_F(RollCallTest, OneHolderThatRanOnIsNoWitnessByItself) {
  hear(1, 101, 7);
  hear(2, 5002, 7);
  EXPECT_THAT(roll_call.absent(map), ElementsAre(0));
}

// They may have been paused ever since a backup, while servers 0 and 2 took writes.
TEST_F(RollCallTest, HalfOfTheServersAreTooFewToWitnessThatNoRestoreHappened) {
  roll_call = RollCall(/*is_restored=*/true);  // The controller's folder is empty.
  hear(1, 101, 7);
  hear(3, 103, 7);
  hear(2, 5002, 7);
  EXPECT_THAT(roll_call.absent(map), ElementsAre(0));
}

TEST_F(RollCallTest, HalfOfTheServersAreNoWitnessesBesideAnUntouchedFolder) {
  hear(1, 101, 7);
  hear(3, 103, 7);
  hear(2, 5002, 7);
  expect_known_issue([&] { EXPECT_THAT(roll_call.absent(map), ElementsAre(0)); });
}

}  // namespace
}  // namespace ff
