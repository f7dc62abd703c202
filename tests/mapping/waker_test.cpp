#include "mapping/waker.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <filesystem>

#include "base/clock.h"
#include "base/memory_map.h"
#include "base/parallel.h"
#include "timed.h"

namespace ff::paging {
namespace {

constexpr PageIndex kWakerPages = 2000;

void pin(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  ASSERT_EQ(::sched_setaffinity(0, sizeof only, &only), 0);
}

bool has_idle_thread_on(int core) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    const pid_t thread = std::stoi(entry.path().filename());
    cpu_set_t cores{};
    ::sched_getaffinity(thread, sizeof cores, &cores);
    if (::sched_getscheduler(thread) == SCHED_IDLE && CPU_COUNT(&cores) == 1 &&
        CPU_ISSET(core, &cores)) {
      return true;
    }
  }
  return false;
}

class WakerTest : public testing::Test {
 protected:
  // Serves a thread on `core_` that reads every page, and returns how many had the right byte.
  PageIndex read_all() {
    userfault_.watch(0, kWakerPages);
    std::atomic<PageIndex> right = 0;
    std::atomic<bool> is_done = false;
    const std::jthread program([&] {
      pin(core_);
      for (PageIndex page = 0; page < kWakerPages; ++page) {
        right += memory_.data()[page * kBlockBytes] == static_cast<std::byte>(page) ? 1 : 0;
      }
      is_done = true;
    });
    for (std::vector<Fault> faults; !is_done; faults.clear()) {
      std::vector<Change> changes;
      userfault_.read(faults, changes);
      for (const Fault& fault : faults) {
        const std::array<std::byte, kBlockBytes> content{static_cast<std::byte>(fault.page)};
        waker_.copy(fault.page, content, fault.thread);
        waker_.note_fault(fault.thread, clock_now());
      }
      waker_.advance(clock_now());
    }
    userfault_.unwatch(0, kWakerPages);  // Unmapping them would wait to be read of.
    return right;
  }

  // On a busy machine the helper may be resting by now, so this fault comes after any rest.
  bool follows_a_later_fault() {
    std::jthread([&] {
      pin(core_);
      waker_.note_fault(::gettid(), clock_now() + kSecond);
    }).join();
    const Nanos deadline = clock_now() + 30 * kSecond;
    while (!has_idle_thread_on(core_) && clock_now() < deadline) std::this_thread::yield();
    return has_idle_thread_on(core_);
  }

  const int core_ = ::sched_getcpu();
  MemoryMap memory_{kWakerPages * kBlockBytes};
  Userfault userfault_{Userfault::open(Userfault::Scope::kWhatIsAllowed),
                       reinterpret_cast<std::uintptr_t>(memory_.data())};
  Waker waker_{userfault_};
};

TIMED_SUITE(WakerTest);

TEST_F(WakerTest, FollowsAThreadToItsCore) {
  EXPECT_EQ(read_all(), kWakerPages);
  EXPECT_TRUE(follows_a_later_fault());
}

TEST_F(WakerTest, LeavesTheCoreOnceTheFaultsAreOver) {
  if (usable_cores() < 2) GTEST_SKIP() << "there is nowhere else to go";
  EXPECT_EQ(read_all(), kWakerPages);
  ASSERT_TRUE(follows_a_later_fault());
  waker_.leave_core();
  EXPECT_FALSE(has_idle_thread_on(core_));
}

TEST_F(WakerTest, WakesAThreadWhoseCoreIsNeverIdle) {
  const std::jthread busy([&](const std::stop_token& stop) {
    pin(core_);
    while (!stop.stop_requested()) {
    }
  });
  EXPECT_EQ(read_all(), kWakerPages);
}

}  // namespace
}  // namespace ff::paging
