// The causes that follow from times, which a real cluster in a test can't be relied on to give.
#include "account/causes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "account/report.h"

namespace ff {
namespace {

using testing::Contains;
using testing::Not;

// It has waited for half of ten seconds, for 100 MB from three like servers, on a link of 1 GB/s.
JobAccount waiting_job() {
  TableAccount table{.name = "items", .size_bytes = 1'000'000'000, .servers = {0, 1, 2}};
  for (const Count bytes : {Count::kReadBytes, Count::kMissedBytes, Count::kFetchedBytes})
    table.counts[static_cast<std::size_t>(bytes)] = 100'000'000;
  table.counts[static_cast<std::size_t>(Count::kReadWaitNs)] = 5 * kSecond;
  JobAccount job{.seconds = 10, .predicts = true, .link_bytes_per_second = 1e9, .tables = {table}};
  for (const ServerId server : table.servers)
    job.servers.push_back({server, 1000, 33'000'000, 2 * kSecond});
  return job;
}

std::vector<std::string> labels_of(const JobAccount& job) {
  std::vector<std::string> labels;
  for (const Cause& cause : find_causes(job)) labels.push_back(cause.label);
  return labels;
}

TEST(Causes, LikeServersOnAnIdleLinkAreNone) { EXPECT_TRUE(find_causes(waiting_job()).empty()); }

TEST(Causes, AServerThatTakesThriceAsLongIsNamed) {
  JobAccount job = waiting_job();
  job.servers[1].ns *= 3;
  ASSERT_THAT(labels_of(job), testing::ElementsAre("slow server"));
  EXPECT_THAT(find_causes(job)[0].advice, testing::StartsWith("Server 1 took 6.00 ms"));
}

TEST(Causes, AServerThatIsAskedForMoreIsNotSlow) {
  JobAccount job = waiting_job();
  job.servers[1].ns *= 3;
  job.servers[1].bytes *= 3;
  EXPECT_THAT(labels_of(job), Not(Contains("slow server")));
}

TEST(Causes, AnIntervalShowsAServerThatHasOnlyJustBecomeSlow) {
  const JobAccount earlier = waiting_job();
  JobAccount job = earlier;
  job.seconds += 1;
  job.tables[0].counts[static_cast<std::size_t>(Count::kReadWaitNs)] += kSecond;
  for (ServerAccount& server : job.servers) {
    server.answers += 10;
    server.bytes += 330'000;
    server.ns += server.id == 2 ? kSecond : 20 * kMillisecond;
  }
  EXPECT_THAT(labels_of(job), Not(Contains("slow server")));
  EXPECT_THAT(labels_of(job.since(earlier)), Contains("slow server"));
}

TEST(Causes, ALinkThatTheBytesFillIsNamed) {
  JobAccount job = waiting_job();
  job.link_bytes_per_second = 25e6;
  EXPECT_THAT(labels_of(job), testing::ElementsAre("full link"));
}

TEST(Causes, AJobThatSeldomWaitsIsToldSoFirst) {
  JobAccount job = waiting_job();
  job.seconds = 100;
  EXPECT_THAT(labels_of(job), testing::ElementsAre("little waiting"));
}

TEST(Causes, PrefetchesThatMostlyComeLateAreNamed) {
  JobAccount job = waiting_job();
  job.prefetches = {.fetched_blocks = 1000, .prefetched_blocks = 900, .late_prefetches = 800};
  EXPECT_THAT(labels_of(job), testing::ElementsAre("late prefetches"));
}

TEST(Report, CanBeMadeOfWhateverAProgramWritesInItsCounters) {
  std::vector<std::uint64_t> words(sizeof(JobCounters) / 8 + kBlockBytes);
  void* start = words.data();
  std::size_t room = words.size() * 8;
  const auto* counters =
      static_cast<JobCounters*>(std::align(alignof(JobCounters), sizeof(JobCounters), start, room));
  for (unsigned seed = 0; seed < 6; ++seed) {
    std::mt19937_64 random(seed);
    for (std::uint64_t& word : words) word = random() % 4 < seed ? random() >> random() % 64 : 0;
    JobAccount job{.seconds = 1, .link_bytes_per_second = 1e9};
    job.read(*counters);
    const std::string text = format_report(job);
    EXPECT_THAT(text, testing::StartsWith("The job has run"));
    EXPECT_EQ(text.find('\x1b'), std::string::npos);
  }
}

}  // namespace
}  // namespace ff
