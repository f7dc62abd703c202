// A host whose clocks all stood still, as a frozen or restored virtual machine's may.
#include <csignal>
#include <thread>

#include "base/beacon.h"
#include "client/cluster_fixture.h"
#include "known_issue.h"

namespace ff {
namespace {

using FrozenClockTest = ClusterTest;

TIMED_TEST_F(FrozenClockTest, AProgramReadsNothingStale) {
  const auto region = create(attach(0), "data", 1);
  write(region, 0, 1);
  const auto job = attach(1, {.timeout_ms = 5000});
  const auto copy = job.open("data");
  do {
    cluster.signal(Role::kAgent, 1, SIGCONT);
    ASSERT_EQ(read(copy, 0), 1);
    cluster.signal(Role::kAgent, 1, SIGSTOP);
  } while (ff_peek(copy.get(), 0, nullptr) != FF_OK);
  write(region, 0, 2);

  // A new thread takes the host's time from the beacon.
  const itimerspec an_hour_back{.it_value = {.tv_sec = kBeaconEndSeconds + 3600}};
  ASSERT_EQ(timerfd_settime(attachment_of(job).beacon(), TFD_TIMER_ABSTIME, &an_hour_back, nullptr),
            0);
  Stamped out;
  ff_status status = FF_OK;
  std::jthread([&] { status = ff_read(copy.get(), 0, &out); }).join();
  expect_known_issue([&] { EXPECT_FALSE(status == FF_OK && out.value() == 1); });
}

}  // namespace
}  // namespace ff
