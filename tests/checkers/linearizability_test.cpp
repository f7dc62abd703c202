#include "checkers/linearizability.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "base/error.h"

namespace ff {
namespace {

using enum OperationKind;

HistoryEntry op(OperationKind kind, std::uint64_t value, Nanos start, Nanos end) {
  return {.key = {1, 0}, .value = value, .start = start, .end = end, .kind = kind};
}

bool accepts(std::vector<HistoryEntry> history) {
  return check_linearizable(std::move(history)).is_linearizable();
}

TEST(Linearizability, AReadDuringAWriteMaySeeEitherValue) {
  EXPECT_TRUE(accepts({op(kWrite, 1, 0, 10), op(kRead, 0, 2, 3), op(kRead, 1, 4, 5)}));
}

TEST(Linearizability, CatchesAStaleRead) {
  const Verdict verdict =
      check_linearizable({op(kWrite, 1, 0, 1), op(kWrite, 2, 2, 3), op(kRead, 1, 4, 5)});
  EXPECT_EQ(verdict.wrong_reads, 1);
  EXPECT_THAT(verdict.explanations, testing::ElementsAre(testing::HasSubstr("wrote 2")));
}

TEST(Linearizability, CatchesAValueThatGoesBack) {
  EXPECT_FALSE(accepts({op(kWrite, 1, 0, 10), op(kRead, 1, 2, 3), op(kRead, 0, 4, 5)}));
}

TEST(Linearizability, CatchesAWriteAppliedTwice) {
  EXPECT_FALSE(accepts(
      {op(kUnknownWrite, 1, 0, 0), op(kRead, 1, 1, 2), op(kWrite, 2, 3, 4), op(kRead, 1, 5, 6)}));
}

TEST(Linearizability, CountsAStaleAuditAsOneLostWrite) {
  const Verdict verdict = check_linearizable({op(kWrite, 1, 0, 1), op(kAudit, 0, 4, 5)});
  EXPECT_EQ(verdict.lost_writes, 1);
  EXPECT_EQ(verdict.wrong_reads, 0);
}

TEST(Linearizability, AnUnknownWriteMayLandLateOrNever) {
  EXPECT_TRUE(accepts({op(kUnknownWrite, 1, 0, 1), op(kWrite, 2, 2, 3), op(kRead, 1, 8, 9)}));
  EXPECT_TRUE(accepts({op(kUnknownWrite, 1, 0, 1), op(kRead, 0, 8, 9)}));
}

TEST(Linearizability, CatchesValuesFromNowhere) {
  EXPECT_FALSE(accepts({op(kRead, 7, 0, 1)}));
  EXPECT_FALSE(accepts({op(kRefusedWrite, 7, 0, 1), op(kRead, 7, 2, 3)}));
  EXPECT_FALSE(accepts({op(kRead, 7, 0, 1), op(kWrite, 7, 2, 3)}));
}

TEST(Linearizability, BlocksAreIndependent) {
  HistoryEntry other = op(kRead, 0, 4, 5);
  other.key.block = 1;
  EXPECT_TRUE(accepts({op(kWrite, 1, 0, 1), other}));
}

TEST(Linearizability, RefusesRepeatedValues) {
  EXPECT_THROW(accepts({op(kWrite, 1, 0, 1), op(kWrite, 1, 2, 3)}), Error);
  EXPECT_THROW(accepts({op(kWrite, 0, 0, 1)}), Error);
}

// The definition itself: tries every order.
bool some_order_works(const std::vector<HistoryEntry>& rest, std::uint64_t value) {
  const auto is_optional = [](const HistoryEntry& any) { return any.kind == kUnknownWrite; };
  if (std::ranges::all_of(rest, is_optional)) return true;
  for (std::size_t i = 0; i < rest.size(); ++i) {
    const HistoryEntry& next = rest[i];
    const auto precedes = [&](const HistoryEntry& any) {
      return !is_optional(any) && any.end < next.start;
    };
    if (std::ranges::any_of(rest, precedes) || (next.kind == kRead && next.value != value))
      continue;
    std::vector<HistoryEntry> others = rest;
    others.erase(others.begin() + static_cast<std::ptrdiff_t>(i));
    if (some_order_works(others, next.value)) return true;
  }
  return false;
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  constexpr int kHistories = 20'000;
  std::mt19937_64 random(1);
  int accepted = 0;
  for (int round = 0; round < kHistories; ++round) {
    std::vector<HistoryEntry> history;
    const auto add = [&](OperationKind kind, std::uint64_t value) {
      const auto start = static_cast<Nanos>(random() % 10);
      history.push_back(op(kind, value, start, start + static_cast<Nanos>(random() % 8)));
    };
    for (std::uint64_t value = 1; value <= 3; ++value) {
      add(random() % 4 == 0 ? kUnknownWrite : kWrite, value);
      add(kRead, random() % 4);
    }
    const bool expected = some_order_works(history, 0);
    ASSERT_EQ(accepts(history), expected) << "history " << round;
    accepted += expected ? 1 : 0;
  }
  EXPECT_GT(accepted, kHistories / 20);
  EXPECT_LT(accepted, kHistories * 19 / 20);
}

}  // namespace
}  // namespace ff
