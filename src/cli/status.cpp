#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/size.h"
#include "base/table.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"
#include "protocol/codec.h"

namespace ff {
namespace {

void print_disks(const Json& status) {
  if (status["lost_sealed_regions"] != 0) {
    fmt::print("{} sealed regions have blocks that no disk has: see `fairfetch region list`\n",
               status["lost_sealed_regions"].dump());
  }
  if (status["loading_shards"] != 0) {
    fmt::print("{} shards have a copy that has yet to load its sealed blocks\n",
               status["loading_shards"].dump());
  }
  if (status["unsaved_bytes"] != 0) {
    fmt::print("{} of the sealed regions' copies are not on disk yet\n",
               format_size(status["unsaved_bytes"]));
  }
  if (status["unloaded_bytes"] != 0) {
    fmt::print("{} of the sealed regions' copies are being loaded from disk\n",
               format_size(status["unloaded_bytes"]));
  }
}

const char* state_of(const Json& server, bool is_cut_off) {
  if (server["forgotten"]) return "forgotten";
  if (server["runs_unheard"]) return "running, unheard";
  if (is_cut_off && !server["heard"]) return "unknown";
  return server["up"] ? "up" : "down";
}

void print_shards(const Json& status) {
  const bool is_cut_off = status["degraded_shards"].is_null();
  fmt::print("Map {}: {} shards, {} degraded{}\n", status["epoch"].dump(), status["shards"].dump(),
             is_cut_off ? "an unknown number" : status["degraded_shards"].dump(),
             status["copies"] == 1 ? ", with one copy each, which a crash loses" : "");
  if (!is_cut_off && status["unavailable_shards"] != 0)
    fmt::print("{} shards have no copy that is up\n", status["unavailable_shards"].dump());
  for (const Json& server : status["servers"]) {
    if (server["rebuilds_put_off"] == 0) continue;
    const double saved_wait = server["saved_wait_seconds"];
    fmt::print("{} shards await server {}, and are rebuilt {}\n", server["rebuilds_put_off"].dump(),
               server["id"].dump(),
               saved_wait == 0
                   ? "within seconds, unless it is saving or loading"
                   : fmt::format("unless it is back within {:.0f} s of its save", saved_wait));
  }
  if (status["moving_shards"] != 0)
    fmt::print("{} shards are being moved\n", status["moving_shards"].dump());
  if (status["shards_without_room"] != 0) {
    fmt::print(
        "{} shards have no room for their second copy, so writes to them wait: start or add a "
        "server, or delete regions\n",
        status["shards_without_room"].dump());
  }
  if (status["shards_on_one_host"] != 0)
    fmt::print("{} shards have both copies on one host\n", status["shards_on_one_host"].dump());
  if (status["shards_in_one_rack"] != 0)
    fmt::print("{} shards have both copies in one rack\n", status["shards_in_one_rack"].dump());
  if (status["shards_away"] != 0) {
    fmt::print("{} shards have a copy outside their own group, for room or for load\n",
               status["shards_away"].dump());
  }
  if (status["lost_shards"] != 0) {
    fmt::print("{} shards lost every copy: older regions' blocks in them read as errors\n",
               status["lost_shards"].dump());
  }
  print_disks(status);
  fmt::print("Tenants: {}. Regions: {}, taking {} of {}\n\n", status["tenants"].dump(),
             status["regions"].dump(), format_size(status["reserved_bytes"]),
             format_size(status["room_bytes"]));
  Table table;
  table.rows.push_back({"server", "address", "rack", "group", "state", "leads", "holds", "used",
                        "capacity", "on disk", "scrubbed"});
  for (const Json& server : status["servers"]) {
    const std::string state = state_of(server, is_cut_off);
    const Json& age = server["scrub_age_seconds"];
    table.rows.push_back({server["id"].dump(), server["address"],
                          server["rack"].get<std::string>().empty() ? "-" : server["rack"],
                          server["group"].dump(), server["draining"] ? state + ", draining" : state,
                          server["shards_led"].dump(), server["shards_held"].dump(),
                          format_size(server["used_bytes"]), format_size(server["capacity_bytes"]),
                          format_size(server["disk_bytes"]),
                          age.is_null() ? "-" : fmt::format("{:.0f} s ago", age.get<double>())});
  }
  fmt::print("{}\n", format_table(table));
}

void print_status(const Json& status) {
  if (status.contains("epoch")) {
    if (status.value("version", "") != std::to_string(kWireVersion)) {
      fail(FF_DENIED, "the controllers run another version: use its command, or --json");
    }
    print_shards(status);
  }
  Table table;
  table.rows.push_back({"on this host", "pid"});
  for (const Json& process : status["processes"]) {
    table.rows.push_back(
        {process["role"].get<std::string>() + " " + process["id"].dump(), process["pid"].dump()});
  }
  if (!status["processes"].empty()) fmt::print("{}", format_table(table));
  for (const std::string problem : status["problems"]) fmt::print("Problem: {}\n", problem);
}

void add_status(CLI::App& app) {
  auto json = std::make_shared<bool>(false);
  const auto show = [json](const ClusterConfig& config) {
    const Json status = OperatorClient(config).status();
    if (!OperatorClient::has_answer(status) && status["processes"].empty()) {
      fail(FF_UNAVAILABLE, "the cluster is not running: {}",
           status["problems"][0].get<std::string>());
    }
    *json ? print_json(status) : print_status(status);
  };
  add_cluster_command(app, "status", "Show the servers, shards and processes", show)
      ->add_flag("--json", *json, "Print it as JSON");
}

const Command kStatus(add_status);

}  // namespace
}  // namespace ff
