#include <gmock/gmock.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/scratch_directory.h"
#include "runtime/http/admin_server.h"
#include "runtime/local/local_config.h"

namespace ff {
namespace {

TEST(DrainCommand, SaysOnceWhatItWaitsFor) {
  const ScratchDirectory scratch;
  PortReservations ports;
  const ClusterConfig config = plan_cluster({.directory = scratch.path()}, scratch.path(), ports);
  const std::string secret(64, 's');
  write_private_file(scratch.path() / "cluster.toml", config_text(config));
  write_private_file(scratch.path() / "secret", secret);

  std::atomic<int> looks = 0;
  AdminServer controller({config.controllers[0].admin, secret, "controller"});
  controller.handle("/server/drain", [](const Json& /*request*/) { return Json(); });
  controller.handle("/status", [&](const Json& /*request*/) {
    return Json::parse(++looks < 4 ? R"({"problems": ["etcd is away"]})" : R"({"problems": [],
        "epoch": 2, "servers": [{"draining": true, "shards_held": 0}]})");
  });
  controller.start([] { return true; }, [] { return Json(); });

  const auto program = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "fairfetch";
  FILE* pipe = popen(fmt::format("'{}' drain 0 --config '{}/cluster.toml' 2>&1", program.string(),
                                 scratch.path().string())
                         .c_str(),
                     "r");
  std::string output;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
  EXPECT_EQ(pclose(pipe), 0);
  EXPECT_EQ(output, "Problem: etcd is away\nServer 0 holds nothing, and can be stopped.\n");
}

}  // namespace
}  // namespace ff
