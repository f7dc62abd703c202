// A server's thread for reads, when its sends are the narrow place and the link is not.
#include <gtest/gtest.h>

#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

class SendOrder : public testing::Test {
 protected:
  static constexpr Nanos kSendNs = 20 * kMicrosecond;
  static constexpr TenantId kFlooder = 1;
  static constexpr TenantId kQuiet = 2;
  static constexpr LinkId kNodes = 8;

  // Eight reads from each node, which come mixed.
  void flood(TrafficClass traffic) {
    for (LinkId read = 0; read < 8 * kNodes; ++read) {
      scheduler_->push(traffic, {.link = 1 + read % kNodes, .tenant = kFlooder}, now_);
    }
  }
  // Picks and sends. Neighbours for one link share a send.
  std::vector<Transfer> take_turn(Lane lane) {
    now_ = std::max(now_, scheduler_->next_due(lane));
    std::vector<Transfer> picked;
    scheduler_->pick(lane, now_, {}, picked, picked);
    for (LinkId last = kNoLink; const Transfer& each : picked) {
      if (std::exchange(last, each.link) != each.link) now_ += kSendNs;
    }
    return picked;
  }

  SharedWire wire_;
  const std::unique_ptr<LinkScheduler> scheduler_ =
      make_link_scheduler({}, {&wire_, SharedWire::Side::kDemandReads});
  Nanos now_ = kSecond;
};

TEST_F(SendOrder, AQuietTenantsReadWaitsForOneSendOfAFloodFromManyNodes) {
  flood(TrafficClass::kDemand);
  const Nanos came_at = now_;
  take_turn(Lane::kDemand);
  scheduler_->push(TrafficClass::kDemand, {.link = kNodes + 1, .tenant = kQuiet}, now_);
  EXPECT_EQ(take_turn(Lane::kDemand).at(0).tenant, kQuiet);
  EXPECT_EQ(now_ - came_at, 2 * kSendNs);
}

TEST_F(SendOrder, ReadsThatOnlyWaitForTheirSendStopNoPrefetch) {
  flood(TrafficClass::kDemand);
  take_turn(Lane::kDemand);
  const auto rest = make_link_scheduler({}, {&wire_, SharedWire::Side::kRest});
  rest->push(TrafficClass::kPrefetch, {.link = 1, .tenant = kQuiet}, now_);
  std::vector<Transfer> picked;
  rest->pick(Lane::kBulk, now_, {}, picked, picked);
  EXPECT_EQ(picked.size(), 1);
}

TEST_F(SendOrder, ReadsThatOnlyWaitForTheirSendStopNoBatch) {
  flood(TrafficClass::kDemand);
  scheduler_->push(TrafficClass::kBatch, {.link = kNodes + 1, .tenant = kQuiet}, now_);
  take_turn(Lane::kDemand);
  ASSERT_LE(scheduler_->next_due(Lane::kBulk), now_);
  EXPECT_EQ(take_turn(Lane::kBulk).size(), 1);
}

TEST_F(SendOrder, OneTenantsReadsForANodeShareASend) {
  for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
    flood(lane == Lane::kDemand ? TrafficClass::kDemand : TrafficClass::kBatch);
    const Nanos began_at = now_;
    while (scheduler_->next_due(lane) != kNever) take_turn(lane);
    EXPECT_LE(now_ - began_at, 2 * kNodes * kSendNs);
  }
}

}  // namespace
}  // namespace ff
