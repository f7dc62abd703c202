// Each call is one or two of catalog_service.cpp's, which are all safe to repeat.
#include "runtime/catalog_client.h"

#include <nlohmann/json.hpp>

#include "base/pack.h"
#include "runtime/control/crypto.h"
#include "runtime/http/admin_client.h"

namespace ff {
namespace {

RegionInfo region_in(const Json& reply) { return unpack<RegionInfo>(reply.get<std::string>()); }

class RemoteCatalog final : public CatalogClient {
 public:
  RemoteCatalog(const ClusterConfig& config, std::function<MapPtr()> node_map)
      : controllers_(config), node_map_(std::move(node_map)) {}

  Registration register_agent(NodeId node, std::uint32_t previous,
                              const ServedTerm& served) override {
    // No agent is ever given 0, so the first answer only says which number is next.
    AgentRecord agent{node, 0, random_id(), served};
    for (;;) {
      const Json reply = controllers_.call("/agent/register", {{"agent", pack(agent)}});
      if (reply.contains("registration")) {
        return start_ = unpack<Registration>(reply["registration"].get<std::string>());
      }
      agent.incarnation = std::max(reply.at("incarnation").get<std::uint32_t>(), previous) + 1;
    }
  }

  void confirm_agent() override {
    call("/agent/confirm", {{"node", start_.node}, {"incarnation", start_.incarnation}});
  }

  void end_agent() override {
    const Json request{{"node", start_.node}, {"incarnation", start_.incarnation}};
    controllers_.call("/agent/end", addressed(request), 0);
  }

  TenantInfo authenticate(const std::string& credential) override {
    const Json reply = call("/tenant/authenticate", {{"credential_hash", hash_token(credential)}});
    return {reply.at("id"), reply.at("name"), reply.at("lost_credentials")};
  }

  RegionInfo create(TenantId tenant, const JobRef& job, const NewRegion& region,
                    Nanos deadline) override {
    const RegionRecord draft{
        .spec = region, .tenant = tenant, .creator = job, .request = random_id()};
    RegionInfo info = region_in(change("/region/create", {{"draft", pack(draft)}}, deadline));
    if (region.kind != RegionKind::kShared || region.replace || region.hidden) return info;
    // Naming it is a second step, so a late copy of the first can't bring back a deleted name.
    try {
      return publish(job, info.id, 0, deadline);
    } catch (const Error& error) {
      if (error.status() == FF_EXISTS) discard(job, info.id, Lifetime::kCreator);
      throw;
    }
  }

  Opened open(TenantId tenant, const std::string& name,
              const std::optional<HoldRecord>& holds) override {
    Json request{{"tenant", tenant}, {"name", name}};
    if (holds) request["holds"] = pack(*holds);
    return unpack<Opened>(call("/region/open", request).get<std::string>());
  }

  std::vector<Reopened> reopen(TenantId tenant, const JobRef& job,
                               const std::vector<FullRegionId>& regions) override {
    const Json reply =
        call("/region/reopen", {{"tenant", tenant}, {"job", pack(job)}, {"ids", regions}});
    return unpack<std::vector<Reopened>>(reply.get<std::string>());
  }

  std::vector<ListedRegion> list(TenantId tenant, const std::string& after) override {
    const Json reply = call("/region/page", {{"tenant", tenant}, {"after", after}});
    return unpack<std::vector<ListedRegion>>(reply.get<std::string>());
  }

  RegionInfo publish(const JobRef& job, RegionId region, Epoch map_epoch, Nanos deadline) override {
    return region_in(change("/region/publish",
                            {{"job", pack(job)}, {"id", region}, {"epoch", map_epoch}}, deadline));
  }

  void remove(TenantId tenant, const std::string& name, Nanos deadline) override {
    const Json lineage = call("/region/resolve", {{"tenant", tenant}, {"name", name}});
    change("/region/remove", {{"lineage", lineage}}, deadline);
  }

  void discard(const JobRef& job, RegionId region, Lifetime ended) override {
    call("/region/discard", {{"job", pack(job)}, {"id", region}, {"ended", ended}});
  }

  HiddenRegion prolong(const JobRef& job, RegionId region, Lifetime lifetime) override {
    const Json reply = change("/region/prolong",
                              {{"job", pack(job)}, {"id", region}, {"lifetime", lifetime}}, kNever);
    return unpack<HiddenRegion>(reply.get<std::string>());
  }

  std::vector<HiddenRegion> hidden_regions(bool settles) override {
    const Json request{{"node", start_.node}, {"settles", settles}};
    const Json reply = controllers_.call("/agent/hidden", addressed(request), 0);
    return unpack<std::vector<HiddenRegion>>(reply.get<std::string>());
  }

  std::vector<RegionId> hold(const HoldRecord& record) override {
    return call("/agent/hold", {{"record", pack(record)}});
  }

  void try_hold(const HoldRecord& record) override {
    controllers_.call("/agent/hold", addressed({{"record", pack(record)}}), 0);
  }

  void settle() override { controllers_.settle(); }

 private:
  // A cluster that is founded anew with the same file, or restored, gives the same ids to other
  // things.
  [[nodiscard]] Json addressed(Json request) const {
    if (start_.cluster_id != 0) request["cluster"] = start_.cluster_id;  // A tool has joined none.
    if (const MapPtr map = node_map_())
      request.update({{"map_epoch", map->epoch}, {"term", map->term()}});
    return request;
  }

  Json call(const std::string& path, Json request) const {
    return controllers_.call(path, addressed(std::move(request)));
  }

  // The agent's next start knows nothing of its changes, so they end with this one.
  Json change(const std::string& path, Json request, Nanos deadline) const {
    request["node"] = start_.node;
    request["incarnation"] = start_.incarnation;
    return controllers_.change(path, addressed(std::move(request)), deadline);
  }

  ControllerClient controllers_;
  const std::function<MapPtr()> node_map_;
  Registration start_;
};

}  // namespace

std::unique_ptr<CatalogClient> make_catalog_client(const ClusterConfig& config,
                                                   std::function<MapPtr()> node_map) {
  return std::make_unique<RemoteCatalog>(config, std::move(node_map));
}

}  // namespace ff
