// The operator's commands, as a user types them.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/scratch_directory.h"
#include "test_cluster.h"

namespace ff {
namespace {

using testing::HasSubstr;

class CommandTest : public testing::Test {
 protected:
  // Runs a shell command in the scratch directory, and returns all that it printed.
  std::string run(const std::string& command, bool should_succeed = true) {
    const auto programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
    const std::string script =
        fmt::format("exec 2>&1; set -e; cd {}; export FAIRFETCH_DIR=$PWD/state PATH='{}':$PATH; {}",
                    scratch.path().string(), programs.string(), command);
    FILE* pipe = popen(script.c_str(), "r");
    std::string output;
    for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
    EXPECT_EQ(pclose(pipe) == 0, should_succeed) << command << "\n" << output;
    return output;
  }
  void expect_refusal(const std::string& command, const std::string& reason) {
    const std::string output = run(command, false);
    EXPECT_THAT(output, HasSubstr(reason));
    EXPECT_EQ(std::ranges::count(output, '\n'), 1) << output;
  }
  [[nodiscard]] TestCluster start() const {
    return TestCluster({.directory = scratch.path() / "state", .job_threads = 1000});
  }

  ScratchDirectory scratch;
};

TIMED_TEST_F(CommandTest, ClusterUpAndDownKeepARegionAndLeaveNothingRunning) {
  expect_refusal("fairfetch status", "there is no cluster");
  expect_refusal("fairfetch cluster up --servers 0", "1 to 1024 servers");
  EXPECT_THAT(run("fairfetch cluster up --servers 1 --nodes 1 --delay-us 5"),
              HasSubstr("one copy"));
  expect_refusal("fairfetch cluster up", "already running");
  expect_refusal("fairfetch server --id 0", "server 0 is already running");
  run("seq 9999 > in; fairfetch put r in");
  const Json status = Json::parse(run("fairfetch status --json"), nullptr, false);
  run("fairfetch cluster down; fairfetch cluster down");
  ASSERT_EQ(status["processes"].size(), 4);
  EXPECT_EQ(status["degraded_shards"], 0);
  for (const Json& process : status["processes"]) {
    // A process that has ended has no program, even before it is reaped.
    EXPECT_FALSE(std::filesystem::exists("/proc/" + process["pid"].dump() + "/exe"));
  }

  run("fairfetch cluster up --servers 2; fairfetch cluster stop agent 0; fairfetch cluster up");
  run("fairfetch get r out; cmp in out");
  run("fairfetch cluster down");
  expect_refusal("fairfetch cluster up --servers 1", "can only gain servers");
  EXPECT_EQ(run("fairfetch cluster down --erase; ls state"), "");
}

TEST_F(CommandTest, PutAndGetCopyAnyLengthAndAFailureChangesNothing) {
  const TestCluster cluster = start();
  run("for n in 0 4096 4097 3000000; do for seal in '' '' --seal; do "
      "head -c $n /dev/urandom > in; fairfetch put r in $seal; fairfetch get r out --node 1; "
      "cmp in out; done; done");
  EXPECT_EQ(run("echo piped | fairfetch put p /dev/stdin; fairfetch get p /dev/stdout"), "piped\n");
  EXPECT_EQ(run("seq 2 > two; (read first; fairfetch put p -) < two; rm two; fairfetch get p -"),
            "2\n");

  expect_refusal("fairfetch get none out", "no region 'none'");
  expect_refusal("fairfetch put r missing", "missing: No such file");
  expect_refusal("fairfetch put r .", "is not a file, a link to a file, or a folder");
  expect_refusal("fairfetch put r in --node 7", "no agent");
  run("fairfetch tenant set default --quota 1M; head -c 2000000 /dev/zero > big");
  expect_refusal("fairfetch put r big", "quota");
  run("cmp in out; fairfetch get r out; cmp in out");
  EXPECT_EQ(run("ls -A"), "big\nin\nout\nstate\n");
}

TEST_F(CommandTest, AMistypedCommandNamesItsMistakeAndLosesNothing) {
  expect_refusal("fairfetch run -- ls -l", "--local is required");
  expect_refusal("fairfetch run --locl 8M -- ls", "unknown argument '--locl'");
  run("echo op,region,block,think_ns > t.csv");
  expect_refusal("fairfetch sim t.csv --json ./t.csv", "it is the scenario");
  EXPECT_EQ(run("fairfetch status 2> /dev/full || echo $?"), "1\n");
}

TEST_F(CommandTest, TenantsShareOnlyWhatIsGranted) {
  const TestCluster cluster = start();
  const std::string as_bob = "FAIRFETCH_CREDENTIAL=$(cat key) fairfetch ";
  run("fairfetch tenant add bob --weight 3 > key; echo one > in; fairfetch put r in");
  expect_refusal("fairfetch tenant add bob", "exists");
  expect_refusal(as_bob + "get default/r out", "no grant");
  run("fairfetch region grant default/r bob; " + as_bob + "get default/r out; cmp in out");
  expect_refusal("echo two > his; " + as_bob + "put default/r his", "would hide");
  run("fairfetch get r out; cmp in out");
  run("fairfetch region revoke r bob");
  expect_refusal(as_bob + "get default/r out", "no grant");

  run(as_bob + "put own in; fairfetch tenant set bob --new-credential > new");
  expect_refusal(as_bob + "get own out", "credential");
  EXPECT_EQ(Json::parse(run("fairfetch tenant list --json"))[1]["weight"], 3);
  expect_refusal("fairfetch tenant remove bob", "has regions");
  run("fairfetch tenant remove bob --delete-regions; fairfetch region delete default/r");
  EXPECT_EQ(run("fairfetch region list --json"), "[]\n");
}

TIMED_TEST_F(CommandTest, DrainWaitsAndTopNamesWhoIsSilent) {
  TestCluster cluster = start();
  EXPECT_THAT(run("seq 99999 > in; fairfetch put r in; fairfetch drain 1"),
              HasSubstr("holds nothing"));
  cluster.kill(Role::kServer, 1);
  cluster.kill(Role::kServer, 2);
  run("fairfetch get r out; cmp in out");
  EXPECT_THAT(run("fairfetch top --interval 0.1"), HasSubstr("No answer from server 1"));
  expect_refusal("fairfetch drain 9", "no server 9");
}

}  // namespace
}  // namespace ff
