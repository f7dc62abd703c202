// Which of a daemon's threads gets a core that several want.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "base/clock.h"
#include "base/polling.h"

namespace ff {
namespace {

// Zero before Linux 6.12.
Nanos slice_granted_for(Duty duty) {
  constexpr std::size_t kRuntime = 3;
  std::array<Nanos, 6> attributes{};  // The kernel's sched_attr.
  std::jthread([&] {
    const Polling polling({.duty = duty, .may_claim = true});
    syscall(SYS_sched_getattr, 0, attributes.data(), sizeof attributes, 0);
  }).join();
  return attributes[kRuntime];
}

class TimeSlices : public testing::Test {
  void SetUp() override {
    if (slice_granted_for(Duty::kSingleReads) == 0) GTEST_SKIP() << "it needs Linux 6.12";
  }
};

TEST_F(TimeSlices, AreShortestForSingleReadsAndThenForBatchesOfReads) {
  EXPECT_LT(slice_granted_for(Duty::kSingleReads), slice_granted_for(Duty::kBatchedReads));
  EXPECT_LT(slice_granted_for(Duty::kBatchedReads), slice_granted_for(Duty::kBatchedWrites));
  EXPECT_LT(slice_granted_for(Duty::kBatchedReads), slice_granted_for(Duty::kPrefetches));
}

// It counts a thread's own steps in each of its turns, which no other load can make more.
TEST_F(TimeSlices, EndWithoutWaitingForTheKernelsTick) {
  constexpr int kTurns = 100;
  constexpr int kStepsInAMillisecond = 20;
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  std::atomic<int> turns = 0;
  std::atomic<int> steps = 0;
  const auto take_turns = [&](int parity) {
    sched_setaffinity(0, sizeof core, &core);
    const Precedence precedence(kShortestSliceNs);
    watch_time_slices();
    while (turns < kTurns) {
      if (turns % 2 == parity) ++turns;
      for (const Nanos end = clock_now() + kMillisecond / kStepsInAMillisecond;
           clock_now() < end;) {
      }
      if (turns > 1) ++steps;  // Both have started.
      check_time_slice();
    }
  };
  {
    const std::jthread first(take_turns, 0);
    const std::jthread second(take_turns, 1);
  }
  EXPECT_LT(steps / kTurns, kStepsInAMillisecond);
}

}  // namespace
}  // namespace ff
