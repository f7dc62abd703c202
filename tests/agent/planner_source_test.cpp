// A planner that is behind its program.
#include "attached_agent.h"

namespace ff {
namespace {

class BusyPlanner : public AttachedAgent {
 protected:
  void scan(std::uint32_t blocks, Nanos age_ns) {
    for (std::uint32_t block = 0; block < blocks; ++block) {
      EventRecord& event = channel_.events[block];
      event.kind = EventKind::kMiss;
      event.key = BlockKey{kKey.region, block}.bits();
      event.time = locked_at_ - age_ns;
      event.position = block + 1;
    }
    channels_.rings().events.add(0);
  }
  // The accesses that were counted until the predictor had first run.
  std::uint64_t counted_until_it_guesses() {
    while (job_->predictor_bytes == 0 && planner_.poll(locked_at_)) {
    }
    EXPECT_NE(job_->predictor_bytes, 0);
    return meter_.reads;
  }
};

TEST_F(BusyPlanner, GuessesOnlyFromTheLastOfManyOldAccessesAndCountsThemAll) {
  scan(4000, 10 * kMillisecond);
  EXPECT_GT(counted_until_it_guesses(), 3700);
  while (planner_.poll(locked_at_)) {
  }
  EXPECT_EQ(meter_.reads, 4000);
  EXPECT_EQ(channel_.events_taken, 4000);
}

TEST_F(BusyPlanner, GuessesFromTheStartOfManyRecentAccesses) {
  scan(4000, 100 * kMicrosecond);
  EXPECT_LT(counted_until_it_guesses(), 128);
}

TEST_F(BusyPlanner, GuessesFromTheStartOfAFewOldAccesses) {
  scan(250, 10 * kMillisecond);
  EXPECT_LT(counted_until_it_guesses(), 128);
}

}  // namespace
}  // namespace ff
