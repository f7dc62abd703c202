// The rule for polling, on made-up times.
#include "base/polling.h"

#include <gtest/gtest.h>

#include <sstream>
#include <thread>

#include "base/parallel.h"

namespace ff {
namespace {

PollWindow after_waits_us(std::initializer_list<Nanos> waits_us) {
  PollWindow window;
  for (int round = 0; round < 200; ++round) {
    for (const Nanos each : waits_us) window.note_wait(each * kMicrosecond);
  }
  return window;
}

TEST(PollWindow, CoversShortWaitsAndIsShutForLongOnes) {
  EXPECT_GT(after_waits_us({100}).length_ns(kIdleCoreWorthNs), 100 * kMicrosecond);
  EXPECT_EQ(after_waits_us({1000}).length_ns(kIdleCoreWorthNs), 0);
  EXPECT_EQ(after_waits_us({400}).length_ns(kIdleCoreWorthNs), 0);
}

TEST(PollWindow, CatchesAnswersWithoutPollingThroughTheLullsBetween) {
  const Nanos length_ns = after_waits_us({50, 950}).length_ns(kIdleCoreWorthNs);
  EXPECT_GT(length_ns, 50 * kMicrosecond);
  EXPECT_LT(length_ns, 100 * kMicrosecond);
}

TEST(PollWindow, OnABusyCoreCoversOnlyWaitsThatAreCheaperThanSleeping) {
  EXPECT_EQ(after_waits_us({100}).length_ns(kBusyCoreWorthNs), 0);
  EXPECT_GT(after_waits_us({20}).length_ns(kBusyCoreWorthNs), 20 * kMicrosecond);
}

TEST(PollWindow, OpensAgainSoonAfterWaitsHaveBecomeShort) {
  PollWindow window = after_waits_us({5000});
  for (int count = 0; count < 16; ++count) window.note_wait(60 * kMicrosecond);
  EXPECT_GT(window.length_ns(kIdleCoreWorthNs), 60 * kMicrosecond);
}

TEST(IdleCores, CountsOnlyTheCoresOfTheProcess) {
  std::istringstream stat(
      "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 1 1 500 1 1 1 1 0 0\ncpu1 1 2 3 40 5 6 7 8 9 9\n"
      "cpu12 0 0 0 100\ncpu99999 1 1 1 1 1 1 1 1\ncpu\nintr 1 2 3\n");
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  CPU_SET(12, &cores);
  const CoreTimes times = read_core_times(stat, cores);
  EXPECT_EQ(times.cores, 2);
  EXPECT_EQ(times.idle, 145);
  EXPECT_EQ(times.all, 172);
}

TEST(IdleCores, AreScarceWhileLessThanOneIsIdle) {
  IdleCores cores;
  CoreTimes times{.cores = 4};
  const auto pass = [&](std::uint64_t idle, std::uint64_t all) {
    for (int look = 0; look < 8; ++look) {
      times.idle += idle;
      times.all += all;
      cores.note(times);
    }
  };
  pass(0, 0);
  EXPECT_EQ(cores.worth_ns(), kIdleCoreWorthNs);
  pass(4, 20);
  EXPECT_TRUE(cores.are_scarce());
  pass(5, 20);
  EXPECT_EQ(cores.worth_ns(), kIdleCoreWorthNs);
}

TEST(IdleCores, AreToSpareFromWhenSeveralAreIdleUntilNoneIs) {
  IdleCores cores;
  CoreTimes times{.cores = 20};
  const auto are_to_spare_after = [&](std::uint64_t idle_cores) {
    cores.note({times.idle += idle_cores, times.all += 20, times.cores});
    return cores.are_to_spare();
  };
  EXPECT_FALSE(are_to_spare_after(1));
  EXPECT_FALSE(are_to_spare_after(IdleCores::kSeveral - 1));
  EXPECT_TRUE(are_to_spare_after(IdleCores::kSeveral));
  EXPECT_TRUE(are_to_spare_after(1));
  EXPECT_FALSE(are_to_spare_after(0));
}

// Works for 10 us at a time, with waits of this length between. Returns the time.
Nanos work_with_waits(Polling& polling, Nanos now, Nanos wait_ns) {
  for (int count = 0; count < 1000; ++count) {
    polling.begin_turn(now += 10 * kMicrosecond);
    std::ignore = polling.should_poll(now, kNever, false);
    polling.after_sleep(now += wait_ns);
    polling.note_work();
  }
  polling.begin_turn(now);
  return now;
}

TEST(Polling, NeverPollsOnAHostWithOneCore) {
  const auto polls = [] {
    Polling polling({.duty = Duty::kSingleReads});
    return polling.should_poll(work_with_waits(polling, kSecond, 10 * kMicrosecond), kNever, false);
  };
  std::jthread([&] {
    EXPECT_EQ(polls(), usable_cores() > 1);
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    if (sched_setaffinity(0, sizeof one, &one) == 0) {
      EXPECT_FALSE(polls());
    }
  }).join();
}

// Claims are names in a network namespace, so with its own the test meets no other program's.
TEST(Polling, ClaimsACoreOnlyWhileWorkIsSteady) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs root";
    Polling polling({.duty = Duty::kSingleReads, .may_claim = true});
    Nanos now = work_with_waits(polling, kSecond, kMillisecond);
    EXPECT_EQ(claimed_core, kNoCore);
    EXPECT_NEAR(polling.load(now), 0.01, 0.005);
    now = work_with_waits(polling, now, 30 * kMicrosecond);
    EXPECT_NE(claimed_core, kNoCore);
    EXPECT_NEAR(polling.load(now), 0.25, 0.01);
    work_with_waits(polling, now, kMillisecond);
    EXPECT_EQ(claimed_core, kNoCore);
  }).join();
}

