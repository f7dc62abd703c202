#include "cluster/activity.h"

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"

namespace ff {
namespace {

constexpr std::size_t kCallers = 32;
constexpr std::string_view kCounterSuffix = "_total";

// Counters as rates, and gauges as they are. What is missing is 0.
using Figures = std::map<std::string, double>;

// What one daemon did.
struct Change {
  Figures own;
  std::map<std::string, Figures> tenants;  // By id.
};

Figures figures(const Json& before, const Json& after, double seconds) {
  Figures result;
  for (const auto& [key, value] : after.items()) {
    if (!value.is_number()) continue;
    const double now = value;
    if (!key.ends_with(kCounterSuffix)) {
      result[key] = now;
      continue;
    }
    // A counter that fell belongs to a daemon that restarted.
    const double old = before.value(key, 0.0);
    result[key.substr(0, key.size() - kCounterSuffix.size())] =
        (now - (old <= now ? old : 0)) / seconds;
  }
  return result;
}

std::map<std::string, Json> tenants_of(const Json& stats) {
  std::map<std::string, Json> rows;
  if (!stats.contains("tenants")) return rows;
  for (const Json& row : stats["tenants"]) rows[row.at("tenant")] = row;
  return rows;
}

Change change(const Json& before, const Json& after, double seconds) {
  Change result{figures(before, after, seconds)};
  auto old = tenants_of(before);
  for (const auto& [id, row] : tenants_of(after)) {
    result.tenants[id] = figures(old.try_emplace(id, Json::object()).first->second, row, seconds);
  }
  return result;
}

double to_gbps(double bytes_per_s) { return bytes_per_s * 8 / 1e9; }

Json ratio(double part, double whole) {
  return whole > 0 ? Json(std::clamp(part / whole, 0.0, 1.0)) : Json();
}

void add_rates(Json& row, Figures& from, std::initializer_list<const char*> keys) {
  for (const std::string key : keys) row[key + "_per_s"] = from[key];
}

void add_drops(Json& row, Figures& from) {
  add_rates(row, from, {"dropped_queue_full", "dropped_late", "dropped_busy"});
}

std::string name_among(const std::map<std::string, Json>& known, const std::string& id) {
  return known.contains(id) ? known.at(id).at("name").get<std::string>() : "#" + id;
}

class Activity {
 public:
  Activity(const Json& controller, double link_gbps)
      : known_(tenants_of(controller)), link_gbps_(link_gbps) {}

  void add_agent(std::size_t node, Change agent) {
    Figures all;
    for (const auto& [id, tenant] : agent.tenants) {
      for (const auto& [key, value] : tenant) {
        double& sum = at_agents_[id][key];
        sum = key == "demand_p99_us" ? std::max(sum, value) : sum + value;
        all[key] += value;
      }
    }
    const double gbps = to_gbps(agent.own["wire_bytes"]);
    Json row{
        {"node", node}, {"jobs", all["jobs"]}, {"gbps", gbps}, {"utilization", gbps / link_gbps_}};
    add_rates(row, all, {"reads", "misses", "writes"});
    row["prefetch_blocks_per_s"] = all["used_prefetches"] + all["wasted_prefetches"];
    nodes_.push_back(row);
  }

  void add_server(std::size_t server, Change link) {
    Figures all;
    double claims = 0;
    for (auto& [id, tenant] : link.tenants) {
      for (const auto& [key, value] : tenant) {
        all[key] += value;
        at_servers_[id][key] += value;
      }
      claims += claim(id, tenant);
    }
    const double gbps = to_gbps(link.own["wire_bytes"]);
    Json row{{"server", server},
             {"gbps", gbps},
             {"utilization", gbps / link_gbps_},
             {"rebuild_blocks_per_s", link.own["fills_sent"]}};
    add_rates(row, all, {"demand_blocks", "prefetch_blocks", "written_blocks"});
    add_drops(row, all);
    links_.push_back(row);

    for (auto& [id, tenant] : link.tenants) {
      if (claim(id, tenant) == 0) continue;
      Json share{{"server", server},
                 {"tenant", name(id)},
                 {"accuracy", tenant["accuracy"]},
                 {"share_due", ratio(claim(id, tenant), claims)},
                 {"share_got", ratio(tenant["prefetch_blocks"], all["prefetch_blocks"])}};
      add_rates(share, tenant, {"prefetches_offered", "prefetch_blocks"});
      add_drops(share, tenant);
      shares_.push_back(share);
    }
  }

