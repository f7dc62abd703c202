// A program is killed during a write, and its successor on another node writes the same block.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class EndedProgram : public testing::Test {
 protected:
  // The first program's node has been cut off from the primary for so long when it writes.
  std::uint64_t last_value(Nanos cut_ns) {
    Host& primary = cluster.servers[cluster.map().shards[0].primary].host();
    set_cut(cluster.nodes[0].host(), primary, true);
    cluster.wait(cut_ns);
    first.start_write({0}, {1});
    cluster.wait(kMillisecond);
    first.is_killed = true;
    EXPECT_EQ(successor.write(0, {2}), FF_OK);
    set_cut(cluster.nodes[0].host(), primary, false);
    cluster.wait(kSecond);
    return successor.read(0).row[0];
  }

  ScriptedCluster cluster{{.servers = 2, .shards = 1}};
  RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob first{cluster, 0, region};
  ScriptedJob successor{cluster, 1, region};
};

TEST_F(EndedProgram, ItsWriteThatWaitsForALeaseIsNeverSent) { EXPECT_EQ(last_value(kSecond), 2); }

TEST_F(EndedProgram, ItsWriteThatIsOnItsWayReplacesNoLaterOne) {
  const std::uint64_t value = last_value(0);
  expect_known_issue([&] { EXPECT_EQ(value, 2); });
}

}  // namespace
}  // namespace ff::sim
