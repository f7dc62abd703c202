// A node whose jobs are parked, or have much to reclaim.
#include <nlohmann/json.hpp>

#include "admin/wait_until.h"
#include "client/patience.h"
#include "cluster_fixture.h"

namespace ff {
namespace {

class ManyJobsTest : public ClusterTest {
 protected:
  static bool is_cached(const fairfetch::Region& region, std::uint64_t block) {
    return ff_peek(region.get(), block, nullptr) == FF_OK;
  }
  // Idle threads park jobs only when they wake, which another job's reads see to.
  void await_parking(const fairfetch::Job& job) {
    const JobRings& rings = attachment_of(job).rings();
    ASSERT_TRUE(wait_until(kPatience, [&] {
      write(written, 0, 0);
      return rings.demand_listener == Listener::kAway && rings.planner_listener == Listener::kAway;
    }));
  }

  fairfetch::Job writer = attach(0);
  fairfetch::Region written = create(writer, "data", 4096);
};

TEST_F(ManyJobsTest, AParkedJobIsHeardWhenItMissesHintsOrOnlyHits) {
  load(written, 0);
  const auto job = attach(0, {.prefetch = FF_PREFETCH_READAHEAD});
  const auto region = job.open("data");
  await_parking(job);
  EXPECT_EQ(read(region, 2000), 2000);

  await_parking(job);
  region.hint(std::array<std::uint64_t, 1>{3000});
  EXPECT_TRUE(wait_until(kPatience, [&] { return is_cached(region, 3000); }));

  // Block 0 opens a window of four, and a hit on block 1 fetches the next.
  read(region, 0);
  ASSERT_TRUE(wait_until(kPatience, [&] { return is_cached(region, 1); }));
  await_parking(job);
  ASSERT_FALSE(is_cached(region, 4));
  read(region, 1);
  EXPECT_TRUE(wait_until(kPatience, [&] { return is_cached(region, 4); }));
}

TIMED_TEST_F(ManyJobsTest, JobsOfOneNodeSeeEachOthersWritesAcrossAFailover) {
  std::vector<fairfetch::Region> regions;
  while (regions.size() < 11) {
    regions.push_back(attach(0, {.timeout_ms = 60'000}).open("data"));
  }
  std::uint64_t value = 0;
  const auto pass_round = [&] {
    for (const fairfetch::Region& by : regions) {
      ++value;
      for (std::uint64_t block = 0; block < 4096; block += 512) write(by, block, value);
      for (const fairfetch::Region& region : regions) {
        region.hint(first_blocks(16));
        for (std::uint64_t block = 0; block < 4096; block += 512) {
          ASSERT_EQ(read(region, block), value);
        }
      }
    }
  };
  pass_round();
  cluster.kill(Role::kServer, 0);
  pass_round();
}

TEST_F(ManyJobsTest, BlocksThatAwaitReclaimingAreNeverStaleAndMayBeDeleted) {
  const auto job = attach(0, {.cache_blocks = 8192});
  const auto blocks = first_blocks(4096);
  std::vector<Stamped> out(blocks.size());
  for (std::uint64_t round = 1; round <= 3; ++round) {
    job.open("data").read(blocks, std::as_writable_bytes(std::span(out)));
    write(written, 0, round);  // The frames that were filled first are reclaimed last.
    EXPECT_EQ(read(job.open("data"), 0), round);
  }
  const auto region = job.open("data");
  region.read(blocks, std::as_writable_bytes(std::span(out)));
  written = create(writer, "other", 1);
  writer.remove("data");
  EXPECT_TRUE(wait_until(kPatience, [&] { return !is_cached(region, 0); }));
  write(written, 0, 7);
  EXPECT_EQ(read(written, 0), 7);
}

}  // namespace
}  // namespace ff
