// A filling backup, whose source is the test.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "server/server.h"

namespace ff {
namespace {

class Filling : public testing::Test, Network {
 protected:
  static constexpr LinkId kSource = 1;

  Filling() {
    server_.on_message(
        kSource, Lane::kDemand,
        MapUpdate{std::make_shared<ClusterMap>(
            ClusterMap{.epoch = 1,
                       .servers = {{.incarnation = 5, .up = true}, {.incarnation = 6, .up = true}},
                       .shards = {{.epoch = 1, .primary = 0, .backup = 1, .filling = true}}})},
        now_);
    wait();
  }

  // Answers the pull in flight with the whole shard.
  void answer(std::uint32_t blocks, bool is_damaged_on_the_way = false) {
    for (BlockKey key{1, 0}; key.block < blocks; ++key.block) {
      std::array<std::byte, 16> data{};
      const BlockCopy copy{.key = key, .version = {1, 1}, .crc = checksum(key, data), .data = data};
      if (is_damaged_on_the_way) data[0] = std::byte{1};
      server_.on_message(kSource, Lane::kBulk, Fill{.epoch = 1, .block = copy}, now_);
    }
    server_.on_message(kSource, Lane::kBulk,
                       Pulled{.epoch = 1, .map_epoch = 1, .outcome = PullOutcome::kDone}, now_);
    wait();
  }

  Heartbeat last_;

 private:
  void wait() { server_.advance(Lane::kDemand, now_ += Timing{}.heartbeat_ns); }
  void send(LinkId /*link*/, Lane /*lane*/, const Message& message) override {
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) last_ = *heartbeat;
  }
  LinkId connect(const std::string& /*address*/) override { return kSource; }
  void close(LinkId /*link*/) override {}
  WireLoad wire(Nanos /*now*/) override { return {}; }

  Nanos now_ = 0;
  Server server_{{.id = 1,
                  .entry = {.incarnation = 6, .capacity_blocks = 4},
                  .controllers = {"controller"},
                  .block_bytes = 16},
                 *this};
};

TEST_F(Filling, ABlockThatWasDamagedOnTheWayIsPulledAgain) {
  answer(1, /*is_damaged_on_the_way=*/true);
  EXPECT_EQ(last_.used_blocks, 0);
  EXPECT_TRUE(last_.filled.empty());
  answer(1);
  EXPECT_EQ(last_.used_blocks, 1);
  EXPECT_EQ(last_.filled.size(), 1);
}

TEST_F(Filling, StopsAtTheCapacityAndSaysSo) {
  answer(5);
  EXPECT_EQ(last_.holdings, (std::vector<Holding>{{.shard = 0, .blocks = 4, .is_short = true}}));
  EXPECT_TRUE(last_.filled.empty());
}

}  // namespace
}  // namespace ff
