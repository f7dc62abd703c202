#include "agent_daemon/reopener.h"

#include "base/clock.h"
#include "net/log_topic.h"

namespace ff {
namespace {

// Both a call and its reply must fit in what an admin port takes.
constexpr std::size_t kHandlesInACall = 2048;

// False if no controller has answered.
bool reopen(TenantId tenant, std::span<const Suspension> all, AgentThreads& threads,
            CatalogClient& catalog) try {
  std::map<FullRegionId, std::size_t> places;
  std::vector<FullRegionId> regions;
  for (const Suspension& each : all) {
    if (places.try_emplace(each.region, regions.size()).second) {
      regions.push_back(each.region);
    }
  }
  // Only published regions are suspended, and those belong to no job.
  const RegionAnswers answers = catalog.reopen(tenant, JobRef{}, regions);
  for (const Suspension& each : all) {
    const RegionAnswer& answer = answers.at(places.at(each.region));
    threads.locked([&](Agent& agent, Nanos now) {
      agent.end_suspension(each, answer.status, answer.region, now);
    });
  }
  return true;
} catch (const std::exception& error) {
  static LogTopic failures(spdlog::level::warn);
  failures.write(
      fmt::format("tenant {} may have lost a grant or a region, and its calls on those wait "
                  "until a controller says which: {}",
                  tenant, error.what()),
      clock_now());
  return false;
}

}  // namespace

void reopen_suspended(AgentRuntime& runtime, CatalogClient& catalog) {
  std::map<TenantId, std::vector<Suspension>> by_tenant;
  const auto list = [](Agent& agent, Nanos /*now*/) { return agent.suspensions(); };
  for (const Suspension& each : runtime.threads().locked(list))
    by_tenant[each.tenant].push_back(each);
  for (const auto& [tenant, waiting] : by_tenant) {
    for (std::span left(waiting); !left.empty();) {
      const auto page = left.first(std::min(left.size(), kHandlesInACall));
      if (!reopen(tenant, page, runtime.threads(), catalog)) break;
      left = left.subspan(page.size());
    }
  }
}

}  // namespace ff
