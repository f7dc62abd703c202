#include "controller_daemon/forget_call.h"

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/error.h"
#include "controller/forgetting.h"

namespace ff {
namespace {

constexpr const char* kPath = "/server/forget";

ClusterMap without(const std::set<ServerId>& ids, const ClusterMap& map,
                   const std::vector<ServerReport>& reports) {
  ClusterMap next = map;
  for (const ServerId id : ids) {
    const bool is_heard = id < map.servers.size() && reports[id].heard;
    // The map may have admitted a successor since the report.
    const bool has_successor =
        is_heard && reports[id].has_moved && reports[id].incarnation != map.servers[id].incarnation;
    forget(next, id, has_successor);
    if (is_heard && !has_successor && !map.servers[id].forgotten) refuse_to_forget_live_server(id);
  }
  return next;
}

}  // namespace

void serve_forget(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                  std::function<std::vector<ServerReport>()> reports) {
  admin.handle(kPath, [&, reports = std::move(reports)](const Json& request, Nanos deadline) {
    if (const std::string problem = ledger.read_problem(); !problem.empty())
      throw Error(FF_UNAVAILABLE, problem);
    const std::vector<ServerReport> heard = reports();
    ledger.update_before_roll_call([&](const Ledger::State& state, Edit& edit) {
      if (!state.map) fail(FF_UNAVAILABLE, "etcd holds no cluster: see `fairfetch status`");
      ClusterMap next = without(request.at("servers"), *state.map, heard);
      if (next == *state.map) return;
      if (clock_now() >= deadline)
        fail(FF_UNAVAILABLE, "the call expired while it waited for etcd");
      Ledger::put_map(state, std::move(next), edit);
    });
    keeper.catalog_changed();
    return Json::object();
  });
}

void forget_servers(const ClusterConfig& config, const std::set<ServerId>& ids) {
  ControllerClient(config).change(kPath, {{"servers", ids}});
}

void refuse_to_forget_live_server(ServerId id) {
  fail(
      FF_INVALID,
      "server {0} is up, so nothing was forgotten. To retire it without loss, run `fairfetch drain "
      "{0}`",
      id);
}

}  // namespace ff
