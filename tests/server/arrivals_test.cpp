#include "server/arrivals.h"

#include <gtest/gtest.h>

#include <map>

namespace ff {
namespace {

// Returns how often the table's answer was later than the true one. With more blocks than fit,
// writes are also noted out of their order.
int count_late_answers(std::uint32_t blocks) {
  Random random(blocks);
  Arrivals arrivals(4);
  std::map<std::uint32_t, std::array<Nanos, 3>> truth;  // By block and program.
  int late = 0;
  for (Nanos now = 100; now < 100'000; now += 10) {
    const BlockKey key{1, static_cast<std::uint32_t>(random.below(blocks))};
    const std::uint64_t program = random.below(3);
    auto& times = truth[key.block];
    const Nanos others = std::max(times[(program + 1) % 3], times[(program + 2) % 3]);
    EXPECT_GE(arrivals.last_of_others(key, program), others);
    late += arrivals.last_of_others(key, program) > others ? 1 : 0;
    const Nanos arrived_at = now - random.between(0, blocks > 16 ? 50 : 0);
    arrivals.note(key, program, arrived_at);
    times[program] = std::max(times[program], arrived_at);
  }
  return late;
}

TEST(Arrivals, AreExactWhileTheyFit) { EXPECT_EQ(count_late_answers(16), 0); }

TEST(Arrivals, AreNeverTakenForEarlierOnceTheyAreForgotten) {
  EXPECT_GT(count_late_answers(40), 0);
}

}  // namespace
}  // namespace ff
