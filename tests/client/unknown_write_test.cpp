// Writes that the library itself reports as unknown, since their agent says nothing.
#include <csignal>

#include "admin/wait_until.h"
#include "base/clock.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

using UnknownWriteTest = ClusterTest;

TIMED_SUITE(UnknownWriteTest);

TEST_F(UnknownWriteTest, InAPausedAgentsRingNeverReplacesALaterOne) {
  const auto other = attach(1);
  const auto theirs = create(other, "data", 1);
  const auto job = attach(0, {.timeout_ms = 1000});
  const auto region = job.open("data");
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  const Stamped first(1);
  EXPECT_NE(ff_write(region.get(), 0, &first), FF_OK);
  write(theirs, 0, 2);
  cluster.signal(Role::kAgent, 0, SIGCONT);
  const Channel& channel = attachment_of(job).channel(0);
  ASSERT_TRUE(
      wait_until(30 * kSecond, [&] { return std::ranges::none_of(channel.tickets, is_pending); }));
  EXPECT_EQ(read(theirs, 0), 2);
}

TEST_F(UnknownWriteTest, ThatAreOverdueTogetherNeedNoWaitEach) {
  const auto job = attach(0, {.timeout_ms = 1000});
  const auto kept = create(attach(1), "data", 32);
  const auto region = job.open("data");
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  const Stamped block(1);
  std::vector<ff_ticket> tickets(32);
  for (std::size_t i = 0; i < tickets.size(); ++i) {
    ASSERT_EQ(ff_write_start(region.get(), i, &block, &tickets[i]), FF_PENDING);
  }
  int ended_at_once = 0;
  for (const ff_ticket ticket : tickets) {
    ff_status status = ff_poll(job.get(), ticket);
    if (status != FF_PENDING) ++ended_at_once;
    if (status == FF_PENDING) status = ff_wait(job.get(), ticket);
    EXPECT_EQ(status, FF_WRITE_UNKNOWN);
  }
  EXPECT_GT(ended_at_once, 0);  // A stall of this thread gives a few of them more time.
  cluster.signal(Role::kAgent, 0, SIGCONT);
}

