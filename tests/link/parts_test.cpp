#include <gtest/gtest.h>

#include <array>
#include <numbers>
#include <set>

#include "link/accuracy.h"
#include "link/admission/admission.h"
#include "link/admission/job_window.h"
#include "link/emulator/jitter.h"
#include "link/emulator/wire_emulator.h"
#include "link/fair_queue.h"
#include "link/pacer.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

constexpr std::uint64_t kBlock = kWireBlockBytes;

TEST(Accuracy, OfANewcomerIsKnownBeforeItsWasteIs) {
  Accuracy accuracy;
  for (Nanos ms = 0; ms < 10; ++ms) accuracy.add(20 * kBlock, 3 * kBlock, ms * kMillisecond);
  EXPECT_NEAR(accuracy.value(), 0.15, 0.01);
}

TEST(Accuracy, HasAFloorAndSurvivesSilence) {
  Accuracy accuracy;
  accuracy.add(1000 * kBlock, 0, kSecond);
  EXPECT_EQ(accuracy.value(), Accuracy::kFloor);
  accuracy.add(kBlock, kBlock, 3600 * kSecond);
  EXPECT_LT(accuracy.value(), 0.1);
}

TEST(Accuracy, CountsUsesThatAreReportedLateBesideTheirOwnBlocks) {
  Accuracy accuracy;
  accuracy.add(kBlock, 0, kSecond);
  accuracy.add(1000 * kBlock, 140 * kBlock, kSecond + kMillisecond);
  accuracy.add(0, 5 * kBlock, 2 * kSecond);
  accuracy.add(kBlock, 5 * kBlock, 3 * kSecond);
  EXPECT_NEAR(accuracy.value(), 0.15, 0.01);
}

// A wasteful tenant with a small share reports only at each of its few uses.
TEST(Accuracy, FadesUpToTheLatestReport) {
  Accuracy accuracy;
  accuracy.add(99 * kBlock, 99 * kBlock, kSecond);
  accuracy.add(20 * kBlock, 3 * kBlock, kSecond + Accuracy::kFadeNs);
  const double kept = 100 / std::numbers::e;
  EXPECT_NEAR(accuracy.value(), (kept + 3) / (kept + 20), 0.001);
}

TEST(Accuracy, FollowsRecentOutcomes) {
  Accuracy accuracy;
  for (Nanos ms = 0; ms < 1000; ++ms) accuracy.add(100 * kBlock, 15 * kBlock, ms * kMillisecond);
  EXPECT_NEAR(accuracy.value(), 0.15, 0.001);
  for (Nanos ms = 1000; ms < 2000; ++ms) accuracy.add(100 * kBlock, 90 * kBlock, ms * kMillisecond);
  EXPECT_NEAR(accuracy.value(), 0.9, 0.01);
}

// The tiny weights make virtual time run through many rebases.
TEST(FairQueue, KeepsProportionsForever) {
  const std::array weights{1e-4, 3e-4, 6e-4};
  std::array<int, 3> served{};
  FairQueue queue;
  for (Flow flow = 0; flow < 3; ++flow) queue.wake(flow, weights.at(flow), 0);
  for (int turn = 0; turn < 100'000; ++turn) {
    const Flow flow = queue.front();
    ++served.at(flow);
    queue.served(queue.front(), kBlock, true);
  }
  for (Flow flow = 0; flow < 3; ++flow) EXPECT_NEAR(served.at(flow), weights.at(flow) * 1e8, 1);
}

TEST(FairQueue, GivesAReturningFlowOnlyItsCredit) {
  FairQueue queue;
  queue.wake(0, 1, 0);
  for (int turn = 0; turn < 1000; ++turn) queue.served(queue.front(), 1, true);
  queue.wake(1, 1, 20);
  int in_a_row = 0;
  for (; queue.front() == 1; ++in_a_row) queue.served(queue.front(), 1, true);
  EXPECT_NEAR(in_a_row, 10, 1);
}

TEST(FairQueue, LetsALightFlowPassOneThatIsCatchingUp) {
  FairQueue queue;
  queue.wake(0, 1, 0);
  for (int turn = 0; turn < 1000; ++turn) queue.served(queue.front(), 1, true);
  queue.wake(1, 1, 1000);
  queue.wake(2, 1, 1000);
  if (queue.front() != 2) queue.served(queue.front(), 1, true);
  EXPECT_EQ(queue.front(), 2);
}

