#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/random.h"
#include "client/c_api.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

using CoherenceTest = ClusterTest;

TIMED_SUITE(CoherenceTest);

// Every cache can hold the whole region, so only an invalidation ever removes an old block.
TEST_F(CoherenceTest, PrefetchingReadersNeverSeeAnOverwrittenBlock) {
  constexpr std::uint64_t kBlocks = 256;
  constexpr std::uint64_t kRounds = 8;
  const auto region = create(attach(0), "data", kBlocks);
  std::array<std::atomic<std::uint64_t>, kBlocks> acknowledged{};
  std::array<std::atomic<std::uint64_t>, 2> scans{};
  std::atomic<std::uint64_t> stale_reads = 0;
  std::atomic<std::uint64_t> used_prefetches = 0;

  const auto scan = [&](const std::stop_token& stop, std::uint32_t node, ff_prefetch policy) {
    const auto job = attach(node, {.prefetch = policy});
    const auto copy = job.open("data");
    for (; !stop.stop_requested(); ++scans[node - 1]) {
      for (std::uint64_t block = 0; block < kBlocks; ++block) {
        const std::uint64_t least = acknowledged[block];
        const std::uint64_t value = read(copy, block);
        if (value < least || value > kRounds) ++stale_reads;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    used_prefetches += job.stats().used_prefetches;
  };
  {
    const std::jthread first(scan, 1, FF_PREFETCH_AUTO);
    const std::jthread second(scan, 2, FF_PREFETCH_READAHEAD);
    for (std::uint64_t round = 1; round <= kRounds; ++round) {
      for (std::uint64_t block = 0; block < kBlocks; ++block) {
        write(region, block, round);
        acknowledged[block] = round;
      }
      for (const auto& count : scans) {
        for (const std::uint64_t before = count; count < before + 2;) std::this_thread::yield();
      }
    }
  }
  EXPECT_EQ(stale_reads, 0);
  EXPECT_GT(used_prefetches, 0);
}

TEST_F(CoherenceTest, APausedAgentsCacheExpiresBeforeAWriteIsAcknowledged) {
  const auto region = create(attach(0), "data", 4);
  write(region, 0, 1);
  const auto copy = attach(1, {.timeout_ms = 2000}).open("data");
  EXPECT_EQ(read(copy, 0), 1);

  cluster.signal(Role::kAgent, 1, SIGSTOP);
  write(region, 0, 2);
  const auto read_while_paused = [&] {
    const auto value = read(copy, 0);
    ADD_FAILURE() << "it read " << value;
  };
  EXPECT_THAT(read_while_paused, Fails(FF_TIMEOUT, "did not answer"));
  cluster.signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(read(copy, 0), 2);
}

TEST_F(CoherenceTest, ACallThatTimesOutLeavesNoHandleBehind) {
  const auto job = attach(0, {.timeout_ms = 3000});
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  EXPECT_THAT([&] { create(job, "scratch", 4, FF_REGION_PRIVATE); },
              Fails(FF_UNAVAILABLE, "in 3000 ms"));
  cluster.signal(Role::kAgent, 0, SIGCONT);
  const auto region = create(job, "data", 2);
  write(region, 1, 5);
  EXPECT_EQ(read(region, 1), 5);
  EXPECT_EQ(job.stats().writes, 1);
  EXPECT_EQ(cluster.status().at("regions"), 1);
}

TEST_F(CoherenceTest, ABatchThatIsPartlyWrittenDoesNotReportATimeout) {
  constexpr std::uint64_t kBlocks = 64 * kExtentBlocks;
  const auto region = create(attach(0, {.timeout_ms = 1000}), "data", kBlocks);
  load(region, 0);
  cluster.kill(Role::kController, 0);
  cluster.kill(Role::kServer, 0);
  std::optional<std::uint64_t> good;
  std::optional<std::uint64_t> stuck;
  for (std::uint64_t block = 0; block < kBlocks && !(good && stuck); block += kExtentBlocks) {
    const ff_status status = ff_write(region.get(), block, Stamped(1).bytes().data());
    if (status == FF_OK) good = block;
    if (status == FF_TIMEOUT) stuck = block;
  }
  const std::vector<std::uint64_t> blocks{stuck.value(), good.value()};
  const std::vector<Stamped> data(2, Stamped(2));
  EXPECT_THAT([&] { region.write(blocks, std::as_bytes(std::span(data))); },
              Fails(FF_WRITE_UNKNOWN, "Other blocks"));
  EXPECT_EQ(read(region, blocks[1]), 2);

  // So many share one write.
  const std::vector<std::uint64_t> packed{*stuck, *good, *good + 1, *good + 2, *good + 3};
  const std::vector<Stamped> more(packed.size(), Stamped(3));
  EXPECT_EQ(ff_write_batch(region.get(), packed.data(), packed.size(), more.data()),
            FF_WRITE_UNKNOWN);
  EXPECT_EQ(read(region, packed.back()), 3);
}

TEST_F(CoherenceTest, CallsThatNeverWaitReportAnAgentThatStaysDeadAndFindTheNext) {
  const auto job = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 2000});
  const auto region = create(job, "data", 4, FF_REGION_SEALED);
  region.seal();
  const std::uint64_t absent = 3;
  while (ff_peek(region.get(), 0, nullptr) != FF_OK) read(region, 0);
  EXPECT_EQ(ff_peek(region.get(), absent, nullptr), FF_PENDING);

  cluster.kill(Role::kAgent, 0);
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  region.hint({&absent, 1});
  std::this_thread::sleep_for(std::chrono::milliseconds(2001));
  EXPECT_THAT([&] { region.hint({&absent, 1}); }, Fails(FF_UNAVAILABLE, "has stopped"));
  EXPECT_EQ(ff_peek(region.get(), absent, nullptr), FF_UNAVAILABLE);
  EXPECT_EQ(ff_pass(region.get(), 0), FF_UNAVAILABLE);
  EXPECT_EQ(ff_touch(region.get(), 0), FF_UNAVAILABLE);
  EXPECT_EQ(ff_peek(region.get(), 0, nullptr), FF_OK);  // A read would still hit.

  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  while (ff_peek(region.get(), absent, nullptr) != FF_OK) region.hint({&absent, 1});
}

