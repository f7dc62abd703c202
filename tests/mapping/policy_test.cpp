// The parts of paging that need no cluster.
#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "base/random.h"
#include "mapping/backlog.h"
#include "mapping/extents.h"
#include "mapping/page_table.h"
#include "mapping/prefetcher.h"

namespace ff::paging {
namespace {

using ::testing::ElementsAre;

constexpr PageIndex kPages = 1 << 20;

TEST(Extents, TakesTheLowestThatFitsAndMergesWhatComesBack) {
  Extents extents(100);
  EXPECT_EQ(extents.take(10, 1), 0);
  EXPECT_EQ(extents.take(10, 32), 32);
  EXPECT_EQ(extents.take(22, 1), 10);
  EXPECT_EQ(extents.take(59, 1), std::nullopt);
  EXPECT_FALSE(extents.take_at(41, 2));
  EXPECT_TRUE(extents.take_at(42, 2));

  extents.give_back(0, 10);
  extents.give_back(5, 45);
  EXPECT_EQ(extents.take(100, 1), 0);
  EXPECT_EQ(extents.take(1, 1), std::nullopt);
}

TEST(PageTable, EvictsTheOldestButSparesAPageThatCameBackSoon) {
  PageTable table(/*stored=*/true);
  for (PageIndex page = 0; page < 6; ++page) table.set_state(page, PageState::kMapped);
  EXPECT_THAT(table.pick_victims(1), ElementsAre(0));

  table.set_state(0, PageState::kFar);
  table.note_demand(0);
  table.set_state(0, PageState::kMapped);
  table.set_state(6, PageState::kMapped);
  EXPECT_THAT(table.pick_victims(6), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(table.mapped_pages(), 1);
  EXPECT_EQ(table.local_pages(), 7);
}

TEST(PageTable, AVictimTakesAlongItsOldNeighboursButNoYoungOnes) {
  PageTable table(/*stored=*/true);
  for (const PageIndex page : {10, 50, 9, 60, 70, 80, 90, 11})
    table.set_state(page, PageState::kMapped);
  EXPECT_THAT(table.pick_victims(2), ElementsAre(9, 10));

  table.set_state(9, PageState::kMapped);
  EXPECT_THAT(table.pick_victims(2), ElementsAre(50, 60));
}

// Reads the pages in a loop, each one prefetched, and returns how many the last round fetched.
std::size_t loop_over(PageTable& table, PageIndex first, PageIndex pages, int rounds) {
  constexpr std::size_t kLocalPages = 1000;
  std::size_t fetched = 0;
  while (rounds-- > 0) {
    fetched = 0;
    for (PageIndex page = first; page < first + pages; ++page) {
      if (table.get(page).state == PageState::kMapped) continue;
      ++fetched;
      table.set_state(page, PageState::kFilling);
      table.set_state(page, PageState::kMapped);
      if (table.mapped_pages() <= kLocalPages) continue;
      for (const PageIndex victim : table.pick_victims(16))
        table.set_state(victim, PageState::kFar);
    }
  }
  return fetched;
}

TEST(PageTable, KeepsPartOfALongLoopButGivesWayToOneThatFits) {
  PageTable table(/*stored=*/true);
  EXPECT_LT(loop_over(table, 0, 2000, 6), 1500);
  EXPECT_EQ(loop_over(table, 5000, 800, 6), 0);
}

// Proposes the 32 pages after each miss.
class NextPages final : public Predictor {
 public:
  void observe(const Access& access, const Conditions& /*conditions*/,
               const Residency& /*residency*/, std::vector<BlockKey>& proposals) override {
    for (std::uint32_t i = 1; i <= 32 && access.outcome == Outcome::kMiss; ++i) {
      proposals.push_back({access.key.region, access.key.block + i});
    }
  }
  [[nodiscard]] std::size_t memory_bytes() const override { return 0; }
};

// A program whose pages arrive at once, and are never evicted.
class Reader final : public Residency {
 public:
  using Policy = std::function<Plan(const Fault& fault, bool fetched, const Residency& residency)>;

  explicit Reader(Policy policy) : policy_(std::move(policy)) {}

  void read_byte(std::int64_t position) {
    const auto page = static_cast<PageIndex>(position / kBlockBytes);
    if (unread_.erase(page) != 0) ++used;
    if (!mapped_.insert(page).second) return;
    const auto marker = markers_.extract(page);
    ++faults;
    if (marker) counted_as_used += marker.mapped();
    const Fault fault{.page = page, .offset = static_cast<std::uint32_t>(position % kBlockBytes)};
    for (const auto& [ahead, stands_for] : policy_(fault, !marker.empty(), *this)) {
      ++fetched;
      unread_.insert(ahead);
      if (stands_for == 0) mapped_.insert(ahead);
      if (stands_for != 0) markers_[ahead] = stands_for;
    }
  }
  void map(PageIndex page) { mapped_.insert(page); }
  void read(PageIndex page) { read_byte(std::int64_t{page} * kBlockBytes); }
  [[nodiscard]] bool contains(BlockKey key) const override {
    return mapped_.contains(key.block) || markers_.contains(key.block);
  }

  std::size_t faults = 0;
  std::size_t fetched = 0;
  std::size_t used = 0;
  std::size_t counted_as_used = 0;

 private:
  Policy policy_;
  std::set<PageIndex> mapped_;
  std::set<PageIndex> unread_;
  std::map<PageIndex, std::uint32_t> markers_;
};

TEST(Lookahead, MeasuresAccuracyWithoutAFaultForEachPage) {
  constexpr std::size_t kRuns = 2000;
  for (const PageIndex used : {0, 5, 16, 32}) {
    Lookahead lookahead(std::make_unique<NextPages>(), kPages, 256);
    Nanos now = 0;
    Reader reader([&](const Fault& fault, bool fetched, const Residency& residency) {
      Plan plan;
      lookahead.on_fault(fault, fetched, ++now, residency, plan);
      return plan;
    });
    for (PageIndex run = 0; run < kRuns; ++run) {
      for (PageIndex i = 0; i <= used; ++i) reader.read(run * 100 + i);
    }
    EXPECT_NEAR(reader.counted_as_used / (32.0 * kRuns), used / 32.0, 0.03);
    EXPECT_LE(reader.faults, 2 * kRuns);
  }
}

// Proposes some of the pages around each access.
class NearbyPages final : public Predictor {
 public:
  explicit NearbyPages(Random& random) : random_(random) {}

  void observe(const Access& access, const Conditions& /*conditions*/,
               const Residency& /*residency*/, std::vector<BlockKey>& proposals) override {
    for (std::uint32_t block = access.key.block - 12; block < access.key.block + 12; ++block) {
      if (random_.below(4) == 0) proposals.push_back({access.key.region, block});
    }
  }
  [[nodiscard]] std::size_t memory_bytes() const override { return 0; }

 private:
  Random& random_;
};

// Then the pages of a fault's trail are proposed again. A sanitizer is the main judge.
TEST(Lookahead, ProposesNearbyPagesThoughAllAreEvictedAtOnce) {
  struct Nothing final : Residency {
    [[nodiscard]] bool contains(BlockKey /*key*/) const override { return false; }
  };
  Random random(1);
  for (int program = 0; program < 300; ++program) {
    Lookahead lookahead(std::make_unique<NearbyPages>(random), kPages, 256);
    for (Nanos now = 1; now < 30; ++now) {
      Plan plan;
      const auto page = static_cast<PageIndex>(1000 + random.below(100));
      lookahead.on_fault({.page = page}, /*fetched=*/true, now, Nothing(), plan);
      for (const Fetch& fetch : plan) ASSERT_NEAR(fetch.page, page, 500);
    }
  }
}

// The default policy, on a program whose first pages hold `array`.
class AutoPolicy : public testing::Test, public ProgramView {
 protected:
  AutoPolicy() : ProgramView(kBase, kPages) {}

  void read(std::span<const PageIndex> wanted, const Visitor& visit) const override {
    for (const PageIndex page : wanted) {
      if (page < array.size() && !visit(page, array[page])) return;
    }
  }
  [[nodiscard]] std::vector<PageIndex> pointer_pages() const override {
    std::vector<PageIndex> all(array.size());
    std::iota(all.begin(), all.end(), 0);
    return all;
  }
  [[nodiscard]] std::vector<PageIndex> pages_by_age(std::size_t newer,
                                                    std::size_t count) const override {
    std::vector<PageIndex> some(count);
    for (PageIndex& page : some) page = newer++ % 1000;
    return some;
  }
  [[nodiscard]] double part_fetched(std::size_t count) const {
    return static_cast<double>(count) / static_cast<double>(reader.fetched);
  }

  static constexpr std::uintptr_t kBase = 1ULL << 44;
  std::vector<PageWords> array;
  Prefetcher prefetcher{FF_PREFETCH_AUTO, *this, 16384};
  Nanos now = 0;
  std::size_t spare_pages = 0;
  Reader reader{[this](const Fault& fault, bool fetched, const Residency& residency) {
    return prefetcher.on_fault(fault, fetched, now += 50 * kMicrosecond, residency, spare_pages);
  }};
  Random random{1};
};

TEST_F(AutoPolicy, FollowsInterleavedScansUpAndDownWithFewFaults) {
  constexpr PageIndex kLength = 8000;
  for (PageIndex i = 0; i < kLength; ++i) {
    for (PageIndex scan = 1; scan <= 8; ++scan)
      reader.read(scan * 50'000 + (scan % 2 == 0 ? i : -i));
  }
  EXPECT_LT(reader.faults, 8 * kLength / 100);
  EXPECT_GT(part_fetched(reader.used), 0.9);
}

TEST_F(AutoPolicy, FollowsAColumnWhoseRowsAreNoWholeNumberOfPages) {
  constexpr std::int64_t kRows = 10'000;
  for (std::int64_t row = 0; row < kRows; ++row) reader.read_byte(row * 40'008);
  EXPECT_LT(reader.faults, kRows / 50);
  EXPECT_GT(part_fetched(reader.used), 0.9);
}

TEST_F(AutoPolicy, FollowsAColumnOfWhichMostRowsAreLocal) {
  constexpr std::int64_t kRows = 10'000;
  constexpr std::int64_t kRowBytes = 40'008;
  for (std::int64_t row = 0; row < kRows; ++row) {
    if (random.below(4) != 0) reader.map(row * kRowBytes / kBlockBytes);
  }
  for (std::int64_t row = 0; row < kRows; ++row) reader.read_byte(row * kRowBytes);
  EXPECT_LT(reader.faults, kRows / 100);
}

TEST_F(AutoPolicy, MeasuresTheAccuracyOfScansThatEndEarly) {
  for (PageIndex scan = 0; scan < 1000; ++scan) {
    for (PageIndex i = 0, length = random.between(10, 200); i < length; ++i)
      reader.read(scan * 1000 + i);
  }
  EXPECT_LT(part_fetched(reader.used), 0.8);
  EXPECT_NEAR(part_fetched(reader.counted_as_used), part_fetched(reader.used), 0.05);
}

TEST_F(AutoPolicy, FetchesLittleForRandomReads) {
  for (int i = 0; i < 10'000; ++i)
    reader.read_byte(random.below(std::int64_t{100'000} * kBlockBytes));
  EXPECT_LT(reader.fetched, reader.faults / 20);
}

TEST_F(AutoPolicy, SpendsSpareRoomOnDenseRandomReadsButNotOnSparseOnes) {
  constexpr std::size_t kReads = 2000;
  spare_pages = 16384;
  for (std::size_t i = 0; i < kReads; ++i) reader.read(10'000 + random.below(kPages - 10'000));
  EXPECT_LT(reader.fetched, kReads / 2);

  constexpr PageIndex kHeap = 4096;
  reader.faults = reader.used = reader.counted_as_used = 0;
  for (std::size_t i = 0; i < 4 * kReads; ++i) reader.read(random.below(kHeap));
  EXPECT_LT(reader.faults, kHeap / 8);
  EXPECT_NEAR(reader.counted_as_used, reader.used, 0.2 * reader.used);
}

TEST_F(AutoPolicy, FollowsAnArrayOfHeadersThatPointToTheBytes) {
  constexpr std::size_t kObjects = 8 * 512;
  constexpr std::size_t kHeaderWords = 4;
  array.resize(kObjects * (1 + kHeaderWords) / 512);
  const auto word = [&](std::size_t at) -> std::uint64_t& { return array[at / 512][at % 512]; };
  const auto place = [](std::size_t object) { return std::int64_t((1000 + object) * 3000); };
  std::vector<std::size_t> order(kObjects);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  for (std::size_t i = 0; i < kObjects; ++i) {
    const std::size_t header = kObjects + order[i] * kHeaderWords;
    word(i) = kBase + header * sizeof(std::uint64_t);
    word(header + 2) = kBase + place(order[i] * 50);
  }
  for (const std::size_t object : order) reader.read_byte(place(object * 50));
  EXPECT_LT(reader.faults, kObjects / 5);
}

class IndexedRows : public AutoPolicy, public testing::WithParamInterface<Indexing> {};

TEST_P(IndexedRows, AreFetchedAheadThoughSomeAreLocal) {
  const Indexing indexing = GetParam();
  const std::int64_t rows = std::int64_t{kPages / 2} * kBlockBytes / indexing.row_bytes;
  array.resize(40);
  for (PageIndex page = 0; page < kPages; ++page) {
    if (page < array.size() || random.chance(0.3)) reader.map(page);
  }
  for (PageWords& words : array) {
    for (std::uint64_t& word : words) {
      word = random.below(rows) | (indexing.is_narrow ? random.below(rows) << 32 : 0);
    }
  }
  for (const PageWords& words : array) {
    for (std::int64_t at = 0; at < indexing.per_page(); ++at) {
      const std::int64_t row = indexing.target(words, at, kPages).value();
      reader.read_byte(row);
      const std::int64_t last_page = (row + indexing.row_bytes - 1) / std::int64_t{kBlockBytes};
      for (auto page = row / std::int64_t{kBlockBytes}; page <= last_page; ++page)
        reader.read(page);
    }
  }
  EXPECT_LT(reader.faults, array.size() * indexing.per_page() / 8);
  EXPECT_GT(part_fetched(reader.used), 0.9);
}

INSTANTIATE_TEST_SUITE_P(AutoPolicy, IndexedRows,
                         testing::Values(Indexing{false, 1 << 20, 8},
                                         Indexing{true, 1'000'016, 400},
                                         Indexing{false, 1'000'016, 10'000}));

TEST_F(AutoPolicy, FollowsAnArrayOfPointersEitherWay) {
  constexpr std::int64_t kObjectBytes = 6000;
  array.resize(8);
  std::vector<std::int64_t> objects(array.size() * array[0].size());
  for (std::size_t i = 0; i < objects.size(); ++i)
    objects[i] = (100 + std::int64_t(i)) * kObjectBytes;
  std::ranges::shuffle(objects, random);
  for (std::size_t i = 0; i < objects.size(); ++i) array[i / 512][i % 512] = kBase + objects[i];

  std::reverse(objects.begin() + std::ssize(objects) / 2, objects.end());
  for (const std::int64_t object : objects) {
    for (const std::int64_t offset : {0, 3000, 5999}) reader.read_byte(object + offset);
  }
  EXPECT_LT(reader.faults, objects.size() / 20);
}

struct Square {
  static constexpr std::uint32_t kAtOnce = 3;

  void start() const {
    if (value < 0) throw std::runtime_error("negative");
  }
  bool finish() {
    value *= value;
    return true;
  }

  int value = 0;
};

TEST(Backlog, ReturnsTasksInOrderAndThrowsWhatOneThrew) {
  Backlog<Square> backlog("test", 8);
  backlog.start();
  int pushed = 0;
  for (int taken = 0; taken < 1000; std::this_thread::yield()) {
    while (pushed < 1000 && !backlog.full()) backlog.push({pushed++});
    backlog.flush();
    backlog.collect([&](const Square& task) {
      EXPECT_EQ(task.value, taken * taken);
      ++taken;
    });
  }
  backlog.push({-1});
  backlog.flush();
  EXPECT_THROW(while (!backlog.collect([](const Square&) {})) std::this_thread::yield(),
               std::runtime_error);
}

}  // namespace
}  // namespace ff::paging