TEST(FairQueue, ChargesNoFlowForALongTurnThatItTookAlone) {
  FairQueue queue;
  queue.wake(0, 1, 0);
  queue.served(0, 16 * kBlock, true);
  queue.wake(1, 100, 0);
  int in_a_row = 0;
  for (; queue.front() == 1; ++in_a_row) queue.served(1, kBlock, true);
  EXPECT_NEAR(in_a_row, 100, 1);
}

TEST(Jitter, HasItsMedianAndALongTail) {
  std::vector<Nanos> delays;
  for (Nanos at = 0; at < 100 * kSecond; at += kMillisecond)
    delays.push_back(jitter_at(at, kMillisecond, 1));
  std::ranges::sort(delays);
  EXPECT_NEAR(delays[delays.size() / 2], kMillisecond, 0.1 * kMillisecond);
  EXPECT_GT(delays[delays.size() * 99 / 100], 6 * kMillisecond);
}

TEST(Pacer, HoldsBulkButNeverDemandToAFullWindow) {
  Pacer pacer(1);
  pacer.set_window(0);
  double bulk_bytes = 0;
  for (Nanos now = kSecond; now < 2 * kSecond; now += 10 * kMicrosecond) {
    pacer.advance(now);
    ASSERT_GT(pacer.demand_room(), 10 * kBlock);
    const std::uint32_t room = pacer.bulk_room();
    pacer.spend(Lane::kBulk, room);
    bulk_bytes += room;
  }
  EXPECT_NEAR(bulk_bytes / 125e6, 0.1, 0.01);
}

TEST(WireEmulator, LetsLateFramesUseOnlyTheTimeThatItWasIdle) {
  const auto wait_behind = [](double part_of_rate, Nanos late_ns) {
    WireEmulator wire(8);  // A byte a nanosecond.
    Nanos carried = 0;
    const auto bytes = static_cast<std::uint64_t>(part_of_rate * kMicrosecond);
    for (Nanos sent = 0; sent < kMillisecond; sent += kMicrosecond) {
      carried = wire.carry(bytes, kSecond, late_ns - late_ns * sent / kMillisecond);
    }
    return carried - kSecond;
  };
  EXPECT_GT(wait_behind(0.9, 0), 800 * kMicrosecond);
  EXPECT_EQ(wait_behind(0.9, kMillisecond), 0);
  EXPECT_GT(wait_behind(2, kMillisecond), 900 * kMicrosecond);
}

class SchedulerTest : public testing::Test {
 protected:
  bool push(TrafficClass traffic, TenantId tenant, LinkId link, std::uint64_t id,
            Nanos deadline = kNever) {
    return scheduler_->push(
        traffic, {.link = link, .tenant = tenant, .deadline = deadline, .task = id}, kSecond);
  }
  std::vector<std::uint64_t> pick(Lane lane, WireLoad wire = {}) {
    std::vector<Transfer> send;
    scheduler_->pick(lane, kSecond, wire, send, dropped_);
    std::vector<std::uint64_t> ids(send.size());
    std::ranges::transform(send, ids.begin(), [](const Transfer& sent) { return sent.task; });
    return ids;
  }

  using Ids = std::vector<std::uint64_t>;
  std::unique_ptr<LinkScheduler> scheduler_ = make_link_scheduler({});
  std::vector<Transfer> dropped_;
};

TEST_F(SchedulerTest, AnIdleLinkDelaysNothing) {
  EXPECT_EQ(scheduler_->next_due(Lane::kBulk), kNever);
  for (const std::uint64_t id : {1, 2, 3}) push(TrafficClass::kPrefetch, 7, 1, id);
  push(TrafficClass::kDemand, 7, 1, 4);
  EXPECT_LE(scheduler_->next_due(Lane::kBulk), kSecond);
  EXPECT_EQ(pick(Lane::kBulk), (Ids{1, 2, 3}));
  EXPECT_EQ(pick(Lane::kDemand), (Ids{4}));
}

