// Giving a save's blocks back, to a primary that never answers.
#include "server_daemon/salvager.h"

#include <gtest/gtest.h>

#include "base/clock.h"
#include "base/scratch_directory.h"
#include "stub_host.h"
#include "timed.h"

namespace ff {
namespace {

class SilentHost final : public StubHost {
 public:
  void send(LinkId /*link*/, Lane /*lane*/, const Message& message) override {
    has_sent_a_block |= std::holds_alternative<Salvage>(message);
  }

  bool await(const std::function<bool()>& condition) {
    for (const Nanos end = clock_now() + 60 * kSecond; clock_now() < end;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      const Guard guard(*this);
      if (condition()) return true;
    }
    return false;
  }

  bool has_sent_a_block = false;

 private:
  Nanos enter() override {
    mutex_.lock();
    return clock_now();
  }
  void leave() override { mutex_.unlock(); }

  std::mutex mutex_;
};

TIMED_SUITE(Salvager);

// The sample is server 1's, from incarnation 77. Leases are so long that no wait for one ends.
TEST(Salvager, DoesNotWaitForAShardThatAnotherServerHasGivenBack) {
  const ScratchDirectory scratch;
  std::filesystem::copy_file(FIXTURES "/format-2.data", scratch.path() / "server-1.data");
  SilentHost host;
  SavedFile file(scratch.path(), {.id = 1, .entry = {.incarnation = 90, .capacity_blocks = 100}});
  const std::unique_ptr<Server> server = file.load(host);
  ClusterMap map = *server->map();
  const auto announce = [&] {
    const Host::Guard guard(host);
    server->on_message(1, Lane::kDemand, MapUpdate{std::make_shared<ClusterMap>(map)}, guard.now());
  };
  const Epoch reset = map.epoch += 2;
  map.servers[0].up = true;
  map.servers[1] = {.incarnation = 90, .up = true, .came_empty = true};
  const ShardConfig lost{.epoch = reset,
                         .primary = 0,
                         .backup = 1,
                         .reset_epoch = reset,
                         .lost_below = 1000,
                         .eras = {{.end = reset - 1}, {.end = reset, .successors = {77}}, {}}};
  std::ranges::fill(map.shards, lost);
  announce();

  Salvager salvager(file, 1, host, *server, {.lease_ns = 3600 * kSecond});
  salvager.start();
  ASSERT_TRUE(host.await([&] { return host.has_sent_a_block && salvager.is_behind(); }));
  ++map.epoch;
  for (ShardConfig& shard : map.shards) shard.eras.erase(shard.eras.begin() + 1);
  announce();
  EXPECT_TRUE(host.await([&] { return !salvager.is_behind(); }));
}

// Incarnation 78 takes over the sample, and hears that its id has gone to 90 and all was reset.
class ReplacedServer : public testing::Test {
 protected:
  ReplacedServer() {
    std::filesystem::copy_file(FIXTURES "/format-2.data", scratch_.path() / "server-1.data");
    old_ = old_file_.load(host_);
    map_ = *old_->map();
    map_.servers[0].up = true;
    admit(*old_, 78, /*came_empty=*/false);
  }
  void admit(Server& server, std::uint64_t incarnation, bool came_empty) {
    ++map_.epoch;
    map_.servers[1] = {.incarnation = incarnation, .up = true, .came_empty = came_empty};
    const Host::Guard guard(host_);
    server.on_message(1, Lane::kDemand, MapUpdate{std::make_shared<ClusterMap>(map_)}, guard.now());
  }
  void replace_and_reset() {
    const Epoch reset = map_.epoch + 1;
    std::ranges::fill(map_.shards, ShardConfig{.epoch = reset,
                                               .primary = 0,
                                               .backup = 1,
                                               .reset_epoch = reset,
                                               .lost_below = 1000,
                                               .eras = {{.end = reset, .successors = {78}}, {}}});
    admit(*old_, 90, /*came_empty=*/true);
  }
  // Whether the next process in the folder sends a block or reports a shard whole.
  bool next_gives_back() {
    SavedFile file(scratch_.path(),
                   {.id = 1, .entry = {.incarnation = 91, .capacity_blocks = 100}});
    const std::unique_ptr<Server> server = file.load(host_);
    admit(*server, 91, /*came_empty=*/true);
    Salvager salvager(file, 1, host_, *server, {});
    salvager.start();
    EXPECT_TRUE(host_.await([&] { return host_.has_sent_a_block || !salvager.is_behind(); }));
    salvager.stop();
    Heartbeat heartbeat;
    server->salvaging().add_to(heartbeat);
    return host_.has_sent_a_block || !heartbeat.recoveries.empty();
  }

  const ScratchDirectory scratch_;
  SilentHost host_;
  SavedFile old_file_{scratch_.path(),
                      {.id = 1, .entry = {.incarnation = 78, .capacity_blocks = 100}}};
  std::unique_ptr<Server> old_;
  ClusterMap map_;
};

TIMED_SUITE(ReplacedServer);

TEST_F(ReplacedServer, KeepsItsBlocksAndItsSaveGivesThemBack) {
  replace_and_reset();
  EXPECT_EQ(old_->store().size(), 2);
  old_file_.save(*old_);
  EXPECT_TRUE(next_gives_back());
  EXPECT_TRUE(host_.has_sent_a_block);
}

// Releases up to 0.2.1 freed the blocks, and saved all the same.
TEST_F(ReplacedServer, ASaveWithoutTheBlocksDoesNotPassForAWholeOne) {
  replace_and_reset();
  Server emptied({.id = 1, .entry = {.incarnation = 79, .capacity_blocks = 100}}, host_);
  emptied.resume(78, old_->map(), {}, std::vector<Coverage>(map_.shards.size()));
  save_server(emptied, 1, old_file_.path());
  EXPECT_FALSE(next_gives_back());
}

// It was admitted, and replaced before it heard of that.
TEST_F(ReplacedServer, ASaveAfterJoiningAgainEmptyDoesNotPassForAWholeOne) {
  replace_and_reset();
  Server again({.id = 1, .entry = {.incarnation = 78, .capacity_blocks = 100}}, host_);
  admit(again, 78, /*came_empty=*/true);
  save_server(again, 1, old_file_.path());
  EXPECT_FALSE(next_gives_back());
}

}  // namespace
}  // namespace ff
