#include "config/config_tuning.h"

#include <cmath>

#include "base/parallel.h"

namespace ff {
namespace {

constexpr Nanos kMaxTimeoutMs = 3'600'000;
constexpr int kMaxThreads = 16;

void read_timing(const TomlTable& root, ClusterConfig& config) {
  if (!root.has("timing")) return;
  const TomlTable table = root.table("timing", {"lease_ms", "heartbeat_ms", "suspect_ms",
                                                "retry_ms", "absence_ms", "reap_after_ms"});
  const auto read = [&](std::string_view key, Nanos& value_ns) {
    value_ns = table.number<Nanos>(key, 1, kMaxTimeoutMs, value_ns / kMillisecond) * kMillisecond;
  };
  Timing& timing = config.timing;
  read("lease_ms", timing.lease_ns);
  read("heartbeat_ms", timing.heartbeat_ns);
  read("suspect_ms", timing.suspect_ns);
  read("retry_ms", timing.retry_ns);
  timing.absence_ns =
      table.number<Nanos>("absence_ms", 0, kMaxTimeoutMs, timing.absence_ns / kMillisecond) *
      kMillisecond;
  read("reap_after_ms", config.reap_after_ns);
  if (timing.suspect_ns < 4 * timing.heartbeat_ns) {
    table.reject("suspect_ms", "suspect_ms must be four heartbeats or more");
  }
}

void read_link(const TomlTable& root, ClusterConfig& config) {
  if (!root.has("link")) return;
  const TomlTable table =
      root.table("link", {"gbps", "emulate", "delay_us", "jitter_us", "unprotected"});
  config.link.gbps = table.number<double>("gbps", kMinGbps, kMaxGbps, config.link.gbps);
  config.link.protect = !table.flag("unprotected");
  config.emulate = table.flag("emulate");
  const auto emulated_ns = [&](const char* key) {
    const Nanos ns = std::llround(table.number<double>(key, 0, kMaxDelayUs, 0) * kMicrosecond);
    if (ns != 0 && !config.emulate) table.reject(key, "{} needs emulate = true", key);
    return ns;
  };
  config.delay_ns = emulated_ns("delay_us");
  config.jitter_ns = emulated_ns("jitter_us");
}

// Each daemon loads the file on its own host, so these are that host's cores.
bool servers_have_cores_to_spare(const ClusterConfig& config) {
  constexpr std::size_t kCoresForEach = 8;
  return std::ranges::all_of(config.servers, [&](const ServerConfig& server) {
    const auto beside = std::ranges::count(config.servers, server.host, &ServerConfig::host);
    return usable_cores() >= kCoresForEach * static_cast<std::size_t>(beside);
  });
}

void read_cpu(const TomlTable& root, std::string_view key, int most_demand_threads,
              CpuOptions& cpu) {
  if (!root.has(key)) return;
  const TomlTable table =
      root.table(key, {"demand_threads", "bulk_threads", "planner_threads", "partitions", "spin"});
  cpu.demand_threads = table.number("demand_threads", 1, most_demand_threads, cpu.demand_threads);
  cpu.bulk_threads = table.number("bulk_threads", 0, kMaxThreads, cpu.bulk_threads);
  cpu.planner_threads = table.number("planner_threads", 0, kMaxThreads, cpu.planner_threads);
  cpu.partitions = table.number("partitions", 0, kMaxPartitions, cpu.partitions);
  if (table.has("spin")) cpu.spin = table.flag("spin");
}

toml::table cpu_table(const CpuOptions& cpu) {
  return toml::table{{"partitions", cpu.partitions},
                     {"demand_threads", cpu.demand_threads},
                     {"bulk_threads", cpu.bulk_threads},
                     {"planner_threads", cpu.planner_threads},
                     {"spin", cpu.spin}};
}

}  // namespace

void read_tuning(const TomlTable& root, ClusterConfig& config) {
  read_timing(root, config);
  read_link(root, config);
  if (!root.has("server_cpu") && servers_have_cores_to_spare(config)) {
    config.server_cpu = kFullRateServer;
  }
  read_cpu(root, "server_cpu", kMaxThreads, config.server_cpu);
  read_cpu(root, "agent_cpu", 1, config.agent_cpu);
}

toml::table tuning_tables(const ClusterConfig& config) {
  return toml::table{
      {"timing", toml::table{{"lease_ms", config.timing.lease_ns / kMillisecond},
                             {"heartbeat_ms", config.timing.heartbeat_ns / kMillisecond},
                             {"suspect_ms", config.timing.suspect_ns / kMillisecond},
                             {"retry_ms", config.timing.retry_ns / kMillisecond},
                             {"absence_ms", config.timing.absence_ns / kMillisecond},
                             {"reap_after_ms", config.reap_after_ns / kMillisecond}}},
      {"link", toml::table{{"gbps", config.link.gbps},
                           {"emulate", config.emulate},
                           {"delay_us", static_cast<double>(config.delay_ns) / kMicrosecond},
                           {"jitter_us", static_cast<double>(config.jitter_ns) / kMicrosecond},
                           {"unprotected", !config.link.protect}}},
      {"server_cpu", cpu_table(config.server_cpu)},
      {"agent_cpu", cpu_table(config.agent_cpu)}};
}

}  // namespace ff
