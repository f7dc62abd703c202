// Measures the control plane of a large local cluster:
//
//   control_load SERVERS NODES JOBS CONTROLLERS SLOWDOWN
#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"
#include "cluster/local_cluster.h"

namespace ff {
namespace {

constexpr int kMaps = 7;

double milliseconds(Nanos duration_ns) { return static_cast<double>(duration_ns) / kMillisecond; }

Nanos cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  clock_getcpuclockid(pid, &clock);
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

void measure_idle(const LocalCluster& cluster) {
  constexpr Nanos kPeriod = 2 * kSecond;
  for (const Role role : {Role::kController, Role::kEtcd}) {
    const pid_t pid = cluster.pid(role, 0);
    const Nanos before = cpu_time(pid);
    std::this_thread::sleep_for(std::chrono::nanoseconds(kPeriod));
    fmt::print("idle {}: {:.1f}% of a core\n", role_name(role),
               100 * static_cast<double>(cpu_time(pid) - before) / kPeriod);
  }
}

// Every job attaches and creates a region at the same moment.
void measure_rush(const LocalCluster& cluster, std::size_t jobs) {
  std::vector<std::optional<fairfetch::Region>> regions(jobs);
  std::atomic<std::size_t> failures = 0;
  const Nanos start = clock_now();
  parallel_for(jobs, jobs, [&](std::size_t job) {
    try {
      const auto node = static_cast<std::uint32_t>(job % cluster.config().nodes.size());
      regions[job] =
          fairfetch::Job(
              {.directory = cluster.directory().c_str(), .node = node, .cache_blocks = 64})
              .create(std::to_string(job), {.size_bytes = 1});
    } catch (const Error&) {
      ++failures;
    }
  });
  fmt::print("{} jobs attach and create: {:.0f} ms, {} failed\n", jobs,
             milliseconds(clock_now() - start), failures.load());
}

void measure_spread(LocalCluster& cluster) {
  fmt::print("a map reaches every agent, ms:");
  for (int map = 0; map < kMaps; ++map) {
    cluster.set_weight("default", 2 + map);
    std::this_thread::sleep_for(std::chrono::nanoseconds(kSecond / 2));
    fmt::print(" {:.0f}", cluster.stats(Role::kController, 0).at("map_spread_ms").get<double>());
  }
  fmt::print("\n");
}

void measure(const LocalOptions& options, std::size_t jobs) {
  const Nanos start = clock_now();
  LocalCluster cluster(options);
  fmt::print("start: {:.0f} ms\n", milliseconds(clock_now() - start));
  measure_idle(cluster);
  measure_spread(cluster);
  measure_rush(cluster, jobs);
  fmt::print("healthy servers suspected: {}\n",
             cluster.stats(Role::kController, 0).at("suspicions_total").dump());
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (argc != 6)
    ff::fail(FF_INVALID, "usage: control_load SERVERS NODES JOBS CONTROLLERS SLOWDOWN");
  ff::measure({.servers = std::stoul(argv[1]),
               .nodes = std::stoul(argv[2]),
               .controllers = std::stoul(argv[4]),
               .slowdown = std::stol(argv[5])},
              std::stoul(argv[3]));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
