// Giving a save's blocks back, to a primary that never answers.
#include "runtime/server/salvager.h"

#include <gtest/gtest.h>

#include "base/clock.h"
#include "base/scratch_directory.h"
#include "stub_host.h"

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
                         .eras = {{.end = reset - 1}, {.end = reset, .heirs = {77}}, {}}};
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

}  // namespace
}  // namespace ff
