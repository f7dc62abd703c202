#include "agent_daemon/collector.h"

#include "admin/wait_until.h"
#include "net/log_topic.h"

namespace ff {

void collect_leases(AgentRuntime& runtime, CatalogClient& catalog,
                    const std::stop_token& stop) try {
  NodeLeases& leases = runtime.leases();
  const Collection collection = catalog.begin_collection();
  leases.begin_collection();
  while (!wait_until(100 * kMillisecond, [&] { return !leases.has_older_openings(); })) {
    if (stop.stop_requested()) return;
  }
  std::vector<RegionId> regions = leases.held();
  const std::vector<RegionId> open =
      runtime.threads().locked([](Agent& agent, Nanos /*now*/) { return agent.open_regions(); });
  regions.insert(regions.end(), open.begin(), open.end());
  regions = ids_in(runs_of(std::move(regions)));
  const std::vector<RegionChange> changes = catalog.collect(collection, regions);
  leases.end_collection(changes, collection.sequence, regions.size());
  runtime.threads().locked(
      [&](Agent& agent, Nanos now) { agent.catch_up(changes, collection.sequence, now); });
} catch (const std::exception& error) {
  static LogTopic failures(spdlog::level::warn);
  failures.write(fmt::format("can't tell a controller what is open yet: {}", error.what()),
                 clock_now());
}

}  // namespace ff
