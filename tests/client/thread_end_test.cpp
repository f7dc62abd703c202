// Calls that come while a thread or the process ends, and what an ended thread leaves behind.
#include <bit>
#include <csignal>
#include <latch>
#include <thread>

#include "admin/wait_until.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"
#include "fairfetch/bags.h"
#include "fairfetch/snapshots.h"

namespace ff {
namespace {

class ThreadEndTest : public ClusterTest {
 protected:
  ThreadEndTest() { load(region, 1000); }

  // Runs `first` in a new thread, and `last` in that round of its pthread keys' destructors.
  static void run_thread(const std::function<void()>& first, int round,
                         const std::function<void()>& last) {
    struct Ending {
      pthread_key_t key;
      int rounds_left;
      const std::function<void()>& last;
    } ending{{}, round, last};
    const auto destroy = [](void* value) {
      auto& own = *static_cast<Ending*>(value);
      --own.rounds_left == 0 ? own.last() : void(pthread_setspecific(own.key, value));
    };
    ASSERT_EQ(pthread_key_create(&ending.key, destroy), 0);
    std::jthread([&] {
      pthread_setspecific(ending.key, &ending);
      first();
    }).join();
    pthread_key_delete(ending.key);
  }
  ff_ticket start_write(const fairfetch::Region& to, std::uint64_t block) {
    ff_ticket ticket = 0;
    EXPECT_EQ(ff_write_start(to.get(), block, Stamped(7).words.data(), &ticket), FF_PENDING);
    return ticket;
  }
  std::ptrdiff_t channels_owned() {
    return std::ranges::count_if(attachment_of(job).rings().owners,
                                 [](const auto& owner) { return owner != 0; });
  }
  void expect_snapshot() {
    const auto other = attach(1);
    const auto same = other.open("data");
    ff_region* const source = same.get();
    const char* const name = "saved";
    ff_region* copy = nullptr;
    EXPECT_EQ(ff_snapshot(&source, &name, 1, nullptr, &copy), FF_OK) << ff_last_error();
    ff_close(copy);
  }
  void signal_agent(int signal) { cluster.signal(Role::kAgent, 0, signal); }

