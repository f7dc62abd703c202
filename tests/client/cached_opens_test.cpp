// ff_open_cached gives what ff_open would, whatever happens to the name or the agent.
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/wait_until.h"
#include "base/clock.h"
#include "base/files.h"
#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

bool has_sweeper() try {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"),
                             [](const std::filesystem::path& thread) {
                               return read_first_line(thread / "comm") == "ff-opens";
                             });
} catch (const std::exception&) {
  return false;  // Some thread has just ended.
}

class CachedOpensTest : public ClusterTest {
 protected:
  void seal(std::uint64_t value) const {
    const auto region = writer.create("file", {kBlockBytes, FF_REGION_SEALED, 1});
    load(region, value);
    region.seal();
  }
  [[nodiscard]] fairfetch::Region open() const {
    ff_region* region = nullptr;
    fairfetch::check(ff_open_cached(reader.get(), "file", &region));
    return {nullptr, region};
  }
  // A node that has just started has no lease on names yet.
  [[nodiscard]] bool becomes_cached() const {
    return wait_until(60 * kSecond, [&] { return open().get()->handle == open().get()->handle; });
  }
  [[nodiscard]] bool comes_to_one_region() {
    return wait_until(50 * kSecond, [&] { return cluster.status()["regions"] == 1; });
  }

  fairfetch::Job writer = attach(0, {.timeout_ms = 30'000});
  fairfetch::Job reader = attach(1, {.timeout_ms = 30'000});
};

TEST_F(CachedOpensTest, NoThreadGetsAVersionWhoseReplacementHasReturned) {
  std::atomic<std::uint64_t> latest = 1;
  seal(latest);
  ASSERT_TRUE(becomes_cached());
  std::array<std::jthread, 2> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const std::uint64_t least = latest;
        ASSERT_GE(read(open(), 0), least);
        std::this_thread::yield();
      }
    });
  }
  for (; latest < 20; ++latest) seal(latest + 1);
  threads = {};
  ASSERT_EQ(ff_rename(writer.get(), "file", "other", 0), FF_OK);
  EXPECT_THAT([&] { return open(); }, Fails(FF_NOT_FOUND, "no region"));
}

TIMED_TEST_F(CachedOpensTest, AnAgentThatHasEndedVouchesForNothing) {
  seal(1);
  ASSERT_TRUE(becomes_cached());
  cluster.kill(Role::kAgent, 1);
  cluster.start(Role::kAgent, 1);
  seal(2);
  EXPECT_EQ(read(open(), 0), 2);
  EXPECT_TRUE(becomes_cached());
}

TIMED_TEST_F(CachedOpensTest, AnIdleProcessAndItsChildHoldNoReplacedVersion) {
  seal(1);
  std::optional<fairfetch::Region> inherited = open();
  // A thread that is starting may hold a sanitizer's locks, and the child would wait for them.
  ASSERT_TRUE(wait_until(60 * kSecond, [&] { return read(open(), 0) == 1 && has_sweeper(); }));
  const Signpost has_closed;
  const Signpost may_end;
  Child child([&] {
    ASSERT_EQ(ff_inherit(reader.get()), FF_OK);
    EXPECT_EQ(read(*inherited, 0), 1);
    inherited.reset();
    has_closed.reach();
    may_end.await();
  });
  has_closed.await();
  seal(2);
  EXPECT_EQ(read(*inherited, 0), 1);
  inherited.reset();
  EXPECT_TRUE(comes_to_one_region());
  may_end.reach();
  EXPECT_TRUE(child.passes());
}

// An opening makes system calls, and such a close none. If each close searched the others, they
// would take the thread many times the work of the openings.
TEST_F(CachedOpensTest, ACloseTakesNoMoreWorkAmongManyOpenings) {
  seal(1);
  const auto work = [] { return read_clock(CLOCK_THREAD_CPUTIME_ID); };
  const auto are_closes_cheap = [&] {
    std::vector<fairfetch::Region> regions;
    const Nanos start = work();
    while (regions.size() < 100'000) {
      fairfetch::Region region = open();
      // While a lease has lapsed, each opening takes one of the process's few handles.
      if (!regions.empty() && regions.back().get()->handle->users == 1) regions.pop_back();
      regions.push_back(std::move(region));
    }
    const Nanos opened = work();
    while (!regions.empty()) regions.pop_back();
    return work() - opened < 10 * (opened - start);
  };
  // Time that a VM's host withholds can count as the thread's. A search would show in every try.
  EXPECT_TRUE(are_closes_cheap() || are_closes_cheap() || are_closes_cheap());
}

}  // namespace
}  // namespace ff
