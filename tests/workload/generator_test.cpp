#include "workload/generator.h"

#include <map>
#include <set>

#include "workload/input_files.h"
#include "workload/oracle.h"

namespace ff {
namespace {

Workload small(const Generator& generator, Help help = Help::kNone, std::uint64_t seed = 1) {
  return generate(generator,
                  {.blocks = kMinGeneratedBlocks, .accesses = 3000, .seed = seed, .help = help});
}

std::vector<Generator> self_contained() {
  std::vector<Generator> found;
  std::ranges::copy_if(generators(), std::back_inserter(found), [](const Generator& generator) {
    return generator.file != Generator::File::kRequired;
  });
  return found;
}

// What help must not change: how often each block is read and written, and the think time.
std::pair<std::map<std::pair<BlockKey, bool>, int>, Nanos> work_of(const Trace& trace) {
  std::map<std::pair<BlockKey, bool>, int> counts;
  Nanos think_ns = 0;
  for (const Step& step : trace) {
    if (step.is_access()) ++counts[{step.key(), step.is_read()}];
    think_ns += step.think_ns;
  }
  return {counts, think_ns};
}

std::vector<std::uint64_t> sizes_of(const Workload& workload) {
  std::vector<std::uint64_t> sizes;
  sizes.reserve(workload.regions.size());
  for (const RegionSpec& region : workload.regions) sizes.push_back(region.blocks);
  return sizes;
}

TEST(Generators, MakeTheAccessesAskedForInsideTheirRegions) {
  for (const Generator& generator : self_contained()) {
    SCOPED_TRACE(generator.name);
    const Workload workload = small(generator);
    EXPECT_EQ(std::ranges::count_if(workload.trace, &Step::is_access), 3000);
    for (const Step& step : workload.trace) {
      const RegionSpec& region = workload.regions.at(step.region);
      ASSERT_LT(step.block, region.blocks);
      ASSERT_FALSE(step.op == Op::kWrite && region.sealed);
    }
  }
}

TEST(Generators, RepeatForASeedAndKeepTheirLayoutAcrossSeeds) {
  for (const Generator& generator : self_contained()) {
    const Workload workload = small(generator);
    EXPECT_TRUE(workload.trace == small(generator).trace) << generator.name;
    EXPECT_EQ(sizes_of(workload), sizes_of(small(generator, Help::kNone, 2))) << generator.name;
  }
}

TEST(Generators, DoTheSameWorkWithHelp) {
  for (const Generator& generator : self_contained()) {
    const auto work = work_of(small(generator).trace);
    EXPECT_TRUE(work == work_of(small(generator, Help::kHints).trace)) << generator.name;
    EXPECT_TRUE(work == work_of(small(generator, Help::kBatches).trace)) << generator.name;
  }
}

TEST(Generators, HelpOnlyWithWhatTheProgramKnows) {
  const auto count = [](std::string_view name, Help help, Op op) {
    return std::ranges::count_if(small(*find_generator(name), help).trace,
                                 [op](const Step& step) { return step.op == op; });
  };
  EXPECT_EQ(count("noise", Help::kHints, Op::kHint), 0);
  EXPECT_EQ(count("sessions", Help::kBatches, Op::kBatchRead), 0);
  EXPECT_GT(count("hashed", Help::kHints, Op::kHint), 2900);
  EXPECT_GT(count("walk", Help::kBatches, Op::kBatchRead), 2500);
}

using Importers = InputFiles;

TEST_F(Importers, ADiskRequestCoversItsBlocksAndUnusedZonesAreLeftOut) {
  const auto file = write("d.csv", "version,time,op,size,lbn\n1,5,28,8192,1000004\n1,6,2a,512,8\n");
  const Workload workload = generate(*find_generator("cloudphysics"), {.file = file});
  EXPECT_EQ(workload.regions.at(0).blocks, 32);
  std::vector<std::pair<std::uint32_t, bool>> accesses;
  for (const Step& step : workload.trace) accesses.emplace_back(step.block, step.is_read());
  EXPECT_EQ(accesses, (decltype(accesses){{24, true}, {25, true}, {26, true}, {1, false}}));
}

TEST_F(Importers, ItemsNumberedByFirstUseDoNotLookSequential) {
  std::string text = "1";
  for (int item = 0; item < 256; ++item) text += " " + std::to_string(item);
  const Trace trace =
      generate(*find_generator("sessions"), {.blocks = 256, .file = write("s.txt", text)}).trace;
  ASSERT_EQ(count_footprint(trace), 256);
  int sequential = 0;
  for (std::size_t i = 1; i < trace.size(); ++i)
    sequential += trace[i].block == trace[i - 1].block + 1 ? 1 : 0;
  EXPECT_LT(sequential, 10);
}

TEST_F(Importers, EveryGraphProgramRunsOverASmallEdgeList) {
  const auto file = write("g.txt", "# A comment\r\n30\t1412\r\n30\t7\r\n5\t6\r\n");
  for (const Generator& generator : generators()) {
    if (generator.job_class != "graph" || generator.file != Generator::File::kOptional) continue;
    const Trace trace = generate(generator, {.blocks = 256, .accesses = 999, .file = file}).trace;
    EXPECT_EQ(std::ranges::count_if(trace, &Step::is_access), 999) << generator.name;
  }
}

class EdgeLists : public Importers {
 protected:
  auto work_on(const std::string& text) {
    const auto file = write("edges.txt", text);
    return work_of(
        generate(*find_generator("bfs"), {.blocks = 256, .accesses = 999, .file = file}).trace);
  }
};

TEST_F(EdgeLists, HeadersCommentsAndSeparatorsMakeNoDifference) {
  const auto plain = work_on("100000 2\n2 3\n3 4\n");
  for (const char* text :
       {"Node 1,Node 2\n100000,2\n2,3\n3,4\n", "\"From, by id\"\t\"To\"\n100000\t2\n2\t3\n3\t4\n",
        "from;to;weight\n100000;2;0,5\n2;3;1\n3;4;1\n", "1e+05,2\n2,3\n3,4\n",
        "откуда,куда\n100000,2\n2,3\n3,4\n", "% sym, 5\" wide\n% 3 4 4\n100000 2\n2 3\n3 4\n"}) {
    EXPECT_EQ(work_on(text), plain) << text;
  }
}

TEST_F(EdgeLists, AMatrixMarketFilesSizesAreNoEdge) {
  const std::string banner = "%%MatrixMarket matrix coordinate pattern general\n";
  const std::string edges = "1 2\n2 3\n3 4\n";
  EXPECT_EQ(work_on(banner + "9 9 3\n" + edges), work_on(edges));
  EXPECT_EQ(work_on(banner + "% A comment\n9 9 3\n" + edges), work_on(edges));
  EXPECT_THROW(work_on(banner + "9 9 4\n" + edges), Error);
  EXPECT_THROW(work_on("%%MatrixMarket matrix array complex general\n3 1\n" + edges), Error);
}

TEST_F(EdgeLists, ADataFramesIndexIsNotTakenForVertices) {
  EXPECT_THROW(work_on(",from,to\n0,1,2\n1,2,3\n"), Error);
}

TEST_F(EdgeLists, ABadFirstEdgeIsNotTakenForAHeader) {
  EXPECT_THROW(work_on("n/a\t2\n2\t3\n"), Error);
}

TEST(Oracle, KeepsSixtyFourFetchesAheadAndPassesOverHits) {
  Trace trace;
  for (std::uint32_t i = 0; i < 600; ++i) trace.push_back(Step{.block = i / 2});
  Oracle oracle(trace, 4096);
  std::set<std::uint32_t> hinted;
  const auto fetch = [&](const Step& step) {
    if (step.block % 2 == 0) return false;
    EXPECT_TRUE(hinted.insert(step.block).second);
    return true;
  };
  for (int i = 0; i < 10; ++i) oracle.run_ahead(0, fetch);
  EXPECT_EQ(hinted.size(), 64);
  oracle.run_ahead(4, fetch);
  EXPECT_EQ(hinted.size(), 65);
}

}  // namespace
}  // namespace ff
