// Shares at a server whose nodes allow it only so much each, in virtual time.
#include <gtest/gtest.h>

#include <map>

#include "link/admission/job_window.h"
#include "link/echo.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

class AllowedShares : public testing::Test {
 protected:
  static constexpr double kGbps = 4;
  static constexpr TenantId kLight = 1;
  static constexpr TenantId kHeavy = 2;

  AllowedShares() { scheduler_->set_weights({{kLight, 1}, {kHeavy, 2}}); }

  // In runs, as a node asks for them.
  void keep_waiting(TenantId tenant, LinkId node, int blocks) {
    for (int count = 0; count < blocks; ++count)
      scheduler_->push(TrafficClass::kPrefetch, {.link = node, .tenant = tenant}, now_);
  }
  // Each node allows this part of the server's link, for a second.
  void run(const std::map<LinkId, double>& parts) {
    for (const Nanos end = now_ + kSecond; now_ < end; now_ += 20 * kMicrosecond) {
      for (const auto& [node, part] : parts)
        scheduler_->allow(node, static_cast<std::uint64_t>(part * kGbps / 8 * kSecond), now_);
      if (scheduler_->next_due(Lane::kBulk) > now_) continue;
      std::vector<Transfer> sent;
      if (const auto question = scheduler_->pick(Lane::kBulk, now_, {}, sent, sent))
        scheduler_->answered(question->link, *answer_to_echo(question->echo, now_), now_ + 1);
      for (const Transfer& transfer : sent) {
        const double part = 8 * transfer.bytes / kGbps / kSecond;
        by_tenant_[transfer.tenant] += part;
        by_node_[transfer.link] += part;
        scheduler_->push(TrafficClass::kPrefetch, transfer, now_);
      }
    }
  }

  // Parts of the link.
  std::map<TenantId, double> by_tenant_;
  std::map<LinkId, double> by_node_;

 private:
  const std::unique_ptr<LinkScheduler> scheduler_ = make_link_scheduler({kGbps});
  Nanos now_ = kSecond;
};

TEST_F(AllowedShares, GoByWeightWhenAllowancesAreWhatLimitsTheLink) {
  const std::map<LinkId, double> parts{{1, 0.1}, {2, 0.15}, {3, 0.2}, {4, 0.25}};
  for (const auto& [node, part] : parts) {
    for (const TenantId tenant : {kLight, kHeavy}) keep_waiting(tenant, node, 256);
  }
  run(parts);
  EXPECT_NEAR(by_tenant_[kHeavy] / by_tenant_[kLight], 2, 0.04);
  for (const auto& [node, part] : parts) EXPECT_NEAR(by_node_[node] / part, 1, 0.02);
}

TEST_F(AllowedShares, ASlowNodeHoldsUpNoneOfItsTenantsOthers) {
  keep_waiting(kHeavy, 1, 4096);
  keep_waiting(kHeavy, 2, 256);
  keep_waiting(kLight, 3, 256);
  run({{1, 0.02}});
  EXPECT_NEAR(by_tenant_[kHeavy] / by_tenant_[kLight], 2, 0.04);
  EXPECT_NEAR(by_node_[1], 0.02, 0.001);
}

TEST(JobWindow, ShrinksForAQueueAtItsNodeOnlyWhereThatDelaysNeighbours) {
  for (const bool has_neighbours : {false, true}) {
    JobWindow window;
    window.arrived({.round_trip_ns = 50 * kMicrosecond}, 0);
    const std::uint32_t room = window.room();
    for (int i = 0; i < 1000; ++i)
      window.arrived({.round_trip_ns = 500 * kMicrosecond}, 0, has_neighbours);
    EXPECT_EQ(window.room() < room, has_neighbours);
  }
}

}  // namespace
}  // namespace ff
