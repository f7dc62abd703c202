// Nothing but the floors of batches and of rebuild passes a single read that waits for the wire.
#include <gtest/gtest.h>

#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

class DemandFirst : public testing::TestWithParam<TrafficClass> {
 protected:
  static constexpr TenantId kReader = 1;
  static constexpr Nanos kBlockNs = kWireBlockBytes * 80 / 3;  // At 0.3 Gb/s.

  void push(TrafficClass traffic, TenantId tenant, std::size_t count) {
    while (count-- > 0) scheduler_->push(traffic, {.link = 1, .tenant = tenant}, now_);
  }
  // Returns how many blocks it sent.
  std::size_t pick(Lane lane) {
    std::vector<Transfer> send;
    std::vector<Transfer> dropped;
    if (scheduler_->next_due(lane) > now_) return 0;
    if (const auto question = scheduler_->pick(lane, now_, {}, send, dropped)) {
      const auto stamp_us = static_cast<std::uint32_t>(now_ / kMicrosecond);
      scheduler_->answered(question->link, {question->echo.id, true, stamp_us}, now_ + 1);
    }
    EXPECT_FALSE(send.empty()) << "a thread was woken for nothing";
    return send.size();
  }

  std::unique_ptr<LinkScheduler> scheduler_ = make_link_scheduler({.gbps = 0.3});
  Nanos now_ = kSecond;
};

TEST_P(DemandFirst, AfterALateTurnHasFilledTheWiresBurst) {
  push(GetParam(), 0, 5000);
  for (int step = 0; step < 1000; ++step) {
    now_ += step == 500 ? 3 * kMillisecond : kBlockNs / 10;
    pick(Lane::kBulk);
  }
  constexpr std::size_t kReads = 24;
  push(TrafficClass::kDemand, kReader, kReads);
  const Nanos start = now_;
  std::size_t passed = 0;
  for (; scheduler_->waiting_demand() != 0 && now_ < start + kSecond; now_ += kBlockNs / 10) {
    passed += pick(Lane::kBulk);
    pick(Lane::kDemand);
  }
  EXPECT_LE(passed, GetParam() == TrafficClass::kRebuild ? kReads / 5 : 0);
  EXPECT_LE(now_ - start, (kReads + passed) * kBlockNs);
  now_ += 20 * kBlockNs;
  EXPECT_GT(pick(Lane::kBulk), 0);
}

// Whatever passed them would take a part of the burst in which they are about to go.
TEST_F(DemandFirst, NoPrefetchPassesWaitingReadsThoughTheWireIsIdle) {
  push(TrafficClass::kPrefetch, 0, 5000);
  push(TrafficClass::kDemand, kReader, 200);
  pick(Lane::kDemand);
  for (int round = 0; round < 2; ++round) {
    EXPECT_GT(scheduler_->demand_overdue_at(), now_);
    now_ += 20 * kBlockNs;
    EXPECT_LE(scheduler_->demand_overdue_at(), now_);
    EXPECT_EQ(pick(Lane::kBulk), 0);
    EXPECT_GE(pick(Lane::kDemand), 15);
  }
}

INSTANTIATE_TEST_SUITE_P(Rivals, DemandFirst,
                         testing::Values(TrafficClass::kPrefetch, TrafficClass::kBatch,
                                         TrafficClass::kRebuild));

}  // namespace
}  // namespace ff
