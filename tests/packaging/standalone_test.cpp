// What the client library has in place of Debian's shared libraries.
#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/checksum.h"

namespace ff {
namespace {

TEST(Standalone, TheChecksumIsCrc32cAtEveryLength) {
  std::mt19937 random(1);
  std::vector<std::byte> bytes(2 * kBlockBytes + 100);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  const Bytes unaligned = Bytes(bytes).subspan(3);
  const std::uint32_t seed = random();
  std::uint32_t expected = seed;
  for (std::size_t length = 0; length < unaligned.size(); ++length) {
    ASSERT_EQ(extend_checksum(seed, unaligned.first(length)), expected) << length;
    expected ^= std::to_integer<std::uint32_t>(unaligned[length]);
    for (int bit = 0; bit < 8; ++bit) expected = expected >> 1 ^ (expected % 2 * 0x82f63b78);
  }
}

// A table of a steady size fills with the marks of erased entries, and clears them in place.
TEST(Standalone, AHashTableKeepsItsEntriesAsOthersComeAndGo) {
  for (const int size : {20, 45, 190, 3000}) {
    absl::flat_hash_map<int, int> table;
    EXPECT_EQ(table.begin(), table.end());
    for (int key = 0; key < 50'000; ++key) {
      ASSERT_TRUE(table.emplace(key, -key).second);
      ASSERT_EQ(table.erase(key - size), key >= size ? 1 : 0);
    }
    EXPECT_EQ(std::distance(table.begin(), table.end()), size);
    for (const auto& [key, value] : table) EXPECT_EQ(value, -key);
  }
}

}  // namespace
}  // namespace ff
