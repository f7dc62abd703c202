#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/error.h"
#include "net/connector.h"
#include "net/peer.h"
#include "protocol/codec.h"
#include "server/frame_pool.h"
#include "timed.h"

namespace ff {
namespace {

using Block = std::array<std::byte, kBlockBytes>;

Block block_of(std::uint64_t id) {
  Block block;
  block.fill(static_cast<std::byte>(mix(id)));
  return block;
}

class HostTest : public testing::TestWithParam<int> {
 protected:
  [[nodiscard]] static HostOptions dialler() {
    return {.secret = "secret", .cpu = {.bulk_threads = GetParam(), .spin = false}};
  }
  [[nodiscard]] HostOptions listener() const {
    HostOptions options = dialler();
    options.listen = address_;
    options.cpu.demand_threads = 1 + GetParam();
    return options;
  }
  LinkId link_from(Peer& peer) const {
    return peer.locked([&] {
      const LinkId link = peer.host->connect(address_);
      peer.host->send(link, Lane::kDemand, Renew{});
      return link;
    });
  }

  const std::string address_ = free_address();
};

INSTANTIATE_TEST_SUITE_P(BulkThreads, HostTest, testing::Values(0, 2));

TIMED_SUITE(HostTest);

// Far more than the sockets hold, lent from one buffer that is overwritten after each recall.
TEST_P(HostTest, EachLaneDeliversEverythingInOrderAndLentBlocksAreIntact) {
  constexpr std::uint64_t kBlocks = 6000;
  Peer server(listener());
  Peer client(dialler());
  std::array<std::uint64_t, 2> next{0, 1};
  client.locked([&] {
    client.react = [&](const Peer::Received& got) {
      const auto& data = std::get<Fragment>(got.message);
      EXPECT_EQ(data.id, std::exchange(next[static_cast<int>(got.lane)], data.id + 2));
      EXPECT_EQ(std::memcmp(data.data.data(), block_of(data.id).data(), kBlockBytes), 0);
    };
  });
  link_from(client);
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  Block lent;
  const auto send_blocks = [&](std::uint64_t first, std::uint64_t end) {
    for (std::uint64_t id = first; id < end; ++id) {
      server.locked([&] {
        server.host->recall();
        lent = block_of(id);
        server.host->lend(server.received[0].link, static_cast<Lane>(id % 2),
                          Fragment{.id = id, .data = {lent}});
      });
    }
  };
  client.locked([&] { send_blocks(0, kBlocks / 2); });
  send_blocks(kBlocks / 2, kBlocks);
  EXPECT_TRUE(client.eventually([&] { return client.received.size() == kBlocks; }));
}

class SendFrozen final : public Chore {
 public:
  SendFrozen(std::uint64_t id, FramePool& frames, FramePool::Id frame)
      : id_(id), frames_(frames), frame_(frame) {}
  ~SendFrozen() override { frames_.release(frame_); }

  void run(Outlet& outlet) override {
    const Bytes page = frames_.at(frame_);
    outlet.send_frozen({id_, {.bytes = kBlockBytes}}, {&page, 1});
  }

