#include <gmock/gmock.h>

#include "workload/input_files.h"
#include "workload/scenario.h"

namespace ff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Cases = std::vector<std::pair<std::string, std::string>>;

class TraceFile : public InputFiles {
 protected:
  Trace read(std::string_view text) const {
    std::vector<RegionSpec> regions{{"edges", 2000, true}, {"ranks", 8}, {"a,b", 1}};
    return read_trace(write("t.csv", text), regions);
  }
};

TEST_F(TraceFile, UntidyFormsReadAsTheCleanOne) {
  for (const char* text : {
           "op,region,block,think_ns,stream\nr,edges,1042,800,0\nw,ranks,7,1500,1\n",
           "op,region,block,think_ns,stream\r\nr,edges,1042,800,0\r\nw,ranks,7,1500,1",
           "\xef\xbb\xbfop,region,block,think_ns,stream\nR,edges,1042,800,\nW,ranks,7,1500,1\n",
           "\n OP , Region,block,think_ns,stream\n\n r,\tedges , 1042,800\n,,,,\n  "
           "\nw,ranks,7,1500,1\n\n",
           "\"op\",region,block,think_ns,stream\n\"r\", "
           "\"edges\",\"1042\",800.0,0\nw,ranks,7,1500,1\n",
           "stream;think_ns;block;region;op;note\n0;8e2;1042;edges;r;x\n1;1500;7;ranks;w;\n",
       }) {
    EXPECT_THAT(read(text),
                ElementsAre(Step{1042, 800, 0, 0, Op::kRead}, Step{7, 1500, 1, 1, Op::kWrite}))
        << text;
  }
}

TEST_F(TraceFile, QuotesKeepASeparatorInAName) {
  EXPECT_THAT(read("op,region,block,think_ns\nr,\"a,b\",0,1\n"),
              ElementsAre(Step{0, 1, 2, 0, Op::kRead}));
}

TEST_F(TraceFile, AFewRowsAreReplayedAsTheirBlocks) {
  std::string text = "op,region,block,think_ns\ng,edges,2,0\ns,ranks,1,0\n";
  for (int line = 0; line < 18; ++line) text += "r,edges,5,0\n";
  const Trace trace = read(text);
  EXPECT_EQ(trace.at(0).op, Op::kRead);
  EXPECT_EQ(trace.at(1).op, Op::kWrite);
  EXPECT_THAT([&] { read(text + "g,edges,2,0\n"); },
              testing::ThrowsMessage<Error>(HasSubstr("3 of its 21 accesses are of rows")));
}

TEST_F(TraceFile, AHeaderDoesNotCountAsRows) {
  EXPECT_EQ(read("op,region,block,think_ns\ng,edges,0,0\ng,edges,0,0\nr,edges,1,0\n").size(), 3);
}

TEST_F(TraceFile, KeepsAThinkTimeThatOverflowsAStep) {
  Nanos total = 0;
  for (const Step& step : read("op,region,block,think_ns\nr,edges,1,9000000000\n"))
    total += step.think_ns;
  EXPECT_EQ(total, 9 * kSecond);
}

TEST_F(TraceFile, ABadRowIsNamedByFileAndLine) {
  for (const auto& [row, message] : Cases{
           {"x,edges,1,1", "op must be r or w, not 'x'"},
           {"r,nodes,1,1", "unknown region 'nodes'"},
           {"r,edges,2000,1", "block 2000 is out of range"},
           {"r,edges,-1,1", "block must be a whole number"},
           {"r,edges,1.000,1", "block must be a whole number"},
           {"r,edges,99999999999999999999,1", "block '99999999999999999999' is too large"},
           {"r,edges,1", "think_ns is missing"},
           {"r,edges,1,042,800", "the row has more fields"},
           {"w,edges,1,1", "cannot write to region 'edges'"},
           {"r,\"edges,1,1", "a quote is not closed"},
       }) {
    const std::string text = "op,region,block,think_ns\n\nr,edges,1,1\n" + row;
    EXPECT_THAT(failure_of([&] { read(text); }), HasSubstr("t.csv:4: " + message));
  }
}

