#include "base/warmer.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "base/own_core.h"
#include "base/parallel.h"
#include "base/shared_memory.h"

namespace ff {
namespace {

std::set<pid_t> threads() {
  std::set<pid_t> ids;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task"))
    ids.insert(std::stoi(task.path().filename()));
  return ids;
}

// Claims are names in a network namespace, so with its own the test meets no other program's.
TEST(Warmer, KeepsOffTheCoresOfPollers) {
  std::jthread([] {
    if (usable_cores() < 2 || unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "it needs two cores, and root";
    const std::set<pid_t> others = threads();
    Warmer warmer;
    warmer.start(/*stays=*/true);
    std::set<pid_t> added = threads();
    std::erase_if(added, [&](pid_t id) { return others.contains(id); });
    ASSERT_EQ(added.size(), 1);
    OwnCore poller;
    poller.want(true);
    const Warmer::Scope scope(warmer);
    const auto memory = Warmer::allocate(kHugePage);
    for (unsigned char state = 0; (state & 1) == 0; std::this_thread::yield())
      ASSERT_EQ(mincore(memory->data(), 1, &state), 0);
    cpu_set_t cores{};
    ASSERT_EQ(sched_getaffinity(*added.begin(), sizeof cores, &cores), 0);
    EXPECT_FALSE(CPU_ISSET(claimed_core, &cores));
  }).join();
}

// Only between steps does it see that a poller has claimed its core.
TEST(Warmer, KeepsItsStepsShortWhereMemoryIsSlowToCome) {
  const auto pages_after = [](std::size_t pages, Nanos each_ns) {
    return Warmer::step_after(pages * kHugePage, static_cast<Nanos>(pages) * each_ns) / kHugePage;
  };
  EXPECT_EQ(pages_after(16, 7 * kMillisecond), 1);
  EXPECT_EQ(pages_after(1, 7 * kMillisecond), 1);
  EXPECT_EQ(pages_after(16, 900 * kMicrosecond), 4);
  EXPECT_EQ(pages_after(1, 200 * kMicrosecond), 2);
  EXPECT_EQ(pages_after(16, 200 * kMicrosecond), 16);
}

}  // namespace
}  // namespace ff
