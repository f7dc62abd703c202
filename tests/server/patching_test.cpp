#include <gtest/gtest.h>

#include "../saved_data/no_network.h"
#include "base/random.h"
#include "server/replica.h"

namespace ff {
namespace {

constexpr BlockKey kKey{1, 5};

class Patching : public testing::Test {
 protected:
  void patch(PatchOp op, std::size_t offset, std::size_t length) {
    std::vector<std::byte> bytes(length);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random_());
    std::vector<std::byte> write;
    append_patch(write, kKey.block, offset, bytes, patch_checksum(kKey, op, offset, bytes));
    const BlockHead head{kKey.block, 1, 0, read_head<BlockHead>(write).bytes};
    put_heads(write, {&head, 1});
    prepared_.assign({{.region = kKey.region, .op = op, .keeps_sums = true}, write});
    prepared_.prepare();
    PreparedWrite::Item& item = prepared_.items().front();
    ASSERT_FALSE(item.refusal);
    prepared_.revise_again(item, block_);
    ASSERT_TRUE(replica_.store.revise(block_, item.revision,
                                      replica_.open_record({++id_}, kKey.region, 0)));
  }
  std::span<std::byte> frame() { return replica_.store.frames().writable(block_.frame); }
  bool is_intact() { return checksum(kKey, frame()) == block_.crc; }
  void derive_sums() { replica_.store.offer_sums(kKey, block_, block_.state, frame()); }
  bool has_sound_sums() {
    return block_.has_sums() &&
           replica_.sums.match(block_.frame, kKey, frame(), SectorSums::covering(0, kBlockBytes));
  }

  NoNetwork network_;
  Replica replica_{{.entry = {.capacity_blocks = 4}}, network_};
  Block& block_ = replica_.store.at(0, kKey);
  PreparedWrite prepared_{replica_.reads};
  Random random_{1};
  std::uint64_t id_ = 0;
};

TEST_F(Patching, TheChecksumAndTheSumsFollowAnyRange) {
  patch(PatchOp::kSet, 100, 1);
  derive_sums();
  for (std::size_t offset = 0; offset < kBlockBytes - 1; ++offset) {
    const std::size_t length = random_.between(1, kBlockBytes - 1 - offset);
    patch(offset % 2 == 0 ? PatchOp::kSet : PatchOp::kAddInt8, offset + 1, length);
    ASSERT_TRUE(is_intact()) << offset;
    ASSERT_TRUE(has_sound_sums()) << offset;
  }
}

TEST_F(Patching, DamageStaysVisibleUntilTheBlockIsReplaced) {
  for (const PatchOp op : {PatchOp::kSet, PatchOp::kAddFloat32}) {
    // Under the patch, beside it in its sector, and far from it.
    for (const std::size_t damaged : {260, 330, 3000}) {
      patch(PatchOp::kSet, 0, kBlockBytes);
      ASSERT_TRUE(is_intact());
      derive_sums();
      frame()[damaged] ^= std::byte{4};
      patch(op, 256, 64);
      EXPECT_FALSE(is_intact()) << damaged;
      EXPECT_FALSE(has_sound_sums()) << damaged;
    }
  }
}

TEST_F(Patching, AFrameChangesInPlaceUnlessItHasBeenLent) {
  patch(PatchOp::kSet, 0, kBlockBytes);
  const BlockCopy lent = replica_.store.copy_of(kKey, block_);
  patch(PatchOp::kAddInt64, 8, 64);
  EXPECT_EQ(checksum(kKey, lent.data), lent.crc);
  EXPECT_TRUE(is_intact());
  const FramePool::Id own = block_.frame;
  patch(PatchOp::kSet, 9, 3);
  EXPECT_EQ(block_.frame, own);
}

TEST(Patches, AnyChangedBitOfTheirPlaceOrBytesIsNoticed) {
  const std::array<std::byte, 8> bytes{};
  std::vector<std::byte> write;
  append_patch(write, kKey.block, 64, bytes, patch_checksum(kKey, PatchOp::kSet, 64, bytes));
  const auto is_taken = [&](PatchOp op) {
    const auto patches = PatchReader(write).next();
    return patches && patches->is_intact(kKey.region, op, kBlockBytes);
  };
  ASSERT_TRUE(is_taken(PatchOp::kSet));
  EXPECT_FALSE(is_taken(PatchOp::kAddInt8));
  for (std::size_t bit = 0; bit < 8 * write.size(); ++bit) {
    if (bit / 8 >= offsetof(BlockHead, epoch) && bit / 8 < offsetof(BlockHead, bytes)) continue;
    write[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(is_taken(PatchOp::kSet)) << bit;
    write[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

}  // namespace
}  // namespace ff