TEST_F(TraceFile, ABadHeaderIsRefused) {
  for (const auto& test :
       Cases{{"", "the trace is empty"},
             {"r,edges,1,1\n", "column 'op' is missing"},
             {"op,region,block,think_ns,stream\rr,edges,1,1,0\r", "lines end in a bare CR"},
             {"op,region,block\n", "column 'think_ns' is missing"},
             {"op,op,region,block,think_ns\n", "column 'op' appears twice"}}) {
    EXPECT_THAT(failure_of([&] { read(test.first); }), HasSubstr("t.csv:1: " + test.second));
  }
}

class ScenarioFile : public InputFiles {
 protected:
  // Fourteen lines, ending inside a [[job]].
  static constexpr std::string_view kStart = R"([cluster]
servers = 2
nodes = 3
[[region]]
name = "edges"
blocks = 100
sealed = true
[[job]]
name = "a"
tenant = "acme"
weight = 2
node = 1
cache_blocks = 16
trace = "t.csv"
)";

  Scenario load(const std::string& rest, const ScenarioOverrides& overrides = {}) const {
    write("t.csv", "op,region,block,think_ns\nr,edges,99,5\n");
    return load_scenario(write("s.toml", std::string(kStart) + rest), overrides);
  }
};

TEST_F(ScenarioFile, ReadsTheFixedKeys) {
  const Scenario scenario = load("start_ms = 3\n");
  EXPECT_EQ(scenario.cluster.nodes, 3);
  EXPECT_TRUE(scenario.regions.at(0).sealed);
  const JobSpec& job = scenario.jobs.at(0);
  EXPECT_EQ(scenario.tenants.at(job.tenant).name, "acme");
  EXPECT_EQ(scenario.tenants.at(job.tenant).weight, 2);
  EXPECT_EQ(job.node, 1);
  EXPECT_EQ(job.cache_blocks, 16);
  EXPECT_EQ(job.start_ns, 3 * kMillisecond);
  EXPECT_THAT(*job.trace, ElementsAre(Step{99, 5, 0, 0, Op::kRead}));
}

TEST_F(ScenarioFile, WithNoRegionsTakesThemFromTheTraces) {
  const auto one = write("one.csv.2", "op,region,block,think_ns\nr,a,9,0\nr,b,3,0\n");
  write("two.csv", "op,region,block,think_ns\nw,b,7,0\nr,a,1,0\n");
  const auto region = [](const char* name, int blocks, bool sealed) {
    return testing::FieldsAre(name, blocks, sealed, kNoServer, 0, 1);
  };
  EXPECT_THAT(load_scenario(one).regions, ElementsAre(region("a", 10, true), region("b", 4, true)));

  const Scenario both = load_scenario(write("s.toml", R"(cluster = {}
job = [{name = "1", node = 0, local = 1, trace = "one.csv.2"},
       {name = "2", node = 0, local = 1, trace = "two.csv"}])"));
  EXPECT_THAT(both.regions, ElementsAre(region("a", 10, true), region("b", 8, false)));
  EXPECT_THAT(*both.jobs.at(1).trace,
              ElementsAre(Step{7, 0, 1, 0, Op::kWrite}, Step{1, 0, 0, 0, Op::kRead}));
}

TEST_F(ScenarioFile, CopiesOfAJobShareTheirDataButNotTheirQueries) {
  const Scenario scenario = load(R"([[job]]
name = "b"
generator = "noise"
data = "common"
blocks = 256
accesses = 10000
count = 2
node = 2
local = 0.25
)",
                                 {.only = {"b"}});
  ASSERT_EQ(scenario.jobs.size(), 2);
  EXPECT_EQ(scenario.regions.back().name, "common.data");
  EXPECT_EQ(scenario.jobs[1].name, "b-1");
  EXPECT_EQ(scenario.jobs[1].node, 0);
  EXPECT_EQ(scenario.jobs[1].cache_blocks, 64);
  EXPECT_EQ(scenario.jobs[0].trace->front().key().region,
            scenario.jobs[1].trace->front().key().region);
  EXPECT_NE(*scenario.jobs[0].trace, *scenario.jobs[1].trace);
}

