// The calls of fairfetch/rows.h: many regions at once, unequal ranges, and reads that are started.
#include <fstream>
#include <thread>

#include "admin/wait_until.h"
#include "base/random.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"
#include "fairfetch/rows.hpp"

namespace ff {
namespace {

using Words = std::vector<std::uint64_t>;

constexpr std::uint64_t kWords = 1 << 19;
constexpr std::uint64_t kHeaderWords = 16;

// Each word holds its index plus a base.
struct Table {
  fairfetch::Region region;
  std::uint64_t row_words;
  std::uint64_t base;

  [[nodiscard]] std::uint64_t rows() const { return (kWords - kHeaderWords) / row_words; }
};

// The parts of one call, and what they should bring.
class Call {
 public:
  Call& add(const Table& table, Words ids, Words stops = {}) {
    Part& part = arrays_.emplace_back(Part{std::move(ids), std::move(stops)});
    for (std::size_t at = 0; at < part.ids.size(); ++at) {
      const std::uint64_t stop = part.stops.empty() ? part.ids[at] + 1 : part.stops[at];
      for (auto word = part.ids[at] * table.row_words; word < stop * table.row_words; ++word) {
        part.expected.push_back(table.base + kHeaderWords + word);
      }
    }
    part.out.resize(part.expected.size());
    parts.push_back({table.region.get(), 8 * kHeaderWords, 8 * table.row_words, part.ids.data(),
                     part.stops.empty() ? nullptr : part.stops.data(), part.ids.size(),
                     part.out.data()});
    return *this;
  }
  [[nodiscard]] bool is_right() const {
    return std::ranges::all_of(arrays_, [](const Part& part) { return part.out == part.expected; });
  }
  [[nodiscard]] bool is_untouched() const { return std::ranges::max(arrays_.front().out) == 0; }
  [[nodiscard]] bool reads_right() const {
    fairfetch::read_rows(parts);
    return is_right();
  }

  std::vector<ff_rows> parts;

 private:
  struct Part {
    Words ids, stops, expected, out;
  };

  std::list<Part> arrays_;
};

bool has_prefetch_thread() {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    if (std::ifstream(task.path() / "comm") >> name && name == "ff-prefetch") return true;
  }
  return false;
}

class ReadingsTest : public ClusterTest {
 protected:
  Table store(std::uint64_t row_words, ff_region_kind kind = FF_REGION_SEALED) {
    const std::uint64_t base = ++tables_ << 32;
    const std::string name = std::to_string(tables_);
    Words words(kWords - (kWords - kHeaderWords) % row_words);
    std::iota(words.begin(), words.end(), base);
    const ff_region_options options{.size_bytes = 8 * words.size(), .kind = kind};
    const auto loader = attach(1);
    ff_region* made = nullptr;
    const bool is_sealed = kind == FF_REGION_SEALED;
    fairfetch::check(ff_create_hidden(loader.get(), name.c_str(), &options,
                                      is_sealed ? 0 : 8 * row_words, &made));
    const std::uint64_t start = 0;
    fairfetch::check(ff_scatter(made, &start, 1, options.size_bytes, words.data()));
    fairfetch::check(is_sealed ? ff_seal(made) : ff_publish(made));
    return {job.open(name), row_words, base};
  }
  Words draw(std::size_t count, std::uint64_t below) {
    Words ids(count);
    std::ranges::generate(ids, [&] { return random.below(below); });
    return ids;
  }
  Call some_of(const Table& table, std::size_t count) {
    return std::move(Call().add(table, draw(count, table.rows())));
  }

  Random random{1};
  fairfetch::Job job = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 60'000});