 private:
  std::uint64_t id_;
  FramePool& frames_;
  FramePool::Id frame_;
};

// The client reads nothing meanwhile, so spliced pages stay in the sockets while their frames are
// used again, and the sockets fill up in the middle of a splice.
TEST_P(HostTest, FrozenBlocksOutliveTheReuseOfTheirFrames) {
  constexpr std::uint64_t kBlocks = 6000;
  Peer server(listener());
  Peer client(dialler());
  link_from(client);
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  FramePool frames(0, kBlockBytes, [&] { server.host->recall(); });
  std::uint64_t next = 0;
  client.locked([&] {
    client.react = [&](const Peer::Received& got) {
      const auto& data = std::get<Fragment>(got.message);
      EXPECT_EQ(data.id, next++);
      EXPECT_EQ(std::memcmp(data.data.data(), block_of(data.id).data(), kBlockBytes), 0);
    };
    for (std::uint64_t id = 0; id < kBlocks;) {
      const Host::Guard guard(*server.host);
      for (int i = 0; i < 8; ++i, ++id) {
        const FramePool::Id frame = frames.take().value();
        std::ranges::copy(block_of(id), frames.writable(frame).begin());
        frames.freeze(frame);
        server.host->hand_out(server.received[0].link, Lane::kBulk,
                              std::make_unique<SendFrozen>(id, frames, frame));
      }
    }
  });
  EXPECT_TRUE(client.eventually([&] { return next == kBlocks; }));
}

TEST_P(HostTest, AMessageMayBeLargerThanTheReceiveBuffer) {
  Peer server(listener());
  Peer client(dialler());
  const Invalidate large{.blocks = std::vector<std::uint32_t>(400'000, 7)};
  client.locked([&] { client.host->send(client.host->connect(address_), Lane::kBulk, large); });
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  EXPECT_EQ(std::get<Invalidate>(server.received[0].message).blocks, large.blocks);
}

TEST_P(HostTest, OnlyTheOtherEndHearsOfAClose) {
  Peer server(listener());
  Peer client(dialler());
  const LinkId link = link_from(client);
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  client.locked([&] {
    server.locked([&] { server.host->send(server.received[0].link, Lane::kBulk, Grant{}); });
    client.host->close(link);
  });
  EXPECT_TRUE(server.eventually([&] { return !server.closed.empty(); }));
  server.host->stop();
  client.host->stop();
  EXPECT_EQ(server.closed, std::vector{server.received[0].link});
  EXPECT_TRUE(client.closed.empty() && client.received.empty());
}

TEST_P(HostTest, ALinkThatCannotBeMadeCloses) {
  Peer client(dialler());
  link_from(client);
  client.locked([&] { client.host->connect("no port"); });
  EXPECT_TRUE(client.eventually([&] { return client.closed.size() == 2; }));
}

TEST_P(HostTest, AWrongSecretGetsNoLink) {
  Peer server(listener());
  HostOptions options = dialler();
  options.secret = "guess";
  Peer client(options);
  link_from(client);
  EXPECT_TRUE(client.eventually([&] { return !client.closed.empty(); }));
  EXPECT_TRUE(server.locked([&] { return server.received.empty(); }));
}

TEST_P(HostTest, SilentStrangersDoNotLockPeersOut) {
  Peer server(listener());
  std::vector<FileDescriptor> strangers;
  while (strangers.size() < net::Connector::kMaxStrangers + 1) {
    strangers.push_back(net::dial(address_));
  }
  Peer client(dialler());
  link_from(client);
  EXPECT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  pollfd oldest{strangers[0].get(), POLLRDHUP, 0};
  EXPECT_EQ(poll(&oldest, 1, 20'000), 1);
}

TEST_P(HostTest, APortInUseIsRefused) {
  const Peer server(listener());
  EXPECT_THROW(make_host(listener()), Error);
}

TEST_P(HostTest, WorkThatFallsDueWakesItsLane) {
  Peer peer(dialler());
  for (const Lane lane : {Lane::kBulk, Lane::kDemand}) {
    const Nanos due = clock_now() + 5 * kMillisecond;
    peer.locked([&] {
      peer.advanced.clear();
      peer.due[static_cast<int>(lane)] = due;
    });
    ASSERT_TRUE(peer.eventually([&] { return !peer.advanced.empty(); }));
    EXPECT_EQ(peer.advanced[0].first, lane);
    EXPECT_GE(peer.advanced[0].second, due);
  }
}

// 64 blocks at 0.1 Gb/s, less the burst, keep a wire for 15 ms. The demand message comes behind.
TEST_P(HostTest, TheEmulatedWireIsOneSlowQueueForBothLanes) {
  constexpr Nanos kDelayNs = 3 * kMillisecond;
  HostOptions sending = listener();
  sending.contended = HostOptions::Contended::kSending;
  sending.emulated_gbps = 25;
  HostOptions receiving = dialler();
  receiving.delay_ns = kDelayNs;
  Peer server(sending);
  Peer client(receiving);
  link_from(client);
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  server.host->throttle(0.1);
  const Block block{};
  const Nanos start = clock_now();
  server.locked([&] {
    const LinkId link = server.received[0].link;
    for (int i = 0; i < 64; ++i) server.host->send(link, Lane::kBulk, Fragment{.data = {block}});
    EXPECT_EQ(server.host->wire(start).offered_bytes, 64 * wire_answer_bytes(kBlockBytes));
    server.host->send(link, Lane::kDemand, Grant{});
  });
  ASSERT_TRUE(client.eventually([&] { return client.received.size() == 65; }));
  for (const Peer::Received& got : client.received) {
    EXPECT_GE(got.at - start, kDelayNs + (got.lane == Lane::kDemand ? 15 * kMillisecond : 0));
  }
}

TEST_P(HostTest, FramesThatAreStillOnALongWayWakeNobody) {
  struct Sleeps : WorkSource {
    bool poll(Nanos /*now*/) override { return false; }
    Nanos before_sleep(Nanos /*now*/) override { return kNever; }
    void after_sleep() override { ++count; }
    std::atomic<int> count = 0;
  } sleeps;
  constexpr Nanos kDelayNs = kSecond;
  constexpr std::size_t kFrames = 40;
  HostOptions sending = dialler();
  sending.contended = HostOptions::Contended::kReceiving;
  sending.emulated_gbps = 25;
  HostOptions receiving = listener();
  receiving.delay_ns = kDelayNs;
  Peer server(receiving, &sleeps);
  Peer client(sending);
  std::vector<Nanos> sent_at{clock_now()};
  const LinkId link = link_from(client);
  while (sent_at.size() < kFrames) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    sent_at.push_back(clock_now());
    client.locked([&] { client.host->send(link, Lane::kDemand, Renew{}); });
  }
  if (const int count = sleeps.count; clock_now() < sent_at.front() + kDelayNs) {
    EXPECT_LT(count, 10);
  }
  ASSERT_TRUE(server.eventually([&] { return server.received.size() == kFrames; }));
  for (std::size_t i = 0; i < kFrames; ++i) {
    EXPECT_GE(server.received[i].at, sent_at[i] + kDelayNs - kMicrosecond);
  }
}

TEST_P(HostTest, ANodesWireLimitsAllSendersTogether) {
  HostOptions options = listener();
  options.contended = HostOptions::Contended::kReceiving;
  options.emulated_gbps = 0.1;
  Peer node(options);
  Peer sender(dialler());
  const Block block{};
  const Nanos start = clock_now();
  sender.locked([&] {
    for (int i = 0; i < 64; ++i) {
      sender.host->send(sender.host->connect(address_), Lane::kBulk, Fragment{.data = {block}});
    }
  });
  ASSERT_TRUE(node.eventually([&] { return node.received.size() == 64; }));
  EXPECT_GE(node.received.back().at - start, 15 * kMillisecond);
}

class Flag : public WorkSource {
 public:
  bool poll(Nanos /*now*/) override { return raised.exchange(false); }
  Nanos before_sleep(Nanos now) override { return raised ? now : kNever; }
  void after_sleep() override {}

  std::atomic<bool> raised = false;
};

TEST_P(HostTest, NoWakeUpIsLost) {
  Peer idle(dialler());
  const auto host = make_host(dialler());
  Flag flag;
  const FileDescriptor bell(eventfd(0, 0));
  host->add_source(GetParam(), flag);
  host->watch(GetParam(), bell.get());
  host->start(idle);
  for (int i = 0; i < 300; ++i) {
    std::this_thread::sleep_for(std::chrono::microseconds(i / 2));
    flag.raised = true;
    if (i % 2 == 0) {
      host->wake(GetParam());
    } else {
      eventfd_write(bell.get(), 1);
    }
    ASSERT_TRUE(idle.eventually([&] { return !flag.raised; }));
  }
  host->stop();
}

}  // namespace
}  // namespace ff