TEST_F(ScenarioFile, AProgramOfRowsGetsATableAndItsBatches) {
  const Scenario scenario = load(R"([[job]]
name = "b"
program = "train"
data = "model"
rows = 4096
row_bytes = 128
batch = 100
accesses = 1000
updates = 0.5
help = "hints"
count = 2
node = 0
local = 0.25
)",
                                 {.only = {"b"}});
  EXPECT_THAT(scenario.regions.back(),
              testing::FieldsAre("model.rows", 128, false, kNoServer, 128, 1));
  const JobSpec& job = scenario.jobs.at(0);
  EXPECT_EQ(job.job_class, "embedding rows");
  EXPECT_EQ(job.cache_blocks, 32);
  EXPECT_EQ(job.steps(), 10);
  EXPECT_TRUE(job.rows->hints_under(find_policy("auto")));
  EXPECT_FALSE(job.rows->hints_under(find_policy("off")));
  EXPECT_NE(job.rows->batches[0].read, scenario.jobs.at(1).rows->batches[0].read);
  for (const RowJob::Batch& batch : job.rows->batches) {
    EXPECT_THAT(batch.updated, testing::SizeIs(testing::AllOf(testing::Gt(10), testing::Le(50))));
    for (const std::uint32_t row : batch.updated) {
      EXPECT_THAT(batch.read, testing::Contains(row));
      EXPECT_EQ(std::ranges::count(batch.updated, row), 1);
    }
  }
}

TEST_F(ScenarioFile, AMistakeIsNamedByFileAndLine) {
  const std::string job = "[[job]]\nname = 'b'\ncache_blocks = 9\n";
  for (const auto& test : Cases{
           {"stat_ms = 1", "15: unknown key 'stat_ms' in [[job]]"},
           {"start_ms = -1", "15: start_ms must be a number"},
           {"start_ms = '1'", "15: start_ms must be a number"},
           {"start_ms = ", "15: "},
           {"[[region]]\nname = 'edges'\nblocks = 1", "16: two regions are named 'edges'"},
           {"[[region]]\nname = 'r'\nblocks = 1.5", "17: blocks must be a whole number"},
           {"[[region]]\nname = 'r'\nblocks = -1", "17: blocks must be a whole number"},
           {"[[region]]\nname = 'r'\nblocks = 1\nserver = 2", "18: server 2 is out of range"},
           {job + "trace = 't.csv'", "15: [[job]] has no node"},
           {job + "trace = 't.csv'\nnode = 3", "19: node 3 is out of range"},
           {job + "trace = 'none.csv'\nnode = 0", "18: cannot read"},
           {job + "generator = 'dfs'\nnode = 0", "18: unknown generator 'dfs'"},
           {job + "trace = 't.csv'\nnode = 0\ntenant = 'acme'\nweight = 3",
            "21: weight 3 conflicts"},
           {job + "program = 'scan'\nnode = 0", "18: unknown program 'scan'"},
           {job + "program = 'walk'\nnode = 0\nrow_bytes = 100",
            "20: row_bytes must be a multiple"},
           {job + "program = 'walk'\nnode = 0\nskew = 1", "20: skew may be above or below 1"},
           {job + "program = 'walk'\nnode = 0\nblocks = 300", "20: blocks does not go with"},
           {job + "generator = 'walk'\nnode = 0\nbatch = 3", "20: batch does not go with"},
           {job + "program = 'train'\nnode = 0\nrow_bytes = 400\nupdates = 1",
            "21: updates need rows that never span blocks"},
           {job + "generator = 'noise'\nnode = 0\nincast = 't'\n[[region]]\nname = 't'\nblocks = "
                  "9\nrow_bytes = 64",
            "16: region 't' is a table"},
           {"[[fault]]\nkind = 'melt'", "16: kind must be kill or pause"},
           {"[[fault]]\nkind = 'kill'\nrack = 0", "17: the cluster has no racks"},
           {"[[fault]]\nkind = 'kill'\nrack = 0\nserver = 0", "17: a fault has either a server"},
       }) {
    EXPECT_THAT(failure_of([&] { load(test.first); }), HasSubstr("s.toml:" + test.second));
  }
}

}  // namespace
}  // namespace ff