TEST_F(CoherenceTest, ADeadAgentsProgramsReadNoOverwrittenBlockAndCanAttachAgain) {
  const auto region = create(attach(0), "data", 4);
  write(region, 0, 1);
  const auto job = attach(1);
  const auto copy = job.open("data");
  EXPECT_EQ(read(copy, 0), 1);

  cluster.kill(Role::kAgent, 1);
  cluster.start(Role::kAgent, 1);
  write(region, 0, 2);
  EXPECT_EQ(read(copy, 0), 2);
  EXPECT_EQ(read(job.open("data"), 0), 2);
  cluster.wait_ready(Role::kAgent, 1);
  EXPECT_EQ(read(attach(1).open("data"), 0), 2);
}

TEST_F(CoherenceTest, WritesSurviveTheDeathOfAnyServer) {
  const auto region = create(attach(0), "data", 2048);
  for (std::size_t server = 0; server < 3; ++server) {
    const std::uint64_t base = 10'000 * (server + 1);
    load(region, base);
    cluster.kill(Role::kServer, server);
    const auto copy = attach(1).open("data");
    for (std::uint64_t block = 0; block < 2048; ++block) ASSERT_EQ(read(copy, block), base + block);
    cluster.start(Role::kServer, server);
    cluster.wait_ready(Role::kServer, server);
    cluster.wait_healthy();
  }
}

TEST_F(CoherenceTest, ScribblingOnItsRingsHarmsOnlyThatJob) {
  const auto region = create(attach(0), "data", 64);
  load(region, 1);
  const std::string credential = cluster.add_tenant("vandal");
  const auto vandal = attach(0, {.credential = credential.c_str()});
  Attachment& agent = attachment_of(vandal);
  agent.rings().channels_used = ~0U;

  // Well-formed writes to every low region id, between records of noise.
  Random random(1);
  Channel& channel = agent.channel(0);
  for (auto& end : channel.write_ends) end = kNever;
  for (std::uint32_t position = 0; position < kTickets; ++position) {
    const BlockKey key{position % 4, position};
    RequestRecord& request = channel.requests[position];
    request.ticket = position % 2 == 0 ? position : static_cast<std::uint32_t>(random());
    request.key = position % 8 == 7 ? random() : key.bits();
    request.kind = RequestKind::kWrite;
    request.crc = checksum(key, channel.blocks[0]);
    EventRecord& event = channel.events[position];
    event.kind = static_cast<EventKind>(random.below(6));
    event.key = key.bits();
    event.time = static_cast<Nanos>(random());
    event.position = position + 1;
    request.position = position + 1;
  }
  agent.wake_demand();
  while (channel.tickets[kTickets - 2] != FF_NOT_FOUND) std::this_thread::yield();

  const auto copy = attach(0).open("data");
  for (std::uint64_t block = 0; block < 64; ++block) EXPECT_EQ(read(copy, block), 1 + block);
  auto* leases = const_cast<LeaseTable*>(&agent.leases());
  EXPECT_NE(mprotect(leases, sizeof *leases, PROT_READ | PROT_WRITE), 0);
}

}  // namespace
}  // namespace ff
