// Saves that leave out the segments which a server's folder of sealed data has.
#include <gtest/gtest.h>

#include <sstream>

#include "runtime/server/saved_data.h"
#include "saved_data/no_network.h"
#include "server/disk/archive.h"

namespace ff {
namespace {

TEST(Omissions, OutliveASaveWithNoFolderAndAreNotGivenBackAsSound) {
  NoNetwork network;
  const ServerOptions options{.entry = {.incarnation = 8, .capacity_blocks = 100}};
  const ClusterMap map{.cluster_id = 9, .epoch = 4, .servers = {{7, "a:1"}}, .shards = {{2, 0}}};
  Server server(options, network);
  server.resume(7, std::make_shared<ClusterMap>(map));
  server.archive().add({{.region = 5, .last = 31}, {2, 1}, {{0, 32}}});
  std::stringstream save;
  write_saved_data(server, 0, save);

  std::vector<bool> are_sound;
  for_each_saved_block(
      save, 0, {.folder = "no-such-folder"}, [](ShardId, BlockKey) { return true; },
      [&](ShardId, const BlockCopy& block) {
        are_sound.push_back(checksum(block.key, block.data) == block.crc);
      });
  EXPECT_EQ(are_sound, std::vector{false});
}

}  // namespace
}  // namespace ff
