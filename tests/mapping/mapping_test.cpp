#include "fairfetch/mapping.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <latch>
#include <mutex>
#include <numeric>
#include <random>
#include <thread>

#include "base/clock.h"
#include "known_issue.h"
#include "mapping/pager.h"
#include "protocol/agent_pulse.h"
#include "test_cluster.h"

namespace {

std::mutex limit_mutex;

void limit_descriptors(const rlimit& limit) {
  const std::lock_guard lock(limit_mutex);
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

#ifdef __SANITIZE_ADDRESS__
// UBSan opens a pipe to check a vptr, and calls that invalid if it can't. So its pipes are exempt
// from a test's limit on descriptors. The library itself calls pipe2.
extern "C" __attribute__((visibility("default"))) int pipe(int* ends) noexcept {
  const std::lock_guard lock(limit_mutex);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit lifted{limit.rlim_max, limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &lifted);
  const int result = ::pipe2(ends, 0);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return result;
}
#endif

namespace ff {
namespace {

using ::testing::HasSubstr;
using ::testing::KilledBySignal;
using ::testing::ThrowsMessage;

constexpr std::size_t kPages = 2048;
constexpr std::size_t kLocalPages = 768;
constexpr std::size_t kWordsInPage = kBlockBytes / sizeof(std::uint64_t);

std::size_t resident_pages(const void* start) {
  std::vector<unsigned char> present(kPages);
  ::mincore(const_cast<void*>(start), kPages * kBlockBytes, present.data());
  return std::ranges::count(present, 1);
}

bool counts_up(std::span<const std::uint64_t> words, std::uint64_t first) {
  return std::ranges::all_of(words, [&](std::uint64_t word) { return word == first++; });
}

class MappingTest : public ::testing::Test {
 protected:
  // Each word of the region holds its own index.
  void create(const std::string& name, ff_region_kind kind) const {
    const fairfetch::Region region =
        fairfetch::Job(options_).create(name, {.size_bytes = kPages * kBlockBytes, .kind = kind});
    std::vector<std::uint64_t> blocks(kPages);
    std::iota(blocks.begin(), blocks.end(), 0);
    std::vector<std::uint64_t> words(kPages * kWordsInPage);
    std::iota(words.begin(), words.end(), 0);
    region.write(blocks, std::as_bytes(std::span(words)));
    if (kind == FF_REGION_SEALED) region.seal();
  }

  TestCluster cluster_{{.servers = 3, .nodes = 1, .slowdown = is_timed() ? 4 : 1}};
  ff_job_options options_{.directory = cluster_.directory().c_str(), .cache_blocks = kLocalPages};
};

TEST_F(MappingTest, ASealedRegionReadsRightWithinTheCapUnderEveryPolicy) {
  create("words", FF_REGION_SEALED);
  for (const ff_prefetch policy : {FF_PREFETCH_OFF, FF_PREFETCH_READAHEAD, FF_PREFETCH_AUTO}) {
    options_.prefetch = policy;
    const auto mapping = fairfetch::map_sealed("words", options_);
    EXPECT_TRUE(counts_up(mapping.as<const std::uint64_t>(), 0));
    EXPECT_LE(resident_pages(mapping.data()), kLocalPages);

    const ff_mapping_stats stats = mapping.stats();
    EXPECT_EQ(stats.written_pages, 0);
    EXPECT_GE(stats.faults + stats.mapped_ahead, kPages);
    EXPECT_EQ(stats.mapped_ahead > 0, policy != FF_PREFETCH_OFF);
    EXPECT_EQ(stats.job.used_prefetches > 0, policy != FF_PREFETCH_OFF);
  }
}

TEST_F(MappingTest, APrivateRegionStartsAsZerosAndStoresOnlyWhatChanged) {
  const auto mapping = fairfetch::map_private(kPages * kBlockBytes, options_);
  const auto words = mapping.as<std::uint64_t>();
  EXPECT_EQ(std::ranges::count(words, 0), words.size());
  EXPECT_EQ(mapping.stats().written_pages, 0);

  std::iota(words.begin(), words.end(), 1);
  EXPECT_TRUE(counts_up(words, 1));
  EXPECT_TRUE(counts_up(words, 1));
  EXPECT_LE(resident_pages(mapping.data()), kLocalPages);
  EXPECT_EQ(mapping.stats().written_pages, kPages);
}

TIMED_TEST_F(MappingTest, NoWriteIsLostWhileAServerDies) {
  constexpr std::size_t kThreads = 3;
  constexpr std::size_t kAdditions = 1500;
  const auto mapping = fairfetch::map_private(kPages * kBlockBytes, options_);
  const auto words = mapping.as<std::uint64_t>();
  std::vector<std::jthread> adders(kThreads);
  for (std::size_t own = 0; own < kThreads; ++own) {
    adders[own] = std::jthread([&, own] {
      std::minstd_rand random(own + 1);
      for (std::size_t i = 0; i < kAdditions; ++i) {
        ++words[random() % kPages * kWordsInPage + own];
        if (own == 0 && i == kAdditions / 2) cluster_.kill(Role::kServer, 0);
      }
    });
  }
  adders.clear();
  EXPECT_EQ(std::reduce(words.begin(), words.end()), kThreads * kAdditions);
}

TEST_F(MappingTest, PagesThatTheProgramDropsOrReplacesReadAsZeros) {
  constexpr std::size_t kPart = kPages / 4 * kWordsInPage;
  const auto mapping = fairfetch::map_private(kPages * kBlockBytes, options_);
  const auto words = mapping.as<std::uint64_t>();
  std::iota(words.begin(), words.end(), 1);
  ASSERT_EQ(::madvise(words.data(), kPart * 8, MADV_DONTNEED), 0);
  ASSERT_EQ(
      ::mmap(&words[kPart], kPart * 8, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
      &words[kPart]);
  EXPECT_EQ(std::ranges::count(words.first(2 * kPart), 0), 2 * kPart);
  EXPECT_TRUE(counts_up(words.last(2 * kPart), 2 * kPart + 1));
}

TIMED_TEST_F(MappingTest, ALackOfDescriptorsIsAnErrorAtEveryStep) {
  create("words", FF_REGION_SEALED);
  rlimit before{};
  ::getrlimit(RLIMIT_NOFILE, &before);
  // The cluster's own descriptors stay open, whatever the limit.
  std::optional<fairfetch::Mapping<const std::byte>> mapping;
  for (rlimit limit{3, before.rlim_max}; !mapping && limit.rlim_cur < 256; ++limit.rlim_cur) {
    limit_descriptors(limit);
    ff_mapping* made = nullptr;
    if (ff_map_sealed(&options_, "words", &made) == FF_OK) mapping.emplace(made);
  }
  EXPECT_TRUE(mapping && counts_up(mapping->as<const std::uint64_t>(), 0));
  limit_descriptors(before);
}

TEST_F(MappingTest, ThreadsOfOtherJobsDontCountAgainstItsOwn) {
  constexpr int kThreads = 256;
  create("words", FF_REGION_SEALED);
  const fairfetch::Job job(options_);
  const fairfetch::Region region = job.open("words");
  std::latch all_have_read(kThreads + 1);
  std::latch done(1);
  std::vector<std::jthread> readers(kThreads);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      paging::PageContent block;
      EXPECT_EQ(ff_read(region.get(), 0, block.data()), FF_OK);
      all_have_read.count_down();
      done.wait();
    });
  }
  all_have_read.arrive_and_wait();
  EXPECT_TRUE(counts_up(fairfetch::map_sealed("words", options_).as<const std::uint64_t>(), 0));
  paging::PageContent block;
  EXPECT_EQ(ff_read(region.get(), 0, block.data()), FF_OK);
  done.count_down();
  readers.clear();
  EXPECT_EQ(ff_read(region.get(), 0, block.data()), FF_OK);
}

TIMED_TEST_F(MappingTest, MarkersThatNobodyReadsAreDroppedOldestFirst) {
  using namespace paging;
  constexpr PageIndex kMarkers = 200;
  create("words", FF_REGION_SEALED);
  const Budget budget(kLocalPages);
  fairfetch::Job job = attach_for_paging(options_, budget);
  fairfetch::Region region = job.open("words");
  Paging shared{{budget}, Swap(std::move(job), std::move(region)), kLocalPages};
  PageTable table(/*stored=*/true);
  Arrivals arrivals(shared, table, {});

  for (PageIndex page = 0; page < kMarkers; ++page) {
    while (table.get(page).state != PageState::kParked) {
      arrivals.request({{.page = page, .stands_for = 1}}, clock_now());
      arrivals.advance(clock_now());
      std::this_thread::yield();
    }
    ASSERT_LE(table.local_pages(), 32);
  }
  EXPECT_EQ(table.get(0).state, PageState::kFar);
  EXPECT_EQ(arrivals.claim(0), nullptr);
  const auto newest = arrivals.claim(kMarkers - 1);
  ASSERT_NE(newest, nullptr);
  EXPECT_EQ(std::to_integer<std::size_t>((*newest)[2]), (kMarkers - 1) * kWordsInPage >> 16);
}

TEST_F(MappingTest, RefusesASharedRegionAndTooSmallACap) {
  create("shared", FF_REGION_SHARED);
  EXPECT_THAT([&] { fairfetch::map_sealed("shared", options_); },
              ThrowsMessage<fairfetch::Error>(HasSubstr("can't check a lease")));
  options_.cache_blocks = 16;
  EXPECT_THAT([&] { fairfetch::map_private(1, options_); },
              ThrowsMessage<fairfetch::Error>(HasSubstr("2 MiB or more")));
}

TIMED_TEST_F(MappingTest, WaitsInFullForAnAgentThatWentWhileItWasIdle) {
  create("words", FF_REGION_SEALED);
  options_.prefetch = FF_PREFETCH_READAHEAD;
  options_.timeout_ms = 60'000;
  const auto mapping = fairfetch::map_sealed("words", options_);
  cluster_.kill(Role::kAgent, 0);
  const std::filesystem::path pulse = agent_pulse(cluster_.directory(), 0);
  last_write_time(pulse, last_write_time(pulse) - std::chrono::hours(1));
  const std::jthread restart([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    cluster_.start(Role::kAgent, 0);
  });
  EXPECT_TRUE(counts_up(mapping.as<const std::uint64_t>(), 0));
}

TEST_F(MappingTest, AForkedChildInheritsIt) {
  create("words", FF_REGION_SEALED);
  const auto mapping = fairfetch::map_sealed("words", options_);
  ASSERT_EQ(mapping.as<const std::uint64_t>()[1], 1);
  const pid_t child = ::fork();
  if (child == 0) {
    // The kernel reads it, since the sanitizers would report a crash.
    std::array<int, 2> ends{};
    ::_exit(::pipe(ends.data()) == 0 && ::write(ends[1], mapping.data(), 1) == 1 ? 0 : 1);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  expect_known_issue([&] { EXPECT_EQ(status, 0) << "the child can't read it"; });
}

TIMED_TEST_F(MappingTest, EndsTheProgramWithASignalOnceTheAgentIsDead) {
  // The child starts afresh, with a cluster of its own: TSan allows no threads after a bare fork.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto read_without_agent = [&] {
    create("words", FF_REGION_SEALED);
    const auto mapping = fairfetch::map_sealed("words", options_);
    cluster_.kill(Role::kAgent, 0);
    std::error_code ignored;
    std::filesystem::remove_all(cluster_.directory(), ignored);  // No destructor will.
    while (counts_up(mapping.as<const std::uint64_t>(), 0)) continue;
  };
  EXPECT_EXIT(read_without_agent(), KilledBySignal(SIGBUS), "far memory is out of reach: .*agent");
}

}  // namespace
}  // namespace ff
