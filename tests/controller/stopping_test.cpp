#include "controller/stopping.h"

#include <gmock/gmock.h>

#include "controller/maps.h"

namespace ff {
namespace {

using testing::HasSubstr;

class Stopping : public testing::Test {
 protected:
  void found(std::size_t servers, std::size_t racks = 0) {
    std::vector<ServerEntry> all = entries(servers);
    for (std::size_t id = 0; racks != 0 && id < servers; ++id)
      all[id].rack = std::to_string(id % racks);
    now_.map = first_map(1, std::move(all), 0);
    now_.is_unsound.assign(now_.map.shards.size(), false);
  }
  void finish_moves() {
    now_.map = settle(now_.map, {}, std::vector<std::uint32_t>(now_.map.shards.size()), 0);
  }
  std::string why_not(const std::set<ServerId>& servers) { return why_not_to_stop(now_, servers); }

  Situation now_;
};

TEST_F(Stopping, OneServerOfAClusterAtRestIsSafe) {
  for (const std::size_t servers : {3, 4, 8, 24}) {
    found(servers);
    EXPECT_EQ(why_not({1}), "");
    EXPECT_EQ(why_not_at_rest(now_), "");
  }
}

TEST_F(Stopping, BothCopiesOfAShardIsNot) {
  found(8);
  EXPECT_THAT(why_not({now_.map.shards[0].primary, now_.map.shards[0].backup}),
              HasSubstr("no copy that is up"));
  found(1);
  EXPECT_THAT(why_not({0}), HasSubstr("no copy that is up"));
}

TEST_F(Stopping, AWholeRackIsSafe) {
  found(6, 3);
  EXPECT_EQ(why_not({0, 3}), "");
  found(8, 2);
  EXPECT_EQ(why_not({0, 2, 4, 6}), "");
}

TEST_F(Stopping, OneOfTwoServersWouldStopWrites) {
  found(2);
  EXPECT_THAT(why_not({0}), HasSubstr("writes would wait"));
}

TEST_F(Stopping, WaitsForRebuildsAndThenForTheMovesThatFollowAReturn) {
  found(6);
  now_.map = repair(now_.map, {.up = {{0, false}}});
  EXPECT_THAT(why_not({1}), HasSubstr("degraded"));
  finish_moves();
  EXPECT_EQ(why_not({1}), "");
  now_.map = repair(now_.map, {.up = {{0, true}}});
  EXPECT_THAT(why_not({1}), HasSubstr("only just joined"));
  now_.map = repair(now_.map, every_server_confirmed(now_.map));
  EXPECT_THAT(why_not({1}), HasSubstr("about to be moved"));
  now_.map = rebalance(now_.map);
  EXPECT_THAT(why_not({1}), HasSubstr("being moved"));
  EXPECT_THAT(why_not_at_rest(now_), HasSubstr("being moved"));
  finish_moves();
  EXPECT_EQ(why_not({1}), "");
}

TEST_F(Stopping, WaitsForDamagedOrUnloadedBlocksAndForADiskThatCanSave) {
  found(4);
  now_.is_unsound[0] = true;
  EXPECT_THAT(why_not({now_.map.shards[0].primary}), HasSubstr("1 shards are degraded"));
  found(4);
  now_.map.servers[2].disk.is_failing = true;
  EXPECT_THAT(why_not({2}), HasSubstr("unable to save"));
}

TEST_F(Stopping, CountsNoFailingDisk) {
  found(4);
  now_.map.servers[3].disk.is_failing = true;
  EXPECT_THAT(why_not({0}), HasSubstr("too few sound disks"));
}

TEST_F(Stopping, CountsTheRoomOfRegionsThatAreYetToBeWritten) {
  found(6, 3);
  now_.reserved_blocks = 2 * kCapacityBlocks;
  EXPECT_EQ(why_not({0}), "");
  EXPECT_THAT(why_not({0, 3}), HasSubstr("the regions need"));
}

TEST_F(Stopping, LeavesHalfOfTheVoters) {
  found(7, 2);
  for (const ServerEntry& server : now_.map.servers) now_.map.voters.push_back(server.incarnation);
  EXPECT_EQ(why_not({1, 3, 5}), "");
  EXPECT_THAT(why_not({0, 2, 4, 6}), HasSubstr("only 3 of 7 servers"));
}

TEST_F(Stopping, WaitsUntilANewServerOfOneOfSeveralGroupsHasItsShare) {
  found(14);
  now_.map = repair(now_.map, {.joins = {{14, {entry_of(14)}}}});
  now_.map = repair(now_.map, every_server_confirmed(now_.map));
  EXPECT_THAT(why_not_at_rest(now_), HasSubstr("about to be moved"));
}

TEST_F(Stopping, DoesNotWaitForAnotherGroup) {
  found(24);
  const auto& servers = now_.map.servers;
  const auto far = static_cast<ServerId>(
      std::ranges::find_if(servers,
                           [&](const ServerEntry& one) { return one.group != servers[0].group; }) -
      servers.begin());
  now_.map = repair(now_.map, {.up = {{far, false}}});
  EXPECT_EQ(why_not({0}), "");
  EXPECT_THAT(why_not_at_rest(now_), HasSubstr("degraded"));
}

}  // namespace
}  // namespace ff
