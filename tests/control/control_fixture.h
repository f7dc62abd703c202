#pragma once

#include <nlohmann/json.hpp>

#include "admin/crypto.h"
#include "base/scratch_directory.h"
#include "client/cluster_fixture.h"
#include "control/patience.h"

namespace ff {

inline constexpr Nanos kPatience = 60 * kSecond;
inline constexpr std::uint64_t kBlocks = 1024;

class ControlTest : public testing::Test {
 protected:
  static LocalOptions options(const std::filesystem::path& where, std::size_t controllers = 1) {
    constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};
    return {
        .directory = where, .controllers = controllers, .server_cpu = kQuiet, .agent_cpu = kQuiet};
  }
  void up(std::size_t controllers = 1) {
    cluster.reset();
    cluster.emplace(options(directory, controllers));
  }
  // For a test that needs the map to rest. A server that only waits for a core is not replaced.
  void up_with_no_failover() {
    LocalOptions calm = options(directory);
    calm.slowdown = 20;
    cluster.reset();
    cluster.emplace(calm);
  }
  fairfetch::Job attach(std::uint32_t node = 0) {
    return fairfetch::Job(
        {.directory = directory.c_str(), .node = node, .cache_blocks = 256, .timeout_ms = 30'000});
  }
  void store(const std::string& name, std::uint64_t base) {
    load(attach().create(name, {.size_bytes = kBlocks * kBlockBytes}), base);
  }
  void expect_stored(const std::string& name, std::uint64_t base) {
    std::vector<Stamped> data(kBlocks);
    attach(1).open(name).read(first_blocks(kBlocks), std::as_writable_bytes(std::span(data)));
    for (std::uint64_t block = 0; block < kBlocks; ++block)
      ASSERT_EQ(data[block].value(), base + block);
  }
  void restart(Role role, std::size_t id) {
    cluster->start(role, id);
    cluster->wait_ready(role, id);
  }
  // This controller's own answer.
  Json ask(std::size_t controller, const std::string& path, const Json& request) {
    return answer_to([&] { return cluster->call(Role::kController, controller, path, request); });
  }
  // Through controller 0. However many copies of the call arrive, they are one change.
  void add_tenant() {
    ask(0, "/tenant/add", {{"name", "t"}, {"change", random_id()}, {"since", 0}});
  }
  template <typename Condition>
  bool status_comes_to(const Condition& holds) {
    return wait_until(kPatience, [&] { return holds(status_of(*cluster)); });
  }
  bool memory_is_freed() {
    return status_comes_to([](const Json& status) {
      const auto is_empty = [](const Json& server) { return server["used_bytes"] == 0; };
      return status["regions"] == 0 && std::ranges::all_of(status["servers"], is_empty);
    });
  }

  ScratchDirectory scratch;
  const std::filesystem::path directory = scratch.path();
  std::optional<TestCluster> cluster;
};

}  // namespace ff