 private:
  std::uint64_t tables_ = 0;
};

TEST_F(ReadingsTest, ManyRegionsAndUnequalRangesAreRightInEachKindOfCall) {
  const std::array tables{store(1), store(50), store(12, FF_REGION_SHARED),
                          store(700, FF_REGION_SHARED)};
  for (std::size_t round = 0; round < 12; ++round) {
    Call call;
    for (const Table& table : tables) {
      const std::size_t count =
          std::array{1, 9, 300, 20'000}[round % 4] / (1 + table.row_words / 20);
      const Words starts = draw(count / 4, table.rows());
      Words stops = starts;
      for (std::uint64_t& stop : stops) {
        const std::uint64_t most = random.chance(0.02) ? 2000 / table.row_words : 2;
        stop = std::min(stop + random.below(most + 1), table.rows());
      }
      call.add(table, draw(count, table.rows())).add(table, starts, stops).add(table, draw(9, 3));
    }
    if (round % 3 == 0) fairfetch::hint_rows(call.parts);
    round % 3 == 1 ? fairfetch::Reading(call.parts).wait() : fairfetch::read_rows(call.parts);
    ASSERT_TRUE(call.is_right()) << round;
  }
}

TEST_F(ReadingsTest, MorePartsThanAMessageHoldsAreRight) {
  const std::array tables{store(2), store(2, FF_REGION_SHARED)};
  Call call;
  for (int part = 0; part < 3000; ++part) call.add(tables[part % 2], draw(1, tables[0].rows()));
  EXPECT_TRUE(call.reads_right());
}

// The cache is too small to help, and most repeats come long after their row has arrived.
TEST_F(ReadingsTest, RepeatedIdsMoveOnce) {
  job = attach(0, {.cache_blocks = 8, .prefetch = FF_PREFETCH_OFF});
  const Table table = store(16);
  Words ids = draw(50'000, 3200);
  for (std::uint64_t& id : ids) id *= 10;
  EXPECT_TRUE(Call().add(table, ids).add(table, ids).reads_right());
  EXPECT_EQ(job.stats().fetched_blocks, 100);
}

TEST_F(ReadingsTest, BadPartsAreRefusedBeforeAnythingIsRead) {
  const Table table = store(16);
  const auto refuses = [&](const auto& change, ff_status status, const char* text) {
    Call call;
    change(call.add(table, {1}).add(table, {5}, {6}).parts.back());
    EXPECT_THAT([&] { fairfetch::read_rows(call.parts); }, Fails(status, text));
    EXPECT_THAT([&] { fairfetch::Reading(call.parts).wait(); }, Fails(status, text));
    EXPECT_TRUE(call.is_untouched());
  };
  const std::array<std::uint64_t, 3> stops{4, table.rows() + 1, ~std::uint64_t{0}};
  const auto elsewhere = attach(0).open("1");
  refuses([&](ff_rows& part) { part.stops = stops.data(); }, FF_INVALID, "before it starts");
  refuses([&](ff_rows& part) { part.stops = &stops[1]; }, FF_OUT_OF_RANGE, "rows");
  refuses([&](ff_rows& part) { part.ids = &stops[2], part.stops = nullptr; }, FF_OUT_OF_RANGE, "");
  refuses([&](ff_rows& part) { part.first_byte = stops[2]; }, FF_OUT_OF_RANGE, "0 rows");
  refuses([&](ff_rows& part) { part.data = nullptr; }, FF_INVALID, "NULL");
  refuses([&](ff_rows& part) { part.region = elsewhere.get(); }, FF_INVALID, "one job");
}

TIMED_TEST_F(ReadingsTest, AReadingIsAPrefetchThatCountsAsUsedOnlyIfItIsCollected) {
  const Table table = store(32);
  for (const std::uint64_t round : {0, 1}) {
    Words ids(1024);
    for (std::size_t at = 0; at < ids.size(); ++at) ids[at] = 8 * at + round;
    const Call call = std::move(Call().add(table, ids));
    const fairfetch::Reading reading(call.parts);
    if (round == 0) {
      ASSERT_TRUE(wait_until(kPatience, [&] { return job.stats().prefetched_blocks >= 64; }));
    } else {
      ASSERT_TRUE(reading.ends_within(60'000));
      EXPECT_TRUE(call.is_right());
    }
  }
  EXPECT_TRUE(wait_until(kPatience, [&] { return job.stats().used_prefetches != 0; }));
  const ff_job_stats stats = job.stats();
  EXPECT_LE(stats.used_prefetches, 65);
  EXPECT_GE(stats.prefetched_blocks, stats.fetched_blocks);
  EXPECT_EQ(stats.reads, 2048);
  EXPECT_EQ(stats.demand_reads, 0);
  EXPECT_TRUE(wait_until(kPatience, [] { return !has_prefetch_thread(); }));
}

TIMED_TEST_F(ReadingsTest, AnyThreadsMayWaitForManyReadingsInAnyOrder) {
  const Table table = store(16, FF_REGION_SHARED);
  std::vector<Call> calls;
  std::vector<fairfetch::Reading> readings;
  while (calls.size() < 40) readings.emplace_back(calls.emplace_back(some_of(table, 2000)).parts);
  const std::jthread in_order([&] {
    for (const fairfetch::Reading& reading : readings) EXPECT_TRUE(reading.ends_within(60'000));
  });
  const auto backwards = [&] {
    for (std::size_t at = calls.size(); at-- > 0;) {
      readings[at].wait();
      EXPECT_TRUE(calls[at].is_right());
    }
  };
  const std::jthread other(backwards);
  backwards();
}

TIMED_TEST_F(ReadingsTest, AFreedReadingLeavesItsDataAlone) {
  const Table table = store(16);
  const Call dropped = some_of(table, 5000);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  EXPECT_FALSE(fairfetch::Reading(dropped.parts).ends_within(20));
  cluster.signal(Role::kAgent, 0, SIGCONT);
  EXPECT_TRUE(some_of(table, 20'000).reads_right());
  EXPECT_TRUE(dropped.is_untouched());
}

TIMED_TEST_F(ReadingsTest, ReadingsAndHintsOutliveTheirAgent) {
  const Table table = store(16, FF_REGION_SHARED);
  const Call started = some_of(table, 5000);
  const Call hinted = some_of(table, 5000);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  const fairfetch::Reading reading(started.parts);
  fairfetch::hint_rows(hinted.parts);
  const std::jthread reader([&] { EXPECT_TRUE(hinted.reads_right()); });
  EXPECT_FALSE(reading.ends_within(20));
  cluster.kill(Role::kAgent, 0);
  cluster.start(Role::kAgent, 0);
  EXPECT_TRUE(reading.ends_within(60'000));
  EXPECT_TRUE(started.is_right());
  const std::uint64_t before = job.stats().prefetched_blocks;
  EXPECT_TRUE(wait_until(kPatience, [&] {
    fairfetch::hint_rows(some_of(table, 100).parts);
    return job.stats().prefetched_blocks > before;
  }));
}

TIMED_TEST_F(ReadingsTest, AReadingThatNobodyHurriesStillEnds) {
  const Table stored = store(16);
  const Table table{attach(0, {.timeout_ms = 100}).open("1"), 16, stored.base};
  const Call call = some_of(table, 100);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  const fairfetch::Reading reading(call.parts);
  EXPECT_THAT([&] { return reading.ends_within(60'000); }, Fails(FF_TIMEOUT, "did not answer"));
  EXPECT_THAT([&] { reading.wait(); }, Fails(FF_TIMEOUT, "region '1'"));
  cluster.signal(Role::kAgent, 0, SIGCONT);
}

TIMED_TEST_F(ReadingsTest, AReadingMayOutliveItsJobAndBeFreedInAChild) {
  store(16);
  ff_job* own = nullptr;
  const ff_job_options options{.directory = cluster.directory().c_str(), .timeout_ms = 1000};
  ASSERT_EQ(ff_attach(&options, &own), FF_OK);
  std::uint64_t word = 0;
  ff_rows part{.row_bytes = 8, .ids = &word, .count = 1, .data = &word};
  ASSERT_EQ(ff_open(own, "1", &part.region), FF_OK);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  ff_reading* reading = nullptr;
  ASSERT_EQ(ff_read_rows_start(&part, 1, &reading), FF_OK);
  EXPECT_TRUE(Child([&] {
                EXPECT_EQ(ff_reading_wait(reading), FF_INVALID);
                ff_reading_free(reading);
              }).passes());
  ff_detach(own);
  EXPECT_EQ(ff_reading_wait(reading), FF_INVALID);
  ff_reading_free(reading);
  cluster.signal(Role::kAgent, 0, SIGCONT);
}

// How well they keep ahead of the reader depends on its speed, so the simulator judges that.
TEST_F(ReadingsTest, HintsOfAnotherProcessNeedNoFurtherCallAndServeTheReader) {
  const std::uint64_t base = store(16).base;
  job = attach(0, {.cache_blocks = 256, .prefetch = FF_PREFETCH_OFF});
  const Table table{job.open("1"), 16, base};
  const Table hinters{fairfetch::Job::join(job.token()).open("1"), 16, base};
  std::uint64_t hinted = 0;
  // Returns rows that are new to the job, once each has come or been dropped.
  const auto hint = [&](std::size_t count) {
    Words ids(count);
    for (std::uint64_t& id : ids) id = hinted++ * 1021 % table.rows();
    fairfetch::hint_rows(Call().add(hinters, ids).parts);
    EXPECT_TRUE(wait_until(kPatience, [&] {
      const ff_job_stats stats = job.stats();
      return stats.prefetched_blocks + stats.dropped_prefetches >= hinted * 128 / kBlockBytes;
    }));
    return ids;
  };
  hint(16'384);  // Twice the cache.
  // The agent counts rows before their process has cached them, so each round leaves it longer.
  std::chrono::milliseconds pause(1);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const Words ids = hint(256);
    std::this_thread::sleep_for(pause *= 2);
    const std::uint64_t misses = job.stats().demand_reads;
    EXPECT_TRUE(Call().add(table, ids).reads_right());
    return job.stats().demand_reads == misses;
  }));
}

TIMED_TEST_F(ReadingsTest, WorkersThatAreKilledOrStoppedInACallHarmNoOther) {
  job = attach(0, {.cache_blocks = 128, .prefetch = FF_PREFETCH_OFF, .timeout_ms = 60'000});
  const Table table = store(16, FF_REGION_SHARED);
  const auto reads_right = [&] { return Call().add(table, draw(3000, 6000)).reads_right(); };
  std::list<Child> stopped;
  for (int round = 0; round < 24; ++round) {
    const Signpost reading;
    stopped.emplace_back([&] {
      job.inherit();
      for (int calls = 0; reads_right(); ++calls) {
        if (calls == 0) reading.reach();
      }
    });
    reading.await();
    ASSERT_TRUE(reads_right());
    round % 2 == 0 ? stopped.pop_back() : void(kill(stopped.back().pid(), SIGSTOP));
    ASSERT_TRUE(reads_right());
  }
  for (const Child& worker : stopped) kill(worker.pid(), SIGCONT);
  for (int calls = 0; calls < 10; ++calls) ASSERT_TRUE(reads_right());
  for (const Child& worker : stopped) {
    EXPECT_EQ(waitpid(worker.pid(), nullptr, WNOHANG), 0) << "a worker has read a wrong row";
  }
}

}  // namespace
}  // namespace ff
