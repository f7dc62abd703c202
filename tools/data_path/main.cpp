// Measures the data path beside its peers, on this machine.
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "measure.h"

namespace ff::data_path {
namespace {

int run(int argc, char** argv) {
  const std::map<std::string, void (*)(const Settings&)> parts{
      {"tcp", measure_bare_tcp},        {"transport", measure_transport},
      {"memcached", measure_memcached}, {"latency", measure_latency},
      {"busy", measure_busy_node},      {"growth", measure_growth},
      {"hits", measure_hits},           {"writes", measure_writes},
      {"scan", measure_scan},           {"server", measure_server},
      {"demand", measure_demand},       {"idle", measure_idle},
      {"crowd", measure_crowd},         {"slices", measure_slices},
      {"sparse", measure_sparse}};
  std::vector<std::string> chosen;
  double seconds = 1;
  Settings settings;
  CLI::App app("Measures fairfetch's data path beside bare TCP and memcached.");
  app.add_option("parts", chosen, "What to measure. Default: all.")->check(CLI::IsMember(parts));
  app.add_option("--seconds", seconds, "Of each measurement.")->check(CLI::Range(0.01, 600.0));
  app.add_flag("!--no-spin", settings.spin, "Run the daemons as on a machine short of cores.");
  app.add_option("--bulk-threads", settings.agent_cpu.bulk_threads, "Of each agent.")
      ->check(CLI::Range(0, 8));
  app.add_option("--planner-threads", settings.agent_cpu.planner_threads, "Of each agent.")
      ->check(CLI::Range(0, 8));
  app.add_option("--partitions", settings.agent_cpu.partitions, "The most of each agent.")
      ->check(CLI::Range(1, kMaxPartitions));
  app.add_option("--node-cores", settings.node_cores, "Of the node in `busy`.")
      ->check(CLI::Range(1, CPU_SETSIZE));
  CLI11_PARSE(app, argc, argv);
  settings.duration_ns = static_cast<Nanos>(seconds * kSecond);
  if (chosen.empty()) {
    for (const auto& part : parts) chosen.push_back(part.first);
  }
  for (const std::string& name : chosen) parts.at(name)(settings);
  return 0;
}

}  // namespace
}  // namespace ff::data_path

int main(int argc, char** argv) try {
  return ff::data_path::run(argc, argv);
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "data_path: %s\n", error.what()));
  return 1;
}
