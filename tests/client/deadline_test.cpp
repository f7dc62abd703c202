// A call that waits several times still has one timeout.
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock.h"
#include "client/c_api.h"
#include "client/cluster_fixture.h"
#include "client/stand_in_io_worker.h"
#include "protocol/sections.h"

namespace ff {
namespace {

class DeadlineTest : public ClusterTest {
 protected:
  static constexpr Nanos kTimeout = 2 * kSecond;

  static void sleep(Nanos ns) { std::this_thread::sleep_for(std::chrono::nanoseconds(ns)); }
  static Nanos time_of(const auto& call) {
    const Nanos start = clock_now();
    call();
    return clock_now() - start;
  }
  void pause_agent() { cluster.signal(Role::kAgent, 0, SIGSTOP); }
  // Answers for the paused agent: all of the first thread's requests, once in each period.
  std::jthread answer_every(Nanos period_ns, int times) {
    return std::jthread([this, period_ns, times](const std::stop_token& stop) {
      for (int left = times; left > 0 && !stop.stop_requested(); --left) {
        sleep(period_ns);
        for (auto& ticket : attachment_of(job).channel(0).tickets) ticket = FF_OK;
        answer_requests(attachment_of(job), kTickets * kBlockBytes);
      }
    });
  }
  static void read_all(const fairfetch::Region& region) {
    std::vector<Stamped> out(region.info().blocks);
    region.read(first_blocks(out.size()), std::as_writable_bytes(std::span(out)));
  }

  fairfetch::Job job = attach(0, {.timeout_ms = kTimeout / kMillisecond});
};

TIMED_SUITE(DeadlineTest);

TEST_F(DeadlineTest, DetachingWaitsOnceAndTheAgentFinishesLater) {
  ff_job* other = nullptr;
  const ff_job_options options{.directory = cluster.directory().c_str(), .timeout_ms = 2000};
  ASSERT_EQ(ff_attach(&options, &other), FF_OK);
  for (const char* name : {"a", "b", "c"}) {
    const ff_region_options own{.size_bytes = kBlockBytes, .kind = FF_REGION_PRIVATE};
    ff_region* region = nullptr;
    ASSERT_EQ(ff_create(other, name, &own, &region), FF_OK);
  }
  pause_agent();
  EXPECT_LT(time_of([&] { ff_detach(other); }), 2 * kTimeout);
  cluster.signal(Role::kAgent, 0, SIGCONT);
  while (cluster.status().at("regions") != 0) sleep(10 * kMillisecond);
}

TEST_F(DeadlineTest, ClosingManyRegionsWaitsOnce) {
  std::vector<fairfetch::Region> regions;
  for (const char* name : {"a", "b", "c"}) {
    regions.push_back(create(job, name, 1, FF_REGION_PRIVATE));
  }
  pause_agent();
  EXPECT_LT(time_of([&] { regions.clear(); }), 2 * kTimeout);
  cluster.signal(Role::kAgent, 0, SIGCONT);
  EXPECT_EQ(job.stats().reads, 0);
  EXPECT_EQ(cluster.status().at("regions"), 0);
}

TEST_F(DeadlineTest, StatsWaitOnceAndHoldUpNoOtherThread) {
  const auto region = create(job, "data", 1);
  pause_agent();
  region.hint(first_blocks(1));
  const std::jthread other([&] {
    sleep(kTimeout / 10);
    region.hint(first_blocks(1));
    sleep(kTimeout * 7 / 10);
    for (Channel& channel : std::span(&attachment_of(job).channel(0), 2)) {
      channel.events_taken = 1;
    }
  });
  const auto stats = [&] { return job.stats(); };
  EXPECT_LT(time_of([&] { EXPECT_THAT(stats, Fails(FF_UNAVAILABLE, "did not answer")); }),
            kTimeout * 17 / 10);
}

TEST_F(DeadlineTest, ASmallBatchThatStallsTwiceEndsAfterOneTimeout) {
  const auto region = create(job, "data", std::uint64_t{2} * kTickets);
  pause_agent();
  const std::jthread agent = answer_every(kTimeout * 8 / 10, 1);
  const auto batch = [&] { read_all(region); };
  EXPECT_LT(time_of([&] { EXPECT_THAT(batch, Fails(FF_TIMEOUT, "did not answer")); }),
            kTimeout * 17 / 10);
}

TEST_F(DeadlineTest, ALargeBatchOnASlowLinkOutlastsItsTimeout) {
  // Sealed, since the paused agent renews no lease.
  auto region =
      job.create("data", {.size_bytes = 20 * kBlockBytes * kTickets, .kind = FF_REGION_SEALED});
  region.seal();
  pause_agent();
  const std::jthread agent = answer_every(kTimeout / 12, 1000);
  EXPECT_GT(time_of([&] { read_all(region); }), kTimeout * 3 / 2);
}

TEST_F(DeadlineTest, TheAgentGivesABatchAsManyTimeoutsAsItAsksFor) {
  const auto region = create(job, "data", 1);
  write(region, 0, 1);
  const std::shared_ptr<RegionHandle> handle = region.get()->handle;
  const Stamped block(2);
  const Bytes bytes = std::as_bytes(std::span(block.words));
  std::vector<std::byte> patches;
  append_patch(patches, 0, 0, bytes, checksum(handle->key(0), bytes));
  std::vector<std::byte> batch;
  append_section(batch, {.region = handle->full_id}, patches);
  const auto pack = [&](std::span<std::byte> room) {
    std::ranges::copy(batch, room.begin());
    return batch.size();
  };

  for (ServerId server = 0; server < 3; ++server) cluster.signal(Role::kServer, server, SIGSTOP);
  Cursor& cursor = job.get()->client.cursor();
  const ff_ticket once = cursor.start_patches({&handle, 1}, 0, false, pack);
  const ff_ticket longer = cursor.start_patches({&handle, 1}, 0, false, pack, 1, /*timeouts=*/9);
  EXPECT_THROW(cursor.wait(once), Error);
  sleep(kTimeout / 10);
  EXPECT_FALSE(cursor.poll(longer));
  cursor.abandon(longer);
  for (ServerId server = 0; server < 3; ++server) cluster.signal(Role::kServer, server, SIGCONT);
}

// Two timeouts' worth are under way at once, and only the first is ever answered.
TEST_F(DeadlineTest, BlocksThatQueueBehindATimeoutsWorthOutlastIt) {
  constexpr std::size_t kWorth = 256 * kBlockBytes;
  const auto wide = attach(0, {.cache_blocks = 65536,
                               .prefetch = FF_PREFETCH_OFF,
                               .timeout_ms = 3 * kTimeout / kMillisecond});
  auto region = wide.create("data", {.size_bytes = 2 * kWorth, .kind = FF_REGION_SEALED});
  region.seal();
  auto later = wide.create("later", {.size_bytes = kBlockBytes, .kind = FF_REGION_SEALED});
  later.seal();
  read_all(later);  // So the agent has heard of both seals.
  pause_agent();
  Nanos answered_at = 0;
  std::jthread agent([&] {
    sleep(kTimeout);
    answered_at = clock_now();
    answer_requests(attachment_of(wide), kWorth + kWorth / 4);
  });
  EXPECT_THAT([&] { read_all(region); }, Fails(FF_TIMEOUT, "did not answer"));
  const Nanos failed_at = clock_now();
  agent.join();
  EXPECT_GE(failed_at - answered_at, 3 * kTimeout);
}

}  // namespace
}  // namespace ff
