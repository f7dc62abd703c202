#include "fairfetch/bags.h"

#include <csignal>
#include <deque>
#include <future>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "cache/row_cache.h"
#include "client/batch.h"
#include "client/c_api.h"
#include "client/cursor.h"
#include "cluster_fixture.h"
#include "fairfetch/rows.hpp"

namespace ff {
namespace {

class BagsTest : public ClusterTest {
 protected:
  static constexpr std::size_t kWidth = 32;
  static constexpr std::size_t kRows = 4000;
  static constexpr std::size_t kBags = 50;
  using Row = std::array<float, kWidth>;

  // Places come in no order, and the last id is in no bag.
  BagsTest() {
    std::iota(ids.begin(), ids.end(), 0);
    std::mt19937 random(1);
    std::ranges::shuffle(ids, random);
    for (std::size_t bag = 0; bag < kBags; ++bag) {
      vectors[bag].fill(static_cast<float>(bag));
      for (std::size_t left = bag * 5; left > 0; --left) places.push_back(random() % (kRows - 1));
      starts.push_back(places.size());
    }
  }
  ff_rows rows(void* data = nullptr) {
    return {table.get(), 0, sizeof(Row), ids.data(), nullptr, ids.size(), data};
  }
  ff_bags bags() { return {places.data(), starts.data(), kBags, vectors.data(), sizeof(Row)}; }
  ff_status step(ff_bags given) {
    const ff_step sgd{.rows = rows(), .element = FF_FLOAT32, .rule = FF_SGD, .learning_rate = 1};
    return ff_step_bags(&sgd, &given, 1);
  }
  ff_status pool(ff_bags given, int element = FF_FLOAT32) {
    const ff_pooling part{rows(), given, element, 1};
    return ff_pool_rows(&part, 1);
  }
  template <typename Visit>
  void for_each_use(Visit visit) {
    for (std::size_t bag = 0; bag < kBags; ++bag) {
      for (std::size_t at = starts[bag]; at < starts[bag + 1]; ++at) visit(bag, places[at]);
    }
  }