TEST(Polling, CoversLongWaitsOnlyWhileAnotherThreadHasBriskWork) {
  std::jthread([] {
    if (usable_cores() < 8 || unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "it needs root and eight cores";
    IdleCores cores;
    cores.note({10, 20, 20});
    cores.note({20, 40, 20});
    Polling rare({.duty = Duty::kSingleReads, .may_claim = true}, cores);
    Polling other({.duty = Duty::kSingleReads}, cores);
    const auto polls_beside = [&](Nanos start, Nanos others_wait_ns) {
      const Nanos end = work_with_waits(other, start, others_wait_ns);
      return rare.should_poll(work_with_waits(rare, end - kSecond, kMillisecond), kNever, false);
    };
    EXPECT_FALSE(polls_beside(2 * kSecond, kMillisecond));
    EXPECT_TRUE(polls_beside(10 * kSecond, 400 * kMicrosecond));
    EXPECT_NE(claimed_core, kNoCore);
    EXPECT_FALSE(polls_beside(20 * kSecond, kMillisecond));
    EXPECT_EQ(claimed_core, kNoCore);
  }).join();
}

class ThreadsForBatches : public testing::TestWithParam<Duty> {
 protected:
  ThreadsForBatches() {
    cores_.note({10, 20, 20});
    cores_.note({20, 40, 20});
  }

  IdleCores cores_;  // Half of which are idle.
};

TEST_P(ThreadsForBatches, PollOnlyWhereThatIsCheaperThanSleeping) {
  if (usable_cores() == 1) GTEST_SKIP() << "it needs two cores";
  std::jthread([&] {
    Polling polling({.duty = GetParam(), .may_claim = true}, cores_);
    const auto polls_through = [&](Nanos start, Nanos wait_ns) {
      cores_.note_brisk_work(kNever);
      return polling.should_poll(work_with_waits(polling, start, wait_ns), kNever, false);
    };
    EXPECT_TRUE(polls_through(kSecond, 10 * kMicrosecond));
    EXPECT_FALSE(polls_through(2 * kSecond, 100 * kMicrosecond));
    EXPECT_FALSE(polls_through(3 * kSecond, kMillisecond));
  }).join();
}

TEST_P(ThreadsForBatches, MakeNoOtherThreadPoll) {
  Polling polling({.duty = GetParam()}, cores_);
  EXPECT_FALSE(cores_.has_brisk_work(work_with_waits(polling, kSecond, 10 * kMicrosecond)));
}

INSTANTIATE_TEST_SUITE_P(Polling, ThreadsForBatches,
                         testing::Values(Duty::kBatchedReads, Duty::kBatchedWrites),
                         [](const auto& each) { return each.index == 0 ? "Reads" : "Writes"; });

}  // namespace
}  // namespace ff
