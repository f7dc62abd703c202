// Each call is one or two of catalog_service.cpp's, which are all safe to repeat.
#include "daemon/catalog_client.h"

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/crypto.h"
#include "base/pack.h"
#include "controller/names.h"
#include "daemon/combiner.h"

namespace ff {
namespace {

RegionInfo region_in(const Json& reply) { return unpack<RegionInfo>(reply.get<std::string>()); }

// One call for each of the values.
template <typename Values, typename Encode = std::identity>
Json each_with(const char* key, const Values& values, Encode encode = {}) {
  Json calls = Json::array();
  for (const auto& value : values) calls.push_back(Json::object({{key, encode(value)}}));
  return calls;
}

RegionAnswer answer_in(const Json& reply) {
  if (reply.is_object()) return {reply.at("status"), reply.at("error")};
  return {.region = region_in(reply)};
}

RegionAnswers answers_in(const Json& replies) {
  RegionAnswers answers(replies.size());
  std::ranges::transform(replies, answers.begin(), answer_in);
  return answers;
}

Json as_try_of(const ChangeId& change, Json request) {
  if (change.id != 0)
    request.update({{"change", change.id}, {"since", change.since}, {"is_repeat", true}});
  return request;
}

class RemoteCatalog final : public CatalogClient {
 public:
  RemoteCatalog(const ClusterConfig& config, std::function<MapPtr()> node_map)
      : controllers_(config), node_map_(std::move(node_map)) {}

  Registration register_agent(NodeId node, const FolderHistory& folder,
                              const ServedTerm& served) override {
    // No agent is ever given 0, so the first answer only says which number is next.
    AgentRecord agent{node, 0, registering_, served, folder};
    for (;;) {
      const Json reply = controllers_.call("/agent/register", {{"agent", pack(agent)}});
      if (reply.contains("registration")) {
        registering_ = random_id();
        return start_ = unpack<Registration>(reply["registration"].get<std::string>());
      }
      agent.incarnation =
          std::max(reply.at("incarnation").get<std::uint32_t>(), folder.last_start) + 1;
    }
  }

  void end_agent(bool holds_nothing) override {
    call_once("/agent/end", {{"holds_nothing", holds_nothing}});
  }

  TenantInfo authenticate(const std::string& credential) override {
    const Json reply = call("/tenant/authenticate", {{"credential_hash", hash_token(credential)}});
    return {reply.at("id"), reply.at("name"), reply.at("lost_credentials")};
  }

  RegionAnswers create(TenantId tenant, const JobRef& job, const std::vector<NewRegion>& regions,
                       Nanos deadline) override {
    // Batches wait here, where they have their callers' time. At a controller they would expire.
    std::unique_lock turn(creating_, std::defer_lock);
    if (regions.size() > 1) turn.lock();
    const auto draft = [&](const NewRegion& region) {
      return pack(
          RegionRecord{.spec = region, .tenant = tenant, .creator = job, .request = random_id()});
    };
    Json calls = each_with("draft", regions, draft);
    for (std::size_t at = 0; at < regions.size(); ++at) {
      calls[at]["in_place_of"] = regions[at].in_place_of;
    }
    return answers_in(change("/region/create", {{"each", calls}}, deadline));
  }

  RegionAnswers open(TenantId tenant, const std::vector<std::string>& names) override {
    Json calls = each_with("name", names);
    for (Json& one : calls) one["tenant"] = tenant;
    return answers_in(openings_of(tenant)->call(std::move(calls)));
  }

  RegionAnswers reopen(TenantId tenant, const JobRef& job,
                       const std::vector<FullRegionId>& regions) override {
    const Json reply =
        call("/region/reopen", {{"tenant", tenant}, {"job", pack(job)}, {"ids", regions}});
    return unpack<RegionAnswers>(reply.get<std::string>());
  }

  ListPage list(TenantId tenant, const ListQuery& query) override {
    const Json reply = call("/region/page", {{"tenant", tenant}, {"query", pack(query)}});
    return unpack<ListPage>(reply.get<std::string>());
  }

  std::vector<SyncAnswer> sync(TenantId tenant, const std::vector<RegionId>& regions,
                               std::uint64_t up_to) override {
    const Json request{
        {"tenant", tenant}, {"up_to", up_to}, {"each", each_with("region", regions)}};
    std::vector<SyncAnswer> answers;
    for (const Json& reply : call("/sync", request)) {
      answers.push_back(reply.is_object()
                            ? SyncAnswer{answer_in(reply)}
                            : SyncAnswer{.state = unpack<SyncState>(reply.get<std::string>())});
    }
    return answers;
  }

