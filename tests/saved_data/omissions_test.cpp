// Saves that leave out the segments which a server's folder of sealed data has.
#include "server_daemon/omissions.h"

#include <gtest/gtest.h>

#include <sstream>

#include "saved_data/no_network.h"
#include "server/disk/archive.h"
#include "server_daemon/saved_data.h"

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

  const std::vector<Segment> omitted = for_each_saved_block(
      save, 0, [](ShardId, BlockKey) { return true; },
      [](ShardId, const BlockCopy&) { ADD_FAILURE() << "it has a block"; });
  ASSERT_EQ(omitted, (std::vector<Segment>{{.region = 5, .last = 31}}));
  EXPECT_FALSE(read_sound_file(omitted.front(), 9, "no-such-folder"));
}

}  // namespace
}  // namespace ff
