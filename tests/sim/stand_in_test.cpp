// A server that stands in for a shard of which it has blocks of its own.
#include <gmock/gmock.h>

#include "sim/disk_site.h"

namespace ff::sim {
namespace {

TEST(StandIn, LoadsWhatItsSaveLeftOutOnceAMergeNeedsThat) {
  DiskSite site(4);
  const RegionInfo region = site.store(kExtentBlocks);
  ASSERT_TRUE(site.sync().is_done());
  const ShardId shard = region.shard_of(0, 8);
  const ShardConfig old = site.map().shards[shard];
  std::vector<ServerId> others{0, 1, 2, 3};
  std::erase_if(others, [&](ServerId id) { return old.has_role(id); });
  const ServerId stand_in = old.backup;
  const ServerId first_base = others[0];
  const ServerId merger = others[1];

  site.stop_cleanly();
  for (ServerHost& server : site.servers) server.disk().is_hung = true;
  site.start_all_but();
  site.await([&] { return site.is_whole(); }, "they have not resumed");
  for (const ServerId id : {old.primary, merger}) site.servers[id].host().set_paused(true);
  // As when it has taken writes in the place of an earlier backup, and been replaced in turn.
  site.control.edit([&](ClusterMap& next) {
    next.shards[shard] = {.epoch = next.epoch,
                          .primary = old.primary,
                          .backup = merger,
                          .filling = true,
                          .merging = true,
                          .bases = {first_base, stand_in}};
    next.servers[old.primary].up = next.servers[merger].up = false;
  });
  site.wait(kSecond);
  ASSERT_EQ(Keepers(site.map()).stand_in(shard), stand_in);
  for (ServerHost& server : site.servers) server.disk().is_hung = false;
  site.wait(kSecond);

  site.servers[merger].host().set_paused(false);
  site.await([&] { return !site.map().shards[shard].merging; }, "the merge never ends");
  EXPECT_THAT(site.read(region), testing::ElementsAre(FF_OK));
}

}  // namespace
}  // namespace ff::sim
