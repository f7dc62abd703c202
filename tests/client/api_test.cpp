#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "client/cluster_fixture.h"

namespace ff {
namespace {

using ApiTest = ClusterTest;

TEST(NoAgent, AttachSaysSo) {
  EXPECT_THAT([] { fairfetch::Job({.directory = "/nonexistent"}); },
              Fails(FF_UNAVAILABLE, "no agent is running"));
}

TEST_F(ApiTest, EveryKindOfReadSeesAnotherNodesWrites) {
  const auto writer = create(attach(0), "data", 500);
  const auto job = attach(1, {.cache_blocks = 16});
  const auto reader = job.open("data");
  EXPECT_EQ(read(reader, 499), 0);
  load(writer, 1000);

  const std::vector<std::uint64_t> twice{3, 3, 3};
  const std::array values{Stamped(1), Stamped(2), Stamped(1003)};
  writer.write(twice, std::as_bytes(std::span(values)));

  const auto blocks = first_blocks(500);
  std::vector<Stamped> batch(blocks.size());
  reader.read(blocks, std::as_writable_bytes(std::span(batch)));
  for (const std::uint64_t block : blocks) EXPECT_EQ(batch[block].value(), 1000 + block);

  const std::vector<std::uint64_t> offsets{8 * kBlockBytes - 8, 0};
  std::array<std::uint64_t, 4> rows{};
  reader.gather(offsets, 16, std::as_writable_bytes(std::span(rows)));
  EXPECT_THAT(rows, testing::ElementsAre(1007, 1008, 1000, 1000));

  Stamped out;
  ff_ticket ticket = 0;
  const auto cold = attach(1);  // The first job may still have the block.
  const auto uncached = cold.open("data");
  ASSERT_EQ(ff_read_start(uncached.get(), 100, out.words.data(), &ticket), FF_PENDING);
  EXPECT_EQ(ff_wait(cold.get(), ticket), FF_OK);
  EXPECT_EQ(out.value(), 1100);
  EXPECT_EQ(ff_poll(cold.get(), ticket), FF_INVALID);
}

TEST_F(ApiTest, HintedBlocksArriveWithoutDemandAndCountAsUsed) {
  load(create(attach(0), "data", 300), 1);
  const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("data");
  const std::vector<std::uint64_t> blocks{250, 17, 99, 4};
  for (const std::uint64_t block : blocks) {
    while (ff_peek(region.get(), block, nullptr) != FF_OK) {
      region.hint({&block, 1});
      std::this_thread::yield();
    }
    EXPECT_EQ(read(region, block), 1 + block);
  }
  const ff_job_stats stats = job.stats();
  EXPECT_EQ(stats.reads, 4);
  EXPECT_EQ(stats.demand_reads, 0);
  EXPECT_EQ(stats.used_prefetches, 4);
}

TEST_F(ApiTest, PassingLetsHintsRunOnAndCountsNoUse) {
  constexpr std::uint64_t kBlocks = 300;
  load(create(attach(0), "data", kBlocks), 1);
  const auto job = attach(1, {.cache_blocks = 64, .prefetch = FF_PREFETCH_OFF});
  const auto region = job.open("data");
  const std::vector<std::uint64_t> blocks = first_blocks(kBlocks);
  for (const std::uint64_t block : blocks) {
    while (ff_peek(region.get(), block, nullptr) != FF_OK) {
      region.hint(std::span(blocks).subspan(block, std::min<std::size_t>(8, kBlocks - block)));
      std::this_thread::yield();
    }
    ASSERT_EQ(ff_pass(region.get(), block), FF_OK);
  }
  EXPECT_EQ(job.stats().used_prefetches, 0);
  EXPECT_EQ(ff_pass(region.get(), kBlocks), FF_OUT_OF_RANGE);
}

TEST_F(ApiTest, ADeclaredIndexThatIsReadInOrderBringsItsRows) {
  const auto owner = attach(0);
  load(create(owner, "rows", 300), 1000);
  load(create(owner, "ids", 8), 200);  // Block n names row 200 + n, over and over.
  const auto job = attach(1, {.prefetch = FF_PREFETCH_OFF});
  const auto rows = job.open("rows");
  const auto ids = job.open("ids");
  EXPECT_THAT([&] { ids.declare_index(3, rows, 64); }, Fails(FF_INVALID, "4 or 8"));
  ids.declare_index(8, rows, kBlockBytes);

  for (const std::uint64_t block : {6, 0, 1, 2}) read(ids, block);
  while (ff_peek(rows.get(), 202, nullptr) != FF_OK) read(ids, 2);
  EXPECT_EQ(read(rows, 202), 1202);
  EXPECT_EQ(ff_peek(rows.get(), 206, nullptr), FF_PENDING);
}

TEST_F(ApiTest, RegionsLiveAndDieAsTheirKindSays) {
  const auto owner = attach(0);
  const auto other = attach(1);
  const auto sealed = create(owner, "sealed", 64, FF_REGION_SEALED);
  load(sealed, 5);
  EXPECT_THAT([&] { return other.open("sealed"); }, Fails(FF_NOT_FOUND, "sealed"));
  sealed.seal();
  EXPECT_EQ(read(other.open("sealed"), 63), 68);
  EXPECT_EQ(read(sealed, 1), 6);
  EXPECT_THAT([&] { write(sealed, 0, 1); }, Fails(FF_READ_ONLY, "sealed"));

  const auto scratch = create(owner, "scratch", 4, FF_REGION_PRIVATE);
  write(scratch, 2, 9);
  EXPECT_EQ(read(scratch, 2), 9);
  EXPECT_THROW(static_cast<void>(other.open("scratch")), fairfetch::Error);

  load(create(owner, "reused", 64), 77);
  owner.remove("reused");
  EXPECT_THAT([&] { return other.open("reused"); }, Fails(FF_NOT_FOUND, "reused"));
  EXPECT_EQ(read(create(other, "reused", 64), 5), 0);
}

TEST_F(ApiTest, BadArgumentsAreRefusedAndChangeNothing) {
  const auto job = attach(0);
  const auto region = create(job, "data", 8);
  const std::vector<std::uint64_t> blocks{0, 8};
  const std::array values{Stamped(1), Stamped(2)};
  EXPECT_THAT([&] { region.write(blocks, std::as_bytes(std::span(values))); },
              Fails(FF_OUT_OF_RANGE, "block 8 is out of range: region 'data' has 8 blocks"));
  EXPECT_EQ(read(region, 0), 0);
  EXPECT_THAT([&] { read(region, std::uint64_t{1} << 32); }, Fails(FF_OUT_OF_RANGE, "4294967296"));
  EXPECT_THAT([&] { create(job, "data", 8); }, Fails(FF_EXISTS, "data"));
  EXPECT_THAT([&] { create(job, "huge", std::uint64_t{1} << 31); }, Fails(FF_FULL, ""));
  EXPECT_THAT([&] { region.seal(); }, Fails(FF_INVALID, "not created to be sealed"));
  EXPECT_THAT([&] { attach(0, {.credential = "guess"}); }, Fails(FF_DENIED, ""));
  EXPECT_THAT([&] { attach(0, {.cache_blocks = 1ULL << 40}); }, Fails(FF_LIMIT, "cache"));
  EXPECT_EQ(ff_read(region.get(), 0, nullptr), FF_INVALID);
}

TEST_F(ApiTest, AChildCanNeitherUseNorCloseItsParentsHandles) {
  const auto region = create(attach(0), "data", 4, FF_REGION_PRIVATE);
  write(region, 1, 7);
  const pid_t child = fork();
  if (child == 0) {
    Stamped out;
    const bool refused = ff_read(region.get(), 2, out.words.data()) == FF_INVALID;
    ff_close(region.get());
    _exit(refused ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(read(region, 1), 7);
  EXPECT_EQ(read(region, 2), 0);
}

TEST_F(ApiTest, AStrangerNeedsAGrant) {
  load(create(attach(0), "data", 4), 10);
  const std::string credential = cluster.add_tenant("stranger");
  const auto stranger = attach(0, {.credential = credential.c_str()});
  EXPECT_THROW(static_cast<void>(stranger.open("data")), fairfetch::Error);
  EXPECT_THROW(static_cast<void>(stranger.open("default/data")), fairfetch::Error);
  cluster.grant("default", "data", "stranger", false);
  const auto region = stranger.open("default/data");
  EXPECT_EQ(read(region, 3), 13);
  EXPECT_THAT([&] { write(region, 3, 0); }, Fails(FF_READ_ONLY, "reading only"));
  EXPECT_THROW(stranger.remove("default/data"), fairfetch::Error);
}

TEST_F(ApiTest, AccessesCanBeRecordedAsATrace) {
  const auto path = cluster.directory() / "trace.csv";
  setenv("FAIRFETCH_TRACE", path.c_str(), 1);
  {
    const auto region = create(attach(0), "data", 8);
    unsetenv("FAIRFETCH_TRACE");
    ff_set_stream(3);
    write(region, 5, 1);
    read(region, 6);
  }
  std::stringstream text;
  text << std::ifstream(path).rdbuf();
  EXPECT_THAT(text.str(), testing::MatchesRegex("op,region,block,think_ns,stream\n"
                                                "w,\"data\",5,0,3\nr,\"data\",6,[0-9]+,3\n"));
}

}  // namespace
}  // namespace ff
