#include "server/disk/backlog.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

class Backlogs : public testing::Test {
 protected:
  static constexpr Nanos kRestNs = 50 * kMillisecond;

  Backlogs() {
    for (const Segment& segment : {first, second}) {
      backlog.set(seal, segment, true);
      backlog.note(seal, segment, Finding::kLost);
    }
  }

  const Seal seal{.number = 1, .blocks = 64, .span = 64, .shards = {0, 1}};
  const Segment first = seal.segment_of(0, 0);
  const Segment second = seal.segment_of(0, 1);
  Backlog backlog{kRestNs};
};

TEST_F(Backlogs, RestAfterASearchInVain) {
  ASSERT_EQ(backlog.next(kSecond), first);
  for (const Finding finding : {Finding::kLost, Finding::kStranded}) {
    backlog.note(seal, first, finding);
    EXPECT_EQ(backlog.next_due(), kSecond + kRestNs);
    EXPECT_EQ(backlog.next(kSecond), std::nullopt);
  }
  EXPECT_EQ(backlog.next(kSecond + kRestNs), second);
}

TEST_F(Backlogs, TryTheNextAtOnceWhenOneHasTurnedUp) {
  ASSERT_EQ(backlog.next(kSecond), first);
  backlog.set(seal, first, false);
  EXPECT_EQ(backlog.next(kSecond), second);
}

}  // namespace
}  // namespace ff