  RegionAnswers publish(const JobRef& job, const std::vector<Publication>& regions, Epoch map_epoch,
                        Nanos deadline) override {
    Json calls = Json::array();
    for (const auto& [id, predecessor] : regions) {
      calls.push_back(Json::object({{"id", id}}));
      if (predecessor) calls.back()["predecessor"] = *predecessor;
    }
    const Json request{{"job", pack(job)}, {"epoch", map_epoch}, {"each", calls}};
    bool was_repeated = false;
    RegionAnswers answers = answers_in(change("/region/publish", request, deadline, &was_repeated));
    for (RegionAnswer& answer : answers) {
      if (was_repeated && answer.status == FF_NOT_FOUND)
        answer = {FF_UNAVAILABLE, doubt_after_repeat(answer.refusal)};
    }
    return answers;
  }

  Epoch publish_all(const Intent& intent, Nanos deadline) override {
    return change("/region/publish_all", {{"intent", pack(intent)}}, deadline);
  }

  RegionAnswers remove(TenantId tenant, const std::vector<std::string>& names, bool unlinks,
                       Nanos deadline) override {
    const Json resolved =
        call("/region/resolve", {{"tenant", tenant}, {"each", each_with("name", names)}});
    Json calls = Json::array();
    for (const Json& each : resolved) {
      if (each.is_array()) calls.push_back(Json::object({{"lineage", each.at(0)}}));
    }
    const Json found = calls.empty()
                           ? Json()
                           : change_once("/region/remove", {{"unlinks", unlinks}, {"each", calls}},
                                         resolved, deadline);
    RegionAnswers answers(names.size());
    for (std::size_t at = 0, next = 0; at < names.size(); ++at) {
      const Json& reply = resolved.at(at).is_object() ? resolved[at] : found.at(next++);
      if (reply.is_object()) {
        answers[at] = answer_in(reply);
      } else if (!reply.get<bool>()) {
        answers[at] = {FF_NOT_FOUND, fmt::format("there is no region '{}'", names[at])};
      }
    }
    return answers;
  }

  void rename(TenantId tenant, const std::string& from, const std::string& to, bool replace,
              const ChangeId& change, Nanos deadline) override {
    const Json resolved = call(
        "/region/resolve",
        {{"tenant", tenant}, {"each", each_with("name", std::array{from, replace ? to : from})}});
    // If an earlier call has taken the name, this one gets its receipt. No region has this lineage.
    Lineage lineage{tenant, without_root(from), std::numeric_limits<RegionId>::max()};
    if (const Json& source = resolved.at(0); source.is_array()) {
      lineage = unpack<Lineage>(source.at(0).get<std::string>());
    } else if (change.id == 0 || answer_in(source).status != FF_NOT_FOUND) {
      answer_in(source).check();
    }
    const Json request{{"renaming", pack(Renaming{lineage, to, replace, random_id()})}};
    change_once("/region/rename", as_try_of(change, request), resolved, deadline);
  }

  void rename_folder(FolderMove move, const ChangeId& change, Nanos deadline) override {
    move.request = random_id();
    const Json request{{"move", pack(move)}, {"incarnation", start_.incarnation}};
    controllers_.change_once("/region/rename_folder", addressed(as_try_of(change, request)),
                             change.id != 0 ? change.since : count_receipts(), deadline);
  }

  void set_time(TenantId tenant, FullRegionId region, Nanos time, Nanos deadline) override {
    change("/region/set_time", {{"tenant", tenant}, {"id", region}, {"time", time}}, deadline);
  }

  RegionAnswers swap_restore_marks(TenantId tenant, const std::vector<MarkSwap>& swaps,
                                   Nanos deadline) override {
    const Json calls = each_with("swap", swaps, [](const MarkSwap& swap) { return pack(swap); });
    return answers_in(change("/region/swap_mark", {{"tenant", tenant}, {"each", calls}}, deadline));
  }

  std::uint64_t count_receipts() override { return call("/receipts", Json::object()); }

  RegionInfo grow(TenantId tenant, const JobRef& job, FullRegionId region, std::uint64_t size_bytes,
                  Nanos deadline) override {
    const Json request{
        {"tenant", tenant}, {"job", pack(job)}, {"id", region}, {"size_bytes", size_bytes}};
    return region_in(change("/region/grow", request, deadline));
  }

