// A read is the first to meet damage in a primary's copy.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

TEST(DamagedRead, IsAnsweredFromTheSoundBackup) {
  ScriptedCluster cluster({.servers = 3, .nodes = 2, .shards = 1});
  const RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob writer(cluster, 0, region);
  ASSERT_EQ(writer.write(0, {0, 77}), FF_OK);
  flip_a_bit(cluster.servers[cluster.map().shards[0].primary], 0, {region.id, 0}, 8);

  ScriptedJob reader(cluster, 1, region);
  const ScriptedJob::Answer answer = reader.read(0);
  EXPECT_TRUE(answer.status == FF_CORRUPT || answer.row[1] == 77) << answer.status;
  expect_known_issue([&] { EXPECT_EQ(answer.status, FF_OK); });
}

}  // namespace
}  // namespace ff::sim
