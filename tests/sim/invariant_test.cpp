#include "base/invariant.h"

#include <gmock/gmock.h>

#include <stdexcept>

namespace ff {
namespace {

TEST(Invariants, AreCheckedInTests) {
  const int copies = 3;
  FF_ASSERT(copies > 2);
  EXPECT_THAT([&] { FF_ASSERT(copies <= 2); },
              testing::ThrowsMessage<std::logic_error>(testing::HasSubstr("copies <= 2")));
}

TEST(Invariants, AreNotEvaluatedWhileUnchecked) {
  testing::MockFunction<bool()> condition;
  EXPECT_CALL(condition, Call).Times(0);
  const Invariants before = invariants.exchange(Invariants::kUnchecked);
  FF_ASSERT(condition.Call());
  invariants = before;
}

}  // namespace
}  // namespace ff
