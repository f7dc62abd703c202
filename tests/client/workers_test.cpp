// Several processes, and very many threads, in one job.
#include <filesystem>
#include <fstream>
#include <latch>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/wait_until.h"
#include "base/random.h"
#include "client/c_api.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"

namespace ff {
namespace {

class WorkersTest : public ClusterTest {
 protected:
  WorkersTest() { load(create(attach(1), "data", 512), 1000); }

  bool comes_to_regions(int count) {
    return wait_until(kPatience, [&] { return cluster.status().at("regions") == count; });
  }

  fairfetch::Job job = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 30'000});
};

TIMED_TEST_F(WorkersTest, AChildThatInheritsSharesTheCacheAndThePrivateRegions) {
  const auto region = job.open("data");
  const auto scratch = create(job, "scratch", 4, FF_REGION_PRIVATE);
  const auto loading = create(job, "loading", 4, FF_REGION_SEALED);
  EXPECT_EQ(read(region, 1), 1001);
  EXPECT_TRUE(Child([&] {
                job.inherit();
                EXPECT_EQ(ff_peek(region.get(), 1, nullptr), FF_OK);
                EXPECT_TRUE(Child([&] {
                              job.inherit();
                              EXPECT_EQ(read(region, 2), 1002);
                            }).passes());
                write(scratch, 0, 5);
                EXPECT_THAT([&] { write(loading, 0, 1); }, Fails(FF_READ_ONLY, "sealed"));
                EXPECT_THAT([&] { loading.seal(); }, Fails(FF_INVALID, "another"));
                ff_detach(job.get());
              }).passes());
  EXPECT_EQ(ff_peek(region.get(), 2, nullptr), FF_OK);
  EXPECT_EQ(read(scratch, 0), 5);
  loading.seal();
}

TEST_F(WorkersTest, ATokenLeadsToTheJobAndAnIdToTheSameVersion) {
  const auto scratch = create(job, "scratch", 4, FF_REGION_PRIVATE);
  write(scratch, 3, 9);
  const auto worker = fairfetch::Job::join(job.token());
  const auto same = worker.reopen(scratch.id(), "scratch");
  EXPECT_EQ(ff_peek(same.get(), 3, nullptr), FF_OK);
  EXPECT_EQ(read(same, 3), 9);

  EXPECT_THAT([&] { return attach(0).reopen(scratch.id(), "x"); }, Fails(FF_DENIED, ""));
  const std::string credential = cluster.add_tenant("stranger");
  EXPECT_THAT([&] { return fairfetch::Job::join(job.token(), credential.c_str()); },
              Fails(FF_DENIED, "another credential"));
  EXPECT_THAT([&] { return fairfetch::Job::join(job.token().substr(0, 18)); },
              Fails(FF_INVALID, "token"));
  // The agent must not rely on the library.
  JobIdentity forged = job.get()->client.link().identity();
  forged.attach.credential = credential;
  const auto stranger = fairfetch::Job::join(forged.token(), credential.c_str());
  EXPECT_THROW(static_cast<void>(stranger.reopen(scratch.id(), "x")), fairfetch::Error);
  EXPECT_THROW(static_cast<void>(stranger.reopen(job.open("data").id(), "x")), fairfetch::Error);
  EXPECT_EQ(stranger.stats().fetched_blocks, 0);
}

TIMED_TEST_F(WorkersTest, WorkersThatAreKilledAnywhereHurtNoOtherAndLeaveTheirChannels) {
  const auto small = attach(0, {.cache_blocks = 32, .timeout_ms = 30'000});
  const auto region = small.open("data");
  const auto scratch = create(small, "scratch", 64, FF_REGION_PRIVATE);
  const auto work = [&](Random& random) {
    std::array<std::uint64_t, 40> blocks{};
    for (std::uint64_t& block : blocks) block = random.below(512);
    std::vector<Stamped> out(blocks.size());
    region.hint(std::span(blocks).first(8));
    region.read(blocks, std::as_writable_bytes(std::span(out)));
    for (std::size_t at = 0; at < blocks.size(); ++at)
      ASSERT_EQ(out[at].value(), 1000 + blocks[at]);
    write(scratch, random.below(64), 1);
  };
  Random random(1);
  for (int round = 0; round < 40; ++round) {
    const Signpost checked;
    const Child worker([&] {
      small.inherit();
      for (int left = 3; left > 0; --left) work(random);
      if (!HasFailure()) checked.reach();
      while (true) work(random);
    });
    checked.await();
    for (std::uint64_t left = random.below(4); left > 0; --left) work(random);
  }
  work(random);
  const JobRings& rings = attachment_of(small).rings();
  EXPECT_LT(rings.channels_used, 20);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return std::ranges::count_if(rings.owners, [](const auto& owner) { return owner != 0; }) == 1;
  }));
}

TIMED_TEST_F(WorkersTest, AWorkerThatStopsBeforeItRingsHoldsUpNoOther) {
  const auto region = job.open("data");
  std::atomic<Listener>& listener = attachment_of(job).rings().demand_listener;
  ASSERT_TRUE(wait_until(kPatience, [&] { return listener == Listener::kAway; }));
  listener = Listener::kPolling;
  EXPECT_EQ(read(region, 7), 1007);
}

TIMED_TEST_F(WorkersTest, AChildHoldsNothingOfADeadParent) {
  const Signpost forked;
  const Signpost done;
  {
    const Child parent([&] {
      const auto scratch = create(attach(0), "scratch", 4, FF_REGION_PRIVATE);
      write(scratch, 0, 1);
      const Child idle([&] {
        std::stringstream held;
        held << std::ifstream("/proc/self/maps").rdbuf();
        for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
          held << read_symlink(file);
        }
        EXPECT_THAT(held.str(), testing::Not(testing::ContainsRegex("memfd:fairfetch|\\.roll")));
        if (!HasFailure()) forked.reach();
        done.await();
      });
      pause();
    });
    forked.await();
    EXPECT_EQ(cluster.status().at("regions"), 2);
  }
  EXPECT_TRUE(comes_to_regions(1));
  done.reach();
}