TEST_F(SchedulerTest, IgnoresAnswersToNoQuestion) {
  push(TrafficClass::kPrefetch, 7, 1, 1);
  pick(Lane::kBulk);
  for (std::uint64_t id = 0; id < 5000; ++id) {
    scheduler_->answered(2, {id, true}, kSecond + static_cast<Nanos>(id) * kMillisecond);
    scheduler_->answered(1, {id + 2, true}, kSecond + static_cast<Nanos>(id) * kMillisecond);
  }
  EXPECT_EQ(scheduler_->limit_bytes_per_ns(), 0);
}

// A second of endless traffic on a link of 1 Gb/s, which is 30,000 blocks.
class RebuildTest : public testing::Test {
 protected:
  // Each time the bulk thread gets a core, it works until nothing is due.
  void run(Nanos period_ns, std::uint64_t demand_blocks_each_time) {
    WireLoad wire;
    for (int i = 0; i < 8; ++i) push(TrafficClass::kRebuild, kSecond);
    for (int i = 0; i < 64; ++i) push(TrafficClass::kPrefetch, kSecond);
    for (Nanos now = kSecond; now < 2 * kSecond; now += period_ns) {
      wire.offered_bytes += demand_blocks_each_time * static_cast<std::uint64_t>(kWireBlockBytes);
      do {
        std::vector<Transfer> send;
        if (const auto question = scheduler_->pick(Lane::kBulk, now, wire, send, send)) {
          scheduler_->answered(question->link, question->echo, now + 1);
        }
        wire.offered_bytes += send.size() * static_cast<std::uint64_t>(kWireBlockBytes);
        for (const Transfer& sent : send) {
          ++(sent.task != 0 ? rebuilt_ : prefetched_);
          push(sent.task != 0 ? TrafficClass::kRebuild : TrafficClass::kPrefetch, now);
        }
      } while (scheduler_->next_due(Lane::kBulk) <= now);
    }
  }

  int rebuilt_ = 0;
  int prefetched_ = 0;

 private:
  void push(TrafficClass traffic, Nanos now) {
    scheduler_->push(traffic, {.link = 1, .task = traffic == TrafficClass::kRebuild ? 1U : 0U},
                     now);
  }

  std::unique_ptr<LinkScheduler> scheduler_ = make_link_scheduler({.gbps = 1});
};

TEST_F(RebuildTest, KeepsItsFloorOnAThreadThatRunsOnlyNowAndThen) {
  run(8 * kMillisecond, 100);
  EXPECT_GT(rebuilt_, 3400);
  EXPECT_GT(prefetched_, 500);
}

