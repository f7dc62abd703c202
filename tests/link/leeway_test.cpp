// A server whose sending thread sleeps, and so comes late for each turn.
#include <gtest/gtest.h>

#include "link/echo.h"
#include "link/emulator/wire_emulator.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

constexpr LinkOptions kLink{.gbps = 4};
constexpr Nanos kSlowTripNs = 600 * kMicrosecond;

struct Host {
  bool is_short_of_cores = true;
  Nanos read_trip_ns = kSlowTripNs;
  Nanos late_ns = 100 * kMicrosecond;
};

struct Sending {
  double link_used = 0;
  double blocks_a_turn = 0;
  Nanos longest_wait_ns = 0;  // On the wire.
  bool holds_back_reads = false;
  bool is_paced = false;
};

class LateSender {
 public:
  LateSender(const Host& host, TrafficClass traffic) : host_(host), traffic_(traffic) {
    for (int count = 0; count < 256; ++count) bulk_->push(traffic, {.link = 1, .tenant = 1}, now_);
  }

  Sending run_for(Nanos period) {
    Sending sending;
    double turns = 0;
    double blocks = 0;
    for (const Nanos end = now_ + period; now_ < end; ++turns) {
      now_ = std::max(now_, bulk_->next_due(Lane::kBulk)) + host_.late_ns;
      for (const Transfer& transfer : pick(*bulk_, Lane::kBulk)) {
        sending.longest_wait_ns =
            std::max(sending.longest_wait_ns, wire_.carry(transfer.bytes, now_) - now_);
        bulk_->push(traffic_, transfer, now_);
        ++blocks;
      }
      reads_->push(TrafficClass::kDemand, {.link = 2, .tenant = 2, .bytes = 1}, now_);
      sending.holds_back_reads |= pick(*reads_, Lane::kDemand).empty();
    }
    sending.link_used = 8 * blocks * kWireBlockBytes / kLink.gbps / static_cast<double>(period);
    sending.blocks_a_turn = blocks / turns;
    sending.is_paced = bulk_->is_paced();
    return sending;
  }

 private:
  std::vector<Transfer> pick(LinkScheduler& scheduler, Lane lane) {
    std::vector<Transfer> send;
    const WireLoad load{.offered_bytes = wire_.load().offered_bytes,
                        .is_short_of_cores = host_.is_short_of_cores};
    if (const auto question = scheduler.pick(lane, now_, load, send, send)) {
      const Nanos trip_ns = question->lane == Lane::kDemand ? host_.read_trip_ns : 1;
      scheduler.answered(1, {question->echo.id, true, echo_stamp_us(now_)}, now_ + trip_ns);
    }
    return send;
  }

  const Host host_;
  const TrafficClass traffic_;
  SharedWire shared_;
  const std::unique_ptr<LinkScheduler> bulk_ = make_link_scheduler(kLink, {&shared_});
  const std::unique_ptr<LinkScheduler> reads_ =
      make_link_scheduler(kLink, {&shared_, SharedWire::Side::kDemandReads});
  WireEmulator wire_{kLink.gbps};
  Nanos now_ = kSecond;
};

Sending settled(const Host& host, TrafficClass traffic = TrafficClass::kPrefetch) {
  LateSender sender(host, traffic);
  sender.run_for(kSecond);
  return sender.run_for(200 * kMillisecond);
}

TEST(Leeway, KeepsALateSendersLinkFullWithLongSends) {
  for (const TrafficClass traffic : {TrafficClass::kPrefetch, TrafficClass::kBatch}) {
    const Sending sending = settled({}, traffic);
    EXPECT_GE(sending.link_used, 0.95);
    EXPECT_GE(sending.blocks_a_turn, 15);
    EXPECT_TRUE(sending.is_paced);
    EXPECT_FALSE(sending.holds_back_reads);
  }
}

TEST(Leeway, DelaysReadsByAboutAThirdOfWhatSlowOnesTakeAtMost) {
  for (const Nanos trip_ns : {kSlowTripNs / 4, kSlowTripNs / 2, kSlowTripNs, 10 * kSlowTripNs}) {
    EXPECT_LE(settled({.read_trip_ns = trip_ns}).longest_wait_ns,
              std::min(trip_ns, kSlowTripNs) * 2 / 5);
  }
}

TEST(Leeway, IsNoneWhereCoresAreFreeOrReadsAreQuick) {
  for (const Host& host : {Host{.is_short_of_cores = false}, {.read_trip_ns = 60 * kMicrosecond}}) {
    const Sending sending = settled(host);
    EXPECT_EQ(sending.longest_wait_ns, 0);
    EXPECT_LT(sending.link_used, 0.85);
    EXPECT_FALSE(sending.is_paced);
  }
}

}  // namespace
}  // namespace ff
