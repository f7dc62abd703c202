// What ff_stats counts.
#include <csignal>

#include "client/cluster_fixture.h"

namespace ff {
namespace {

using CountsTest = ClusterTest;

TEST_F(CountsTest, ARangeIsOneReadWhereverItLies) {
  struct Ranges {
    std::uint64_t first;
    std::uint64_t step;
    std::size_t length;
  };
  constexpr std::size_t kCount = 100;
  load(create(attach(1), "data", 4 * kCount), 1000);
  for (const auto [first, step, length] : {Ranges{0, 256, 256}, Ranges{4000, 8192, 256},
                                           Ranges{0, 8192, 256}, Ranges{1, 12288, 12288}}) {
    const auto job = attach(0, {.prefetch = FF_PREFETCH_OFF});
    const auto region = job.open("data");
    std::vector<std::uint64_t> offsets = first_blocks(kCount);
    for (std::uint64_t& offset : offsets) offset = first + offset * step;
    std::vector<std::byte> out(kCount * length);
    ASSERT_EQ(ff_gather(region.get(), offsets.data(), kCount, length, out.data()), FF_OK);
    EXPECT_EQ(job.stats().reads, kCount);
    EXPECT_THAT(job.stats().demand_reads, testing::AllOf(testing::Gt(0), testing::Le(kCount)));
    ASSERT_EQ(ff_gather(region.get(), offsets.data(), kCount, length, out.data()), FF_OK);
    EXPECT_EQ(job.stats().reads, 2 * kCount);
  }
}

TIMED_TEST_F(CountsTest, HintsThatFindNoRoomCountAsDropped) {
  const auto job = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 30'000});
  const auto region = create(job, "data", 1, FF_REGION_SEALED);
  region.seal();
  // The agent counts no hint of a cached block.
  while (ff_peek(region.get(), 0, nullptr) != FF_OK) read(region, 0);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  region.hint(std::vector<std::uint64_t>(kEventRing + 100, 0));
  cluster.signal(Role::kAgent, 0, SIGCONT);
  EXPECT_GE(job.stats().dropped_prefetches, 100);
}

}  // namespace
}  // namespace ff