// This plays an agent that cuts them short, as for a deletion, and then dies.
TEST_F(UnknownWriteTest, ThatAreCutShortTogetherWaitOnce) {
  const auto job = attach(0, {.timeout_ms = 60'000});
  const auto region = create(job, "data", 4);
  write(region, 0, 1);
  Channel& channel = attachment_of(job).channel(0);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  const Stamped block(2);
  std::vector<ff_ticket> tickets(4);
  for (std::size_t i = 0; i < tickets.size(); ++i) {
    ASSERT_EQ(ff_write_start(region.get(), i, &block, &tickets[i]), FF_PENDING);
    channel.given_up |= std::uint64_t{1} << tickets[i];
    channel.tickets[tickets[i]] = FF_WRITE_UNKNOWN;
  }
  cluster.kill(Role::kAgent, 0);
  // The first is the last to be given up, so no other's wait ends later.
  EXPECT_EQ(ff_wait(job.get(), tickets[0]), FF_WRITE_UNKNOWN);
  for (const ff_ticket ticket : std::span(tickets).subspan(1)) {
    EXPECT_EQ(ff_poll(job.get(), ticket), FF_WRITE_UNKNOWN);
  }
}

class LateWriteTest : public ClusterTest {
 protected:
  // Has the paused agent find a write of 1 in its ring, well past the timeout.
  void strand(const std::function<void()>& start, const std::function<void()>& meanwhile) {
    cluster.signal(Role::kAgent, 0, SIGSTOP);
    start();
    std::this_thread::sleep_for(std::chrono::seconds(3));
    meanwhile();
    cluster.signal(Role::kAgent, 0, SIGCONT);
    const Attachment& agent = attachment_of(job);
    for (std::uint32_t number = 0; number < agent.rings().channels_used; ++number) {
      ASSERT_TRUE(wait_until(30 * kSecond, [&] {
        return std::ranges::none_of(agent.channel(number).tickets, is_pending);
      }));
    }
  }
  void start_write() { EXPECT_EQ(ff_write_start(region.get(), 0, &first, &ticket), FF_PENDING); }

  const fairfetch::Job other = attach(1);
  const fairfetch::Region theirs = create(other, "data", 1);
  const fairfetch::Job job = attach(0, {.timeout_ms = 2500});
  const fairfetch::Region region = job.open("data");
  const Stamped first{1};
  ff_ticket ticket = 0;
};

TIMED_SUITE(LateWriteTest);

TEST_F(LateWriteTest, OfAThreadThatHasEndedNeverReplacesALaterOne) {
  strand([&] { std::thread([&] { start_write(); }).join(); }, [&] { write(theirs, 0, 2); });
  EXPECT_EQ(read(theirs, 0), 2);
}

TEST_F(LateWriteTest, OfAThreadThatWasAwayIsSentAgain) {
  strand([&] { start_write(); }, [] {});
  EXPECT_EQ(ff_wait(job.get(), ticket), FF_OK);
  EXPECT_EQ(read(theirs, 0), 1);
}

TEST_F(UnknownWriteTest, OfADeadAgentIsReportedOnlyOnceNoServerWouldApplyIt) {
  const auto job = attach(0, {.timeout_ms = 60'000});
  const auto region = create(job, "data", 1);
  const auto agent = job.get()->client.link().attachment();
  for (const ServerId server : {0, 1, 2}) cluster.signal(Role::kServer, server, SIGSTOP);
  const Stamped block(1);
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_write_start(region.get(), 0, &block, &ticket), FF_PENDING);
  ASSERT_TRUE(wait_until(30 * kSecond, [&] { return agent->leases().writes_end != 0; }));
  cluster.signal(Role::kAgent, 0, SIGKILL);
  EXPECT_EQ(ff_wait(job.get(), ticket), FF_WRITE_UNKNOWN);
  EXPECT_GE(clock_now() + 10 * kMillisecond, agent->leases().writes_end);
  for (const ServerId server : {0, 1, 2}) cluster.signal(Role::kServer, server, SIGCONT);
}

// The agent counts its timeout from when it takes the write, so the program's may be long over.
TEST_F(UnknownWriteTest, ThatTheAgentTookLateAndCutShortIsNotReportedAtOnce) {
  constexpr std::chrono::milliseconds kTimeout(150);
  const auto owner = attach(0);
  const auto kept = create(owner, "data", 1);
  write(kept, 0, 1);  // So the node has its leases.
  const auto job = attach(0, {.timeout_ms = kTimeout.count()});
  std::optional region = job.open("data");
  const auto agent = job.get()->client.link().attachment();
  const Nanos vouched = agent->leases().writes_end;
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  for (const ServerId server : {0, 1, 2}) cluster.signal(Role::kServer, server, SIGSTOP);
  const Stamped block(2);
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_write_start(region->get(), 0, &block, &ticket), FF_PENDING);
  std::this_thread::sleep_for(kTimeout);
  const Nanos earliest_deadline = clock_now() + std::chrono::nanoseconds(kTimeout).count();
  cluster.signal(Role::kAgent, 0, SIGCONT);
  ASSERT_TRUE(wait_until(30 * kSecond, [&] {
    return agent->leases().writes_end != vouched || !is_pending(agent->channel(0).tickets[ticket]);
  }));
  region.reset();
  // On a slow machine the leases may have run out first, and then nothing was sent.
  if (ff_wait(job.get(), ticket) == FF_WRITE_UNKNOWN) {
    EXPECT_GE(clock_now(), earliest_deadline);
  }
  for (const ServerId server : {0, 1, 2}) cluster.signal(Role::kServer, server, SIGCONT);
}

}  // namespace
}  // namespace ff
