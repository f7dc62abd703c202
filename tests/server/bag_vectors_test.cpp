#include "server/bag_vectors.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

// The library gives each width a batch of its own, but a program can hand its agent any batch.
TEST(ForwardedVectors, ABatchMayBeUsedWithNarrowerVectorsThanAtFirst) {
  constexpr std::size_t kNarrowVectors = 1 << 16;
  ForwardedVectors forwarded;
  const auto newly_sent = [&](VectorNumber number, std::uint32_t columns) {
    std::vector<std::byte> list;
    append_head(list, PatchHead{.length = sizeof number});
    append_head(list, number);
    std::vector<VectorNumber> sent;
    forwarded.choose(list, {.columns = columns}, kNarrowVectors * sizeof(float), sent);
    return sent.size();
  };
  ASSERT_EQ(newly_sent(0, 1024), 1);
  for (std::size_t number = 1; number < kNarrowVectors; ++number) {
    ASSERT_EQ(newly_sent(number, 1), 1) << number;
    ASSERT_EQ(newly_sent(number, 1), 0) << number;
  }
}

}  // namespace
}  // namespace ff
