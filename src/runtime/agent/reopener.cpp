#include "runtime/agent/reopener.h"

#include "base/clock.h"
#include "runtime/log_topic.h"

namespace ff {
namespace {

struct Waiting {
  Partition* partition = nullptr;
  Suspension suspension;
};

void reopen(TenantId tenant, const std::vector<Waiting>& all, CatalogClient& catalog) try {
  std::map<FullRegionId, std::size_t> places;
  std::vector<FullRegionId> regions;
  for (const Waiting& each : all) {
    if (places.try_emplace(each.suspension.region, regions.size()).second) {
      regions.push_back(each.suspension.region);
    }
  }
  // Only published regions can be granted, and those belong to no job.
  const RegionAnswers answers = catalog.reopen(tenant, JobRef{}, regions);
  for (const Waiting& each : all) {
    const RegionAnswer& answer = answers.at(places.at(each.suspension.region));
    each.partition->locked([&](Agent& agent, Nanos now) {
      agent.end_suspension(each.suspension, answer.status, answer.region, now);
    });
  }
} catch (const std::exception& error) {
  static LogTopic failures(spdlog::level::warn);
  failures.write(fmt::format("tenant {} has lost a grant, and its calls on others' regions wait "
                             "until a controller says which: {}",
                             tenant, error.what()),
                 clock_now());
}

}  // namespace

void reopen_suspended(AgentRuntime& runtime, CatalogClient& catalog) {
  std::map<TenantId, std::vector<Waiting>> by_tenant;
  for (Partition* partition : runtime.partitions()) {
    for (const Suspension& each :
         partition->locked([](Agent&agent, Nanos /*now*/) { return agent.suspensions(); })) {
      by_tenant[each.tenant].push_back({partition, each});
    }
  }
  for (const auto& [tenant, waiting] : by_tenant) reopen(tenant, waiting, catalog);
}

}  // namespace ff
