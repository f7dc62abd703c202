#include "net/wire.h"

#include <gtest/gtest.h>

#include <set>

#include "link/echo.h"
#include "net/delay_line.h"
#include "net/peer.h"
#include "protocol/codec.h"

namespace ff::net {
namespace {

constexpr auto kSending = HostOptions::Contended::kSending;

TEST(DelayLine, DatesOnlyStampedFramesFromItsOwnHost) {
  constexpr Nanos kDelayNs = 2 * kMillisecond;
  const auto due = [](bool is_dated, bool is_remote, Nanos sent_at) {
    Wire wire({.contended = kSending});
    DelayLine line(wire, kDelayNs, is_dated);
    Connection peer(1, Lane::kDemand);
    peer.is_remote = is_remote;
    EXPECT_TRUE(line.hold(peer, {.sent_us = echo_stamp_us(sent_at)}, kSecond));
    return line.next_due();
  };
  constexpr Nanos kSentAt = kSecond - kMillisecond;
  EXPECT_EQ(due(true, false, kSentAt), kSentAt + kDelayNs);
  EXPECT_EQ(due(false, false, kSentAt), kSecond + kDelayNs);
  EXPECT_EQ(due(true, true, kSentAt), kSecond + kDelayNs);
  EXPECT_EQ(due(true, false, 0), kSecond + kDelayNs);
}

TEST(DelayLine, AddsJitterAndKeepsALaneInOrder) {
  Wire wire({.contended = kSending, .jitter_ns = kMillisecond});
  DelayLine line(wire, 0);
  Connection peer(1, Lane::kBulk);
  std::set<Nanos> delays;
  for (Nanos now = kSecond; now < 2 * kSecond; now += kMillisecond) {
    const Nanos before = peer.last_arrival;
    EXPECT_TRUE(line.hold(peer, {}, now));
    EXPECT_GE(peer.last_arrival, before);
    delays.insert(peer.last_arrival - now);
  }
  EXPECT_GT(delays.size(), 400);
  EXPECT_GT(*delays.rbegin(), 3 * kMillisecond);
}

TEST(Wire, EchoesAreAnsweredOnTheirLaneAndOnlyAnswersReachAMachine) {
  const std::string address = free_address();
  Peer server(
      {.listen = address, .secret = "secret", .cpu = {.spin = false}, .contended = kSending});
  Peer client({.secret = "secret", .cpu = {.spin = false}});
  client.locked([&] {
    const LinkId link = client.host->connect(address);
    client.host->send(link, Lane::kBulk, Echo{.id = 1});
    client.host->send(link, Lane::kBulk, Renew{});
  });
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  server.locked([&] {
    EXPECT_TRUE(std::holds_alternative<Renew>(server.received[0].message));
    EXPECT_EQ(server.host->wire(0).offered_bytes, wire_bytes(Echo{}));
  });
  ASSERT_TRUE(client.eventually([&] { return !client.received.empty(); }));
  client.locked([&] {
    EXPECT_EQ(client.received[0].lane, Lane::kBulk);
    EXPECT_TRUE(std::get<Echo>(client.received[0].message).is_answer);
  });
}

}  // namespace
}  // namespace ff::net
