#include "bench/link_recorder.h"

#include <absl/container/flat_hash_map.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "daemon/catalog_client.h"
#include "daemon/tally_recorder.h"
#include "link/link.h"
#include "report/output.h"

namespace ff {
namespace {

std::size_t count_of(const LocalCluster& cluster, Role role) {
  return role == Role::kServer ? cluster.config().servers.size() : cluster.config().nodes.size();
}

std::vector<Timeline> end_records(const LocalCluster& cluster, Role role) {
  std::vector<Timeline> timelines(count_of(cluster, role));
  for (std::size_t id = 0; id < timelines.size(); ++id)
    timelines[id] = end_record(cluster, role, id);
  return timelines;
}

// One entry for each tenant, whatever servers its blocks came from.
std::map<TenantId, TenantTally> by_tenant(const Tally& tally) {
  std::map<TenantId, TenantTally> totals;
  for (const TenantTally& entry : tally.tenants) {
    const auto [total, is_new] = totals.try_emplace(entry.tenant, entry);
    if (is_new) continue;
    total->second.used_bytes += entry.used_bytes;
    total->second.wasted_bytes += entry.wasted_bytes;
  }
  return totals;
}

void switch_recording(const LocalCluster& cluster, Role role, std::size_t id, bool on) {
  if (cluster.pid(role, id) != 0) cluster.call(role, id, "/record", {{"on", on}});
}

}  // namespace

TenantId tenant_id(const LocalCluster& cluster, const std::string& credential) {
  return make_catalog_client(cluster.config())->authenticate(credential).id;
}

void start_record(const LocalCluster& cluster, Role role, std::size_t id) {
  switch_recording(cluster, role, id, true);
}

Timeline end_record(const LocalCluster& cluster, Role role, std::size_t id) {
  switch_recording(cluster, role, id, false);
  return read_tallies(tally_file(cluster.config(), role, id));
}

void start_link_record(const LocalCluster& cluster) {
  for (const Role role : {Role::kServer, Role::kAgent}) {
    for (std::size_t id = 0; id < count_of(cluster, role); ++id) start_record(cluster, role, id);
  }
}

LinkRecord end_link_record(const LocalCluster& cluster) {
  return {end_records(cluster, Role::kServer), end_records(cluster, Role::kAgent)};
}

std::vector<Timeline> uses_of_blocks_from(ServerId server, std::vector<Timeline> agents) {
  for (Timeline& agent : agents) {
    for (Tally& tally : agent) {
      std::erase_if(tally.tenants, [&](const TenantTally& each) { return each.source != server; });
    }
  }
  return agents;
}

void write_link_record(const LinkRecord& record, const std::vector<Guest>& guests, Nanos origin,
                       const std::filesystem::path& directory) {
  absl::flat_hash_map<TenantId, const Guest*> by_id;
  for (const Guest& guest : guests) by_id[guest.id] = &guest;
  std::string links = "daemon,time_ns,wire_bytes,rebuild_bytes\n";
  std::string tenants =
      "daemon,time_ns,tenant,weight,demand_bytes,prefetch_bytes,dropped,used,wasted\n";
  const auto add = [&](const std::vector<Timeline>& timelines, Role role) {
    for (std::size_t id = 0; id < timelines.size(); ++id) {
      for (const Tally& tally : timelines[id]) {
        const std::string key = fmt::format("{}-{},{}", role_name(role), id, tally.at - origin);
        links += fmt::format("{},{},{}\n", key, tally.wire_bytes, tally.rebuild_bytes);
        for (const auto& [tenant, entry] : by_tenant(tally)) {
          const auto guest = by_id.find(tenant);
          if (guest == by_id.end()) continue;
          tenants += fmt::format("{},{},{},{},{},{},{},{}\n", key, csv_field(guest->second->name),
                                 guest->second->weight, entry.demand_bytes, entry.prefetch_bytes,
                                 entry.dropped, entry.used_bytes / kWireBlockBytes,
                                 entry.wasted_bytes / kWireBlockBytes);
        }
      }
    }
  };
  add(record.servers, Role::kServer);
  add(record.agents, Role::kAgent);
  write_output(directory / "links.csv", links);
  write_output(directory / "tenants.csv", tenants);
}

}  // namespace ff
