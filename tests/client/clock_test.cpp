// Leases end on time for a program whose clock is not its agent's.
#include <fcntl.h>
#include <sched.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

// Moves the calling process, which must have one thread, into a new time namespace.
bool shift_clock(int seconds) {
  if (unshare(CLONE_NEWTIME) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0) return false;
  if (!(std::ofstream("/proc/self/timens_offsets")
        << "boottime " << seconds << " 0" << std::flush)) {
    return false;
  }
  const FileDescriptor space(open("/proc/self/ns/time_for_children", O_RDONLY | O_CLOEXEC));
  return setns(space.get(), CLONE_NEWTIME) == 0;
}

struct Shift {
  int before_attaching;
  int after_caching;
};

class ShiftedClock : public ClusterTest, public testing::WithParamInterface<Shift> {};

TIMED_SUITE(ShiftedClock);

TEST_P(ShiftedClock, HitsWhileTheLeaseLastsAndNoLonger) {
  if (!Child([] { _exit(shift_clock(1) && shift_clock(2) ? 0 : 1); }).passes()) {
    GTEST_SKIP() << "this process may not enter a time namespace";
  }
  const auto region = create(attach(0), "data", 1);
  write(region, 0, 1);
  const Signpost cached;
  const Signpost overwritten;
  const Signpost refused;
  Child reader([&] {
    ASSERT_TRUE(shift_clock(GetParam().before_attaching));
    const auto copy = attach(1, {.timeout_ms = 1000}).open("data");
    const auto cache = [&](std::uint64_t value) {
      while (ff_peek(copy.get(), 0, nullptr) != FF_OK) ASSERT_EQ(read(copy, 0), value);
    };
    cache(1);
    cached.reach();
    overwritten.await();
    ASSERT_TRUE(shift_clock(GetParam().after_caching));
    EXPECT_THAT([&] { read(copy, 0); }, Fails(FF_TIMEOUT, "did not answer"));
    refused.reach();
    cache(2);
    EXPECT_EQ(read(copy, 0), 2);
  });
  cached.await();
  cluster.signal(Role::kAgent, 1, SIGSTOP);
  write(region, 0, 2);
  overwritten.reach();
  refused.await();
  cluster.signal(Role::kAgent, 1, SIGCONT);
  EXPECT_TRUE(reader.passes());
}

INSTANTIATE_TEST_SUITE_P(Clocks, ShiftedClock,
                         testing::Values(Shift{-5, -5}, Shift{0, -1}, Shift{100'000, 0},
                                         Shift{0, 100'000}));

}  // namespace
}  // namespace ff