  Json finish() {
    Json tenants = Json::array();
    for (auto& [id, local] : at_agents_) {
      if (local["jobs"] == 0 && local["reads"] == 0 && local["writes"] == 0) continue;
      const double used = local["used_prefetches"];
      Json row{{"tenant", name(id)},
               {"weight", weight(id)},
               {"jobs", local["jobs"]},
               {"hit_rate", ratio(local["reads"] - local["misses"], local["reads"])},
               {"accuracy", ratio(used, used + local["wasted_prefetches"])},
               {"demand_p99_us", local["demand_p99_us"]}};
      add_rates(row, local,
                {"reads", "writes", "errors", "skipped_queue_full", "skipped_stale",
                 "skipped_unavailable"});
      add_rates(row, at_servers_[id], {"prefetch_blocks"});
      add_drops(row, at_servers_[id]);
      tenants.push_back(row);
    }
    return {{"tenants", busiest_first(tenants, "reads_per_s")},
            {"links", busiest_first(links_, "gbps")},
            {"nodes", busiest_first(nodes_, "gbps")},
            {"shares", busiest_first(shares_, "prefetches_offered_per_s")}};
  }

 private:
  [[nodiscard]] std::string name(const std::string& id) const { return name_among(known_, id); }
  [[nodiscard]] double weight(const std::string& id) const {
    return known_.contains(id) ? known_.at(id).at("weight").get<double>() : 1;
  }
  // What the link's scheduler shares by, or 0 if the tenant is not prefetching there.
  double claim(const std::string& id, Figures& tenant) const {
    const bool prefetches = tenant["prefetches_offered"] + tenant["prefetch_blocks"] > 0;
    return prefetches ? weight(id) * tenant["accuracy"] : 0;
  }

  std::map<std::string, Json> known_;
  double link_gbps_;
  std::map<std::string, Figures> at_agents_;
  std::map<std::string, Figures> at_servers_;
  Json links_ = Json::array();
  Json nodes_ = Json::array();
  Json shares_ = Json::array();
};

}  // namespace

Json busiest_first(Json rows, const char* key) {
  std::stable_sort(rows.begin(), rows.end(),
                   [&](const Json& one, const Json& other) { return one[key] > other[key]; });
  return rows;
}

std::function<std::string(TenantId)> tenant_names(const Snapshot& snapshot) {
  return [known = tenants_of(snapshot.controller)](TenantId tenant) {
    return name_among(known, std::to_string(tenant));
  };
}

Snapshot take_snapshot(const ClusterConfig& config, const std::string& agents_path,
                       bool asks_servers) {
  const auto stats = [&](const std::string& address, const std::string& path = "/stats") {
    try {
      return admin_call(address, config.secret, path, {}, config.timing.lease_ns);
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
      return Json();
    }
  };
  Snapshot snapshot{.at = clock_now()};
  snapshot.servers.resize(config.servers.size());
  snapshot.agents.resize(config.nodes.size());
  parallel_for(config.servers.size() + config.nodes.size(), kCallers, [&](std::size_t index) {
    if (index < config.servers.size()) {
      if (asks_servers) snapshot.servers[index] = stats(config.servers[index].admin);
    } else {
      const std::size_t node = index - config.servers.size();
      snapshot.agents[node] = stats(config.nodes[node].admin, agents_path);
    }
  });
  for (const ControllerConfig& controller : config.controllers) {
    if (snapshot.controller.is_null()) snapshot.controller = stats(controller.admin);
  }
  return snapshot;
}

Json describe_activity(const Snapshot& before, const Snapshot& after, double link_gbps) {
  const double seconds = static_cast<double>(after.at - before.at) / kSecond;
  Activity activity(after.controller, link_gbps);
  Json silent = Json::array();
  const auto each = [&](const char* role, const auto& old, const auto& now, const auto& add) {
    for (std::size_t id = 0; id < now.size(); ++id) {
      if (old[id].is_null() || now[id].is_null()) {
        silent.push_back(fmt::format("{} {}", role, id));
      } else {
        add(id, change(old[id], now[id], seconds));
      }
    }
  };
  each("server", before.servers, after.servers,
       [&](std::size_t id, const Change& link) { activity.add_server(id, link); });
  each("agent", before.agents, after.agents,
       [&](std::size_t id, const Change& agent) { activity.add_agent(id, agent); });
  if (after.controller.is_null()) silent.push_back("the controllers");
  Json result = activity.finish();
  result["silent"] = silent;
  return result;
}

}  // namespace ff