TIMED_TEST_F(WorkersTest, AJobOutlivesItsFirstProcessAndItsAgent) {
  const auto worker = fairfetch::Job::join(job.token());
  const auto region = worker.open("data");
  EXPECT_EQ(read(job.open("data"), 1), 1001);
  const auto second = fairfetch::Job::join(job.token());
  job = attach(1);
  EXPECT_EQ(ff_peek(region.get(), 2, nullptr), FF_PENDING);
  EXPECT_EQ(read(region, 2), 1002);

  cluster.kill(Role::kAgent, 0);
  cluster.start(Role::kAgent, 0);
  EXPECT_EQ(read(region, 3), 1003);
  EXPECT_EQ(ff_peek(second.open("data").get(), 3, nullptr), FF_OK);
}

TEST_F(WorkersTest, AThreadIsRefusedOnlyWhileEveryChannelIsTaken) {
  const auto region = job.open("data");
  auto& owners = attachment_of(job).rings().owners;
  for (auto& owner : owners) owner = 99;
  EXPECT_THAT([&] { read(region, 0); }, Fails(FF_LIMIT, "5120 threads"));
  owners.back() = 0;
  std::jthread([&] { EXPECT_EQ(read(region, 1), 1001); }).join();
  std::jthread([&] { EXPECT_EQ(read(region, 2), 1002); }).join();
}

TEST_F(WorkersTest, ThousandsOfThreadsAllGetTheirBlocks) {
#ifdef __SANITIZE_THREAD__
  constexpr std::ptrdiff_t kThreads = 300;  // Each takes it megabytes.
#else
  constexpr std::ptrdiff_t kThreads = 4096;
#endif
  const auto region = attach(0, {.cache_blocks = 8, .timeout_ms = 60'000}).open("data");
  std::latch all_have_read(kThreads);
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (std::uint64_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      EXPECT_NO_THROW(EXPECT_EQ(read(region, thread % 512), 1000 + thread % 512));
      all_have_read.arrive_and_wait();
      EXPECT_NO_THROW(EXPECT_EQ(read(region, thread / 8), 1000 + thread / 8));
    });
  }
}

}  // namespace
}  // namespace ff
