// A program that is suspended in a call that needs a controller.
#include <csignal>
#include <thread>

#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

constexpr std::chrono::milliseconds kTimeout(6000);

class StoppedCaller : public ClusterTest, public testing::WithParamInterface<bool> {};

TIMED_SUITE(StoppedCaller);

// Its call expires while it is stopped, and its agent either crashes or finds it too late.
TEST_P(StoppedCaller, StillGetsItsRegion) {
  const Signpost attached;
  const Signpost paused;
  const Signpost calling;
  Child program([&] {
    const auto own = attach(0, {.timeout_ms = kTimeout.count()});
    attached.reach();
    paused.await();
    calling.reach();
    write(create(own, "scratch", 1, FF_REGION_PRIVATE), 0, 1);
  });
  attached.await();
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  paused.reach();
  calling.await();
  std::this_thread::sleep_for(kTimeout / 10);
  kill(program.pid(), SIGSTOP);
  std::this_thread::sleep_for(kTimeout);
  if (GetParam()) {
    cluster.kill(Role::kAgent, 0);
    cluster.start(Role::kAgent, 0);
    cluster.wait_ready(Role::kAgent, 0);
  }
  cluster.signal(Role::kAgent, 0, SIGCONT);
  kill(program.pid(), SIGCONT);
  EXPECT_TRUE(program.passes());
}

INSTANTIATE_TEST_SUITE_P(AgentCrashesOrNot, StoppedCaller, testing::Bool());

}  // namespace
}  // namespace ff
