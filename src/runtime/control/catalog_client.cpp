// Each call is one or two of catalog_service.cpp's, which are all safe to repeat.
#include "runtime/catalog_client.h"

#include <nlohmann/json.hpp>

#include "base/pack.h"
#include "runtime/control/crypto.h"
#include "runtime/http/admin_client.h"

namespace ff {
namespace {

class RemoteCatalog final : public CatalogClient {
 public:
  explicit RemoteCatalog(const ClusterConfig& config) : controllers_(config) {}

  Registration register_agent(NodeId node, std::uint32_t previous) override {
    // No agent is ever given 0, so the first answer only says which number is next.
    AgentRecord agent{node, 0, random_id()};
    for (;;) {
      const Json reply = controllers_.call("/agent/register", {{"agent", pack(agent)}});
      if (reply.contains("registration")) {
        incarnation_ = agent.incarnation;
        return unpack<Registration>(reply["registration"].get<std::string>());
      }
      agent.incarnation = std::max(reply.at("incarnation").get<std::uint32_t>(), previous) + 1;
    }
  }

  TenantInfo authenticate(const std::string& credential) override {
    const Json reply =
        controllers_.call("/tenant/authenticate", {{"credential_hash", hash_token(credential)}});
    return {reply.at("id"), reply.at("name")};
  }

  RegionInfo create(TenantId tenant, const JobRef& job, const NewRegion& region) override {
    const RegionRecord draft{
        .spec = region, .tenant = tenant, .creator = job, .request = random_id()};
    RegionInfo info = region_call("/region/create",
                                  {{"draft", pack(draft)}, {"incarnation", incarnation_.load()}});
    if (region.kind != RegionKind::kShared || region.replace || region.hidden) return info;
    // Naming it is a second step, so a late copy of the first can't bring back a deleted name.
    try {
      return publish(job, info.id, 0);
    } catch (const Error& error) {
      if (error.status() == FF_EXISTS) discard(job, info.id);
      throw;
    }
  }

  Opened open(TenantId tenant, const std::string& name,
              const std::optional<HoldRecord>& holds) override {
    Json request{{"tenant", tenant}, {"name", name}};
    if (holds) request["holds"] = pack(*holds);
    return unpack<Opened>(controllers_.call("/region/open", request).get<std::string>());
  }

  RegionInfo reopen(TenantId tenant, const JobRef& job, RegionId region) override {
    return region_call("/region/reopen", {{"tenant", tenant}, {"job", pack(job)}, {"id", region}});
  }

  std::vector<ListedRegion> list(TenantId tenant, const std::string& after) override {
    const Json reply = controllers_.call("/region/page", {{"tenant", tenant}, {"after", after}});
    return unpack<std::vector<ListedRegion>>(reply.get<std::string>());
  }

  RegionInfo publish(const JobRef& job, RegionId region, Epoch map_epoch) override {
    return region_call("/region/publish",
                       {{"job", pack(job)}, {"id", region}, {"epoch", map_epoch}});
  }

  void remove(TenantId tenant, const std::string& name) override {
    const Json id = controllers_.call("/region/resolve", {{"tenant", tenant}, {"name", name}});
    controllers_.call("/region/remove", {{"id", id}});
  }

  void discard(const JobRef& job, RegionId region) override {
    controllers_.call("/region/discard", {{"job", pack(job)}, {"id", region}});
  }

  void end_job(const JobRef& job) override {
    while (controllers_.call("/job/end", {{"job", pack(job)}}).get<bool>()) {
    }
  }

  std::vector<RegionId> hold(const HoldRecord& record) override {
    return controllers_.call("/agent/hold", {{"record", pack(record)}});
  }

  void try_hold(const HoldRecord& record) override {
    controllers_.call("/agent/hold", {{"record", pack(record)}}, 0);
  }

 private:
  RegionInfo region_call(const std::string& path, const Json& request) const {
    return unpack<RegionInfo>(controllers_.call(path, request).get<std::string>());
  }

  ControllerClient controllers_;
  std::atomic<std::uint32_t> incarnation_ = 0;
};

}  // namespace

std::unique_ptr<CatalogClient> make_catalog_client(const ClusterConfig& config) {
  return std::make_unique<RemoteCatalog>(config);
}

}  // namespace ff