  fairfetch::Job job =
      attach(0, {.cache_blocks = 16, .prefetch = FF_PREFETCH_OFF, .timeout_ms = 30'000});
  fairfetch::Region region = create(job, "data", 256);
};

TEST_F(ThreadEndTest, AnEndingThreadSharesNothingWithOneThatStarts) {
  ff_ticket ticket = 0;
  const auto intrude = [&] {
    EXPECT_EQ(ff_wait(job.get(), ticket), FF_INVALID);
    EXPECT_EQ(read(region, 2), 1002);
  };
  run_thread([&] { ticket = start_write(region, 1); }, 1,
             [&] {
               std::jthread(intrude).join();
               EXPECT_EQ(ff_wait(job.get(), ticket), FF_OK);
             });
  EXPECT_EQ(read(attach(1).open("data"), 1), 7);
}

TIMED_TEST_F(ThreadEndTest, CallsAtExitTouchNoMemoryThatTheProgramWasGiven) {
  static std::function<void()> calls;
  calls = [&] {
    const std::array<std::uint64_t, 2> offsets{0, 9 * kBlockBytes};
    std::array<std::uint64_t, 2> words{};
    EXPECT_EQ(ff_gather(region.get(), offsets.data(), 2, 8, words.data()), FF_OK);
    EXPECT_THAT(words, testing::ElementsAre(1000, 1009));
    const std::array<std::uint64_t, 2> ids{0, 9};
    const std::array<std::uint32_t, 2> places{0, 1};
    const std::array<std::uint32_t, 2> starts{0, 2};
    std::array<double, kBlockBytes / sizeof(double)> sums{};
    const ff_pooling bag{{region.get(), 0, kBlockBytes, ids.data(), nullptr, ids.size()},
                         {places.data(), starts.data(), 1, sums.data(), kBlockBytes},
                         FF_FLOAT64};
    EXPECT_EQ(ff_pool_rows(&bag, 1), FF_OK);
    EXPECT_EQ(sums[0], std::bit_cast<double>(words[0]) + std::bit_cast<double>(words[1]));
    EXPECT_EQ(ff_touch(region.get(), 256), FF_OUT_OF_RANGE);
    EXPECT_THAT(ff_last_error(), testing::HasSubstr("block 256 is out of range"));
  };
  const auto at_exit = [] {
    std::vector<std::string> own;
    for (std::size_t size = 16; size < 1024; size += 8) own.emplace_back(size, 'x');
    calls();
    for (const std::string& text : own) EXPECT_EQ(text, std::string(text.size(), 'x'));
    _exit(HasFailure() ? 1 : 0);
  };
  EXPECT_TRUE(Child([&] {
                job.inherit();
                calls();
                ASSERT_EQ(std::atexit(at_exit), 0);
                std::exit(1);  // NOLINT(concurrency-mt-unsafe)
              }).passes());
}

TEST_F(ThreadEndTest, AFirstCallFromADestructorKeepsNoChannel) {
  for (int thread = 0; thread < 20; ++thread) {
    run_thread([] {}, 1, [&] { EXPECT_EQ(read(region, 3), 1003); });
  }
  EXPECT_EQ(channels_owned(), 1);
}

#ifndef __SANITIZE_THREAD__  // It is done with a thread before the last round.
TEST_F(ThreadEndTest, CallsFromTheLastRoundOfDestructorsKeepFewChannels) {
  for (int thread = 0; thread < 600; ++thread) {
    run_thread([] {}, PTHREAD_DESTRUCTOR_ITERATIONS, [&] { EXPECT_EQ(read(region, 3), 1003); });
  }
  EXPECT_LE(channels_owned(), 256);
}
#endif

TIMED_TEST_F(ThreadEndTest, TicketsEndWithTheirThread) {
  signal_agent(SIGSTOP);
  for (std::uint32_t thread = 0; thread < 2; ++thread) {
    std::jthread([&] {
      for (std::uint32_t at = 0; at < kTickets; ++at) start_write(region, thread * kTickets + at);
    }).join();
  }
  signal_agent(SIGCONT);
  std::jthread([&] { EXPECT_EQ(ff_poll(job.get(), 0), FF_INVALID); }).join();
  EXPECT_TRUE(wait_until(kPatience, [&] { return read(region, 2 * kTickets - 1) == 7; }));
  EXPECT_EQ(job.stats().writes, 256 + 2 * kTickets);
}

TIMED_TEST_F(ThreadEndTest, AnEndedThreadsWriteReplacesNoneThatFollowsItsProcesssEnd) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "this sanitizer ends a forked child of several threads that starts another";
#endif
  const auto fresh = create(job, "fresh", kTickets);
  const auto other = attach(1);
  const auto same = other.open("fresh");
  std::jthread([&] {  // So that this process maps the channels that the worker will have.
    write(region, 0, 1);
    std::jthread([&] { write(region, 0, 1); }).join();
  })
      .join();
  const Signpost has_joined;
  const Signpost is_paused;
  Child worker([&] {
    job.inherit();
    write(region, 255, 1);
    has_joined.reach();
    is_paused.await();
    std::jthread([&] {
      for (std::uint32_t block = 0; block < kTickets; ++block) start_write(fresh, block);
    }).join();
  });
  has_joined.await();
  signal_agent(SIGSTOP);
  is_paused.reach();
  EXPECT_TRUE(worker.passes());
  for (std::uint32_t block = 0; block < kTickets; ++block) write(same, block, 2);
  signal_agent(SIGCONT);
  const auto& rings = attachment_of(job).rings();
  ASSERT_TRUE(wait_until(kPatience, [&] {
    for (std::uint32_t number = 0; number < rings.channels_used; ++number) {
      if (std::ranges::any_of(attachment_of(job).channel(number).tickets, is_pending)) return false;
    }
    return true;
  }));
  for (std::uint32_t block = 0; block < kTickets; ++block) EXPECT_EQ(read(same, block), 2);
}

TEST_F(ThreadEndTest, AWorkerThatDetachesWithinAStepHoldsUpNoSnapshot) {
  EXPECT_TRUE(Child([&] {
                job.inherit();
                ASSERT_EQ(ff_begin_step(job.get()), FF_OK);
                write(region, 1, 1);
                ff_detach(job.get());
              }).passes());
  expect_snapshot();
}

TIMED_TEST_F(ThreadEndTest, ACallThatHadNoTicketForItsEndHoldsUpNoSnapshot) {
  const auto hasty = attach(0, {.cache_blocks = 16, .timeout_ms = 200});
  const auto same = hasty.open("data");
  const auto write_batch = [&] {
    const std::array<std::uint64_t, 4> blocks{1, 2, 3, 4};
    const std::vector<std::byte> data(blocks.size() * kBlockBytes);
    return ff_write_batch(same.get(), blocks.data(), blocks.size(), data.data()) == FF_OK;
  };
  ASSERT_TRUE(wait_until(kPatience, write_batch));
  signal_agent(SIGSTOP);
  for (std::uint32_t call = 0; call <= kTickets / 5 + 1; ++call) EXPECT_FALSE(write_batch());
  signal_agent(SIGCONT);
  ASSERT_TRUE(wait_until(kPatience, write_batch));
  expect_snapshot();
}

TIMED_TEST_F(ThreadEndTest, ASealWaitsForTheWriteOfAnEndedThread) {
  const auto loading = create(job, "table", 1, FF_REGION_SEALED);
  signal_agent(SIGSTOP);
  std::jthread([&] { start_write(loading, 0); }).join();
  EXPECT_EQ(ff_seal(loading.get()), FF_INVALID);
  signal_agent(SIGCONT);
  ASSERT_TRUE(wait_until(kPatience, [&] { return ff_seal(loading.get()) == FF_OK; }));
  EXPECT_EQ(read(loading, 0), 7);
}

TEST_F(ThreadEndTest, TheChannelsOfEndedThreadsGoToOtherWorkers) {
  constexpr int kThreads = 40;
  const auto burst = [&](const fairfetch::Region& from) {
    std::latch all_have_read(kThreads);
    std::vector<std::jthread> threads(kThreads);
    for (std::uint64_t block = 0; std::jthread & thread : threads) {
      thread = std::jthread([&, at = block++] {
        EXPECT_EQ(read(from, at), 1000 + at);
        all_have_read.arrive_and_wait();
      });
    }
  };
  burst(region);
  const auto worker = fairfetch::Job::join(job.token());
  burst(worker.open("data"));
  EXPECT_EQ(worker.stats().reads, kThreads);
  EXPECT_EQ(attachment_of(job).rings().channels_used, kThreads + 1);
}

}  // namespace
}  // namespace ff
