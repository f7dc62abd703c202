#include <thread>

#include "admin/wait_until.h"
#include "base/random.h"
#include "cluster_fixture.h"

namespace ff {
namespace {

using Offsets = std::vector<std::uint64_t>;

std::byte byte_at(std::uint64_t offset) { return static_cast<std::byte>(mix(offset)); }

Offsets random_rows(std::size_t count, std::uint64_t rows, std::size_t length, Random& random) {
  Offsets offsets(count);
  for (std::uint64_t& offset : offsets) offset = random.below(rows) * length;
  return offsets;
}

testing::AssertionResult gathers(const fairfetch::Region& region, const Offsets& offsets,
                                 std::size_t length) {
  std::vector<std::byte> out(offsets.size() * length);
  region.gather(offsets, length, out);
  for (std::size_t at = 0; at < out.size(); ++at) {
    if (out[at] != byte_at(offsets[at / length] + at % length)) {
      return testing::AssertionFailure() << "byte " << at % length << " of " << length
                                         << " at offset " << offsets[at / length] << " is wrong";
    }
  }
  return testing::AssertionSuccess();
}

class RowsTest : public ClusterTest {
 protected:
  static constexpr std::uint64_t kBlocks = 4096;
  static constexpr std::uint64_t kBytes = kBlocks * kBlockBytes;

  // A batch's rows can be found only a moment after its answer, but before any later hint's.
  static void await_cached(const fairfetch::Job& job, const fairfetch::Region& region) {
    region.hint(Offsets{kBytes - kBlockBytes, kBytes - 2 * kBlockBytes}, kBlockBytes / 2);
    await_prefetched(job, 1);
  }

