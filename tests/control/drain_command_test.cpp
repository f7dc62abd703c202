#include <gmock/gmock.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "admin/admin_server.h"
#include "base/files.h"
#include "base/pack.h"
#include "base/scratch_directory.h"
#include "cluster/local_config.h"
#include "protocol/sync.h"

namespace ff {
namespace {

struct Outcome {
  std::string output;
  bool has_succeeded = false;
  int looks = 0;
  int syncs = 0;
};

// The controller gives the first status three times, and then the last. A sync takes as long.
Outcome run_command(const std::string& words, const std::string& first, const std::string& last) {
  const ScratchDirectory scratch;
  PortReservations ports;
  const ClusterConfig config = plan_cluster({.directory = scratch.path()}, scratch.path(), ports);
  const std::string secret(64, 's');
  write_private_file(scratch.path() / "cluster.toml", config_text(config));
  write_private_file(scratch.path() / "secret", secret);

  std::atomic<int> looks = 0;
  std::atomic<int> syncs = 0;
  AdminServer controller({config.controllers[0].admin, secret, "controller"});
  controller.handle("/receipts", [](const Json& /*request*/) { return Json(0); });
  controller.handle("/server/drain", [](const Json& /*request*/) { return Json(); });
  controller.handle(
      "/status", [&](const Json& /*request*/) { return Json::parse(++looks < 4 ? first : last); });
  controller.handle("/sync", [&](const Json& /*request*/) {
    return Json(pack(SyncState{.up_to = 1, .obstacle = ++syncs < 4 ? "not yet" : ""}));
  });
  controller.start([] { return true; }, [] { return Json(); });

  const auto program = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "fairfetch";
  FILE* pipe = popen(fmt::format("'{}' {} --config '{}/cluster.toml' 2>&1", program.string(), words,
                                 scratch.path().string())
                         .c_str(),
                     "r");
  std::string output;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
  return {output, pclose(pipe) == 0, looks, syncs};
}

std::string output_of_drain(const std::string& first, const std::string& last) {
  const Outcome outcome = run_command("drain 0", first, last);
  EXPECT_TRUE(outcome.has_succeeded);
  EXPECT_GE(outcome.looks, 4) << "it did not wait";
  return outcome.output;
}

TEST(DrainCommand, SaysOnceWhatItWaitsFor) {
  EXPECT_EQ(output_of_drain(R"({"problems": ["etcd is away"]})", R"({"problems": [],
                "epoch": 2, "servers": [{"draining": true, "shards_held": 0}]})"),
            "Problem: etcd is away\nServer 0 holds nothing, and can be stopped.\n");
}

// Of a cluster in which server 0 has no part in any shard.
std::string status_with(bool is_heard, int used_bytes, int degraded_shards) {
  const Json server{
      {"draining", true}, {"shards_held", 0}, {"heard", is_heard}, {"used_bytes", used_bytes}};
  return Json{{"problems", Json::array()},
              {"epoch", 2},
              {"degraded_shards", degraded_shards},
              {"servers", Json::array({server})}}
      .dump();
}

TEST(DrainCommand, WaitsUntilTheServerHasFreedItsBlocks) {
  EXPECT_THAT(output_of_drain(status_with(true, 4096, 0), status_with(true, 0, 1)),
              testing::HasSubstr("holds nothing"));
}

TEST(DrainCommand, WaitsWhileAServerThatIsDownMayHaveTheOnlySoundCopy) {
  EXPECT_THAT(output_of_drain(status_with(false, 0, 1), status_with(false, 4096, 0)),
              testing::HasSubstr("holds nothing"));
}

TEST(DrainCommand, WaitsForTheOtherDisksIfItsOwnCannotBeListed) {
  Json status = Json::parse(status_with(true, 0, 0));
  status["servers"][0]["disk_listed"] = false;
  const Outcome outcome = run_command("drain 0", status.dump(), status.dump());
  EXPECT_TRUE(outcome.has_succeeded);
  EXPECT_GE(outcome.syncs, 4);
}

TEST(DrainCommand, WaitsUntilTheMapSaysSoAndNoSaveIsNeeded) {
  for (const auto& [member, value] : {std::pair("emptied", false), {"has_needed_save", true}}) {
    Json status = Json::parse(status_with(true, 0, 0));
    status["servers"][0][member] = value;
    EXPECT_THAT(output_of_drain(status.dump(), status_with(true, 0, 0)),
                testing::HasSubstr("holds nothing"));
  }
}

TEST(DrainCommand, DoesNotCallAServerEmptyThatIsDownWhileShardsAreLost) {
  Json status = Json::parse(status_with(false, 0, 0));
  status["lost_shards"] = 1;
  EXPECT_THAT(run_command("drain 0", status.dump(), status.dump()).output,
              testing::HasSubstr("Keep its folder"));
}

TEST(StatusCommand, PrintsNothingOfAControllerOfAnotherVersion) {
  const Outcome outcome = run_command("status", status_with(true, 0, 0), status_with(true, 0, 0));
  EXPECT_FALSE(outcome.has_succeeded);
  EXPECT_THAT(outcome.output, testing::MatchesRegex("[^\n]*another version[^\n]*\n"));
}

}  // namespace
}  // namespace ff