TEST(Scheduler, SharesBytesWhateverTheSizeOfTheItems) {
  for (const auto traffic :
       {TrafficClass::kDemand, TrafficClass::kBatch, TrafficClass::kPrefetch}) {
    const auto scheduler = make_link_scheduler({.gbps = 1});
    const std::array<std::uint32_t, 3> sizes{100, kWireBlockBytes, 65'000};
    for (TenantId i = 0; i < 3000; ++i) {
      scheduler->push(traffic, {.tenant = i % 3, .task = 1, .bytes = sizes.at(i % 3)}, 0);
    }
    const Lane lane = traffic == TrafficClass::kDemand ? Lane::kDemand : Lane::kBulk;
    WireLoad wire;
    std::array<double, 3> got{};
    for (Nanos now = 0; now < kSecond; now = std::max(now + 1, scheduler->next_due(lane))) {
      std::vector<Transfer> send;
      if (const auto question = scheduler->pick(lane, now, wire, send, send)) {
        scheduler->answered(question->link, question->echo, now + 1);
      }
      for (const Transfer& sent : send) {
        wire.offered_bytes += sent.bytes;
        got.at(sent.tenant) += sent.bytes;
        scheduler->push(traffic, sent, now);
      }
    }
    const auto all = static_cast<double>(wire.offered_bytes);
    EXPECT_NEAR(all / 125e6, 0.975, 0.025);
    for (const double bytes : got) EXPECT_NEAR(3 * bytes / all, 1, 0.01);
  }
}

TEST_F(SchedulerTest, WithdrawsOnlyTheNamedPrefetch) {
  push(TrafficClass::kPrefetch, 7, 1, 5);
  push(TrafficClass::kPrefetch, 7, 2, 3);
  push(TrafficClass::kPrefetch, 7, 2, 5);
  EXPECT_FALSE(scheduler_->withdraw({.link = 2, .tenant = 7, .task = 4}));
  EXPECT_FALSE(scheduler_->withdraw({.link = 2, .tenant = 8, .task = 5}));
  EXPECT_FALSE(
      scheduler_->withdraw({.link = 2, .kind = TransferKind::kFill, .tenant = 7, .task = 5}));
  EXPECT_TRUE(scheduler_->withdraw({.link = 2, .tenant = 7, .task = 5}));
  EXPECT_FALSE(scheduler_->withdraw({.link = 2, .tenant = 7, .task = 5}));
  EXPECT_EQ(pick(Lane::kBulk), (Ids{5, 3}));
}

TEST_F(SchedulerTest, SendsShortTurnsForOneLinkTogether) {
  for (TenantId tenant = 0; tenant < 12; ++tenant) {
    push(TrafficClass::kPrefetch, tenant, 1 + tenant % 2, tenant % 2);
  }
  Ids links = pick(Lane::kBulk);
  ASSERT_GE(links.size(), 8);
  EXPECT_EQ(std::unique(links.begin(), links.end()) - links.begin(), 2);
}

TEST_F(SchedulerTest, DropsPrefetchesPastTheirDeadline) {
  push(TrafficClass::kPrefetch, 7, 1, 1, kSecond - 1);
  push(TrafficClass::kPrefetch, 7, 1, 2, kSecond);
  EXPECT_EQ(pick(Lane::kBulk), Ids{2});
  ASSERT_EQ(dropped_.size(), 1);
  EXPECT_EQ(dropped_[0].task, 1);
}

TEST_F(SchedulerTest, ExpiredPrefetchesTakeNoTimeOnTheLink) {
  for (std::uint64_t id = 0; id < 50; ++id) push(TrafficClass::kPrefetch, 7, 1, id);
  push(TrafficClass::kPrefetch, 7, 2, 50);
  scheduler_->expire_if([](const Transfer& transfer) { return transfer.link == 1; });
  EXPECT_EQ(pick(Lane::kBulk), Ids{50});
  EXPECT_EQ(dropped_.size(), 50);
}

TEST_F(SchedulerTest, OneTenantsFullQueueRefusesNobodyElse) {
  for (const auto traffic :
       {TrafficClass::kPrefetch, TrafficClass::kBatch, TrafficClass::kDemand}) {
    std::uint64_t id = 0;
    while (push(traffic, 7, 1 + id % 50, id)) ASSERT_LT(++id, 100'000);
    EXPECT_TRUE(push(traffic, 8, 1, id));
  }
}

class AdmissionTest : public testing::Test {
 protected:
  // Takes every turn that is offered for a while, and returns how many blocks that came to.
  std::uint32_t ask_for(Nanos period) {
    std::uint32_t blocks = 0;
    for (const Nanos end = now_ + period; now_ < end; now_ += kMicrosecond) {
      while (const auto turn = admission_->next(now_)) {
        admission_->asked(*turn, turn->bytes, now_);
        blocks += turn->bytes / kWireBlockBytes;
      }
    }
    return blocks;
  }
  void start(JobId job) {
    admission_->add_job(job, job);
    admission_->offer(job, now_);
  }

  std::unique_ptr<Admission> admission_ = make_admission({}, 1);
  Nanos now_ = kSecond;
};

TEST_F(AdmissionTest, AnUnansweredJobStopsAndHoldsUpNoOther) {
  start(1);
  const std::uint32_t window = ask_for(5 * kMillisecond);
  EXPECT_LE(window, 512);
  EXPECT_EQ(admission_->next_due(), kNever);
  start(2);
  EXPECT_TRUE(admission_->next(now_).has_value());
}

TEST_F(AdmissionTest, JobsThatAreDroppedTogetherReturnApart) {
  for (JobId job = 0; job < 20; ++job) start(job);
  const std::uint32_t window = ask_for(20 * kMillisecond) / 20;
  for (JobId job = 0; job < 20; ++job) {
    for (std::uint32_t i = 0; i < window; ++i)
      admission_->answered({.job = job, .dropped = true, .round_trip_ns = kMillisecond}, now_);
    EXPECT_GT(admission_->pressure(job), 0.9);
  }
  std::set<Nanos> returns;
  while (admission_->next_due() != kNever) {
    ASSERT_GT(admission_->next_due(), now_);
    now_ = admission_->next_due();
    returns.insert(now_);
    while (const auto turn = admission_->next(now_)) admission_->asked(*turn, 0, now_);
  }
  EXPECT_GE(returns.size(), 18);
  now_ += kSecond;
  ask_for(kMicrosecond);
  EXPECT_EQ(admission_->pressure(0), 0);
}

TEST(JobWindow, KeepsATinyShareFromWaitingUntilItIsDropped) {
  constexpr Nanos kGapNs = 40 * kMillisecond;  // 25 blocks a second.
  JobWindow window;
  window.arrived({.round_trip_ns = 50 * kMicrosecond}, 0);
  Nanos waiting = 0;
  for (Nanos now = 0; now < 30 * kSecond; now += kGapNs) {
    const std::uint32_t room = window.room();
    window.asked(room, 0);
    waiting += room / kWireBlockBytes;
    const Nanos waited_ns = waiting-- * kGapNs;
    window.arrived({.round_trip_ns = waited_ns, .waited_ns = waited_ns}, now);
  }
  EXPECT_LT(waiting * kGapNs, kUseWindow);
}

TEST_F(AdmissionTest, OneStallOfTheNodeDoesNotSlowItForLong) {
  for (int i = 0; i < 200; ++i) {
    admission_->answered({.round_trip_ns = i == 0 ? 0 : kSecond, .server = 0},
                         now_ += kMillisecond);
  }
  now_ += 20 * kMillisecond;
  for (JobId job = 1; job <= 20; ++job) start(job);
  EXPECT_GE(ask_for(kMillisecond), 700);
}

TEST_F(AdmissionTest, AJobHasOneOpenTurnAndGivesBackWhatItLeaves) {
  admission_ = make_admission({.gbps = 0.1}, 1);
  start(1);
  const auto first = admission_->next(now_);
  ASSERT_TRUE(first.has_value());
  admission_->offer(1, now_);
  EXPECT_FALSE(admission_->next(now_ += kMillisecond).has_value());
  admission_->asked(first.value_or(Turn{}), 0, now_);
  EXPECT_LE(admission_->next_due(), now_);
  EXPECT_TRUE(admission_->next(now_).has_value());
}

TEST_F(AdmissionTest, BatchesWaitOnlyBesideAnotherTenantsBatches) {
  admission_->add_job(1, 1);
  admission_->offer(1, now_, TrafficClass::kBatch);
  for (int i = 0; i < 100; ++i) {
    const Turn turn = admission_->next(now_).value_or(Turn{});
    ASSERT_EQ(turn.job, 1);
    admission_->asked(turn, turn.bytes, now_);
  }
  start(2);
  const Turn turn = admission_->next(now_).value_or(Turn{});
  ASSERT_EQ(turn.job, 1);
  admission_->asked(turn, turn.bytes, now_);
  admission_->offer(2, now_, TrafficClass::kBatch);
  EXPECT_FALSE(admission_->next(now_).has_value());
}

TEST(JobWindow, TakesNoDelayOnThePathForAQueueAtTheServer) {
  JobWindow window;
  window.arrived({.round_trip_ns = kMillisecond}, 0);
  const std::uint32_t room = window.room();
  for (int i = 0; i < 1000; ++i) window.arrived({.round_trip_ns = 50 * kMillisecond}, 0);
  EXPECT_GE(window.room(), room);
}

TEST_F(AdmissionTest, ARemovedJobGetsNoTurn) {
  start(1);
  admission_->remove_job(1);
  admission_->answered({.job = 1, .dropped = true}, now_);
  EXPECT_EQ(ask_for(kMillisecond), 0);
  EXPECT_EQ(admission_->next_due(), kNever);
}

}  // namespace
}  // namespace ff
