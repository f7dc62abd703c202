// What a seal waits for, what a refused one leaves, and how long sealed blocks stay readable.
#include <csignal>
#include <thread>

#include "admin/wait_until.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"

namespace ff {
namespace {

class SealingTest : public ClusterTest {
 protected:
  fairfetch::Job job = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 30'000});
  fairfetch::Region table = create(job, "table", 8, FF_REGION_SEALED);
};

TIMED_TEST_F(SealingTest, ASealIsRefusedWhileAWriteIsStillInTheRing) {
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_write_start(table.get(), 0, Stamped(7).words.data(), &ticket), FF_PENDING);
  EXPECT_THAT([&] { table.seal(); }, Fails(FF_INVALID, "pending"));
  cluster.signal(Role::kAgent, 0, SIGCONT);
  EXPECT_EQ(ff_wait(job.get(), ticket), FF_OK);
  table.seal();
  EXPECT_EQ(read(table, 0), 7);
}

TEST_F(SealingTest, LoadingGoesOnAfterARefusedSeal) {
  create(job, "table", 8, FF_REGION_SEALED).seal();
  EXPECT_THAT([&] { table.seal(); }, Fails(FF_EXISTS, ""));
  EXPECT_TRUE(table.info().writable);
  write(table, 0, 7);
  job.remove("table");
  table.seal();
  EXPECT_EQ(read(attach(1).open("table"), 0), 7);
}

TIMED_TEST_F(SealingTest, LoadingEndsWithASealThatMayHaveTakenEffect) {
  const auto hasty = attach(0, {.timeout_ms = 3000});
  const auto region = create(hasty, "other", 8, FF_REGION_SEALED);
  cluster.signal(Role::kController, 0, SIGSTOP);
  EXPECT_EQ(ff_seal(region.get()), FF_UNAVAILABLE);
  cluster.signal(Role::kController, 0, SIGCONT);
  EXPECT_FALSE(region.info().writable);
  EXPECT_THAT([&] { write(region, 0, 7); }, Fails(FF_READ_ONLY, ""));
  EXPECT_TRUE(wait_until(kPatience, [&] { return ff_seal(region.get()) == FF_OK; }));
}

TIMED_TEST_F(SealingTest, ACrashedAgentsCacheServesOnlyUntilTheNextIsThere) {
  load(table, 1000);
  table.seal();
  const auto rows = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 30'000}).open("table");
  const auto gather = [&] {
    const std::uint64_t offset = 0;
    std::uint64_t word = 0;
    return ff_gather(rows.get(), &offset, 1, sizeof word, &word);
  };
  const auto reader = attach(0, {.timeout_ms = 30'000}).open("table");
  while (ff_peek(reader.get(), 1, nullptr) != FF_OK) ASSERT_EQ(read(reader, 1), 1001);
  ASSERT_EQ(gather(), FF_OK);

  cluster.kill(Role::kAgent, 0);
  std::jthread([&] { EXPECT_EQ(read(reader, 1), 1001); }).join();
  cluster.start(Role::kAgent, 0);
  attach(1).remove("table");
  Stamped out;
  EXPECT_TRUE(
      wait_until(kPatience, [&] { return ff_read(reader.get(), 1, &out) == FF_NOT_FOUND; }));
  EXPECT_TRUE(wait_until(kPatience, [&] { return gather() == FF_NOT_FOUND; }));
}

}  // namespace
}  // namespace ff
