// Cuts that last, and that the controllers can't see, on real processes.
#include <nlohmann/json.hpp>

#include "bench/drills/faults/relay.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

TIMED_TEST(BrokenPath, CallsSucceedWhileAServerIsCutFromItsPeersOrTheAgents) {
  constexpr std::uint64_t kBlocks = 1024;
  constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};
  Relay relay;
  const auto front = [&](Role role, std::size_t id, const std::string& listen) {
    return role == Role::kServer ? relay.front({role, id}, listen) : listen;
  };
  const LocalCluster cluster(
      {.servers = 3, .nodes = 2, .server_cpu = kQuiet, .agent_cpu = kQuiet, .front = front});
  const auto attach = [&](std::uint32_t node) {
    return fairfetch::Job({.directory = cluster.directory().c_str(),
                           .node = node,
                           .cache_blocks = 64,
                           .timeout_ms = 30'000});
  };
  const fairfetch::Job writer = attach(0);
  const fairfetch::Job reader = attach(1);
  const auto out = writer.create("data", {.size_bytes = kBlocks * kBlockBytes});
  const auto in = reader.open("data");
  std::map<pid_t, Daemon> running;
  for (const auto& [role, id] : all_daemons(cluster.config()))
    running[cluster.pid(role, id)] = {role, id};

  constexpr Daemon kVictim{Role::kServer, 2};
  std::uint64_t base = 0;
  for (const Role others : {Role::kServer, Role::kAgent}) {
    std::set<Direction> cut;
    for (const std::size_t id : {0, 1})
      cut.insert({{kVictim, {others, id}}, {{others, id}, kVictim}});
    relay.block(cut, running);
    load(out, base += kBlocks);
    for (std::uint64_t block = 0; block < kBlocks; ++block)
      ASSERT_EQ(read(in, block), base + block);
    EXPECT_EQ(cluster.status()["servers"][kVictim.id]["up"], false);
    relay.heal();
    cluster.wait_healthy();
  }
}

}  // namespace
}  // namespace ff
