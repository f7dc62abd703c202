#include "cluster/operator_client.h"

#include <nlohmann/json.hpp>

#include "admin/crypto.h"
#include "base/error.h"
#include "base/pack.h"
#include "cluster/processes.h"
#include "protocol/sync.h"

namespace ff {
namespace {

constexpr const char* kNoAnswer = "no controller answers";

Json tenant_request(const std::string& name, const TenantSettings& settings) {
  Json request{{"name", name}};
  if (settings.weight) request["weight"] = *settings.weight;
  if (settings.quota_bytes) request["quota_bytes"] = *settings.quota_bytes;
  if (settings.credential) request["credential_hash"] = hash_token(*settings.credential);
  return request;
}

// Reasons to prefer another controller's view.
int count_doubts(const Json& status) {
  const Json servers = status.value("servers", Json::array());
  const auto heard = std::ranges::count_if(
      servers, [](const Json& server) { return server.value("heard", false); });
  return static_cast<int>(status.at("problems").size()) +
         (servers.empty() || 2 * heard < std::ssize(servers) ? 1 : 0);
}

}  // namespace

Json OperatorClient::status() const {
  Json status{{"degraded_shards", nullptr}, {"problems", {kNoAnswer}}};
  std::optional<int> best;
  std::exception_ptr stranger;
  for (const ControllerConfig& controller : config_.controllers) {
    try {
      Json view = admin_call(controller.admin, config_.secret, "/status", {},
                             call_timeout_ns(config_.timing));
      if (const int doubts = count_doubts(view); !best || doubts < *best) {
        best = doubts;
        status = std::move(view);
      }
      if (best == 0) break;
    } catch (const Stranger&) {
      stranger = std::current_exception();
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
    }
  }
  if (!best && stranger) std::rethrow_exception(stranger);
  status["processes"] = Json::array();
  for (const auto& [role, id] : all_daemons(config_)) {
    if (const pid_t pid = Process(config_.directory, role, id).pid()) {
      status["processes"].push_back({{"role", role_name(role)}, {"id", id}, {"pid", pid}});
    }
  }
  return status;
}

bool OperatorClient::has_answer(const Json& status) {
  return status.at("problems") != Json{kNoAnswer};
}

Json OperatorClient::change(const std::string& path, Json request) const {
  return controllers_.change_once(path, std::move(request), controllers_.call("/receipts", {}));
}

std::string OperatorClient::add_tenant(const std::string& name, TenantSettings settings) const {
  if (!settings.credential) settings.credential = random_token();
  change("/tenant/add", tenant_request(name, settings));
  return *settings.credential;
}

void OperatorClient::set_tenant(const std::string& name, const TenantSettings& settings) const {
  change("/tenant/set", tenant_request(name, settings));
}

void OperatorClient::remove_tenant(const std::string& name, bool delete_regions) const {
  const Json id = controllers_.call("/tenant/resolve", {{"name", name}});
  change("/tenant/remove", {{"id", id}, {"delete_regions", delete_regions}});
}

Json OperatorClient::tenants() const { return controllers_.call("/tenant/list", {}); }

Json OperatorClient::regions() const {
  Json all = Json::array();
  for (Json page = regions_after(0); !page.empty(); page = regions_after(all.back().at("id"))) {
    for (Json& row : page) all.push_back(std::move(row));
  }
  return all;
}

Json OperatorClient::regions_after(RegionId id) const {
  return controllers_.call("/region/list", {{"after", id}});
}

std::pair<std::string, std::string> OperatorClient::locate(const std::string& name) const {
  if (name.starts_with('/')) {
    for (const Json& tenant : tenants()) {  // Before release 0.4, one could have such a name.
      if (name.starts_with(tenant.at("name").get<std::string>() + "/"))
        fail(FF_INVALID, "'{}' may be of two tenants: give its id, or begin with default/", name);
    }
    return {kDefaultTenant, name.substr(1)};
  }
  if (name.find('/') == std::string::npos) return {kDefaultTenant, name};
  const Json path = controllers_.call("/region/locate", {{"name", name}});
  return {path.at("owner"), path.at("name")};
}

void OperatorClient::remove_region(const std::string& owner, const std::string& name) const {
  const Json resolved =
      controllers_.call("/region/resolve", {{"tenant", owner}, {"name", "/" + name}});
  change("/region/remove", {{"lineage", resolved.at(0)}});
}

void OperatorClient::remove_region(RegionId id) const { change("/region/remove", {{"id", id}}); }

std::size_t OperatorClient::remove_versions_kept_for(const std::set<NodeId>& nodes) const {
  std::size_t total = 0;
  while (const std::size_t count =
             controllers_.change("/region/remove_doubted", {{"nodes", nodes}}))
    total += count;
  return total;
}

bool OperatorClient::grant(const std::string& owner, const std::string& region,
                           const std::string& grantee, Permission permission) const {
  return change(
      "/region/grant",
      {{"owner", owner}, {"region", region}, {"grantee", grantee}, {"permission", permission}});
}

void OperatorClient::set_draining(ServerId server, bool draining,
                                  bool allows_copies_together) const {
  change("/server/drain",
         {{"server", server}, {"draining", draining}, {"together", allows_copies_together}});
}

std::string OperatorClient::why_not_to_stop(const std::set<ServerId>& servers,
                                            const std::string& rack) const {
  return controllers_.call("/server/ok_to_stop", {{"servers", servers}, {"rack", rack}});
}

void OperatorClient::sync(bool despite_losses) const {
  constexpr Nanos kPatienceNs = 30 * kSecond;
  const auto ask = [&](std::uint64_t up_to) {
    const Json request{{"up_to", up_to}, {"despite_losses", despite_losses}};
    return unpack<SyncState>(controllers_.call("/sync", request).get<std::string>());
  };
  await_sync(ask, kPatienceNs);
}

}  // namespace ff