  fairfetch::Job job = attach(0, {.timeout_ms = 60'000});
  fairfetch::Region table = job.create("table", {.size_bytes = kRows * sizeof(Row)});
  std::vector<std::uint64_t> ids = std::vector<std::uint64_t>(kRows);
  std::vector<std::uint32_t> places;
  std::vector<std::uint32_t> starts{0};
  std::array<Row, kBags> vectors{};
};

TEST_F(BagsTest, RowsGetTheirBagsGradientsAndBagsTheirRowsSums) {
  ASSERT_EQ(step(bags()), FF_OK);
  std::vector<float> weights(kRows);
  for_each_use([&](std::size_t bag, std::size_t place) { weights[place] -= vectors[bag][0]; });
  std::vector<Row> found(kRows);
  const ff_rows all = rows(found.data());
  fairfetch::read_rows({&all, 1});
  for (std::size_t at = 0; at < kRows; ++at) ASSERT_EQ(found[at].back(), weights[at]) << at;

  ASSERT_EQ(pool(bags()), FF_OK);
  std::array<float, kBags> sums{};
  for_each_use([&](std::size_t bag, std::size_t place) { sums[bag] += weights[place]; });
  for (std::size_t bag = 0; bag < kBags; ++bag) ASSERT_EQ(vectors[bag].back(), sums[bag]) << bag;
}

// A table with random bags of one length, whose gradients are small whole numbers.
struct BaggedTable {
  struct Shape {
    std::size_t width, rows, bags, bag_rows;
  };

  BaggedTable(fairfetch::Job& job, const Shape& own, unsigned seed)
      : shape(own),
        region(job.create(std::to_string(seed), {.size_bytes = own.rows * own.width * 4})),
        ids(own.rows),
        expected(own.rows) {
    std::mt19937 random(seed);
    std::iota(ids.begin(), ids.end(), 0);
    std::ranges::shuffle(ids, random);
    for (std::size_t bag = 0; bag < own.bags; ++bag) {
      vectors.insert(vectors.end(), own.width, static_cast<float>(random() % 100));
      for (std::size_t left = own.bag_rows; left > 0; --left) {
        expected[places.emplace_back(random() % own.rows)] -= vectors.back();
      }
      starts.push_back(places.size());
    }
  }
  ff_rows rows(void* data = nullptr) {
    return {region.get(), 0, shape.width * 4, ids.data(), nullptr, ids.size(), data};
  }
  ff_bags bags() {
    return {places.data(), starts.data(), shape.bags, vectors.data(), shape.width * 4};
  }

  Shape shape;
  fairfetch::Region region;
  std::vector<std::uint64_t> ids;
  std::vector<float> expected;  // For each of those, after one step.
  std::vector<std::uint32_t> places;
  std::vector<std::uint32_t> starts{0};
  std::vector<float> vectors;
};

// A step of about 5 MB, whose agent is paused. The test answers in its place.
class LongStepTest : public ClusterTest {
 protected:
  static constexpr std::chrono::milliseconds kTimeout{3000};

  LongStepTest() {
    for (unsigned seed = 0; seed < 14; ++seed) {
      BaggedTable& table = tables_.emplace_back(job_, BaggedTable::Shape{64, 3000, 400, 40}, seed);
      steps_.push_back(
          {.rows = table.rows(), .element = FF_FLOAT32, .rule = FF_SGD, .learning_rate = 1});
      bags_.push_back(table.bags());
    }
  }
  void SetUp() override {
    cluster.signal(Role::kAgent, 0, SIGSTOP);
    step = std::async([&] { return ff_step_bags(steps_.data(), bags_.data(), steps_.size()); });
  }
  void TearDown() override { cluster.signal(Role::kAgent, 0, SIGKILL); }

  // The request so many after the oldest that is unanswered. Null if the step has ended first.
  const RequestRecord* await_request(std::uint32_t after = 0) {
    const RequestRecord& request = channel().requests[(answered_ + after) % kTickets];
    while (request.position != answered_ + after + 1) {
      if (step.wait_for(std::chrono::milliseconds(1)) == std::future_status::ready) return nullptr;
    }
    return &request;
  }
  bool answer_oldest() {
    const RequestRecord* request = await_request();
    if (request == nullptr) return false;
    ++answered_;
    channel().tickets[request->ticket] = FF_OK;
    return true;
  }
  Channel& channel() { return attachment_of(job_).channel(0); }

 private:
  fairfetch::Job job_ = attach(0, {.timeout_ms = kTimeout.count()});
  std::deque<BaggedTable> tables_;
  std::vector<ff_step> steps_;
  std::vector<ff_bags> bags_;
  std::uint32_t answered_ = 0;

 protected:
  std::future<ff_status> step;  // It ends before the tables go.
};

TIMED_SUITE(LongStepTest);

TEST_F(LongStepTest, HasMoreThanATimeoutsWorthUnderWayAndAsksTimeForEachBatch) {
  std::size_t bytes = 0;
  Nanos earlier_end = 0;
  for (std::uint32_t after = 0; bytes < kBytesPerTimeout * 3 / 2; ++after) {
    const RequestRecord* request = await_request(after);
    ASSERT_NE(request, nullptr) << bytes;
    bytes += std::bit_cast<PatchRequest>(request->crc.load()).bytes;
    const Nanos end = channel().write_ends[request->ticket];
    EXPECT_GT(end - std::exchange(earlier_end, end),
              std::chrono::nanoseconds(kTimeout).count() / 2);
  }
  while (answer_oldest()) continue;
  EXPECT_EQ(step.get(), FF_OK);
}

// Later batches share the path, so the oldest end more slowly than their bytes alone would.
TEST_F(LongStepTest, OutlastsItsTimeoutWhileBatchesKeepEnding) {
  for (int slow = 0; slow < 4; ++slow) {
    std::this_thread::sleep_for(kTimeout / 2);
    ASSERT_TRUE(answer_oldest());
  }
  while (answer_oldest()) continue;
  EXPECT_EQ(step.get(), FF_OK);
}

TEST_F(LongStepTest, FailsOneTimeoutAfterTheLastBatchThatEnded) {
  ASSERT_NE(await_request(6), nullptr);
  for (int batch = 0; batch < 6; ++batch) ASSERT_TRUE(answer_oldest());
  ASSERT_EQ(step.wait_for(3 * kTimeout), std::future_status::ready);
  EXPECT_EQ(step.get(), FF_WRITE_UNKNOWN);
}

// Among them are rows too short for vectors, bags of one row, a table that has no bags, one whose
// lists need several batches, one whose vectors do, and one that comes twice.
TEST_F(BagsTest, TablesOfAllShapesShareOneStepsBatches) {
  std::vector<BaggedTable::Shape> shapes{{4, 900, 50, 9},      {64, 700, 900, 1},
                                         {64, 10, 0, 0},       {8, 120'000, 4000, 90},
                                         {512, 3000, 2500, 6}, {128, 2000, 60, 40}};
  shapes.insert(shapes.end(), 30, {64, 1500, 100, 20});
  std::deque<BaggedTable> tables;
  std::vector<ff_step> steps;
  std::vector<ff_bags> all_bags;
  const auto add = [&](BaggedTable& each) {
    steps.push_back(
        {.rows = each.rows(), .element = FF_FLOAT32, .rule = FF_SGD, .learning_rate = 1});
    all_bags.push_back(each.bags());
  };
  for (const auto& shape : shapes) add(tables.emplace_back(job, shape, tables.size()));
  add(tables[5]);
  for (float& each : tables[5].expected) each *= 2;

  ASSERT_EQ(ff_step_bags(steps.data(), all_bags.data(), steps.size()), FF_OK);
  for (BaggedTable& each : tables) {
    std::vector<float> found(each.shape.rows * each.shape.width);
    const ff_rows all = each.rows(found.data());
    fairfetch::read_rows({&all, 1});
    for (std::size_t at = 0; at < found.size(); ++at) {
      ASSERT_EQ(found[at], each.expected[at / each.shape.width]) << each.shape.rows << ' ' << at;
    }
  }
}

// Two rows that a new cache's index can't tell apart.
std::array<std::uint64_t, 2> rows_with_one_tag(RegionId region, std::size_t row_bytes) {
  std::vector<RowBucket> buckets(RowCache::kSmallHomes);
  const RowIndex index(buckets.data(), buckets.size(), false);
  std::map<std::pair<const RowBucket*, std::uint64_t>, std::uint64_t> rows;
  for (std::uint64_t row = 0;; ++row) {
    const std::uint64_t hash =
        RowIndex::hash(region, first_piece({row * row_bytes, (row + 1) * row_bytes}));
    const auto [other, is_new] =
        rows.emplace(std::pair(&index.home(hash), hash & RowCell::kTagMask), row);
    if (!is_new) return {other->second, row};
  }
}

TEST_F(BagsTest, ARowIsNotTakenForACachedOneThatHasItsTagInTheIndex) {
  const fairfetch::Region wide = job.create("wide", {.size_bytes = 1 << 27});
  const auto [cached, twin] = rows_with_one_tag(wide.get()->handle->id, sizeof(Row));
  const std::array<std::uint64_t, 3> all{cached, twin, twin + 1};
  for (std::size_t at = 0; at < all.size(); ++at) vectors[at].fill(static_cast<float>(1 << at));
  const ff_rows written{wide.get(), 0, sizeof(Row), all.data(), nullptr, 3, vectors.data()};
  ASSERT_EQ(ff_write_rows(&written, 1), FF_OK);

  fairfetch::Job reader = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 60'000});
  const fairfetch::Region own = reader.open("wide");
  const auto sum_of_first = [&](std::uint32_t count) {
    const std::array<std::uint32_t, 3> in_order{0, 1, 2};
    const std::array<std::uint32_t, 2> ends{0, count};
    Row sum{};
    const ff_pooling part{{own.get(), 0, sizeof(Row), all.data(), nullptr, count},
                          {in_order.data(), ends.data(), 1, sum.data(), sizeof(Row)},
                          FF_FLOAT32};
    EXPECT_EQ(ff_pool_rows(&part, 1), FF_OK);
    return sum.back();
  };
  EXPECT_EQ(sum_of_first(1), 1);
  EXPECT_EQ(sum_of_first(3), 1 + 2 + 4);
  // Its second look finds the twin missing, and the miss of its first look still counts.
  const auto counts =
      own.get()->job->client.cursor().attachment()->request_buffers().counters().totals();
  EXPECT_EQ(counts[static_cast<std::size_t>(Count::kMissedBytes)], 3 * sizeof(Row));
}

TEST_F(BagsTest, MalformedBagsAreRefused) {
  const auto expect_refusals = [&](ff_bags given, ff_status status = FF_INVALID) {
    EXPECT_EQ(step(given), status);
    EXPECT_EQ(pool(given), status);
  };
  EXPECT_EQ(pool(bags(), FF_INT32), FF_INVALID);
  expect_refusals({places.data(), starts.data(), kBags, nullptr, sizeof(Row)});
  expect_refusals({nullptr, starts.data(), kBags, vectors.data(), sizeof(Row)});
  expect_refusals({places.data(), starts.data(), kBags, vectors.data(), sizeof(Row) - 1});
  expect_refusals({places.data(), &starts[2], kBags - 2, vectors.data(), sizeof(Row)});
  ids[0] = kRows;
  expect_refusals(bags(), FF_OUT_OF_RANGE);
  ids.erase(ids.begin());
  places[0] = ids.size();
  expect_refusals(bags());
}

}  // namespace
}  // namespace ff
