// How a process's threads share its socket to the agent.
#include <fstream>
#include <thread>

#include "admin/wait_until.h"
#include "cluster_fixture.h"
#include "known_issue.h"

namespace ff {
namespace {

bool is_asleep(pid_t thread) {
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread));
  std::string line;
  return std::getline(file, line) && line.find(") S ") != std::string::npos;
}

class TurnsTest : public ClusterTest {
 protected:
  void in_a_turn(const std::function<void()>& body) const {
    AgentLink& link = job.get()->client.link();
    link.call({.verb = JobVerb::kStats}, link.call_deadline(), body);
  }

  fairfetch::Job job = attach(0, {.timeout_ms = 120'000});
};

TEST_F(TurnsTest, AThreadThatWaitsIsNotOvertaken) {
  for (int round = 0; round < 20; ++round) {
    std::atomic<pid_t> id = 0;
    std::atomic<bool> has_had_its_turn = false;
    std::jthread other;
    in_a_turn([&] {
      other = std::jthread([&] {
        const std::function<void()> note = [&] { has_had_its_turn = true; };
        id = gettid();
        in_a_turn(note);
      });
      int looks = 0;  // A sleep for a lock on its way there would not last.
      ASSERT_TRUE(wait_until(60 * kSecond, [&] {
        looks = is_asleep(id) ? looks + 1 : 0;
        return looks == 5;
      }));
    });
    in_a_turn([&] { EXPECT_TRUE(has_had_its_turn); });
  }
}

TEST_F(TurnsTest, APinDoesNotWaitForASlowCall) {
  const auto scratch = create(job, "scratch", 1, FF_REGION_PRIVATE);
  std::atomic<bool> is_pinned = false;
  std::jthread pinner;
  in_a_turn([&] {
    pinner = std::jthread([&] { is_pinned = ff_pin(scratch.get()) == FF_OK; });
    expect_known_issue(
        [&] { EXPECT_TRUE(wait_until(2 * kSecond, [&] { return is_pinned.load(); })); });
  });
}

TEST_F(TurnsTest, ACloseDoesNotWaitForASlowCallAndFollowsIt) {
  std::optional scratch = create(job, "scratch", 1, FF_REGION_PRIVATE);
  scratch->pin();
  const RegionId id = scratch->get()->handle->id;
  std::atomic<bool> is_closed = false;
  std::jthread closer;
  in_a_turn([&] {
    closer = std::jthread([&] {
      scratch.reset();
      is_closed = true;
    });
    EXPECT_TRUE(wait_until(30 * kSecond, [&] { return is_closed.load(); }));
  });
  EXPECT_TRUE(
      wait_until(30 * kSecond, [&] { return attachment_of(job).rows().pinned(id).empty(); }));
}

}  // namespace
}  // namespace ff
