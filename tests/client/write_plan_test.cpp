#include "client/write_plan.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

using Sent = std::vector<std::pair<std::uint32_t, std::uint32_t>>;  // Sources and blocks.

class WritePlans : public testing::Test {
 protected:
  static constexpr std::size_t kPerRound = kMaxBlockPatchBytes / (sizeof(PatchHead) + kBlockBytes);

  void add(std::uint32_t source, std::uint32_t block, std::size_t rounds) {
    WritePlan::Pile& pile = plan_.pile(0);
    for (std::size_t count = 0; count < rounds * kPerRound; ++count) {
      pile.add(source, {row_.data(), block, 0, kBlockBytes});
    }
  }
  Sent send_round() {
    Sent sent;
    const auto note = [&](auto source, auto block, auto) { sent.emplace_back(source, block); };
    while (plan_.has_batch()) plan_.pack(room_, note);
    plan_.begin_next_round();
    return sent;
  }

 private:
  WritePlan plan_{std::vector(2, SectionHead{.region = 1, .op = PatchOp::kAddInt64})};
  std::vector<std::byte> row_{kBlockBytes};
  std::vector<std::byte> room_{kMaxWriteBytes};
};

TEST_F(WritePlans, SendEachSourcesBlocksInOrderAndOnceInARound) {
  add(0, 1, 2);
  add(0, 2, 1);
  add(0, 3, 3);
  add(1, 4, 2);
  EXPECT_EQ(send_round(), (Sent{{1, 4}, {0, 1}, {0, 2}, {0, 3}}));
  EXPECT_EQ(send_round(), (Sent{{1, 4}, {0, 1}, {0, 3}}));
  EXPECT_EQ(send_round(), (Sent{{0, 3}}));
  EXPECT_EQ(send_round(), Sent{});
}

// If each round went through all that is left, this would outlast any test's limit.
TEST_F(WritePlans, SpendNothingInARoundOnTheAddsThatMustWait) {
  add(0, 1, 1'000'000);
  for (int round = 0; round < 30'000; ++round) ASSERT_EQ(send_round().size(), 1);
}

}  // namespace
}  // namespace ff
