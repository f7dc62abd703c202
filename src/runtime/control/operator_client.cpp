#include "runtime/control/operator_client.h"

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"
#include "runtime/control/crypto.h"
#include "runtime/control/wait_until.h"
#include "runtime/http/http_client.h"
#include "runtime/local/processes.h"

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

// The map only counts revocations: the agent has yet to ask whose they are. One of release 0.2.1
// doesn't say whether it has.
bool acts_on(const Json& change, const Json& stats) {
  const Epoch has = stats.at("epoch");
  const auto revocations = change.value("revocations", std::uint64_t{0});
  return has == 0 || (has >= change.at("epoch").get<Epoch>() &&
                      stats.value("enforced_revocations", revocations) >= revocations);
}

// An agent that has ended or is paused needs no telling, since its vigil lapses.
bool may_serve_in_spite_of(const Json& change, const ClusterConfig& config, NodeId node) {
  if (node >= config.nodes.size()) return true;
  const std::string& admin = config.nodes[node].admin;
  const Nanos timeout_ns = call_timeout_ns(config.timing);
  const Knock knock = HttpClient::knock(admin, timeout_ns);
  if (knock != Knock::kAccepted) return knock != Knock::kRefusedHere;
  // To ask, it may first have to wait for each controller in vain.
  const auto calls = change.contains("revocations") ? 2 + std::ssize(config.controllers) : 1;
  return !wait_until(calls * timeout_ns, [&] {
    const Nanos asked_at = clock_now();
    try {
      return acts_on(change, admin_call(admin, config.secret, "/stats", {}, timeout_ns));
    } catch (const Stranger&) {
      return false;
    } catch (const Error&) {
      return clock_now() - asked_at > timeout_ns / 2 ||
             HttpClient::knock(admin, timeout_ns) == Knock::kRefusedHere;
    }
  });
}

}  // namespace

// Cached sealed blocks need no server, so a node can go on alone. Asking it takes longer than a
// controller may.
void OperatorClient::take_away(const std::string& path, const Json& request) const {
  constexpr std::size_t kThreads = 64;
  const Json reply = controllers_.change(path, request);
  const std::jthread vigils([&] { await_silent_nodes(reply); });
  if (!reply.contains("maybe_running")) return;
  const std::vector<NodeId> nodes = reply.at("maybe_running");
  parallel_for(nodes.size(), kThreads, [&](std::size_t at) {
    if (!may_serve_in_spite_of(reply, config_, nodes[at])) return;
    fail(FF_UNAVAILABLE,
         "{}, but node {} can't be reached: if its agent is running, its jobs may read what they "
         "have cached until it hears",
         kChangeIsMade, nodes[at]);
  });
}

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

std::string OperatorClient::add_tenant(const std::string& name, TenantSettings settings) const {
  if (!settings.credential) settings.credential = random_token();
  controllers_.change("/tenant/add", tenant_request(name, settings));
  return *settings.credential;
}

void OperatorClient::set_tenant(const std::string& name, const TenantSettings& settings) const {
  take_away("/tenant/set", tenant_request(name, settings));
}

void OperatorClient::remove_tenant(const std::string& name, bool delete_regions) const {
  const Json id = controllers_.call("/tenant/resolve", {{"name", name}});
  take_away("/tenant/remove", {{"id", id}, {"delete_regions", delete_regions}});
}

Json OperatorClient::tenants() const { return controllers_.call("/tenant/list", {}); }

Json OperatorClient::regions() const { return controllers_.call("/region/list", {}); }

void OperatorClient::remove_region(const std::string& owner, const std::string& name) const {
  const Json lineage = controllers_.call("/region/resolve", {{"tenant", owner}, {"name", name}});
  take_away("/region/remove", {{"lineage", lineage}});
}

void OperatorClient::remove_region(RegionId id) const { take_away("/region/remove", {{"id", id}}); }

void OperatorClient::grant(const std::string& owner, const std::string& region,
                           const std::string& grantee, Permission permission) const {
  take_away(
      "/region/grant",
      {{"owner", owner}, {"region", region}, {"grantee", grantee}, {"permission", permission}});
}

void OperatorClient::set_draining(ServerId server, bool draining) const {
  controllers_.change("/server/drain", {{"server", server}, {"draining", draining}});
}

}  // namespace ff