  void discard(const std::vector<Discard>& discards) override {
    Json calls = Json::array();
    for (const auto& [job, region, ended] : discards)
      calls.push_back({{"job", pack(job)}, {"id", region}, {"ended", ended}});
    call("/region/discard", {{"each", calls}});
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

  std::vector<RegionId> hold(const std::optional<HoldRecord>& record, Sequence settled) override {
    Json request{{"settled", settled}};
    if (record) request["record"] = pack(*record);
    return call_once("/agent/hold", std::move(request));
  }

  Collection begin_collection() override {
    return unpack<Collection>(call_once("/leases/begin", Json::object()).get<std::string>());
  }

  std::vector<RegionChange> collect(const Collection& collection,
                                    const std::vector<RegionId>& regions) override {
    constexpr std::ptrdiff_t kRegionsInACall = 1 << 15;
    std::vector<RegionChange> all;
    bool is_whole = true;  // A part may go to another controller.
    auto first = regions.begin();
    do {
      const auto end = first + std::min(kRegionsInACall, regions.end() - first);
      const Json reply =
          call_once("/leases/collect", {{"token", collection.token},
                                        {"regions", pack(std::vector(first, end))},
                                        {"is_last", is_whole && end == regions.end()}});
      const auto [is_taken, states] =
          unpack<std::pair<bool, std::vector<RegionChange>>>(reply.get<std::string>());
      is_whole &= is_taken;
      all.insert(all.end(), states.begin(), states.end());
      first = end;
    } while (first != regions.end());
    return all;
  }

  void prefer(std::size_t controller) override { controllers_.prefer(controller); }

  void settle() override { controllers_.settle(); }

 private:
  // A cluster that is founded anew with the same file, or restored, gives the same ids to other
  // things.
  [[nodiscard]] Json addressed(Json request) const {
    if (start_.cluster_id != 0)  // A tool has joined none.
      request.update({{"cluster", start_.cluster_id}, {"node", start_.node}});
    if (const MapPtr map = node_map_())
      request.update({{"map_epoch", map->epoch}, {"term", map->term()}});
    return request;
  }

  Json call(const std::string& path, Json request) const {
    return controllers_.call(path, addressed(std::move(request)));
  }

  Json call_once(const std::string& path, Json request) const {
    request["incarnation"] = start_.incarnation;
    return controllers_.call(path, addressed(std::move(request)), 0);
  }

  // The agent's next start knows nothing of its changes, so they end with this one.
  Json change(const std::string& path, Json request, Nanos deadline,
              bool* was_repeated = nullptr) const {
    request["incarnation"] = start_.incarnation;
    return controllers_.change(path, addressed(std::move(request)), deadline, was_repeated);
  }

  // `resolved` has the catalog's answers on the names concerned. It knows one at least, unless the
  // request has its own "since".
  Json change_once(const std::string& path, Json request, const Json& resolved,
                   Nanos deadline) const {
    request["incarnation"] = start_.incarnation;
    std::uint64_t receipts = 0;
    std::vector<RegionId> regions;
    for (const Json& each : resolved) {
      if (each.is_object()) continue;
      receipts = each.at(1);
      regions.push_back(each.at(2));
    }
    try {
      return controllers_.change_once(path, addressed(std::move(request)), receipts, deadline);
    } catch (ChangeInDoubt& doubt) {
      doubt.regions = std::move(regions);
      throw;
    }
  }

  // One tenant's openings may wait for a silent node, so they travel apart from others'.
  std::shared_ptr<Combiner> openings_of(TenantId tenant) {
    const std::lock_guard lock(openings_mutex_);
    std::erase_if(openings_, [](const auto& each) { return each.second.expired(); });
    if (auto combiner = openings_[tenant].lock()) return combiner;
    auto combiner = std::make_shared<Combiner>([this](Json calls) {
      return call("/region/open", {{"each", std::move(calls)}});
    });
    openings_[tenant] = combiner;
    return combiner;
  }

  ControllerClient controllers_;
  const std::function<MapPtr()> node_map_;
  std::uint64_t registering_ = random_id();  // The same for every try, until one succeeds.
  Registration start_;
  std::mutex creating_;
  std::mutex openings_mutex_;
  std::map<TenantId, std::weak_ptr<Combiner>> openings_;
};

}  // namespace

std::unique_ptr<CatalogClient> make_catalog_client(const ClusterConfig& config,
                                                   std::function<MapPtr()> node_map) {
  return std::make_unique<RemoteCatalog>(config, std::move(node_map));
}

}  // namespace ff
