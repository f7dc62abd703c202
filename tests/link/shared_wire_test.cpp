// A server's two schedulers on one wire, each with traffic that never runs out.
#include <gtest/gtest.h>

#include "link/echo.h"
#include "link/emulator/wire_emulator.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

using Side = SharedWire::Side;

class SharedWireTest : public testing::Test {
 protected:
  struct Party {
    std::unique_ptr<LinkScheduler> scheduler;
    TrafficClass traffic = TrafficClass::kDemand;
    bool has_thread = true;
    double share = 0;  // Of the wire, in the last run.
  };

  Party& add(Side side, TrafficClass traffic, double weight = 1) {
    Party& party = parties_[static_cast<std::size_t>(side)];
    party = {make_link_scheduler({}, {&shared_, side}), traffic};
    party.scheduler->set_weights({{1, weight}});
    for (int count = 0; count < 256; ++count) {
      party.scheduler->push(traffic, {.link = 1, .tenant = 1}, now_);
    }
    return party;
  }

  void run() {
    for (Party& party : parties_) party.share = 0;
    for (const Nanos end = now_ + kRunNs; now_ < end; now_ += kMicrosecond) {
      for (Party& party : parties_) {
        for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
          if (party.has_thread && party.scheduler->next_due(lane) <= now_) take_turn(party, lane);
        }
      }
    }
    EXPECT_LT(longest_wait_ns_, 20 * kMicrosecond);
    EXPECT_GT(parties_[0].share + parties_[1].share, 0.95);
  }

 private:
  static constexpr Nanos kRunNs = 50 * kMillisecond;

  void take_turn(Party& party, Lane lane) {
    std::vector<Transfer> send;
    if (const auto question = party.scheduler->pick(lane, now_, wire_.load(), send, send)) {
      party.scheduler->answered(1, {question->echo.id, true, echo_stamp_us(now_)}, now_ + 1);
    }
    for (const Transfer& transfer : send) {
      longest_wait_ns_ = std::max(longest_wait_ns_, wire_.carry(transfer.bytes, now_) - now_);
      party.share += 8 * transfer.bytes / LinkOptions{}.gbps / kRunNs;
      party.scheduler->push(party.traffic, transfer, now_);
    }
  }

  SharedWire shared_;
  std::array<Party, 2> parties_;
  WireEmulator wire_{LinkOptions{}.gbps};
  Nanos now_ = kSecond;
  Nanos longest_wait_ns_ = 0;
};

class ReadsOfEachClass : public SharedWireTest, public testing::WithParamInterface<TrafficClass> {};
INSTANTIATE_TEST_SUITE_P(SharedWire, ReadsOfEachClass,
                         testing::Values(TrafficClass::kDemand, TrafficClass::kBatch));

TEST_P(ReadsOfEachClass, GoAheadOfPrefetchesUnlessTheyHaveNoThread) {
  const Party& prefetches = add(Side::kRest, TrafficClass::kPrefetch);
  Party& reads = add(Side::kDemandReads, GetParam());
  run();
  EXPECT_LT(prefetches.share, 0.01);
  reads.has_thread = false;
  run();
}

TEST_P(ReadsOfEachClass, LeaveRebuildingItsFloor) {
  const Party& rebuild = add(Side::kRest, TrafficClass::kRebuild);
  add(Side::kDemandReads, GetParam());
  run();
  EXPECT_NEAR(rebuild.share, 0.12, 0.02);
}

TEST_P(ReadsOfEachClass, ShareByWeightWithWritesAndNeverWaitForTheirThread) {
  for (const double weight : {1.0 / 3, 3.0}) {
    Party& writes = add(Side::kRest, GetParam());
    const Party& reads = add(Side::kDemandReads, GetParam(), weight);
    run();
    EXPECT_NEAR(reads.share / writes.share, weight, weight / 10);
    writes.has_thread = false;
    run();
  }
}

TEST_F(SharedWireTest, SingleReadsThatFillItLetBatchesOfWritesPass) {
  const Party& writes = add(Side::kRest, TrafficClass::kBatch);
  add(Side::kDemandReads, TrafficClass::kDemand);
  run();
  EXPECT_NEAR(writes.share, 0.2, 0.05);
}

}  // namespace
}  // namespace ff
