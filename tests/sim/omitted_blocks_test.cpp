// A server answers for the blocks that its save has left out as for those in its memory.
#include <gmock/gmock.h>

#include "sim/disk_site.h"

namespace ff::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

void stop_for_long(DiskSite& site, ServerId id) {
  site.servers[id].server()->announce_saving(true, site.servers[id].host().clock());
  site.wait(10 * kMillisecond);
  site.stop_cleanly(id);
  site.control.edit([&](ClusterMap& next) {
    next = repair(site.map(),
                  {.up = {{id, false}}, .awaited = {{id, true}}, .saved = {{id, 1000 * kSecond}}});
  });
}

// That save would be given back, and the region would then read as zeros.
TEST(Omissions, ShowThatAnOlderSaveLacksThem) {
  DiskSite site(4, /*seed=*/1, /*shard_count=*/1);
  const ShardConfig first = site.map().shards[0];
  const std::uint64_t saved = site.servers[first.backup].incarnation();
  stop_for_long(site, first.backup);
  site.store(kExtentBlocks);
  ASSERT_TRUE(site.sync().is_done());
  const ServerId stand_in = site.map().shards[0].backup;
  site.servers[first.primary].stop(true);
  site.await([&] { return site.map().shards[0].merging; }, "it doesn't merge");
  site.stop_cleanly(stand_in);
  site.start(stand_in);
  site.wait(2 * kSecond);
  ASSERT_EQ(site.servers[stand_in].server()->store().size(), 0);

  for (const ServerId id : {first.primary, first.backup}) site.servers[id].start(nullptr);
  site.await([&] { return site.map().shards[0].reset_epoch != 0; }, "it is not reset");
  EXPECT_THAT(site.map().shards[0].eras.at(0).successors, Not(Contains(saved)));
}

// The stand-in is stopped before the others come back empty.
bool is_save_behind_a_stand_in_trusted(bool has_taken_writes) {
  DiskSite site(3, /*seed=*/1, /*shard_count=*/1);
  site.store(kExtentBlocks);
  const ShardConfig first = site.map().shards[0];
  const std::uint64_t saved = site.servers[first.backup].incarnation();
  stop_for_long(site, first.backup);
  if (has_taken_writes) site.store(kExtentBlocks);
  const ServerId stand_in = site.map().shards[0].backup;
  const RestartNote note{stand_in, site.servers[stand_in].incarnation(), 0,
                         shards_with_blocks(site.servers[stand_in].server()->holdings())};
  site.stop_cleanly(stand_in);
  site.control.tell(0, note);
  site.wait(kSecond);
  site.servers[first.primary].stop(true);
  site.wait(kSecond);
  for (const ServerId id : {first.primary, first.backup}) site.servers[id].start(nullptr);
  site.await([&] { return site.map().shards[0].reset_epoch != 0; }, "it is not reset");
  return std::ranges::count(site.map().shards[0].eras.at(0).successors, saved) != 0;
}

TEST(Omissions, ASaveBehindAStoppedStandInIsTrustedIfThatTookNoWrite) {
  EXPECT_TRUE(is_save_behind_a_stand_in_trusted(false));
  EXPECT_FALSE(is_save_behind_a_stand_in_trusted(true));
}

TEST(Omissions, KeepTheirRoomUntilTheyAreLoaded) {
  DiskSite site(2);
  const RegionInfo region = site.store(20 * kExtentBlocks);
  ASSERT_TRUE(site.sync().is_done());
  const auto store = [&]() -> const BlockStore& { return site.servers[0].server()->store(); };
  const std::uint64_t size = store().size();
  const std::uint64_t room = store().room();
  site.stop_cleanly();
  for (ServerHost& server : site.servers) server.disk().is_hung = true;
  site.start_all_but();
  site.await([&] { return site.is_whole(); }, "they have not resumed");
  ASSERT_EQ(store().size(), 0);
  EXPECT_EQ(store().room(), room);

  for (ServerHost& server : site.servers) server.disk().is_hung = false;
  site.await([&] { return store().size() == size || store().room() != room; }, "it loads nothing");
  EXPECT_EQ(store().room(), room);
  EXPECT_THAT(site.read(region), ElementsAre(FF_OK));
}

TEST(Omissions, GiveTheirRoomBackWithTheirRegion) {
  DiskSite site(2);
  const RegionInfo region = site.store(20 * kExtentBlocks);
  ASSERT_TRUE(site.sync().is_done());
  site.stop_cleanly();
  for (ServerHost& server : site.servers) server.disk().is_hung = true;
  site.start_all_but();
  site.await([&] { return site.is_whole(); }, "they have not resumed");
  site.remove(region);
  site.wait(kSecond);
  EXPECT_EQ(site.servers[0].server()->store().room(), site.options.capacity_blocks);
}

}  // namespace
}  // namespace ff::sim
