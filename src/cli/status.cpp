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

constexpr const char* kStatusHelp = R"(
It fails only if a controller refuses its secret or version, or if none answers
and no daemon runs on this host. A controller that is cut off says so, and shows
the servers that it can't hear as unknown.

The members of the JSON:
  processes: The role, id and pid of each daemon that runs from this host's
    directory.
  problems: Messages, such as etcd's error. With no controller, or one that has
    no map, the members below are missing.
  degraded_shards: Shards that one more failure could lose or put out of use, or
    null if that is unknown. They include those with a damaged block that is
    being repaired, or whose sound copy may be on a server that is down: start
    or forget that server, or write the block whole.
  loading_shards: Shards that are degraded only until a copy has loaded its
    sealed blocks, or checked their files.
  unavailable_shards: Shards with no full copy on a server that is up and that
    this controller hears. `problems` names the servers that they wait for.
  shards_on_one_host: Shards that have both copies on one host, though the
    cluster has another. They count as degraded while that is up.
  shards_in_one_rack: The same for a named rack.
  shards_left_together: Those of these two whose other hosts or racks are down.
  shards_away: Shards with a copy outside their own group.
  shards_without_room: Shards that can't get or complete a second copy until
    there is room.
  moving_shards: Shards that are being moved, and could survive a failure
    meanwhile.
  lost_shards: Shards that lost every copy while a region that still exists was
    in the cluster.
  corrupt_shards: Shards with a damaged block of which no server has a sound
    copy. It reads as FF_CORRUPT until it is written whole.
  current: The controller read etcd after it was asked.
  balanced: Nothing is degraded, moving or left to move.
  placed: The same, but for loading_shards and what `drain --together` has done.
  version: The controller's wire version.
  epoch, shards, copies, tenants, regions: The map's number, and counts.
  room_bytes, reserved_bytes: What regions may take in all, and what they have
    taken.
  unsaved_bytes, unloaded_bytes: Estimates of the sealed regions' copies that
    are still to be written to disk, and to be loaded from it.
  lost_sealed_regions: How many sealed regions have blocks that no server has.

Each of `servers` has id, address, host, rack, group, up, heard, draining,
forgotten, slow, map_epoch, shards_led, shards_held, used_bytes, capacity_bytes,
disk_bytes, unsaved_bytes, disk_listed, disk_failing, damaged_files_total, and:
  runs_unheard: It answers only at its admin port.
  emptied: Its drain has ended.
  has_needed_save: A save in its folder has lost blocks to give back.
  awaited: Unavailable shards wait for it.
  rebuilds_put_off: The shards that await it during a short absence.
  saved_wait_seconds: For how long after its save they do.
  scrub_age_seconds: The time since its last whole check of its blocks began, or
    null.)";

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
      ->footer(kStatusHelp)
      ->add_flag("--json", *json, "Print it as JSON");
}

const Command kStatus(add_status);

}  // namespace
}  // namespace ff
