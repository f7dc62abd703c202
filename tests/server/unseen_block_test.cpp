// A backup that can't take a block's first write, whose primary is the test.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "server/server.h"

namespace ff {
namespace {

class UnseenBlock : public testing::Test, Network {
 protected:
  void join(bool is_filling) {
    const ShardConfig shard{.epoch = 1, .primary = 0, .backup = 1, .filling = is_filling};
    tell(MapUpdate{std::make_shared<ClusterMap>(
        ClusterMap{.epoch = 1,
                   .servers = {{.incarnation = 5, .up = true}, {.incarnation = 6, .up = true}},
                   .shards = {shard}})});
  }
  // It is damaged on the way, so the backup turns it down though it has room for the patches.
  void send_whole(std::uint64_t sequence) {
    const BlockCopy copy{
        .key = kKey, .version = {1, sequence}, .crc = ~checksum(kKey, data_), .data = data_};
    tell(Replicate{.epoch = 1, .block = copy});
    ASSERT_EQ(reply_.missed.size(), 1);
  }
  void send_first_patches() {
    std::vector<std::byte> patches;
    append_head(patches, BlockHead{.epoch = 1, .bytes = sizeof(PatchHead) + sizeof data_});
    append_head(patches, PatchHead{0, sizeof data_, checksum(kKey, data_)});
    patches.insert(patches.end(), data_.begin(), data_.end());
    tell(ReplicatePatches{
        .region = kKey.region, .receipt_part = 1, .bases = {Version{}}, .patches = {patches}});
    ASSERT_TRUE(reply_.missed.empty());
  }

  Replicated reply_;
  int receipts_ = 0;

 private:
  static constexpr BlockKey kKey{1, 0};

  void tell(const Message& message) { server_.on_message(1, Lane::kDemand, message, 0); }
  void send(LinkId /*link*/, Lane /*lane*/, const Message& message) override {
    if (const auto* reply = std::get_if<Replicated>(&message)) reply_ = *reply;
    if (std::holds_alternative<Receipt>(message)) ++receipts_;
  }
  LinkId connect(const std::string& /*address*/) override { return 1; }
  void close(LinkId /*link*/) override {}
  WireLoad wire(Nanos /*now*/) override { return {}; }

  std::array<std::byte, 16> data_{};
  Server server_{{.id = 1,
                  .entry = {.incarnation = 6, .capacity_blocks = 4},
                  .controllers = {"controller"},
                  .block_bytes = 16},
                 *this};
};

// The primary serves the block as unwritten by then, so its writer must not think it written.
TEST_F(UnseenBlock, GetsNoReceiptForPatchesThatWereHeldUpOnAClosedLink) {
  join(/*is_filling=*/false);
  send_whole(1);
  EXPECT_TRUE(reply_.is_unseen);
  send_first_patches();
  EXPECT_EQ(receipts_, 0);
}

TEST_F(UnseenBlock, IsNotOneThatTheBackupHasAVersionOf) {
  join(/*is_filling=*/false);
  send_first_patches();
  EXPECT_EQ(receipts_, 1);
  send_whole(2);
  EXPECT_FALSE(reply_.is_unseen);
}

TEST_F(UnseenBlock, IsNotOneThatAFillHasYetToBring) {
  join(/*is_filling=*/true);
  send_whole(1);
  EXPECT_FALSE(reply_.is_unseen);
}

}  // namespace
}  // namespace ff
