#include "base/own_core.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>
#include <thread>

#include "base/crowding.h"
#include "base/parallel.h"

namespace ff {
namespace {

TEST(OwnCore, IsNotGivenToASecondThreadUntilItIsReleased) {
  const std::size_t cores = usable_cores();
  OwnCore first;
  first.want(true);
  if (!first.is_held()) GTEST_SKIP() << "other programs hold every core";
  EXPECT_EQ(usable_cores(), 1);
  std::jthread([] {  // It inherits that one core.
    OwnCore second;
    second.want(true);
    EXPECT_FALSE(second.is_held());
  })
      .join();
  first.want(false);
  EXPECT_EQ(usable_cores(), cores);
}

// Claims are names in a network namespace, so with its own the test meets no other program's.
TEST(OwnCore, MovesOnToACoreThatIsNotClaimed) {
  std::jthread([] {
    const std::size_t cores = usable_cores();
    if (cores < 2 || unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs two cores, and root";
    OwnCore core;
    core.move_on();
    EXPECT_FALSE(core.is_held());
    core.want(true);
    std::set<int> visited;
    for (std::size_t move = 0; move < cores; ++move) {
      core.move_on();
      EXPECT_EQ(sched_getcpu(), claimed_core);
      visited.insert(claimed_core);
    }
    EXPECT_EQ(visited.size(), cores);
    core.want(false);
    EXPECT_EQ(usable_cores(), cores);
  }).join();
}

TEST(OwnCore, ThreadsForBatchesLeaveTheLastCoresFreeAndKeepOffTheOthers) {
  std::jthread([] {
    const std::size_t cores = usable_cores();
    if (cores < 8 || unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs eight cores, and root";
    cpu_set_t all{};
    sched_getaffinity(0, sizeof all, &all);
    std::deque<OwnCore> threads;
    while (threads.empty() || threads.back().is_held()) {
      sched_setaffinity(0, sizeof all, &all);
      threads.emplace_back(OwnCore::Rank::kSpare).want(true, kSecond);
    }
    const std::size_t spare = std::max<std::size_t>(cores / 4, 4);
    EXPECT_EQ(threads.size() - 1, cores - spare);
    EXPECT_EQ(usable_cores(), spare);
    threads.back().want(false, kSecond);
    EXPECT_EQ(usable_cores(), cores);
    OwnCore for_single_reads;
    for_single_reads.want(true);
    EXPECT_TRUE(for_single_reads.is_held());
  }).join();
}

cpu_set_t own_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

// As one does that has been crowded off the spare cores.
TEST(OwnCore, AThreadThatWantsNoCoreKeepsOffThoseForSingleReads) {
  std::jthread([] {
    if (usable_cores() < 2 || unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "it needs two cores, and root";
    const cpu_set_t all = own_cores();
    OwnCore for_single_reads;
    for_single_reads.want(true);
    cpu_set_t rest = all;
    CPU_CLR(claimed_core, &rest);
    sched_setaffinity(0, sizeof all, &all);
    {
      OwnCore other(OwnCore::Rank::kSpare);
      other.want(true, kSecond);
      other.want(false, 2 * kSecond);
      const cpu_set_t cores = own_cores();
      EXPECT_TRUE(CPU_EQUAL(&cores, &rest));
    }
    EXPECT_EQ(usable_cores(), CPU_COUNT(&all));
  }).join();
}

TEST(OwnCore, AThreadForSingleReadsThatFoundNoCoreTakesOneThatComesFree) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs root";
    OwnCore first;
    first.want(true);
    const cpu_set_t only = own_cores();
    OwnCore second;
    second.want(true, kSecond);
    ASSERT_FALSE(second.is_held());
    first.want(false);
    sched_setaffinity(0, sizeof only, &only);
    second.want(true, 2 * kSecond);
    EXPECT_TRUE(second.is_held());
  }).join();
}

// Gives this thread's core to another, until the kernel has counted that.
void be_preempted() {
  const auto preemptions = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nivcsw;
  };
  const std::jthread rival([](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::this_thread::yield();
  });
  for (const long before = preemptions(); preemptions() == before;) std::this_thread::yield();
}

TEST(Crowding, TriesOtherCoresBeforeItStopsPolling) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    Crowding crowding;
    Nanos now = kSecond;
    const auto lose_a_slice = [&] {
      be_preempted();
      const Nanos start = std::exchange(now, now + 3 * kMillisecond);
      crowding.note_step(start, now);
    };
    for (int visitor = 0; visitor < 10; ++visitor) {
      now += kSecond;
      lose_a_slice();
      EXPECT_FALSE(crowding.take_rival());
    }
    for (int move = 0; move < 4; ++move) {
      lose_a_slice();
      EXPECT_TRUE(crowding.take_rival());
      EXPECT_FALSE(crowding.take_rival());
      EXPECT_FALSE(crowding.is_crowded(now));
    }
    lose_a_slice();
    EXPECT_TRUE(crowding.is_crowded(now));
  }).join();
}

}  // namespace
}  // namespace ff