  static fairfetch::Region store(const fairfetch::Job& job, ff_region_kind kind) {
    fairfetch::Region region = create(job, "table", kBlocks, kind);
    std::vector<std::byte> data(kBytes);
    for (std::uint64_t at = 0; at < kBytes; ++at) data[at] = byte_at(at);
    region.write(first_blocks(kBlocks), data);
    if (kind == FF_REGION_SEALED) region.seal();
    return region;
  }
  // Waits for the hinted rows, which nothing announces.
  static void await_prefetched(const fairfetch::Job& job, std::uint64_t blocks) {
    for (int tries = 0; job.stats().prefetched_blocks < blocks && tries < 10'000; ++tries) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  Random random{1};
};

class RowsOfKind : public RowsTest, public testing::WithParamInterface<ff_region_kind> {};

TIMED_SUITE(RowsOfKind);

TEST_P(RowsOfKind, AreRightAtAnyLengthAlignmentAndBatchSize) {
  const auto region = store(attach(0, {.cache_blocks = 128}), GetParam());
  for (const std::size_t length : {1, 8, 63, 64, 100, 256, 1000, 3000, 4095, 5000}) {
    for (const std::size_t count : {1, 7, 300, 5000}) {
      Offsets offsets(count);
      for (std::uint64_t& offset : offsets) {
        offset = random.chance(0.4) ? random.below(50) * 77'777 : random.below(kBytes - length);
      }
      offsets.back() = kBytes - length;
      ASSERT_TRUE(gathers(region, offsets, length));
      ASSERT_TRUE(gathers(region, offsets, length));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Each, RowsOfKind,
                         testing::Values(FF_REGION_SHARED, FF_REGION_SEALED, FF_REGION_PRIVATE));

TEST_F(RowsTest, SparseRowsMoveAndCacheOnlyThemselves) {
  store(attach(0), FF_REGION_SEALED);
  const auto job = attach(1, {.cache_blocks = 128});
  const auto region = job.open("table");
  const Offsets offsets = random_rows(2000, kBytes / 100, 100, random);
  ASSERT_TRUE(gathers(region, offsets, 100));
  EXPECT_LE(job.stats().fetched_blocks, offsets.size() * 100 / kBlockBytes + 1);
  await_cached(job, region);
  const std::uint64_t before = job.stats().demand_reads;
  ASSERT_TRUE(gathers(region, offsets, 100));
  EXPECT_LT(job.stats().demand_reads - before, 20);
}

TEST_F(RowsTest, AScanByRowsReadsWholeBlocks) {
  store(attach(0), FF_REGION_SEALED);
  for (const std::size_t batch : {1, 20, 1000}) {
    const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
    const auto region = job.open("table");
    for (std::uint64_t row = 0; row < 10'000; row += batch) {
      Offsets offsets(batch);
      for (std::size_t i = 0; i < batch; ++i) offsets[i] = (row + i) * 96;
      ASSERT_TRUE(gathers(region, offsets, 96));
    }
    EXPECT_LT(job.stats().demand_reads, 1000) << "in batches of " << batch;
  }
}

TEST_F(RowsTest, BlocksAndPiecesTakeTheCacheFromEachOther) {
  store(attach(0), FF_REGION_SEALED);
  const auto job = attach(1, {.cache_blocks = 256, .prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("table");
  // Each uses most of the cache, and reads at random.
  const Offsets rows = random_rows(3000, kBytes / 2 / 256, 256, random);
  const auto read_rows = [&] {
    Offsets offsets(500);
    for (std::uint64_t& offset : offsets) offset = rows[random.below(rows.size())];
    ASSERT_TRUE(gathers(region, offsets, 256));
  };
  const auto read_blocks = [&] {
    for (int i = 0; i < 100; ++i) read(region, kBlocks / 2 + random.below(200));
  };
  // The agent moves the pages, so how soon depends on when it has a core.
  const auto comes_to_miss_under = [&](std::uint64_t limit, const auto& step) {
    for (int i = 0; i < 60; ++i) step();
    return wait_until(30 * kSecond, [&] {
      const std::uint64_t before = job.stats().demand_reads;
      for (int i = 0; i < 5; ++i) step();
      return job.stats().demand_reads - before < 5 * limit;
    });
  };
  EXPECT_TRUE(comes_to_miss_under(25, read_rows));
  EXPECT_TRUE(comes_to_miss_under(10, read_blocks));
  EXPECT_TRUE(comes_to_miss_under(50, read_rows));
}

TEST_F(RowsTest, HintedRowsArriveAsPiecesAndCountAsUsed) {
  store(attach(0), FF_REGION_SEALED);
  const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("table");
  Offsets offsets(1024);
  for (std::size_t i = 0; i < offsets.size(); ++i) offsets[i] = i * 3 * kBlockBytes + 512;
  region.hint(offsets, 256);
  await_prefetched(job, 64);
  ASSERT_TRUE(gathers(region, offsets, 256));
  const ff_job_stats stats = job.stats();
  EXPECT_EQ(stats.fetched_blocks, 64);
  EXPECT_LT(stats.demand_reads, 20);
}

TEST_F(RowsTest, CachedPiecesAreHitsEvenOnceReadsProveDense) {
  store(attach(0), FF_REGION_SEALED);
  const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("table");
  Offsets offsets(1600);
  for (std::size_t i = 0; i < offsets.size(); ++i)
    offsets[i] = i % 100 * kBlockBytes + i / 100 * 256;
  ASSERT_TRUE(gathers(region, offsets, 256));
  await_cached(job, region);
  const std::uint64_t fetched = job.stats().fetched_blocks;
  for (std::uint64_t row = 0; row < offsets.size(); ++row)
    ASSERT_TRUE(gathers(region, {row * 256}, 256));
  EXPECT_EQ(job.stats().fetched_blocks, fetched);
}

TEST_F(RowsTest, ADeclaredIndexBringsPiecesToAJobThatGathers) {
  constexpr std::size_t kIdsInBlock = kBlockBytes / sizeof(std::uint64_t);
  store(attach(0), FF_REGION_SEALED);
  const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
  const Offsets ids = random_rows(3 * kIdsInBlock, kBytes / 256, 1, random);
  const auto index = create(job, "ids", 3);
  index.write(first_blocks(3), std::as_bytes(std::span(ids)));
  const auto table = job.open("table");
  index.declare_index(8, table, 256);
  ASSERT_TRUE(gathers(table, {0}, 256));

  for (const std::uint64_t block : {0, 1, 2}) read(index, block);
  for (int tries = 0; job.stats().prefetched_blocks < 30 && tries < 10'000; ++tries) read(index, 2);
  Offsets offsets(ids.end() - kIdsInBlock, ids.end());
  for (std::uint64_t& offset : offsets) offset *= 256;
  ASSERT_TRUE(gathers(table, offsets, 256));
  const ff_job_stats stats = job.stats();
  EXPECT_GE(stats.prefetched_blocks, 30);
  EXPECT_LT(stats.fetched_blocks, 40);
}

TEST_F(RowsTest, RowsThatAreReadAsTheyAreHintedCrossTheLinkOnce) {
  store(attach(0), FF_REGION_SHARED);
  const auto job = attach(1, {.cache_blocks = 2048, .prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("table");
  for (std::uint64_t round = 0; round < 8; ++round) {
    Offsets offsets(kBlocks);
    for (std::size_t i = 0; i < kBlocks; ++i) offsets[i] = i * kBlockBytes + round * 512;
    region.hint(offsets, 128);
    ASSERT_TRUE(gathers(region, offsets, 128));
  }
  EXPECT_LT(job.stats().fetched_blocks, 8 * 128 * 11 / 10);
}

TEST_F(RowsTest, NoRowIsOlderThanAnAcknowledgedWrite) {
  constexpr std::uint64_t kHot = 100;
  const auto writer = create(attach(0), "data", kHot);
  std::array<std::atomic<std::uint64_t>, kHot> acknowledged{};
  std::atomic<bool> is_done = false;
  const auto check = [&](std::uint32_t node, std::size_t length, bool hints) {
    const auto region = attach(node).open("data");
    Offsets offsets(kHot);
    std::vector<std::uint64_t> rows(kHot * length / 8);
    while (!is_done) {
      std::array<std::uint64_t, kHot> least{};
      for (std::size_t i = 0; i < kHot; ++i) {
        offsets[i] = i * kBlockBytes + 64;
        least[i] = acknowledged[i];
      }
      region.gather(offsets, length, std::as_writable_bytes(std::span(rows)));
      for (std::size_t i = 0; i < kHot; ++i) {
        ASSERT_GE(rows[i * length / 8], least[i]);
        ASSERT_EQ(rows[i * length / 8], rows[(i + 1) * length / 8 - 1]);
      }
      if (hints) region.hint(offsets, length);
    }
  };
  const std::jthread single(check, 1, 64, false);
  const std::jthread bulk(check, 2, 1024, true);
  for (std::uint64_t value = 1; value < 1500; ++value) {
    const std::uint64_t block = random.below(kHot);
    write(writer, block, value);
    acknowledged[block] = value;
  }
  is_done = true;
}

TIMED_TEST_F(RowsTest, APausedAgentsRowsExpireBeforeAWriteIsAcknowledged) {
  const auto region = create(attach(0), "data", 4);
  write(region, 0, 1);
  const auto copy = attach(1, {.timeout_ms = 1000}).open("data");
  const auto read_row = [&] {
    std::array<std::uint64_t, 8> row{};
    copy.gather(Offsets{128}, 64, std::as_writable_bytes(std::span(row)));
    return row[0];
  };
  EXPECT_EQ(read_row(), 1);
  EXPECT_EQ(read_row(), 1);
  cluster.signal(Role::kAgent, 1, SIGSTOP);
  write(region, 0, 2);
  EXPECT_THAT([&] { ADD_FAILURE() << read_row(); }, Fails(FF_TIMEOUT, "did not answer"));
  cluster.signal(Role::kAgent, 1, SIGCONT);
  EXPECT_EQ(read_row(), 2);
}

TEST_F(RowsTest, RowsOfAClosedRegionAreNotServedAgain) {
  const auto region = create(attach(0), "data", 4);
  const auto job = attach(1);
  for (std::uint64_t value = 1; value < 4; ++value) {
    write(region, 0, value);
    std::array<std::uint64_t, 8> row{};
    job.open("data").gather(Offsets{128}, 64, std::as_writable_bytes(std::span(row)));
    EXPECT_EQ(row[0], value);
  }
}

TIMED_TEST_F(RowsTest, HintsThatOutliveTheirHandleBringNoStaleRows) {
  const auto writer = create(attach(0), "data", kBlocks);
  const auto job = attach(1, {.cache_blocks = 64, .prefetch = FF_PREFETCH_OFF});
  Offsets offsets(kBlocks);
  for (std::size_t i = 0; i < kBlocks; ++i) offsets[i] = i * kBlockBytes;
  std::vector<std::uint64_t> rows(kBlocks * 32);
  const auto out = std::as_writable_bytes(std::span(rows));
  {
    const auto first = job.open("data");
    first.gather(offsets, 256, out);  // Hints are dropped until the node has its leases.
    first.hint(offsets, 256);
    await_prefetched(job, 16);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // For the rest of those to land.
  }
  const auto region = job.open("data");
  // Most of the hints were waiting for room, which they get as the first ones expire.
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  load(writer, 1);
  region.gather(offsets, 256, out);
  for (std::size_t i = 0; i < kBlocks; ++i) ASSERT_EQ(rows[i * 32], 1 + i) << "block " << i;
}

TEST_P(RowsOfKind, OutliveAServer) {
  const auto region = store(attach(0, {.cache_blocks = 64}), GetParam());
  std::atomic<bool> is_healed = false;
  const std::jthread killer([&] {
    cluster.kill(Role::kServer, 1);
    cluster.wait_healthy();
    is_healed = true;
  });
  for (std::size_t count = 1; !is_healed; count = count * 7 % 3001) {
    const Offsets offsets = random_rows(count, kBytes / 200, 200, random);
    if (count % 2 == 0) region.hint(offsets, 200);
    ASSERT_TRUE(gathers(region, offsets, 200));
  }
}

TIMED_TEST_F(RowsTest, LostAndDeletedRowsAreErrors) {
  const auto job = attach(0, {.cache_blocks = 64});
  const auto region = store(job, FF_REGION_SHARED);
  const auto read_some = [&] { gathers(region, random_rows(1000, kBytes / 64, 64, random), 64); };
  for (const std::size_t server : {0, 1, 2}) cluster.kill(Role::kServer, server);
  cluster.revive();
  EXPECT_THAT(read_some, Fails(FF_DATA_LOST, "lost"));
  job.remove("table");
  EXPECT_THAT(
      [&] {
        for (;;) try {
            read_some();
          } catch (const fairfetch::Error& error) {
            if (error.status() != FF_DATA_LOST) throw;
          }
      },
      Fails(FF_NOT_FOUND, "deleted"));
}

TEST_F(RowsTest, AThreadWithOneTicketLeftCanGather) {
  store(attach(0), FF_REGION_SEALED);
  const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("table");
  std::vector<Stamped> blocks(FF_MAX_PENDING);
  std::vector<ff_ticket> tickets(FF_MAX_PENDING);
  for (std::size_t i = 0; i < FF_MAX_PENDING; ++i) {
    ASSERT_EQ(ff_read_start(region.get(), i, blocks[i].words.data(), &tickets[i]), FF_PENDING);
  }
  ASSERT_EQ(ff_wait(job.get(), tickets[0]), FF_OK);
  EXPECT_TRUE(gathers(region, random_rows(100, kBytes / 256, 256, random), 256));
  for (std::size_t i = 1; i < FF_MAX_PENDING; ++i) EXPECT_EQ(ff_wait(job.get(), tickets[i]), FF_OK);
}

}  // namespace
}  // namespace ff
